package gatewaytest

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A Download is one request for a file. A script that sends no response leaves the reader waiting.
type Download struct {
	Gateway int
	Round   uint64 // of a board
	From    int    // the first byte that is asked for

	w      *World
	stream *stream
}

// Close ends the connection.
func (d *Download) Close() { d.stream.close() }

// Respond sends a response with one of the statuses in wire/files.go.
func (d *Download) Respond(status int, body []byte) { d.respond(status, "", body, len(body)) }

func (d *Download) respond(status int, headers string, body []byte, length int) {
	if d.w.Mode(d.Gateway) == Up {
		head := fmt.Appendf(nil, "HTTP/1.1 %d -\r\n%s: %d\r\nContent-Length: %d\r\n%s\r\n", status, wire.EditionHeader, d.w.edition(), length, headers)
		d.stream.out <- append(head, body...)
	}
}

// Refuse says that the gateway cannot serve boards now.
func (d *Download) Refuse() { d.Respond(http.StatusServiceUnavailable, nil) }

// Expire says without a proof that the board has expired.
func (d *Download) Expire() { d.Respond(http.StatusGone, nil) }

// SendAbort says that the round aborted, with position 1's signature.
func (d *Download) SendAbort() { d.SendPages(nil, 0) }

// SendBoard sends boxes as the round's board, all on the first page, with position 1's signature.
func (d *Download) SendBoard(boxes []byte) {
	pages := make([][]byte, board.Pages(d.w.Net.At(d.Round)))
	pages[0] = boxes
	d.SendPages(pages, len(pages))
}

// SendPages has position 1 sign any pages as the round's board, and sends it up to the end of so many pages.
func (d *Download) SendPages(pages [][]byte, count int) {
	head := wire.BoardHead(d.w.Summary(d.Round, pages))
	size := len(head) + len(bytes.Join(pages, nil))
	file := slices.Concat(head, bytes.Join(pages[:count], nil))
	if d.From == 0 {
		d.respond(http.StatusOK, "", file, size)
		return
	}
	d.respond(http.StatusPartialContent, fmt.Sprintf("Content-Range: bytes %d-%d/%d\r\n", d.From, size-1, size), file[min(d.From, len(file)):], size-d.From)
}

// Serve does what a healthy gateway does with a request for a board.
func (d *Download) Serve() {
	w := d.w
	latency, aborts := w.Takes(d.Round)
	ends := w.Net.Deadline(d.Round).Add(latency)
	soon := time.Until(ends) <= w.Net.Period/10
	switch {
	case !soon && sleepUntil(d.stream.ctx, time.Now().Add(w.Net.Period/10)):
		d.Respond(http.StatusAccepted, nil)
	case !sleepUntil(d.stream.ctx, ends):
	case aborts:
		d.SendAbort()
	default:
		d.SendBoard(w.Board(d.Round))
	}
}

// edition is the newest that the gateways admit to.
func (w *World) edition() int {
	if w.WithholdEditions {
		return 1
	}
	return w.Net.Newest().Edition
}

// LeaseFile has each position lease the signing keys of the present and later editions, from a given time.
func (w *World) LeaseFile(now time.Time) (file []byte) {
	for _, e := range w.Net.Since(w.Net.RoundAt(now)) {
		for i, p := range e.Positions {
			file = netconftest.AppendLease(file, w.founders.Authorities[i], p.SigningKey, now)
		}
	}
	return file
}

func (w *World) leases() []byte {
	if w.Leases != nil {
		return w.Leases()
	}
	return w.LeaseFile(time.Now())
}

func (w *World) serveFiles(s *stream, conn net.Conn) {
	for requests := bufio.NewReader(conn); ; {
		conn.SetReadDeadline(time.Now().Add(4 * w.Net.Period))
		r, err := http.ReadRequest(requests)
		if err != nil {
			return
		}
		d := &Download{Gateway: s.gateway, w: w, stream: s}
		fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &d.From)

		switch path := r.URL.Path; {
		case w.Mode(s.gateway) != Up:
		case path == wire.RevokedPath:
			d.Respond(http.StatusOK, w.revokedKeys())
		case path == wire.LeasesPath:
			d.Respond(http.StatusOK, w.leases())
		case path == wire.EditionPath && w.edition() == 1:
			d.Respond(http.StatusNoContent, nil)
		case path == wire.EditionPath:
			d.Respond(http.StatusOK, must(wire.PackEdition(w.Net.Text())))
		default:
			d.Round = must(strconv.ParseUint(strings.TrimPrefix(path, wire.BoardsPath), 10, 64))
			w.record(Event{Gateway: s.gateway, Request: wire.Request{Round: d.Round}, board: true})
			if w.ScriptBoards == nil || !w.ScriptBoards(d) {
				w.start(d.Serve)
			}
		}
	}
}

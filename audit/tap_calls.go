package main

import (
	"bufio"
	bin "encoding/binary"
	"io"
	"slices"
	"strings"
	"sync"
	"time"
)

// These are from docs/api.md.
const (
	greeting                                          = "deaddrop-calls1\n"
	requestFrame, answerFrame, dataFrame, cancelFrame = 1, 2, 3, 4
	frameHeader                                       = 13
)

// A callFrame is the bytes of one, with its header.
type callFrame []byte

func readCallFrame(r io.Reader) (callFrame, error) {
	f := make(callFrame, frameHeader)
	if _, err := io.ReadFull(r, f); err != nil {
		return nil, err
	}
	f = append(f, make([]byte, bin.BigEndian.Uint32(f[9:]))...)
	_, err := io.ReadFull(r, f[frameHeader:])
	return f, err
}

func (f callFrame) kind() byte   { return f[0] }
func (f callFrame) call() uint64 { return bin.BigEndian.Uint64(f[1:]) }

// bodyLength and rest are for the first frame of a request or an answer. rest is the path or the status.
func (f callFrame) bodyLength() int { return int(bin.BigEndian.Uint32(f[frameHeader+1:])) }
func (f callFrame) rest() []byte    { return f[frameHeader+5:] }

// statusOf makes one call with no body on a new connection. It returns zero if no answer comes.
func statusOf(conn io.ReadWriter, path string) int {
	request := bin.BigEndian.AppendUint64([]byte{requestFrame}, 1)
	request = bin.BigEndian.AppendUint32(request, uint32(5+len(path)))
	_, _ = io.WriteString(conn, greeting+string(request)+"\x00\x00\x00\x00\x00"+path)
	for {
		f, err := readCallFrame(conn)
		if err != nil {
			return 0
		}
		if f.kind() == answerFrame {
			return int(bin.BigEndian.Uint16(f.rest()))
		}
	}
}

// A workerCalls follows the calls on one connection to a worker.
type workerCalls struct {
	tap    *tap
	worker string
	open   sync.Map // a call's number: its *workerCall
}

type workerCall struct {
	path    string
	hasBody bool

	// Only readAnswers touches these.
	status int
	length int
	body   []byte
}

// passRequests forwards the caller's frames unchanged. It withholds a request together with its body,
// so that the other calls on the connection go on.
func (w *workerCalls) passRequests(from io.Reader, to io.Writer) {
	if _, err := io.CopyN(to, from, int64(len(greeting))); err != nil {
		return
	}

	for {
		f, err := readCallFrame(from)
		if err != nil {
			return
		}

		var delay time.Duration
		if f.kind() == requestFrame {
			call := &workerCall{path: string(f.rest()), hasBody: f.bodyLength() > 0}
			w.open.Store(f.call(), call)
			if call.hasBody {
				delay = w.tap.withheld.Load().delay(call.path)
			}
			if f, err = withBody(f, from); err != nil {
				return
			}
		}

		if delay > 0 {
			time.AfterFunc(delay, func() { _, _ = to.Write(f) })
		} else if _, err := to.Write(f); err != nil {
			return
		}
	}
}

// withBody appends to a request the frames of its body, which a cancellation may cut short.
func withBody(request callFrame, from io.Reader) (callFrame, error) {
	for left := request.bodyLength(); left > 0; {
		f, err := readCallFrame(from)
		request = append(request, f...)
		if err != nil || f.kind() == cancelFrame {
			return request, err
		}
		left -= len(f) - frameHeader
	}
	return request, nil
}

// readAnswers records the pieces that the worker sends, even for calls that have been cancelled.
func (w *workerCalls) readAnswers(r io.Reader) {
	for r = bufio.NewReader(r); ; {
		f, err := readCallFrame(r)
		if err != nil {
			return
		}
		found, _ := w.open.Load(f.call())
		call, ok := found.(*workerCall)
		if !ok {
			continue
		}

		switch f.kind() {
		case answerFrame:
			call.status = int(bin.BigEndian.Uint16(f.rest()))
			call.length = f.bodyLength()
		case dataFrame:
			call.body = append(call.body, f[frameHeader:]...)
		case cancelFrame:
			w.open.Delete(f.call())
		}
		if call.status != 0 && len(call.body) >= call.length {
			w.open.Delete(f.call())
			w.record(call)
		}
	}
}

// record notes a whole answer, if it is a piece.
func (w *workerCalls) record(call *workerCall) {
	isPiece := !call.hasBody || slices.Contains(pieceKinds, strings.Split(call.path, "/")[1])
	if call.status != 200 || !isPiece {
		return
	}

	t, piece := w.tap, call.body
	boot, _ := t.boots.Load(w.worker)
	step, _ := boot.(int)
	t.rec.add(Event{Kind: "piece", Who: w.worker, Path: call.path, Hash: short(piece), N: len(piece), Step: step})
	if watch := t.watch.Load(); watch != nil {
		(*watch)(w.worker, call.path)
	}
}

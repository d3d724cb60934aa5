package fetch_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// readFrom reads round 1 from gateways that answer one request and hang up.
func readFrom(t *testing.T, n *netconf.Network, answer func(ask, io.Writer)) (boxes []byte, err error) {
	bubble.Test(t, func(t *testing.T) {
		boxes, err = newReader(n, func(context.Context, int) (net.Conn, error) {
			return connectTo(func(f ask, w io.Writer) error {
				answer(f, w)
				return io.EOF
			}), nil
		}).Read(t.Context(), 1)
		time.Sleep(time.Minute) // the connection is kept a while
	})
	return boxes, err
}

func TestAReaderGoesOnFromWhereItWasCut(t *testing.T) {
	n, founders := nt.Found(func(d *netconf.Configuration) { d.Capacity = 10_000 })
	want := make([]byte, 7*board.LeafSize+onion.BoxSize)
	rand.Read(want)
	pages := [][]byte{want[:4*board.LeafSize], want[4*board.LeafSize:]}
	summary := board.Sign(founders.SigningKeys[0], n, 1, board.Entries(pages...))
	// With the second cut, no connection lasts for a whole leaf.
	for _, cut := range []int{board.LeafSize + 1000, 8 << 10} {
		got, err := readFrom(t, n, func(f ask, w io.Writer) {
			answer := answerOf(summary, pages, f)
			w.Write(answer[:min(len(answer), cut)])
		})
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("cut after %d bytes: got %d bytes of %d: %v", cut, len(got), len(want), err)
		}
	}
}

// headOf is the beginning of the file of round 1.
func headOf(n *netconf.Network, founders *nt.Founders, entries []byte) []byte {
	return wire.BoardHead(board.Sign(founders.SigningKeys[0], n, 1, entries))
}

// Promise: a board comes whole or not at all, and a gateway cannot go on for ever.
func TestAReaderGivesUp(t *testing.T) {
	n, founders := nt.Found()
	head := headOf(n, founders, board.Entries(make([]byte, onion.BoxSize), make([]byte, board.LeafSize)))
	size := len(head) + onion.BoxSize + board.LeafSize
	forever := func(first, then []byte) func(ask, io.Writer) {
		return func(_ ask, w io.Writer) {
			for _, err := w.Write(first); err == nil; _, err = w.Write(then) {
			}
		}
	}
	halfThen := func(rest []byte) func(ask, io.Writer) {
		return func(f ask, w io.Writer) {
			if f.From == 0 {
				w.Write(slices.Concat(fileHeader(f, size), head, make([]byte, onion.BoxSize)))
			} else {
				w.Write(rest)
			}
		}
	}
	zeros := make([]byte, board.LeafSize)
	for name, answer := range map[string]func(ask, io.Writer){
		"an endless file":     forever(append(header(http.StatusOK, math.MaxInt32), head...), zeros),
		"a file of no length": forever(append([]byte("HTTP/1.1 200 OK\r\n\r\n"), head...), zeros),
		"a file in chunks":    forever([]byte("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"), []byte("1\r\nx\r\n")),
		"an endless header":   forever([]byte("HTTP/1.1 200 OK\r\n"), []byte("X: y\r\n")),
		"an endless denial":   forever(header(http.StatusGone, math.MaxInt32), zeros),
		"a redirection":       forever([]byte("HTTP/1.1 302 Found\r\nLocation: http://elsewhere.example/\r\nContent-Length: 0\r\n\r\n"), zeros),
		"another round":       forever(answerOf(board.Sign(founders.SigningKeys[0], n, 2, nil), nil, ask{}), zeros),
		"a board too large": func(f ask, w io.Writer) {
			head := headOf(n, founders, board.AppendEntry(nil, make([]byte, 32), 1<<23))
			w.Write(append(fileHeader(f, len(head)+onion.BoxSize<<23), head...))
		},
		"silence":            func(ask, io.Writer) { time.Sleep(30 * time.Second) },
		"half, then aborted": halfThen(response(http.StatusOK, headOf(n, founders, nil))),
		"half, then expired": halfThen(response(http.StatusGone, wire.SignExpiry(founders.SigningKeys[0], n, 2).File())),
	} {
		if boxes, err := readFrom(t, n, answer); err == nil || boxes != nil || (err == fetch.ErrExpired) != (name == "half, then expired") {
			t.Errorf("%s: %d bytes, %v", name, len(boxes), err)
		}
	}

	t.Run("an endless wait", func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			th := newTheft(2)
			read := th.reader(t.Context(), says(http.StatusAccepted), func(int) responder { return says(http.StatusAccepted) })
			if _, err := read(1); err == nil || !strings.Contains(err.Error(), "stalled") {
				t.Errorf("the error is %v", err)
			}
		})
	})
}

func FuzzBoardStream(f *testing.F) {
	n, founders := nt.Found()
	box := make([]byte, onion.BoxSize)
	f.Add(response(http.StatusOK, append(headOf(n, founders, board.Entries(box, nil)), box...)))
	f.Add(response(http.StatusOK, headOf(n, founders, nil)))
	f.Add(response(http.StatusGone, make([]byte, wire.ExpirySize)))
	f.Add(response(http.StatusTooEarly, nil))
	f.Fuzz(func(t *testing.T, stream []byte) {
		boxes, err := readFrom(t, n, func(_ ask, w io.Writer) { w.Write(stream) })
		if boxes != nil && (err != nil || !bytes.Equal(boxes, box)) { // no other board was signed
			t.Errorf("%d bytes, %v", len(boxes), err)
		}
	})
}

package fetch_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func leaf(boxes []byte) []byte {
	return append(wire.Append(nil, wire.Leaf{Round: 1, Status: wire.Replied, Boxes: uint16(len(boxes) / onion.BoxSize)}), boxes...)
}

// readFrom reads round 1 from gateways that answer a Fetch and hang up.
func readFrom(t *testing.T, n *netconf.Network, answer func(wire.Fetch, io.Writer)) (boxes []byte, err error) {
	bubble.Test(t, func(t *testing.T) {
		boxes, err = session.NewReader(n, func(context.Context, int) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				f, _ := wire.Read(far)
				answer(f.(wire.Fetch), far)
			}()
			return near, nil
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
		got, err := readFrom(t, n, func(f wire.Fetch, w io.Writer) {
			answer := gw.Answer(summary, pages, f)
			w.Write(answer[:min(len(answer), cut)])
		})
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("cut after %d bytes: got %d bytes of %d: %v", cut, len(got), len(want), err)
		}
	}
}

// summaryOf is the beginning of an answer for round 1.
func summaryOf(n *netconf.Network, founders *nt.Founders, entries []byte) []byte {
	return gw.Answer(board.Sign(founders.SigningKeys[0], n, 1, entries), nil, wire.Fetch{Round: 1})
}

// Promise: a board comes whole or not at all, and a gateway cannot go on for ever.
func TestAReaderGivesUp(t *testing.T) {
	n, founders := nt.Found()
	summary := summaryOf(n, founders, board.Entries(make([]byte, onion.BoxSize), make([]byte, board.LeafSize)))
	forever := func(b []byte) func(wire.Fetch, io.Writer) {
		return func(f wire.Fetch, w io.Writer) {
			if f.IsFirst() {
				w.Write(summary)
				w.Write(leaf(make([]byte, onion.BoxSize)))
			}
			for _, err := w.Write(b); err == nil; _, err = w.Write(b) {
			}
		}
	}
	halfThen := func(status wire.Status) func(wire.Fetch, io.Writer) {
		return func(f wire.Fetch, w io.Writer) {
			if f.Page == 0 {
				w.Write(summary)
				w.Write(leaf(make([]byte, onion.BoxSize)))
			}
			w.Write(wire.Append(nil, wire.Leaf{Round: 1, Status: status}))
		}
	}
	for name, answer := range map[string]func(wire.Fetch, io.Writer){
		"an endless page":  forever(leaf(make([]byte, board.LeafSize))),
		"an endless wait":  forever(wire.Append(nil, wire.Waiting{Round: 1, State: wire.Slow})),
		"a leaf too large": forever(leaf(make([]byte, board.LeafSize+onion.BoxSize))),
		"another round":    forever(wire.Append(nil, wire.Leaf{Round: 2, Status: wire.Replied})),
		"a board too large": func(_ wire.Fetch, w io.Writer) {
			w.Write(summaryOf(n, founders, board.AppendEntry(nil, make([]byte, 32), math.MaxInt32)))
		},
		"silence":            func(wire.Fetch, io.Writer) { time.Sleep(30 * time.Second) },
		"half, then aborted": halfThen(wire.Aborted),
		"half, then expired": halfThen(wire.Expired),
	} {
		if boxes, err := readFrom(t, n, answer); err == nil || boxes != nil || (err == session.ErrExpired) != (name == "half, then expired") {
			t.Errorf("%s: %d bytes, %v", name, len(boxes), err)
		}
	}
}

func FuzzBoardStream(f *testing.F) {
	n, founders := nt.Found()
	box := make([]byte, onion.BoxSize)
	f.Add(slices.Concat(wire.Append(nil, wire.Waiting{Round: 1, State: wire.Slow}), summaryOf(n, founders, board.Entries(box, nil)), leaf(box), leaf(nil)))
	f.Add(summaryOf(n, founders, nil))
	f.Add(wire.Append(nil, wire.Leaf{Round: 1, Status: wire.Aborted}))
	f.Add(wire.Append(nil, wire.Refused{Round: 1, Reason: wire.Early}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		boxes, err := readFrom(t, n, func(_ wire.Fetch, w io.Writer) { w.Write(stream) })
		if boxes != nil && (err != nil || !bytes.Equal(boxes, box)) { // no other board was signed
			t.Errorf("%d bytes, %v", len(boxes), err)
		}
	})
}

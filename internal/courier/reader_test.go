package courier_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/board"
	"github.com/harborline/deaddrop/internal/bubble"
	"github.com/harborline/deaddrop/internal/courier"
	"github.com/harborline/deaddrop/internal/frame"
	"github.com/harborline/deaddrop/internal/network"
	nt "github.com/harborline/deaddrop/internal/network/networktest"
	"github.com/harborline/deaddrop/internal/onion"
)

func leaf(boxes []byte) []byte {
	return append(frame.Append(nil, frame.Leaf{Round: 1, Status: frame.Replied, Boxes: uint16(len(boxes) / onion.BoxSize)}), boxes...)
}

// readFrom reads round 1 from gateways that answer a Fetch and hang up.
func readFrom(t *testing.T, n *network.Network, answer func(frame.Fetch, io.Writer)) (boxes []byte, err error) {
	bubble.Test(t, func(t *testing.T) {
		boxes, err = courier.NewReader(n, func(context.Context, int) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				f, _ := frame.Read(far)
				answer(f.(frame.Fetch), far)
			}()
			return near, nil
		}).Read(t.Context(), 1)
		time.Sleep(time.Minute) // the connection is kept a while
	})
	return boxes, err
}

func TestAReaderGoesOnFromWhereItWasCut(t *testing.T) {
	n, _ := nt.Found(func(d *network.Description) { d.Capacity = 10_000 })
	want := make([]byte, 7*board.LeafSize+onion.BoxSize)
	rand.Read(want)
	pages := [][]byte{want[:4*board.LeafSize], want[4*board.LeafSize:]}
	// With the second cut, no connection lasts for a whole leaf.
	for _, cut := range []int{board.LeafSize + 1000, 8 << 10} {
		got, err := readFrom(t, n, func(f frame.Fetch, w io.Writer) {
			w.Write(answerUpTo(cut, pages, f))
		})
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("cut after %d bytes: got %d bytes of %d: %v", cut, len(got), len(want), err)
		}
	}
}

// answerUpTo is the beginning of an honest answer to a Fetch.
func answerUpTo(length int, pages [][]byte, f frame.Fetch) (answer []byte) {
	for i, page := range pages[f.Page:] {
		if i == 0 {
			page = page[int(f.Box)*onion.BoxSize:]
		}
		for ; len(page) >= board.LeafSize && len(answer) < length; page = page[board.LeafSize:] {
			answer = append(answer, leaf(page[:board.LeafSize])...)
		}
		answer = append(answer, leaf(page[:min(len(page), board.LeafSize)])...)
	}
	return answer[:min(len(answer), length)]
}

// Promise: a board comes whole or not at all, and a gateway cannot go on for ever.
func TestAReaderGivesUp(t *testing.T) {
	n, _ := nt.Found()
	forever := func(b []byte) func(frame.Fetch, io.Writer) {
		return func(_ frame.Fetch, w io.Writer) {
			for _, err := w.Write(b); err == nil; _, err = w.Write(b) {
			}
		}
	}
	halfThen := func(status frame.Status) func(frame.Fetch, io.Writer) {
		return func(f frame.Fetch, w io.Writer) {
			if f.Page == 0 {
				w.Write(leaf(make([]byte, onion.BoxSize)))
			}
			w.Write(frame.Append(nil, frame.Leaf{Round: 1, Status: status}))
		}
	}
	for name, answer := range map[string]func(frame.Fetch, io.Writer){
		"an endless page":    forever(leaf(make([]byte, board.LeafSize))),
		"an endless wait":    forever(frame.Append(nil, frame.Waiting{Round: 1, State: frame.Slow})),
		"a leaf too large":   forever(leaf(make([]byte, board.LeafSize+onion.BoxSize))),
		"another round":      forever(frame.Append(nil, frame.Leaf{Round: 2, Status: frame.Replied})),
		"silence":            func(frame.Fetch, io.Writer) { time.Sleep(30 * time.Second) },
		"half, then aborted": halfThen(frame.Aborted),
		"half, then expired": halfThen(frame.Expired),
	} {
		if boxes, err := readFrom(t, n, answer); err == nil || boxes != nil || (err == courier.ErrExpired) != (name == "half, then expired") {
			t.Errorf("%s: %d bytes, %v", name, len(boxes), err)
		}
	}
}

func FuzzBoardStream(f *testing.F) {
	n, _ := nt.Found()
	f.Add(slices.Concat(frame.Append(nil, frame.Waiting{Round: 1, State: frame.Slow}), leaf(make([]byte, onion.BoxSize)), leaf(nil)))
	f.Add(frame.Append(nil, frame.Leaf{Round: 1, Status: frame.Aborted}))
	f.Add(frame.Append(nil, frame.Refused{Round: 1, Reason: frame.Early}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		boxes, err := readFrom(t, n, func(_ frame.Fetch, w io.Writer) { w.Write(stream) })
		if err != nil && boxes != nil || len(boxes)%onion.BoxSize != 0 || len(boxes) > board.Pages(n.Newest())*board.PageLimit(n.Newest(), 0) {
			t.Errorf("%d bytes, %v", len(boxes), err)
		}
	})
}

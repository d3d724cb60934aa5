package e2e

import (
	"context"
	"crypto/rand"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/courier"
	"github.com/harborline/deaddrop/internal/frame"
	"github.com/harborline/deaddrop/internal/onion"
)

// knock sends one note to a desk in the round under test.
func (b *bed) knock(ctx context.Context, desk onion.PublicKey, note onion.Note) (frame.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := courier.New(courier.Config{Net: b.Net, Dial: courier.TLS(b.Net, new(net.Dialer).DialContext), Gateway: -1})
	go c.Run(ctx)
	route, err := c.Route(ctx, b.round)
	if err != nil {
		return 0, err
	}
	o, keys := b.wrapKnock(route, desk, note)
	outcome, err := c.Deliver(ctx, b.round, &o)
	if body, genuine := keys.Open(outcome.Reply); outcome.Status == frame.Replied && (!genuine || body != onion.Body{}) {
		b.t.Error("a knock did not get the empty reply")
	}
	return outcome.Status, err
}

func (b *bed) wrapKnock(route *onion.Route, desk onion.PublicKey, note onion.Note) (onion.Onion, onion.ReplyKeys) {
	var ephemeral [onion.KeySize]byte
	rand.Read(ephemeral[:])
	core, _ := route.SealKnock(desk, &note, ephemeral[:])
	o, keys, _ := route.Wrap(&core, rand.Reader)
	return o, keys
}

// knocks has sources knock at a desk. The function that it returns waits for each
// to be told want, and returns their notes.
func (b *bed) knocks(n int, desk *onion.PrivateKey, want frame.Status) (wait func() []onion.Note) {
	notes := make([]onion.Note, n)
	var wg sync.WaitGroup
	for i := range notes {
		rand.Read(notes[i][:])
		wg.Go(func() {
			if status, err := b.knock(b.t.Context(), desk.Public(), notes[i]); status != want {
				b.t.Errorf("a knock ended %v, %v; want %v", status, err, want)
			}
		})
	}
	b.t.Cleanup(wg.Wait)
	return func() []onion.Note { wg.Wait(); return notes }
}

// read asks until it has the board, as a desk does.
func (b *bed) read() client.Board {
	b.t.Helper()
	n, err := client.LoadNetwork(b.NetworkFile)
	b.must(err)
	ctx, cancel := context.WithDeadline(b.t.Context(), b.Net.Deadline(b.round).Add(2*time.Minute))
	defer cancel()
	for boards := client.NewBoards(n, nil); ; time.Sleep(100 * time.Millisecond) {
		board, err := boards.Read(ctx, b.round)
		if err == nil {
			return board
		}
		if err == client.ErrExpired || ctx.Err() != nil {
			b.t.Fatal(err)
		}
	}
}

func (b *bed) checkNotes(board client.Board, desk *onion.PrivateKey, want []onion.Note) {
	b.t.Helper()
	got, order := board.Open(*desk), func(x, y onion.Note) int { return slices.Compare(x[:], y[:]) }
	if !slices.Equal(slices.SortedFunc(slices.Values(got), order), slices.SortedFunc(slices.Values(want), order)) {
		b.t.Errorf("the desk opened %d notes of a board of %d; want the %d that were sent", len(got), board.Len(), len(want))
	}
}

// Promise: a knock reaches its desk, and no other.
func TestADeskReadsItsKnocks(t *testing.T) {
	t.Parallel()
	b := newBed(t)
	b.start()
	desk, other := &onion.PrivateKey{1: 1}, &onion.PrivateKey{1: 2}
	talked, ours, theirs := b.talk(3), b.knocks(5, desk, frame.Replied), b.knocks(2, other, frame.Replied)
	board := b.read() // it waits for the round's end
	b.checkNotes(board, desk, ours())
	b.checkNotes(board, other, theirs())
	talked()
}

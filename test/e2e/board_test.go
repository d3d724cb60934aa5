//go:build cluster

package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// knock sends one note to a desk in the round under test.
func (b *fixture) knock(ctx context.Context, desk onion.PublicKey, note onion.Note) (wire.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := session.New(session.Config{Net: b.Net, Dial: session.TLS(b.Net, new(net.Dialer).DialContext), Gateway: -1})
	go c.Run(ctx)
	route, err := c.Route(ctx, b.round)
	if err != nil {
		return 0, err
	}
	k := wrapKnock(c, route, desk, note)
	outcome, err := k.deliver(ctx, c)
	if body, genuine := k.keys.Open(outcome.Reply); outcome.Status == wire.Replied && (!genuine || body != onion.Body{}) {
		b.t.Error("a knock did not get the empty reply")
	}
	return outcome.Status, err
}

// A wrapped onion comes with all that is needed to deliver or claim it.
type wrapped struct {
	round uint64
	shard uint16
	onion onion.Onion
	keys  onion.ReplyKeys
}

func wrap(s *session.Session, route *onion.Route, core onion.Core) *wrapped {
	w := &wrapped{round: route.Round(), shard: s.Shard(route)}
	w.onion, w.keys, _ = route.Wrap(&core, w.shard, rand.Reader)
	return w
}

func (w *wrapped) deliver(ctx context.Context, s *session.Session) (wire.Outcome, error) {
	return s.Deliver(ctx, w.round, w.shard, &w.onion, &w.keys[0])
}

func (w *wrapped) claim(ctx context.Context, s *session.Session) (wire.Outcome, error) {
	return s.Claim(ctx, w.round, w.shard, w.onion.ID(w.shard), &w.keys[0])
}

func wrapKnock(s *session.Session, route *onion.Route, desk onion.PublicKey, note onion.Note) *wrapped {
	var ephemeral [onion.KeySize]byte
	rand.Read(ephemeral[:])
	core, _ := route.SealKnock(desk, &note, ephemeral[:])
	return wrap(s, route, core)
}

// knocks has sources knock at a desk. The function that it returns waits until each
// has the outcome want, and returns their notes.
func (b *fixture) knocks(n int, desk *onion.PrivateKey, want wire.Status) (wait func() []onion.Note) {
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
func (b *fixture) read() client.Board {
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

func (b *fixture) checkNotes(board client.Board, desk *onion.PrivateKey, want []onion.Note) {
	b.t.Helper()
	got, order := board.Open(*desk), func(x, y onion.Note) int { return slices.Compare(x[:], y[:]) }
	if !slices.Equal(slices.SortedFunc(slices.Values(got), order), slices.SortedFunc(slices.Values(want), order)) {
		b.t.Errorf("the desk opened %d notes of a board of %d; want the %d that were sent", len(got), board.Len(), len(want))
	}
}

// Promise: a knock reaches its desk, and no other. Board parts that are too long or
// malformed are refused, and fetched from a backup worker.
func TestADeskReadsItsKnocks(t *testing.T) {
	t.Parallel()
	b := newFixture(t)
	b.tapBoard(func(a tap.Answer) []byte {
		return append(a.Body, make([]byte, []int{board.PartLimit(b.Net.Newest()) + onion.BoxSize, 1, 0}[a.Server.Index])...)
	})
	b.start()
	desk, other := &onion.PrivateKey{1: 1}, &onion.PrivateKey{1: 2}
	talked, ours, theirs := b.talk(3), b.knocks(5, desk, wire.Replied), b.knocks(2, other, wire.Replied)
	board := b.read() // it waits for the round's end
	b.checkNotes(board, desk, ours())
	b.checkNotes(board, other, theirs())
	talked()
}

// tapBoard passes each board part from position 3 to position 1 through change.
func (b *fixture) tapBoard(change func(tap.Answer) []byte) {
	b.must(tap.Between(b.t.Context(), b.Cluster, b.Net.All(1, netconf.Worker), b.Net.All(3, netconf.Worker), func(a tap.Answer) ([]byte, error) {
		if strings.HasPrefix(a.Path, "/board/") {
			return change(a), nil
		}
		return a.Body, nil
	}))
}

// Promise: a round with two versions of its board aborts. An aborted round has no
// board, even though its pages were on the holders' disks.
func TestTwoVersionsOfABoardAbortTheRound(t *testing.T) {
	t.Parallel()
	b := newFixtureOf(t, 30*time.Second, 100)
	b.tapBoard(func(a tap.Answer) []byte {
		return append(a.Body, bytes.Repeat([]byte{byte(a.Caller.Index)}, onion.BoxSize)...)
	})
	b.start()
	told := b.knocks(3, &onion.PrivateKey{1: 1}, wire.Aborted)
	b.await("a page was synced", func() bool { return len(b.pages(0)) > 0 })
	if board := b.read(); board.Len() != 0 {
		t.Errorf("an aborted round has a board of %d", board.Len())
	}
	told()
}

// pages lists what a worker of position 1 keeps of the board under test.
func (b *fixture) pages(worker int) []string {
	names, _ := filepath.Glob(filepath.Join(b.Node(record.Workers(worker)[0]).Data(), durable.Name(boardstore.PageFile, b.round, "?")))
	return names
}

// Promise: a flood of knocks, with more stalled readers than a gateway has slots,
// costs no round, message or knock. The board then survives the loss of a disk, and
// after that the loss of a machine.
func TestAFloodOfKnocksThenALostDisk(t *testing.T) {
	t.Parallel()
	const flood = 4 * board.LeafBoxes // so that pages have several leaves
	b := newFixtureOf(t, 90*time.Second, flood)
	b.start()
	desk := &onion.PrivateKey{1: 1}
	talked, knocked := b.talk(3), b.knocks(3, desk, wire.Replied)
	notes := b.flood(desk.Public(), flood)
	for range 1100 {
		conn, err := net.Dial("tcp", b.gateway(0).Address)
		b.must(err)
		defer conn.Close()
		conn.Write(fetches(b.round, 100))
	}
	talked()
	notes = append(notes, knocked()...)
	b.checkNotes(b.read(), desk, notes)

	operator, err := b.Connect(netconf.ID{Position: 1, Role: netconf.Operator})
	b.must(err)
	ended, err := replicaclient.Get(t.Context(), replicaclient.New(b.Net, 1, operator), record.Outcome, b.round)
	b.must(err)
	replyReplicas := record.Workers(ended.ReplyReplicas[0][:]...)
	first, second := b.Node(replyReplicas[0]), b.Node(replyReplicas[1])
	first.Kill()
	b.must(errors.Join(os.RemoveAll(first.Data()), os.Mkdir(first.Data(), 0o700), first.Start()))
	b.wipeGateways()
	b.checkNotes(b.read(), desk, notes)
	for page, pair := range ended.ReplyReplicas {
		name := filepath.Join(first.Data(), durable.Name(boardstore.PageFile, b.round, page))
		if slices.Contains(pair[:], first.ID.Index) {
			b.await("the page was restored", func() bool { return slices.Contains(b.pages(first.ID.Index), name) })
		}
	}
	second.Kill()
	b.wipeGateways()
	b.checkNotes(b.read(), desk, notes)
}

// wipeGateways restarts every gateway on an empty disk, so that the next reader
// gets what the workers still have.
func (b *fixture) wipeGateways() {
	for _, id := range b.Net.All(1, netconf.Gateway) {
		n := b.Node(id)
		n.Kill()
		b.must(errors.Join(os.RemoveAll(n.Data()), os.Mkdir(n.Data(), 0o700), n.Start()))
	}
}

// flood hands knocks to the intake shards as a gateway would, and returns their notes.
func (b *fixture) flood(desk onion.PublicKey, n int) []onion.Note {
	ctx, cancel := context.WithCancel(b.t.Context())
	defer cancel()
	self := netconf.ID{Position: 1, Role: netconf.Gateway}
	link, err := b.Connect(self)
	b.must(err)
	r := relay.New(b.Net, self, link)
	go r.Run(ctx)
	announced, err := r.Announcement(ctx, b.round)
	b.must(err)
	route, err := b.Net.Route(announced)
	b.must(err)
	notes, cores, ephemeral := make([]onion.Note, n), make([]onion.Core, n), make([]byte, 4*n*onion.KeySize)
	rand.Read(ephemeral)
	// On one core, under the race detector, this would outlast the intake.
	flat := make([]byte, n*onion.Size)
	var sealing sync.WaitGroup
	shardOf := func(i int) int { return i / onion.Batch % route.Shards() }
	for from := 0; from < n; from += onion.Batch {
		sealing.Go(func() {
			to := min(n, from+onion.Batch)
			for i := from; i < to; i++ {
				rand.Read(notes[i][:])
				cores[i], _ = route.SealKnock(desk, &notes[i], ephemeral[(3*n+i)*onion.KeySize:][:onion.KeySize])
			}
			route.To(uint16(shardOf(from))).WrapBatch(flat[from*onion.Size:], 1, cores[from:to], ephemeral[3*from*onion.KeySize:], nil)
		})
	}
	sealing.Wait()
	byShard := make([][]onion.Onion, route.Shards())
	for i := range n {
		byShard[shardOf(i)] = append(byShard[shardOf(i)], onion.Onion(flat[i*onion.Size:]))
	}
	var submitting errgroup.Group
	for shard, onions := range byShard {
		for some := range slices.Chunk(onions, min(relay.MaxBatch, 1024)) {
			submitting.Go(func() error { return r.Submit(ctx, b.round, shard, some, func() {}) })
		}
	}
	b.must(submitting.Wait())
	return notes
}

package sim

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// serversCase runs one case of a test in a bubble of its own.
func serversCase(t *testing.T, name string, f func(*testing.T)) {
	t.Run(name, func(t *testing.T) { bubble.Test(t, f) })
}

// serversFlip changes one bit of the given bytes in a node's files of one kind. It returns how many
// files it changed.
func serversFlip(w *world, n *node, kind string, in []byte) (changed int) {
	w.do(func() {
		for name, data := range n.files {
			if at := bytes.Index(data, in); at >= 0 && strings.HasPrefix(name, kind) {
				n.files[name] = bytes.Clone(data)
				n.files[name][at+len(in)/2] ^= 1
				changed++
			}
		}
	})
	return changed
}

// serversClaim claims as a restarted client does. The outcome is zero if none comes within a period.
func serversClaim(w *world, round uint64, p *parcel) wire.Outcome {
	ctx, cancel := context.WithTimeout(w.ctx, period)
	defer cancel()
	c := session.New(session.Config{Net: w.net, Dial: w.dial})
	w.running.Go(func() { c.Run(ctx) })
	out, _ := p.claim(ctx, c, round)
	return out
}

// serversUpload returns once an onion has been accepted into round 1. Its outcome comes on the channel.
func serversUpload(w *world, knock bool) (*parcel, onion.Body, <-chan wire.Outcome) {
	accepted, outcome := make(chan struct{}, 8), make(chan wire.Outcome, 1)
	c := w.newSession(signalAccepted(accepted), true)
	w.sleepUntil(period / 3)
	w.running.Go(func() { c.Run(w.ctx) })

	route := nt.Must(c.Route(w.ctx, 1))
	var core onion.Core
	rand.Read(core[:])
	if knock {
		copy(core[:], new(route.Board())[:])
	}
	o := w.wrap(c, route, &core, rand.Reader)
	w.running.Go(func() {
		out, _ := o.deliver(w.ctx, c, 1)
		outcome <- out
	})
	<-accepted
	return o, onion.Body(core[onion.MailboxSize:]), outcome
}

// serversHolders returns the workers of position 1 that have the given bytes in a file of one kind.
func serversHolders(w *world, kind string, in []byte) (holders []*node) {
	w.position1(netconf.Worker, func(n *node) {
		for name, data := range n.files {
			if strings.HasPrefix(name, kind) && bytes.Contains(data, in) {
				holders = append(holders, n)
				return
			}
		}
	})
	return holders
}

// serversKeepers returns the two workers that round 1's records name for an onion: those of its first
// intake log, and those of its reply table if the round has committed.
func serversKeepers(w *world, p *parcel) (log, table [2]*node) {
	w.do(func() {
		assignment := nt.Must(record.Intake.Decode(w.value(1, 1, string(record.Intake))))
		ended, _ := record.Outcome.Decode(w.value(1, 1, string(record.Outcome)))
		for k := range 2 {
			log[k] = w.nodes[record.Workers(assignment.Logs[p.shard][k].Worker)[0]]
			if ended.Committed {
				table[k] = w.nodes[record.Workers(ended.ReplyReplicas[p.shard][k])[0]]
			}
		}
	})
	return log, table
}

// One bit changes in one of the two copies of a reply table. The other copy is good, and its worker runs.
// The client must get its right reply.
func TestOneDamagedReplyTableGivesNoWrongAnswer(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, field := range []string{"ID", "reply"} {
		for copy := range 2 {
			serversCase(t, fmt.Sprint(field, " in copy ", copy), func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
				defer w.finish(t, cancel)
				o, _, outcome := serversUpload(w, false)
				id, want := o.id(), <-outcome
				w.sleepUntil(2 * period) // the table has left the workers' memory

				damaged := map[string][]byte{"ID": id[:], "reply": want.Reply[:]}[field]
				if _, table := serversKeepers(w, o); serversFlip(w, table[copy], "replies", damaged) != 1 {
					t.Fatal("the table was not found")
				}
				if got := serversClaim(w, 1, o); got != want {
					t.Errorf("with one bit of the %s changed in copy %d: told %v; the reply is right: %v", field, copy, got.Status, got.Reply == want.Reply)
				}
			})
		}
	}
}

// One bit changes in one gateway's copy of a board. The other gateways and both workers have it right.
// No desk may get a wrong board.
func TestOneDamagedGatewayGivesNoWrongBoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		_, knock, _ := serversUpload(w, true)
		w.sleepUntil(2*period + period/3)

		gateway := w.nodes[netconf.ID{Position: 1, Role: netconf.Gateway}]
		if serversFlip(w, gateway, "page", knock[:]) != 1 {
			t.Fatal("the knock was not found")
		}
		wrong := 0
		const desks = 40 // each starts at a random gateway
		for range desks {
			if boxes, err := w.newReader().Read(ctx, 1); err == nil && !bytes.Contains(boxes, knock[:]) {
				wrong++
			}
		}
		if wrong > 0 {
			t.Errorf("%d of %d desks got a board without the knock, and no error", wrong, desks)
		}
	})
}

// One copy of a page is damaged. Ten minutes later the machine with the other copy comes back with an empty disk.
// The first copy must have been repaired by then.
func TestADamagedPageIsRepairedBeforeTheOtherCopyIsLost(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		_, knock, _ := serversUpload(w, true)
		w.sleepUntil(2*period + period/3)

		holders := serversHolders(w, "page", knock[:])
		serversFlip(w, holders[0], "page", knock[:])
		w.change(func() { w.stop(holders[0]) }) // it looks through its disk when it starts
		w.change(func() { w.start(holders[0]) })
		time.Sleep(10 * time.Minute)

		w.change(func() {
			w.stop(holders[1])
			clear(holders[1].files)
			w.start(holders[1])
		})
		time.Sleep(2 * period)
		var wiped *worker.Worker
		w.do(func() { wiped = holders[1].process.handler.(*worker.Worker) })
		if !wiped.CaughtUp() {
			t.Error("the worker with the empty disk does not become ready")
		}
		w.wipeGateways()
		if boxes, err := w.newReader().Read(ctx, 1); !bytes.Contains(boxes, knock[:]) {
			t.Errorf("the knock is lost: %v", err)
		}
	})
}

// Both workers of an intake log restart. One copy is good, and one bit has changed in the other.
// The round must not commit without the accepted onion.
func TestOneDamagedIntakeLogLosesNoAcceptedOnion(t *testing.T) {
	effort.SkipUnlessFull(t)
	for copy := range 2 {
		serversCase(t, fmt.Sprint("copy ", copy), func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
			defer w.finish(t, cancel)
			o, _, outcome := serversUpload(w, false)

			w.position1(netconf.Worker, w.stop)
			if log, _ := serversKeepers(w, o); serversFlip(w, log[copy], "intake", o.onion[:]) != 1 {
				t.Fatal("the onion was not found")
			}
			w.position1(netconf.Worker, w.start)
			if got := (<-outcome).Status; got != wire.Replied && got != wire.Aborted {
				t.Errorf("with copy %d damaged, the accepted onion was told %v", copy, got)
			}
		})
	}
}

// All of position 1 loses power after an onion is accepted, and both workers that have it come back
// with old disks. The round must not commit without the onion.
func TestTwoOldDisksNeverCommitWithoutAnAcceptedOnion(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		w.sleepUntil(period / 4)
		old := map[*node]map[string][]byte{}
		w.position1(netconf.Worker, func(n *node) { old[n] = maps.Clone(n.files) })
		o, _, outcome := serversUpload(w, false)

		holders := serversHolders(w, "intake", o.onion[:])
		roles := []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway}
		for _, role := range roles {
			w.position1(role, w.stop)
		}
		w.do(func() {
			for _, n := range holders {
				n.files = old[n]
			}
		})
		for _, role := range roles {
			w.position1(role, w.start)
		}
		if got := (<-outcome).Status; got != wire.Replied && got != wire.Aborted {
			t.Errorf("the accepted onion was told %v", got)
		}
	})
}

// Position 1's replicas lose power just as a round commits, and return after a quarter of an hour.
// The client, the gateways and the workers run all the time, and the client keeps asking.
func TestAReplyOutlastsAStallThatBeginsAtItsCommit(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		_, _, outcome := serversUpload(w, false)

		// The cut makes sure that the power fails before a gateway has heard of the commit.
		w.sleepUntil(period)
		unheard := &cut{func(from, to netconf.ID) bool { return from.Role == netconf.Replica && to.Role == netconf.Gateway }}
		w.change(func() { w.cuts[unheard] = true })
		w.await(ctx, func() bool { return first(w.committed(1)) })
		w.position1(netconf.Replica, w.stop)
		time.Sleep(15 * time.Minute)
		w.change(func() { delete(w.cuts, unheard) })
		if len(outcome) > 0 {
			t.Fatal("the client had its outcome before the stall")
		}

		w.position1(netconf.Replica, w.start)
		time.Sleep(4 * period)
		select {
		case got := <-outcome:
			wantStatus(t, "a client that kept asking", got.Status, wire.Replied)
		default:
			t.Error("no outcome")
		}
	})
}

// A worker's machine is lost, and an edition removes it, as docs/operating.md says. Ten minutes later
// one other machine, which runs a worker and a gateway, comes back with an empty disk. Every desk
// must still get the board, because other gateways have it.
func TestABoardOutlastsARemovedWorkerAndOneEmptyDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{4, 3, 3}, shards: [3]int{4, 2, 4}})
		defer w.finish(t, cancel)
		_, knock, _ := serversUpload(w, true)
		w.sleepUntil(2*period + period/3)

		holders := serversHolders(w, "page", knock[:])
		w.change(func() { w.stop(holders[0]) })
		w.publish(8, func(d *netconf.Configuration) { d.Positions[0].Workers[holders[0].id.Index] = netconf.Node{} })
		w.each(w.inform)
		time.Sleep(10 * time.Minute)

		// Like most gateways, it is not one of the board's two homes.
		homes := board.Homes(w.net.Current(), 1)
		gateway := w.nodes[slices.DeleteFunc(w.net.All(1, netconf.Gateway), func(id netconf.ID) bool { return slices.Contains(homes, id) })[0]]
		w.change(func() {
			for _, n := range []*node{holders[1], gateway} {
				w.stop(n)
				clear(n.files)
				w.start(n)
			}
		})
		time.Sleep(2 * period)

		failed, copies := 0, 0
		var last error
		const desks = 40 // each starts at a random gateway
		for range desks {
			if boxes, err := w.newReader().Read(ctx, 1); !bytes.Contains(boxes, knock[:]) {
				failed++
				last = err
			}
		}
		w.position1(netconf.Gateway, func(n *node) {
			for _, data := range n.files {
				copies += bytes.Count(data, knock[:])
			}
		})
		if failed > 0 {
			t.Errorf("%d of %d desks were told %q, although %d gateways have the board", failed, desks, last, copies)
		}
	})
}

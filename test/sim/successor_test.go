package sim

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// Promise: replies and boards outlast the loss of one machine at a time. One worker that stores them is lost,
// and an edition removes it. Later the other comes back with an empty disk. No gateway has a copy.
func TestARemovedWorkersCopiesAreMadeAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, kind := range []string{"page", "replies"} {
		t.Run(kind, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{4, 3, 3}, shards: [3]int{4, 2, 4}})
				defer w.finish(t, cancel)
				o, knock, outcome := serversUpload(w, true)
				told := <-outcome
				w.sleepUntil(2*period + period/3)

				holders := serversHolders(w, kind, map[string][]byte{"page": knock[:], "replies": told.Reply[:]}[kind])
				w.change(func() { w.stop(holders[0]) })
				w.publish(8, func(d *netconf.Configuration) { d.Positions[0].Workers[holders[0].id.Index] = netconf.Node{} })
				w.each(w.inform)
				w.sleepUntil(10 * period)

				emptied := []*node{holders[1]}
				w.position1(netconf.Gateway, func(n *node) { emptied = append(emptied, n) })
				w.change(func() {
					for _, n := range emptied {
						w.stop(n)
						clear(n.files)
						w.start(n)
					}
				})
				time.Sleep(2 * period)

				asking, stop := context.WithTimeout(ctx, 2*period)
				defer stop()
				if boxes, err := w.newReader().Read(asking, 1); !bytes.Contains(boxes, knock[:]) {
					t.Errorf("the board lacks the knock: %v", err)
				}
				c := w.newSession(session.Config{}, true)
				w.running.Go(func() { c.Run(ctx) })
				if again, err := o.claim(asking, c, 1); again != told {
					t.Errorf("a second claim ended %v, %v", again.Status, err)
				}
			})
		})
	}
}

// Promise: a reply is kept until 24 later rounds have committed with onions, however long that takes. Both
// of its workers are lost in turn, and removed. A week later, a new edition leaves out those that listed them.
func TestAReplyOutlastsTheEditionsThatListedItsWorkers(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{7, 3, 3}, shards: [3]int{2, 2, 2}})
		defer w.finish(t, cancel)

		// An onion's shard is random. In the other shard, the holders happen to stay the same without the editions.
		var client *sender
		for first := -1; first != 0; {
			client = w.sendOne(ctx, 1, false)
			log, _ := serversKeepers(w, client.parcel)
			first = log[0].id.Index
		}
		w.sleepUntil(period + period/3)
		_, keepers := serversKeepers(w, client.parcel)
		change := func(edit func(*netconf.Configuration)) {
			w.publish(w.net.RoundAt(time.Now())+netconf.Notice, edit)
			w.each(w.inform)
			time.Sleep((netconf.Notice + 3) * period)
		}
		for _, lost := range keepers {
			w.change(func() { w.stop(lost) })
			change(func(d *netconf.Configuration) { d.Positions[0].Workers[lost.id.Index] = netconf.Node{} })
		}
		holders := func() []netconf.ID {
			return record.Holders(w.net, 1, [2]int{keepers[0].id.Index, keepers[1].id.Index})
		}
		before := holders()

		w.skip(netconf.BoardsArchived + time.Hour)
		w.change(func() { stopBoth(w, [2]*node{keepers[0], keepers[1]}) })
		change(func(*netconf.Configuration) {})
		if w.net.At(1).From == 1 || slices.Equal(holders(), before) {
			t.Fatal("the round's holders have not changed with its edition, so this tests little")
		}
		wantStatus(t, "once the editions are gone", w.claimAnew(1, client.parcel), wire.Replied)

		// The new holders must have made their own copies.
		w.position1(netconf.Worker, func(n *node) {
			if n.id != holders()[0] && slices.Contains(before, n.id) {
				w.stop(n)
			}
		})
		w.position1(netconf.Gateway, w.stop)
		w.position1(netconf.Gateway, w.start)
		time.Sleep(2 * period)
		wantStatus(t, "without the earlier successors", w.claimAnew(1, client.parcel), wire.Replied)
	})
}

// One worker of a table is lost, and no gateway reaches the other. The client keeps asking while an edition removes
// the lost one. The pause ends once the successor has its copy, so lookups that are under way must turn to it.
func TestAWaitingClaimFindsASuccessor(t *testing.T) {
	fail := func(w *world, keepers [2]*node) {
		w.stop(keepers[1])
		cutAllGatewaysOff(w, keepers)
	}
	afterUnfetchedCommit(t, 0, fail, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender) {
		w.commitOnions(ctx, 6)
		w.publish(w.net.RoundAt(time.Now())+netconf.Notice, func(d *netconf.Configuration) {
			d.Positions[0].Workers[keepers[1].id.Index] = netconf.Node{}
		})
		w.each(w.inform)
		w.commitOnions(ctx, netconf.Notice+4)
		wantStatus(t, "a client that kept asking", client.told(), wire.Replied)
	})
}

// An operator may restart a worker as soon as all are ready. So from the moment at which a lost worker's
// removal is in force, they must not all be ready before its copies have been made again.
func TestASuccessorIsNotReadyBeforeItHasItsCopies(t *testing.T) {
	afterUnfetchedCommit(t, 0, func(w *world, keepers [2]*node) { w.stop(keepers[1]) }, func(_ context.Context, t *testing.T, w *world, keepers [2]*node, _ *sender) {
		from := w.net.RoundAt(time.Now()) + netconf.Notice
		w.publish(from, func(d *netconf.Configuration) { d.Positions[0].Workers[keepers[1].id.Index] = netconf.Node{} })
		w.each(w.inform)

		time.Sleep(time.Until(w.net.Deadline(from)))
		for ready := false; !ready; {
			if time.Sleep(time.Millisecond); time.Since(w.net.Deadline(from)) > period {
				t.Fatal("the workers do not become ready")
			}
			ready = true
			for _, id := range w.net.All(1, netconf.Worker) {
				var k *worker.Worker
				w.do(func() { k = w.nodes[id].process.handler.(*worker.Worker) })
				ready = ready && k.CaughtUp()
			}
		}

		w.do(func() {
			ended := nt.Must(record.Outcome.Decode(w.value(1, 1, string(record.Outcome))))
			for shard, pair := range ended.ReplyReplicas {
				for _, id := range record.Holders(w.net, 1, pair) {
					if w.nodes[id].files[durable.Name(entry.RepliesFile, 1, shard)] == nil {
						t.Errorf("every worker is ready, but %v lacks the table of shard %d", id, shard)
					}
				}
			}
		})
	})
}

// The workers are cut off from their replicas from a round's commit until after the removal of one that stores
// its replies. When the links return, the successor has yet to learn that the round concerns it.
func TestASuccessorIsNotReadyBeforeItHasReadTheOutcomes(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 3, 3}, shards: [3]int{2, 2, 2}})
		defer w.finish(t, cancel)
		w.sendOne(ctx, 2, true)

		fromReplicas := &cut{blocks: func(from, to netconf.ID) bool {
			return from.Position == 1 && from.Role == netconf.Replica && to.Position == 1 && to.Role == netconf.Worker
		}}
		var ended record.Ended
		w.await(ctx, func() bool {
			outcome := w.value(1, 2, string(record.Outcome))
			if outcome != nil {
				ended = nt.Must(record.Outcome.Decode(outcome))
				w.cuts[fromReplicas] = true
			}
			return outcome != nil
		})

		lost := record.Workers(ended.ReplyReplicas[0][0])[0]
		w.change(func() { w.stop(w.nodes[lost]) })
		from := w.net.RoundAt(time.Now()) + netconf.Notice
		w.publish(from, func(d *netconf.Configuration) { d.Positions[0].Workers[lost.Index] = netconf.Node{} })
		w.each(w.inform)
		time.Sleep(time.Until(w.net.Deadline(from).Add(period / 2)))
		w.change(func() { delete(w.cuts, fromReplicas) })

		isBehind := func(id netconf.ID) bool {
			var k *worker.Worker
			w.do(func() { k = w.nodes[id].process.handler.(*worker.Worker) })
			_, inTouch := k.Clock.Contact()
			return !inTouch || !k.CaughtUp()
		}
		for healed := time.Now(); slices.ContainsFunc(w.net.All(1, netconf.Worker), isBehind); time.Sleep(time.Millisecond) {
			if time.Since(healed) > period {
				t.Fatal("the workers do not become ready")
			}
		}

		w.do(func() {
			for _, id := range record.Holders(w.net, 2, ended.ReplyReplicas[0]) {
				if w.nodes[id].files[durable.Name(entry.RepliesFile, 2, 0)] == nil {
					t.Errorf("every worker is ready, but %v lacks the table", id)
				}
			}
		})
	})
}

package sim

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/boardstore"
)

// desk reads each round's board while the faults are active, and again after the
// repair.
func (w *world) desk(round uint64) {
	reader := w.newReader()
	for w.ctx.Err() == nil && w.read(w.ctx, reader, round) != nil {
		sleep.For(w.ctx, time.Second)
	}
	w.sleepUntil(lastRound*period + time.Second)
	ctx, cancel := context.WithTimeout(w.ctx, 8*time.Second)
	defer cancel()
	if err := w.read(ctx, reader, round); err != nil {
		w.do(func() { w.violate("round %d: no board long after the repair: %v", round, err) })
	}
}

// read compares a board with the parts that position 3 emitted, and with the round's
// outcome.
func (w *world) read(ctx context.Context, reader *fetch.Reader, round uint64) error {
	boxes, err := reader.Read(ctx, round)
	w.do(func() {
		var want []byte
		committed, ended := w.committed(round)
		for j := 0; committed && j < w.net.At(round).Positions[2].Shards; j++ {
			want = append(want, w.pieces[fmt.Sprintf("3/board/%d/%d", round, j)]...)
		}
		switch {
		case errors.Is(err, fetch.ErrExpired) && time.Since(w.net.Deadline(round)) < netconf.BoardsKept:
			w.violate("round %d: the board expired early", round)
		case err != nil:
		case !ended || !bytes.Equal(boxes, want):
			w.violate("round %d: a reader got %d bytes of board, and not the %d that are logged", round, len(boxes), len(want))
		default:
			w.boards[round] = boxes
		}
	})
	return err
}

// checkKnock checks that a knock is on its round's board exactly once if it was in the
// round, and is absent otherwise.
func (w *world) checkKnock(round uint64, u *upload) {
	want, found := 0, 0
	if u.outcome != nil && u.outcome.Status == wire.Replied {
		want = 1
	}
	for box := range slices.Chunk(w.boards[round], onion.BoxSize) {
		if onion.Body(box) == u.body {
			found++
		}
	}
	if found != want {
		w.violate("round %d: a knock is on the board %d times, and should be %d", round, found, want)
	}
}

// Promise: a board survives the deletion of its round from the ledger, the loss of a
// disk, and then the loss of a machine. A day in which the network is down does not count.
func TestABoardLastsADay(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 4}})
		workers, reader := w.net.All(1, netconf.Worker), w.newReader()
		check := func(when string, round uint64, want error) {
			if err := w.read(ctx, reader, round); err != want {
				t.Errorf("%s, round %d: got %v, want %v", when, round, err, want)
			}
		}
		w.knockInBulk(1, 40)
		check("at once", 1, nil)
		if len(w.boards[1]) < 40*onion.BoxSize {
			t.Errorf("the board has %d bytes", len(w.boards[1]))
		}
		w.sleepUntil(2*period - time.Second)
		w.change(func() { w.cuts[&cut{func(from, _ netconf.ID) bool { return from.Position == 2 }}] = true })
		check("aborted", 2, nil)
		w.sleepUntil(3*period + time.Second)
		w.do(func() {
			if pages := w.filesOf(netconf.Worker, boardstore.PageFile+"-2-"); len(pages) > 0 {
				t.Errorf("an aborted round left %v", pages)
			}
			clear(w.cuts)
		})

		w.each(w.stop)
		w.sleepUntil(23 * time.Hour)
		w.do(func() { clear(w.nodes[workers[0]].files) })
		w.wipeGateways()
		w.each(w.start)
		time.Sleep(period + period/3)
		w.change(func() { w.stop(w.nodes[workers[1]]) })
		check("after a lost disk and a lost machine", 1, nil)
		check("aborted long ago", 2, nil)
		if boxes, err := reader.Read(ctx, 100); err != nil || len(boxes) > 0 {
			t.Errorf("a round that never ran is aborted, but its reader got %d bytes and the error %v", len(boxes), err)
		}

		// The gateways may have copied the board before the machine was lost.
		w.wipeGateways()
		time.Sleep(period + period/3)
		check("from the one holder that is left", 1, nil)
		check("aborted long ago, with a machine down", 2, nil)

		w.each(w.stop)
		w.sleepUntil(netconf.BoardsKept + 3*period)
		w.each(w.start)
		time.Sleep(period / 3)
		check("after a day with few commits", 1, nil)
		w.do(func() {
			if len(w.violations) > 0 {
				t.Errorf("violations: %v", w.violations)
			}
		})
		cancel()
		w.running.Wait()
		time.Sleep(3 * period) // wait for the reader's connection and for abandoned hedged requests to end
	})
}

// After a replica's machine is stolen, its gateway starts with an empty disk, and the ledger is
// replaced. That gateway cannot find the board, and must not call it expired while others have it.
func TestABoardOutlastsTheLedger(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for lost := range 3 {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 4}})
			w.knockInBulk(1, 40)
			w.sleepUntil(2*period - time.Second)

			var pages []string
			w.each(w.stop)
			w.do(func() {
				pages = w.filesOf(netconf.Worker, boardstore.PageFile+"-1-")
				clear(w.nodes[w.net.All(1, netconf.Gateway)[lost]].files)
			})
			w.replaceLedger()
			w.each(w.start)
			time.Sleep(period)

			// Each reader starts at a random gateway.
			for range 20 {
				boxes, err := w.newReader().Read(ctx, 1)
				if err != nil || len(boxes) < 40*onion.BoxSize {
					t.Errorf("with gateway %d wiped, a reader got %d bytes and the error %v", lost, len(boxes), err)
				}
			}
			w.do(func() {
				if left := w.filesOf(netconf.Worker, boardstore.PageFile+"-1-"); len(left) != len(pages) {
					t.Errorf("the pages were %v, and are %v", pages, left)
				}
			})
			w.finish(t, cancel)
		})
	}
}

// wipeGateways empties every gateway's disk, and restarts those that are running, so
// that the next reader gets what the workers still have.
func (w *world) wipeGateways() {
	w.each(func(n *node) {
		if n.id.Role != netconf.Gateway {
			return
		}
		running := n.process != nil
		w.stop(n)
		clear(n.files)
		if running {
			w.start(n)
		}
	})
}

// finish reports any violation, and ends the simulation.
func (w *world) finish(t *testing.T, cancel context.CancelFunc) {
	w.do(func() {
		if len(w.violations) > 0 {
			t.Error(w.violations)
		}
	})
	cancel()
	w.running.Wait()
	time.Sleep(3 * period) // wait for readers' connections and for abandoned hedged requests to end
}

func (w *world) filesOf(role netconf.Role, prefix string) (names []string) {
	for _, n := range w.nodes {
		if n.id.Role == role {
			names = slices.AppendSeq(names, maps.Keys(n.files))
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
}

func (w *world) knockInBulk(round uint64, n int) {
	ctx, cancel := context.WithDeadline(w.ctx, w.net.Cutoff(round))
	context.AfterFunc(ctx, cancel)
	for k := range n {
		c := session.New(session.Config{Net: w.net, Dial: w.dial, Gateway: k % len(w.net.Newest().Positions[0].Gateways)})
		w.running.Go(func() { c.Run(ctx) })
		w.running.Go(func() {
			if route, err := c.Route(ctx, round); err == nil {
				var core onion.Core
				rand.Read(core[copy(core[:], new(route.Board())[:]):])
				o := w.wrap(c, route, &core, rand.Reader)
				o.deliver(ctx, c, round)
			}
		})
	}
}

// Only the ledger knows of the commit, and the outage lasts longer than a client may
// claim a reply.
func TestABoardOutlastsAnOutageThatBeginsAtItsCommit(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for _, outage := range []string{"workers die", "all die", "replicas die", "all die and a disk is lost"} {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 4}})
			workers := w.net.All(1, netconf.Worker)
			each := func(replicas, others bool, f func(*node)) {
				w.change(func() {
					for _, n := range w.nodes {
						if is := n.id.Role == netconf.Replica && n.id.Position == 1; is && replicas || !is && others {
							f(n)
						}
					}
				})
			}
			read := func(when string) {
				if err := w.read(ctx, w.newReader(), 1); err != nil {
					t.Errorf("%s, %s: %v", outage, when, err)
				}
			}
			w.knockInBulk(1, 40)
			read("before")
			time.Sleep(time.Second)
			each(outage != "workers die", outage != "replicas die", w.stop)
			if outage == "all die and a disk is lost" {
				w.do(func() { clear(w.nodes[workers[0]].files) })
			}
			w.sleepUntil((netconf.RecentRounds + 6) * period)
			w.wipeGateways()
			each(false, true, w.start)
			if outage != "workers die" {
				time.Sleep(period / 2)
				each(true, false, w.start)
			}
			read("at once")
			time.Sleep(5 * period)
			w.change(func() { w.stop(w.nodes[workers[1]]) })
			w.wipeGateways()
			read("after more commits, and with a machine down")
			w.finish(t, cancel)
		})
	}
}

// The wiped worker starts while the ledger is down, which lasts for longer than a client may
// claim a reply.
func TestAWipedWorkerGetsBackABoardThatOnlyTheLedgerKnewOf(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 4}})
		workers, last := w.net.All(1, netconf.Worker), w.nodes[netconf.ID{Position: 1, Role: netconf.Replica, Index: 2}]
		w.knockInBulk(1, 40)
		if err := w.read(ctx, w.newReader(), 1); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
		var before []string
		w.change(func() {
			before = w.filesOf(netconf.Worker, boardstore.PageFile+"-1-")
			for _, n := range w.nodes {
				w.stop(n)
			}
			clear(w.nodes[workers[0]].files)
			for _, n := range w.nodes {
				if n != last { // two replicas tell the time, but cannot rejoin
					w.start(n)
				}
			}
		})
		w.sleepUntil((netconf.RecentRounds + 6) * period)
		w.change(func() { w.start(last) })
		time.Sleep(5 * period)
		w.change(func() {
			if after := w.filesOf(netconf.Worker, boardstore.PageFile+"-1-"); len(before) != 6 || len(after) != 9 {
				t.Errorf("the copies were %v, and are %v", before, after)
			}
			w.stop(w.nodes[workers[1]])
		})
		w.wipeGateways()
		reading, stop := context.WithTimeout(ctx, period)
		defer stop()
		if err := w.read(reading, w.newReader(), 1); err != nil {
			t.Errorf("with a machine down: %v", err)
		}
		w.finish(t, cancel)
	})
}

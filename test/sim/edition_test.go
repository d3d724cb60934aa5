package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// changeRound is the second edition's first round. The faults strike while it is
// planned, while its intake is open, and as it runs.
const changeRound = faultyRounds

// A change is a second edition, with more noise and other shards. Each position
// gains a machine, and drains a worker.
type change struct {
	shards, drained [onion.Positions]int
	// late is the node that learns of the edition only after its first round has been
	// planned.
	late   netconf.ID
	learns time.Duration
}

// Promise: every other promise holds across a change of edition.
func TestEditionSchedules(t *testing.T) {
	effort.SkipUnlessFull(t)
	testSchedules(t, (*schedules+1)/2, newEditionSchedule)
}

func newEditionSchedule(seed uint64) schedule {
	r := rand.New(rand.NewPCG(seed, 1<<32))
	// The late node must know by the time that the last round is planned.
	c := &change{learns: between(r, period/2, lastRound*period-period*5/2-time.Second)}
	s := schedule{seed: seed, tolerable: r.IntN(2) == 0, change: c}
	s.datagrams = newDatagramFaults(seed, s.tolerable)
	lateAt := 1 + r.IntN(onion.Positions)
	for i := range onion.Positions {
		old := 3 + r.IntN(2)
		s.machines[i], s.shards[i] = old+1, old
		c.drained[i], c.shards[i] = r.IntN(old), pick(r, []int{2, old + 1})
		if i+1 == lateAt {
			// A late replica may cost a round, by planning it under the old edition.
			ids := slices.DeleteFunc(s.machine(i+1, r.IntN(old)), func(id netconf.ID) bool { return s.tolerable && id.Role == netconf.Replica })
			c.late = pick(r, ids)
		}
		if !s.tolerable {
			s.addSevere(r, i+1)
		} else if i+1 != lateAt { // in that position, the late node is the one failure
			s.addTolerable(r, i+1)
		}
		s.machines[i] = old
	}
	slices.SortFunc(s.faults, func(a, b fault) int { return int(a.at - b.at) })
	return s
}

// publish has all three operators sign the next edition, and starts the nodes that it
// adds. The clients and the checker know the edition at once. The nodes know it only
// after inform.
func (w *world) publish(from uint64, edit func(*netconf.Configuration)) {
	d := w.net.Newest().Next(from, time.Now())
	edit(&d)
	for _, a := range w.founders.Authorities {
		d.Signatures = append(d.Signatures, a.Sign(d))
	}
	nt.Must(w.net.Adopt(nt.Must(d.Marshal())))
	w.change(w.addNodes)
}

func (w *world) inform(n *node) { nt.Must(n.net.Adopt(w.net.Text())) }

func (w *world) changeEdition(c *change) {
	w.publish(changeRound, func(d *netconf.Configuration) {
		d.Noise *= 2
		for i := range d.Positions {
			p := &d.Positions[i]
			p.Shards, p.Workers[c.drained[i]].Drained = c.shards[i], true
			p.Workers = append(p.Workers, netconf.Node{Address: "added:1"})
		}
		d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: "added:2"})
	})
	w.do(func() {
		for _, n := range w.nodes {
			at := w.upTo(period / 3)
			if n.id == c.late {
				at = c.learns
			}
			w.running.Go(func() {
				w.sleepUntil(at)
				w.inform(n)
			})
		}
	})
}

// checkEmitter checks that a worker without a round's edition stays out of the round.
func (w *world) checkEmitter(from netconf.ID, round uint64, path string) {
	if from.Role == netconf.Worker && w.nodes[from].net.At(round).Digest != w.net.At(round).Digest {
		w.violate("%v emitted %s without the round's edition", from, path)
	}
}

// checkDuties checks that a record gives work only to the workers of its round's
// edition.
func (w *world) checkDuties(k key, value []byte) {
	var pairs [][2]int
	perShard := 1
	switch k.kind {
	case string(record.Intake):
		perShard = netconf.LogsPerShard
		for _, h := range nt.Must(record.Intake.Decode(value)).Logs {
			pairs = append(pairs, [2]int{h[0].Worker, h[1].Worker})
		}
	case string(record.Outcome):
		pairs = nt.Must(record.Outcome.Decode(value)).ReplyReplicas
	}
	edition := w.net.At(k.round)
	if pairs != nil && len(pairs) != perShard*edition.Positions[0].Shards {
		w.violate("round %d: the %s record has %d shards", k.round, k.kind, len(pairs))
	}
	for _, pair := range pairs {
		for _, id := range record.Workers(pair[:]...) {
			if !slices.Contains(edition.Serving(1, netconf.Worker), id) {
				w.violate("round %d: the %s record names %v, which does not serve", k.round, k.kind, id)
			}
		}
	}
}

// Promise: a board outlives its edition. A drained worker serves its copies until
// they expire and then says so; a new machine in a vacant place takes over that
// place's copies.
func TestBoardsOutliveTheirEdition(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{4, 3, 3}, shards: [3]int{4, 2, 4}, commitsKept: fewCommits})
		ids := w.net.All(1, netconf.Worker)
		drained, removed, third := w.nodes[ids[0]], w.nodes[ids[1]], w.nodes[ids[2]]
		state := func(when string, n *node, caughtUp, needed bool) {
			var k *worker.Worker
			w.do(func() { k = n.process.handler.(*worker.Worker) })
			if k.CaughtUp() != caughtUp || k.Needed() != needed {
				t.Errorf("%s: %v is caught up: %v, needed: %v", when, n.id, k.CaughtUp(), k.Needed())
			}
		}
		read := func(when string, rounds ...uint64) {
			w.wipeGateways()
			for _, round := range rounds {
				if err := w.read(ctx, w.newReader(), round); err != nil || len(w.boards[round]) < 10*onion.BoxSize {
					t.Errorf("%s, round %d: %d bytes, %v", when, round, len(w.boards[round]), err)
				}
			}
		}
		w.publish(3, func(d *netconf.Configuration) {
			d.Positions[0].Shards, d.Positions[0].Workers[0].Drained, d.Positions[0].Workers[1] = 2, true, netconf.Node{}
			d.Positions[1].Workers[0].Drained = true
		})
		w.each(w.inform)
		next := w.nodes[netconf.ID{Position: 2, Role: netconf.Worker}]
		state("before its last round", next, true, true)
		for round := uint64(1); round <= 3; round++ {
			w.knockInBulk(round, 10)
			w.sleepUntil(time.Duration(round)*period + time.Second)
		}
		state("after its last round", next, true, false)
		w.change(func() { w.stop(removed) })
		read("with one holder drained and the other removed", 1, 2, 3)

		// Evict a page whose other replica is gone for good, as a flood of knocks would. Nobody needs
		// to fetch an empty page, so if no knock fell on that one, evict both copies of the next.
		w.do(func() {
			ended := nt.Must(record.Outcome.Decode(w.ledgers[0].values[key{2, string(record.Outcome)}]))
			page := slices.IndexFunc(ended.PageBoxes, func(boxes int) bool { return boxes > 0 })
			for _, id := range ids {
				delete(w.nodes[id].files, durable.Name(boardstore.PageFile, 2, page))
			}
		})
		w.wipeGateways()
		if _, err := w.newReader().Read(ctx, 2); err != fetch.ErrExpired {
			t.Errorf("a board with a page that nobody has: %v", err)
		}

		w.change(func() {
			w.stop(third)
			delete(w.nodes, removed.id)
		})
		w.publish(8, func(d *netconf.Configuration) { d.Positions[0].Workers[1].Address = "new:1" })
		w.each(w.inform)
		time.Sleep(period / 3)
		state("while the other holder is down", w.nodes[removed.id], false, true)
		w.change(func() { w.start(third) })
		time.Sleep(period / 3)
		state("when it is back", w.nodes[removed.id], true, true)
		state("with boards left", drained, true, true)
		w.change(func() { w.stop(drained) })
		read("from the new machine", 1)

		w.each(w.stop)
		w.sleepUntil(netconf.BoardsKept + 3*period)
		w.each(w.start)
		time.Sleep(period)
		state("after a day without commits, with replies and boards left", drained, true, true)
		if effort.Full {
			w.commitOnions(ctx, fewCommits+1)
			time.Sleep(2 * period)
			state("when those have lapsed", drained, true, false)
			w.do(func() {
				if pages := w.filesOf(netconf.Worker, boardstore.PageFile+"-1-"); len(pages) > 0 {
					t.Errorf("%v have lapsed, and are left", pages)
				}
				for name := range drained.files {
					if _, page := durable.RoundOf(name, boardstore.PageFile); page {
						t.Errorf("the drained worker still has %s", name)
					}
				}
			})
		}
		w.finish(t, cancel)
	})
}

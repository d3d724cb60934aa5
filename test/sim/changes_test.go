package sim

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/health"
)

// Promise: while operators change the network, every round commits, and every client has its reply in every round.
//
// These are the twins in simulated time of TestChangeNoise and its neighbours in internal/lab/bench. They have
// the same steps, period, rounds and times of upload.
func TestNoClientNoticesAChange(t *testing.T) {
	effort.SkipUnlessFull(t)
	const shortPeriod, warmup, clients = 5 * time.Second, 1, 90
	for _, c := range []struct {
		name             string
		rounds, machines int
		change           func(*world)
	}{
		{"noise", 8, 3, doubleTheNoise},
		{"machines", 15, 3, swapMachines},
		{"replica", 9, 3, replaceReplicas},
		{"stolen", 10, 3, replaceStolenNodes},
		{"restart", 14, 3, restartRoundAndRound},
		{"gateway", 5, 3, restartBusyGateways},
		{"format", 18, 4, changeTheFormat},
	} {
		t.Run(c.name, func(t *testing.T) {
			each := [onion.Positions]int{c.machines, c.machines, c.machines}
			var done atomic.Bool
			all := crowd{
				schedule: schedule{seed: 1, machines: each, shards: each, period: shortPeriod},
				clients:  clients, tlsOneIn: 3, rounds: warmup + c.rounds, linger: 1,
				// Half upload in the ninth tenth of the period, and the others from its middle until then.
				offset: func(client int) time.Duration {
					window := shortPeriod / 10 * time.Duration(1+3*(client%2))
					return shortPeriod*9/10 - window*time.Duration(client)/clients
				},
				during: func(w *world) {
					w.sleepUntil(warmup * shortPeriod)
					c.change(w)
					done.Store(time.Now().Before(w.net.Deadline(uint64(warmup + c.rounds))))
				},
			}.run(t)

			if !done.Load() {
				t.Error("the changes outlasted the rounds")
			}
			for _, f := range all[1+warmup:] {
				if !f.committed || f.in != clients {
					t.Error(f)
				}
			}
		})
	}
}

// announce publishes an edition at the shortest notice, tells every node, and returns its first round.
func (w *world) announce(edit func(*netconf.Configuration)) (from uint64) {
	from = w.net.RoundAt(time.Now()) + netconf.Notice
	w.publish(from, edit)
	w.each(w.inform)
	return from
}

func (w *world) waitFor(d time.Duration) { sleep.For(w.ctx, d) }

// halt stops nodes as a signal does. Only a gateway takes time to finish its work.
func (w *world) halt(ids ...netconf.ID) {
	for _, id := range ids {
		var p *process
		w.do(func() { p = w.nodes[id].process })
		if p != nil && p.signal != nil {
			close(p.signal)
			<-p.ctx.Done()
		}
		w.change(func() { w.stop(w.nodes[id]) })
	}
}

// restartUntilReady returns once the node says that it is ready.
func (w *world) restartUntilReady(id netconf.ID) {
	w.halt(id)
	w.waitFor(100 * time.Millisecond)

	var recorder *health.Recorder
	w.change(func() {
		n := w.nodes[id]
		recorder = health.NewRecorder(n.net, id)
		n.recorder = recorder
		w.start(n)
	})
	for sleep.For(w.ctx, 100*time.Millisecond) && recorder.Report().Unready() != "" {
	}
}

// wantOnRoster waits for the rounds from one up to another, and demands that each gave work to some workers.
func (w *world) wantOnRoster(workers []netconf.ID, from, to uint64) {
	w.waitFor(time.Until(w.net.Deadline(to - 1)))
	w.do(func() {
		for round := from; round < to; round++ {
			for _, id := range workers {
				roster, _ := record.Roster.Decode(w.value(id.Position, round, string(record.Roster)))
				if !slices.Contains(roster, id.Index) {
					w.violate("round %d: %v is not on the roster %v", round, id, roster)
				}
			}
		}
	})
}

// eachOperator lets the three work at the same time.
func eachOperator(do func(position int)) {
	var operators sync.WaitGroup
	for position := 1; position <= onion.Positions; position++ {
		operators.Go(func() { do(position) })
	}
	operators.Wait()
}

func doubleTheNoise(w *world) { w.announce(func(d *netconf.Configuration) { d.Noise *= 2 }) }

// swapMachines adds a worker to each position and drains another, with other shard counts, and does the
// same with a gateway. Then it removes and stops the drained.
func swapMachines(w *world) {
	drained := []netconf.ID{gatewayID(0)[0], lifecycleWorker(1, 0), lifecycleWorker(2, 1), lifecycleWorker(3, 2)}
	from := w.announce(func(d *netconf.Configuration) {
		for i, shards := range []int{5, 4, 6} {
			d.Positions[i].Shards = shards
			d.Positions[i].Workers = append(d.Positions[i].Workers, netconf.Node{Address: "added:1"})
		}
		d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: "added:2"})
		for _, id := range drained {
			d.Nodes(id.Position, id.Role)[id.Index].Drained = true
		}
	})

	w.waitFor(time.Until(w.net.Opens(from + 2)))
	w.announce(func(d *netconf.Configuration) {
		for i := range d.Positions {
			d.Positions[i].Shards = 3
		}
		for _, id := range drained {
			d.Nodes(id.Position, id.Role)[id.Index] = netconf.Node{}
		}
	})

	w.waitFor(time.Until(w.net.Opens(from + 6)))
	w.halt(drained...)
	w.wantOnRoster(drained[1:], 2, from)
	w.wantOnRoster([]netconf.ID{lifecycleWorker(1, 3), lifecycleWorker(2, 3), lifecycleWorker(3, 3)}, from, from+9)
}

func replicaID(position, index int) netconf.ID {
	return netconf.ID{Position: position, Role: netconf.Replica, Index: index}
}

// moveReplicas gives stopped replicas new addresses and empty disks, in an edition that may change more.
func (w *world) moveReplicas(ids []netconf.ID, more func(*netconf.Configuration)) (from uint64) {
	from = w.announce(func(d *netconf.Configuration) {
		for _, id := range ids {
			d.Positions[id.Position-1].Replicas[id.Index] = netconf.Node{Address: "moved:1", Ledger: "moved:2"}
		}
		more(d)
	})
	for _, id := range ids {
		w.inject(fault{what: "kill", who: []netconf.ID{id}, disk: "empty"})
		w.restartUntilReady(id)
	}
	return from
}

// replaceReplicas replaces a replica of each position. Then a second stops, so that rounds need the new one's vote.
func replaceReplicas(w *world) {
	lost := []netconf.ID{replicaID(1, 0), replicaID(2, 0), replicaID(3, 0)}
	w.halt(lost...)
	w.waitFor(time.Second)
	w.moveReplicas(lost, func(*netconf.Configuration) {})
	w.halt(replicaID(1, 1), replicaID(2, 1), replicaID(3, 1))
}

// replaceStolenNodes shuts out a worker and a replica at a deadline, and replaces them.
func replaceStolenNodes(w *world) {
	stolen := []netconf.ID{lifecycleWorker(1, 0), replicaID(2, 0)}
	w.waitFor(w.net.Period)
	w.halt(stolen...)

	w.waitFor(3 * time.Second)
	from := w.moveReplicas(stolen[1:], func(d *netconf.Configuration) {
		d.Positions[0].Workers[0] = netconf.Node{}
		d.Positions[0].Workers = append(d.Positions[0].Workers, netconf.Node{Address: "added:1"})
	})
	w.wantOnRoster([]netconf.ID{lifecycleWorker(1, 3)}, from, from+2)
}

// restartRoundAndRound restarts each position's nodes in turn for eleven periods, as fast as they become ready.
func restartRoundAndRound(w *world) {
	end := time.Now().Add(11 * w.net.Period)
	eachOperator(func(position int) {
		ids := slices.Concat(w.net.All(position, netconf.Replica), w.net.All(position, netconf.Worker), w.net.All(position, netconf.Gateway))
		restarts := 0
		for ; time.Now().Before(end) && w.ctx.Err() == nil; restarts++ {
			w.restartUntilReady(ids[restarts%len(ids)])
		}
		if restarts < len(ids) {
			w.do(func() { w.violate("position %d did not get through its nodes", position) })
		}
	})
}

// restartBusyGateways stops two gateways, each while the last of its clients upload. Each then stays down for a second.
func restartBusyGateways(w *world) {
	first := w.net.RoundAt(time.Now())
	for index := range 2 {
		w.waitFor(time.Until(w.net.Deadline(first+2*uint64(index))) - w.net.Period/9)
		w.halt(gatewayID(index)...)
		w.waitFor(time.Second)
		w.restartUntilReady(gatewayID(index)[0])
	}
}

// changeTheFormat upgrades half of the workers, then the replicas, whose plans name the format, and then the rest.
func changeTheFormat(w *world) {
	eachOperator(func(position int) {
		var newFrom atomic.Uint64
		newFrom.Store(math.MaxUint64)
		run := func(id netconf.ID, upgraded bool) {
			other := func(round uint64) bool { return upgraded != (round >= newFrom.Load()) }
			w.change(func() { lifecycleRestart(w, id, otherFormatIn(other)) })
		}
		workers := w.net.All(position, netconf.Worker)

		for _, id := range workers[2:] {
			run(id, false)
			w.waitFor(w.net.Period / 5)
		}
		for _, id := range workers[:2] {
			run(id, true)
			w.waitFor(2 * w.net.Period)
		}

		newFrom.Store(w.net.RoundAt(time.Now()) + 3) // the first that is not planned yet
		for _, id := range w.net.All(position, netconf.Replica) {
			w.restartUntilReady(id)
			w.waitFor(w.net.Period)
		}
		w.waitFor(3 * w.net.Period)

		for _, id := range workers[2:] {
			run(id, true)
			w.waitFor(w.net.Period)
		}
		upgraded := w.net.RoundAt(time.Now()) + 1
		for _, id := range w.net.All(position, netconf.Gateway) {
			w.restartUntilReady(id)
		}

		const last = 18
		w.wantOnRoster(workers[2:], 4, newFrom.Load())
		w.wantOnRoster(workers[:2], newFrom.Load(), last+1)
		w.wantOnRoster(workers[2:], upgraded, last+1)
	})
}

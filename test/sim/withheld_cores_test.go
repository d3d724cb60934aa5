package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/health"
)

// Promise: lateness creates no work. This is workloads/scale/thirty.toml on 18 machines a position. For two rounds, hosts
// withhold cores from a tenth of the machines at a time, and their tunnels slow too. A commit then takes about 7 s in place of 3.
// With a storm of claims it takes 15 s, and the next round leaves clients out. See journal/withheld-cores-model.md.
func TestBrieflySlowMachinesCauseNoStormOfClaims(t *testing.T) {
	skipLargeCrowd(t)
	const (
		size       = 18
		mostClaims = 1.6 // for each client and round
		mostCommit = 12 * time.Second
	)
	hosts := workload.Withholding{Share: 0.1, Least: 0.65, Most: 0.8, Lasts: 5 * time.Second, First: 3, Last: 4}

	c := newCrowd(size, 80*size, fullMachine/2)
	c.seed = 3
	shards := size - netconf.AdvisedSpares(size)
	c.shards = [onion.Positions]int{shards, shards, shards}
	c.zones = "abc"
	c.tlsOneIn = 5
	c.rounds = hosts.Last
	c.budget.from = period / 3
	c.budget.cores = 6
	c.budget.mbit = 1700
	c.budget.allPackets = 93_000
	// A gateway sees only the simulated clients. Its pace is what makes it tell them a real crowd's spread.
	c.budget.paceDatagrams = 84_000
	c.budget.paceWrites = 18_000

	claims := make([]int, c.rounds+1)
	standIns := make([]int, c.rounds+1)
	c.during = func(w *world) {
		recorders := w.recordWorkers()
		w.scaleTunnels(2) // until the gateways have timed a round
		w.sleepUntil(2*period - workload.WithholdingLead(period))
		w.scaleTunnels(0.5)
		w.withhold(hosts, size)

		w.sleepUntil(time.Duration(c.rounds+c.linger)*period - time.Second)
		for round := 1; round <= c.rounds; round++ {
			claims[round] = w.countSent(core.Claim, round)
			standIns[round] = standInsOf(recorders, round)
		}
		if w.countSent(core.Upload, firstCharged) == 0 {
			t.Error("the clients' messages were not counted")
		}
	}

	for _, f := range c.run(t)[firstCharged:] {
		each := float64(claims[f.round]) / float64(c.clients)
		t.Logf("round %2d: %.2f claims a client, %d stand-ins", f.round, each, standIns[f.round])
		if f.late(period) || f.commit > mostCommit || f.share() < 0.9 {
			t.Errorf("%v; want a commit within %v, with 90%% of the clients", f, mostCommit)
		}
		if each > mostClaims {
			t.Errorf("round %d had over %v claims a client", f.round, mostClaims)
		}
	}
}

// withhold slows the cores and tunnels of positions of one size. It returns once all have their speed back.
func (w *world) withhold(hosts workload.Withholding, size int) {
	r := rand.New(rand.NewPCG(w.seed, 7))
	speeds := slices.Repeat([]float64{1}, onion.Positions*size)
	begins := func(round int) time.Duration { return time.Duration(round)*period - workload.WithholdingLead(period) }

	for at := begins(hosts.First); at <= begins(hosts.Last+1); at += workload.WithholdingStep {
		w.sleepUntil(at)
		round := int((at - begins(0)) / period)
		w.do(func() {
			for k, before := range speeds {
				speeds[k] = hosts.Next(r, round, before)
				m := w.machines[[2]int{1 + k/size, k % size}]
				m.cores.scale(speeds[k] / before)
				m.in.all.scale(speeds[k] / before)
			}
		})
	}
}

func (w *world) scaleTunnels(by float64) {
	w.do(func() {
		for _, m := range w.machines {
			m.in.all.scale(by)
		}
	})
}

// recordWorkers restarts every worker with a recorder.
func (w *world) recordWorkers() (recorders []*health.Recorder) {
	w.each(func(n *node) {
		if n.id.Role == netconf.Worker {
			n.recorder = health.NewRecorder(n.net, n.id)
			recorders = append(recorders, n.recorder)
			w.stop(n)
			w.start(n)
		}
	})
	return recorders
}

// standInsOf counts the times that a worker peeled another's shard in a round.
func standInsOf(recorders []*health.Recorder, round int) (count int) {
	for _, recorder := range recorders {
		for _, r := range recorder.Report().Rounds {
			if r.Number == uint64(round) {
				count += len(r.BackupFor)
			}
		}
	}
	return count
}

// countSent counts the messages of one kind and round that clients have sent, from the lines of noteSent.
func (w *world) countSent(message core.Message, round int) (count int) {
	wanted := fmt.Sprintf(": %v %d (datagram", message, round)
	w.do(func() {
		for _, lines := range w.frames {
			for _, line := range lines {
				if strings.Contains(line, wanted) {
					count++
				}
			}
		}
	})
	return count
}

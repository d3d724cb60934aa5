package entry

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/worker"
)

func TestADrainedWorkerIsNeededWhileAKeptRoundNamesIt(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Positions[0].Workers = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}, {Address: "d:1", Drained: true}}
	})
	s := &store{Worker: &worker.Worker{Config: worker.Config{Net: n}}}
	heldBy := func(a, b int) repair {
		return repair{round: 1, ended: &record.Ended{Committed: true, ReplyReplicas: [][2]int{{a, b}}}}
	}
	want := func(queue []repair, workers ...int) {
		t.Helper()
		if got := s.unneededWorkers(queue, 2); !slices.Equal(got, record.Workers(workers...)) {
			t.Errorf("the unneeded workers are %v, want %v", got, workers)
		}
	}

	want([]repair{heldBy(0, 1)}, 3)
	want([]repair{heldBy(0, 3)})
	s.rechecks.add(heldBy(3, 1))
	want(nil)
}

// The worker was down before it was drained, so no outcome names it. A loss still waits for its answer.
func TestADrainedWorkerIsNotSpareWhileItIsASource(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := drainedFromRound10()
		s := &store{Worker: &worker.Worker{Config: worker.Config{Net: n, Self: record.Workers(3)[0]}}}
		for round, want := range map[uint64]bool{9: true, 10: false} {
			commit := repair{round: round, ended: &keptCommit}
			asked := slices.Contains(record.Sources(n, round, keptCommit.ReplyReplicas[0], time.Now()), s.Self)
			unread := s.isSource([]repair{{round: round}}, 20)
			queued := s.isSource([]repair{commit}, 20)
			s.rechecks.add(commit)
			repaired := s.isSource(nil, 20)
			clear(s.rechecks.rounds)

			if got := []bool{asked, s.isSource(nil, round), unread, queued, repaired}; slices.Contains(got, !want) {
				t.Errorf("round %d: it is a source: %v, want %v throughout", round, got, want)
			}
		}
		if s.isSource([]repair{{round: 9, ended: new(record.Ended)}}, 20) {
			t.Error("it is a source for an aborted round")
		}

		s.Disk = durable.Dir(t.TempDir())
		for _, source := range []bool{true, false} {
			s.noSource.Store(!source)
			if s.MayBeAsked() != source {
				t.Errorf("with an empty disk, it may be asked: %v, want %v", !source, source)
			}
		}
	})
}

// Until then it may still be switched off. One slow clock must not leave it out afterwards, when it may have a copy.
func TestASpareWorkerIsNoSourceUntilItsReturnBegins(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := drainedFromRound10()
		d := n.Newest().Next(100, time.Now())
		d.Positions[0].Workers[3].Drained = false
		nt.Must(n.Adopt(nt.Must(nt.Sign(d, founders).Marshal())))

		want := func(when string, positionsTime time.Time, want bool) {
			if got := slices.Contains(record.Sources(n, 15, [2]int{0, 1}, positionsTime), record.Workers(3)[0]); got != want {
				t.Errorf("%s, it is a source: %v", when, got)
			}
		}
		want("before its return", time.Now(), false)
		want("while this machine's clock is slow", n.Opens(100), true)
		time.Sleep(time.Until(n.Opens(100)))
		want("while the position's time is slow", n.Opens(20), true)
	})
}

// drainedFromRound10 returns a network in round 20 that has drained worker 3. Call it in a bubble.
func drainedFromRound10() (*netconf.Network, *nt.Founders) {
	n, founders := nt.Found(func(d *netconf.Configuration) {
		d.Genesis = time.Now()
		d.Positions[0].Workers = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}, {Address: "d:1"}}
	})
	d := n.Newest().Next(10, time.Now())
	d.Positions[0].Workers[3].Drained = true
	nt.Must(n.Adopt(nt.Must(nt.Sign(d, founders).Marshal())))
	time.Sleep(time.Until(n.Opens(20)))
	return n, founders
}

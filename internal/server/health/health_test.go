package health

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Neither the value of a moment nor the time at which it appears is finer than a Step.
func TestAMomentShowsOnlyItsStep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := netconftest.Found()
		for i, within := range []time.Duration{time.Nanosecond, 30 * time.Millisecond, Step - time.Nanosecond} {
			round := n.RoundAt(time.Now()) + uint64(i)
			d := NewRecorder(n, netconf.ID{Position: 3, Role: netconf.Worker})
			time.Sleep(time.Until(n.Deadline(round).Add(2*Step + within)))
			d.Record(round, Replied, time.Now())
			time.Sleep(Step - within - time.Nanosecond)
			if r := d.Report(); len(r.Rounds) > 0 || r.Good > 0 {
				t.Errorf("%v into a step, a moment showed before its end: %+v", within, r)
			}
			time.Sleep(2 * time.Nanosecond)
			if r := d.Report(); r.Good != round || r.Rounds[0].Moments[Replied] != 0.3 {
				t.Errorf("%v into a step, a moment showed as %+v", within, r)
			}
		}
	})
}

func TestARecorderCountsOnceAndForgets(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := netconftest.Found()
		d := NewRecorder(n, netconf.ID{Position: 1, Role: netconf.Worker})
		for round := range uint64(100) {
			for range 2 {
				d.Record(round, Committed, n.Deadline(round))
				d.RecordBackup(round, netconf.ID{Position: 1, Role: netconf.Worker, Index: 1})
				time.Sleep(time.Second)
			}
		}
		if r := d.Report(); r.Committed != 100 || r.BackupRequests != 100 || len(r.Rounds) != Kept+1 {
			t.Errorf("%d commits, %d stand-ins and %d rounds", r.Committed, r.BackupRequests, len(r.Rounds))
		}
	})
}

// A gateway is not ready until a round has opened after its first.
func TestAFastClockAtTheStartDoesNotPostponeTheFirstRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := netconftest.Found()
		first := n.RoundAt(time.Now())
		time.Sleep(2 * time.Hour)
		d := NewRecorder(n, netconf.ID{Position: 1, Role: netconf.Gateway})
		d.SetServer(func() time.Time { return time.Now().Add(-2 * time.Hour) }, func(*Report) {})

		time.Sleep(3 * n.Period)
		if r := d.Report(); r.First != first {
			t.Errorf("it started in round %d, and reports %d", first, r.First)
		}
	})
}

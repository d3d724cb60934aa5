package status

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/health"
)

// Only the workers of position 3 see it serve a round, and they forget that when they restart.
func TestARoundThatRestartedWorkersForgotIsNotCalledFailed(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Edition = 1 })
	now := time.Now()
	for name, c := range map[string]struct {
		workersFirst uint64
		logged       string
		state        string
	}{
		"the workers restarted":      {101, "plan keys input", Well},
		"they ran and did not reply": {1, "plan keys input", Stalled},
		"no input was logged":        {101, "plan keys", Stalled},
	} {
		answers := calm(now)
		for k := range answers {
			report := &answers[k].Report
			report.Rounds = nil
			if answers[k].ID.Role == netconf.Worker {
				report.First = c.workersFirst
				continue
			}
			for number := uint64(80); number <= 100; number++ {
				round := health.Round{Number: number, Moments: map[health.Moment]float64{}}
				for _, kind := range strings.Fields(c.logged) {
					round.Moments[health.Moment(kind)] = 1
				}
				report.Rounds = append(report.Rounds, round)
			}
		}

		if v := Summarize(n, 3, now, answers); v.State != c.state || (v.Rounds[1].Result == Failed) == (c.state == Well) {
			t.Errorf("%s:\n%s", name, v.Text(false))
		}
	}
}

// Workers that are killed in every round never remember one, and are never ready.
func TestWorkersThatKeepCrashingStallThePosition(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Edition = 1 })
	now := time.Now()
	answers := calm(now)
	for k := range answers {
		report := &answers[k].Report
		report.Rounds = []health.Round{{Number: 99, Moments: map[health.Moment]float64{"input": 1}}}
		if answers[k].ID.Role == netconf.Worker {
			*report = health.Report{First: 101, Open: 101, Waiting: "a round that opened after its start"}
		} else {
			report.First = 99
		}
	}
	if v := Summarize(n, 3, now, answers); v.State != Stalled {
		t.Error(v.Text(false))
	}
}

// Only the replicas see that a round aborted.
func TestARoundThatRestartedReplicasForgotIsNotCalledStalled(t *testing.T) {
	answers := []survey.Answer{
		{ID: netconf.ID{Position: 1, Role: netconf.Replica}, Report: health.Report{First: 9}},
		{ID: netconf.ID{Position: 1, Role: netconf.Worker}, Report: health.Report{First: 1}},
	}
	for number, stalled := range map[uint64]bool{8: false, 9: true} {
		if r := summarizeRound(1, number, 12, answers); (r.Result == Stalled) != stalled {
			t.Errorf("%+v", r)
		}
	}
}

// The operator's clock may be ahead, so that the lost worker's line has gone before its successor has begun to copy.
func TestAWorkerThatHasYetToSeeARemovalIsNotReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			d.Period = 30 * time.Second
			d.Positions[0].Workers = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}
		})
		d := n.Newest().Next(10, time.Now())
		d.Positions[0].Workers[2] = netconf.Node{}
		for _, a := range founders.Authorities {
			d.Signatures = append(d.Signatures, a.Sign(d))
		}
		nt.Must(n.Adopt(nt.Must(d.Marshal())))
		time.Sleep(time.Until(n.Deadline(10).Add(time.Millisecond)))

		for open, want := range map[uint64]string{10: Waiting, 11: Ready} {
			answers := []survey.Answer{{ID: netconf.ID{Position: 1, Role: netconf.Worker}, Report: health.Report{Open: open, NewestEdition: d.Edition}}}
			if got := Summarize(n, 1, time.Now(), answers).Nodes[0]; got.State != want {
				t.Errorf("in round %d by its own clock, the worker is %+v", open, got)
			}
		}

		late := []survey.Answer{{ID: netconf.ID{Position: 1, Role: netconf.Worker}, Report: health.Report{Open: 11, NewestEdition: d.Edition - 1}}}
		if got := Summarize(n, 1, time.Now(), late).Nodes[0]; got.State != Waiting {
			t.Errorf("without the edition, the worker is %+v", got)
		}
	})
}

package status

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
)

// A round is explained by the first thing that it lacks.
func TestFailureReasons(t *testing.T) {
	for position, steps := range map[int][][2]string{
		1: {
			{"plan", "never opened"}, {"offer_2", "position 2 gave no round key"}, {"offer_3 keys", "position 3 gave no round key"},
			{"signature_2", "position 2 gave no signature"}, {"signature_3 announcement", "position 3 gave no signature"},
			{"intake", "fewer than two"}, {"input", "frozen"}, {"received scattered", "no cell"}, {"forwarded", "position 2 never got"},
			{"replies", "back from position 2"}, {"", "two disks"},
		},
		3: {
			{"plan", "never opened"}, {"keys", "position 1 gave no round key"}, {"received", "no batch came from position 2"},
			{"input", "part of the batch"}, {"scattered", "no cell"}, {"", "position 2 never got the replies"},
		},
	} {
		seen := observations{health.NoMajority: {25}} // one replica of three is cut off
		for _, step := range steps {
			if got := failureReason(position, seen, 3); !strings.Contains(got, step[1]) {
				t.Errorf("position %d, with no %s: %s", position, step[0], got)
			}
			for _, m := range strings.Fields(step[0]) {
				seen[health.Moment(m)] = []float64{1}
			}
		}
	}
}

// calm is three replicas and sixty workers of position 3, while round 101 is open.
func calm(now time.Time) (answers []survey.Answer) {
	for i := range 63 {
		a := survey.Answer{ID: netconf.ID{Position: 3, Role: netconf.Replica, Index: i}}
		a.Report = health.Report{Majority: true, First: 1, Open: 101, NewestEdition: 1, Expires: now.Add(100 * time.Hour)}
		for number := uint64(80); number <= 100 && i >= 3; number++ {
			a.ID.Role, a.ID.Index = netconf.Worker, i-3
			a.Report.Rounds = append(a.Report.Rounds, health.Round{Number: number, Moments: map[health.Moment]float64{
				health.Received: 2, health.Scattered: 2.6, health.Returned: 2.9, health.Replied: 3,
			}})
		}
		answers = append(answers, a)
	}
	return answers
}

func TestALargePositionFitsAScreen(t *testing.T) {
	n, _ := netconftest.Found(func(d *netconf.Configuration) { d.Edition = 1 })
	now := time.Now()
	for want, spoil := range map[string]func(all []survey.Answer, one *health.Report){
		"60 workers  ready": func([]survey.Answer, *health.Report) {},
		"Slow: worker7.": func(_ []survey.Answer, one *health.Report) {
			for _, r := range one.Rounds {
				r.Moments[health.Scattered] = 4
			}
		},
		"renewal: worker7.":           func(_ []survey.Answer, one *health.Report) { one.Expires = now.Add(47 * time.Hour) },
		"a second: worker7.":          func(_ []survey.Answer, one *health.Report) { one.Skew = -1.1 },
		"uploads: worker7.":           func(_ []survey.Answer, one *health.Report) { one.DiskFull = true },
		"no copy: worker7.":           func(_ []survey.Answer, one *health.Report) { one.LostFiles = 1 },
		"full: worker7.":              func(_ []survey.Answer, one *health.Report) { one.DiskHeadroom = new(0.9) },
		"your network file only 1":    func(_ []survey.Answer, one *health.Report) { one.NewestEdition = 2 },
		"cannot lose another replica": func(all []survey.Answer, _ *health.Report) { all[0].Report.Majority = false },
		"worker4 and 35 more": func(all []survey.Answer, _ *health.Report) {
			for i := range 40 {
				all[3+i] = survey.Answer{ID: all[3+i].ID, Err: context.DeadlineExceeded}
			}
		},
	} {
		answers := calm(now)
		spoil(answers, &answers[10].Report)
		v := Summarize(n, 3, now, answers)
		text := v.Text(false)
		if !strings.Contains(text, want) || strings.Count(text, "\n") > 32 || (v.State == Well) != strings.HasSuffix(want, "ready") {
			t.Errorf("wanted %q on one screen, and got\n%s", want, text)
		}
		if r := v.Rounds[0]; r.Result != Served || r.Total != 3 || r.Stages["peel"] != 0.6 {
			t.Errorf("%s: %+v", want, r)
		}
	}
}

func TestANearlyFullNetworkIsReported(t *testing.T) {
	n, _ := netconftest.Found(func(d *netconf.Configuration) { d.Capacity = 1000 })
	for uploads, want := range map[int]bool{800: false, 910: true} {
		answers := []survey.Answer{
			{ID: netconf.ID{Position: 1, Role: netconf.Replica}, Report: health.Report{Majority: true, Uploads: uploads}},
			{ID: netconf.ID{Position: 1, Role: netconf.Replica, Index: 1}, Report: health.Report{Majority: true}},
		}
		for k := range answers {
			answers[k].Report.Open = 1
		}

		text := Summarize(n, 1, time.Now(), answers).Text(false)
		line := fmt.Sprintf("%d in the last round; the capacity is 1000", uploads)
		if !strings.Contains(text, line) || strings.Contains(text, "nearly full") != want {
			t.Errorf("with %d uploads:\n%s", uploads, text)
		}
	}
}

func TestARoundThatLeftUploadsOutIsReportedForAWhile(t *testing.T) {
	n, _ := netconftest.Found()
	for open, want := range map[uint64]bool{8: true, 20: false} {
		answers := []survey.Answer{{ID: netconf.ID{Position: 1, Role: netconf.Replica}, Report: health.Report{Majority: true, LeftOutRound: 7}}}
		answers[0].Report.Open = open
		if text := Summarize(n, 1, time.Now(), answers).Text(false); strings.Contains(text, "Round 7 committed without") != want {
			t.Errorf("in round %d:\n%s", open, text)
		}
	}
}

func TestBeforeTheFirstRound(t *testing.T) {
	n, _ := netconftest.Found(func(d *netconf.Configuration) { d.Edition = 1 })
	answers := calm(n.Genesis)[:5]
	for i := range answers {
		answers[i].Report.Open = 1
		answers[i].Report.Rounds = nil
		if answers[i].ID.Role == netconf.Worker {
			answers[i].Report.Waiting = "the open round's keys"
		}
	}
	early := n.Genesis.Add(-time.Hour)
	v := Summarize(n, 3, early, answers)
	if text := v.Text(false); !strings.Contains(text, "is NOT STARTED YET") || !strings.Contains(text, ", in 60m") || len(v.Problems) > 0 {
		t.Errorf("healthy nodes that wait for the start:\n%s", text)
	}
	if v := Summarize(n, 3, n.Genesis.Add(time.Second), answers); v.State != Degraded {
		t.Errorf("the same nodes after the start:\n%s", v.Text(false))
	}

	answers[3].Report.Majority = false
	answers[4] = survey.Answer{ID: answers[4].ID, Err: context.DeadlineExceeded}
	v = Summarize(n, 3, early, answers)
	if v.State != NotStarted || !slices.Equal(v.Problems, []string{"Silent: worker1.", "Not ready: worker0."}) {
		t.Errorf("real problems before the start:\n%s", v.Text(false))
	}
}

func TestNobodyAnswers(t *testing.T) {
	answers := calm(time.Now())
	for i, a := range answers {
		answers[i] = survey.Answer{ID: a.ID, Err: context.DeadlineExceeded}
	}
	n, _ := netconftest.Found()
	v := Summarize(n, 3, time.Now(), answers)
	if v.State != Stalled || len(v.Rounds) > 0 || !strings.Contains(v.Problems[0], "No node answers") ||
		slices.ContainsFunc(v.Nodes, func(n Node) bool { return n.State != Silent }) {
		t.Error(v.Text(false))
	}
}

// Whether a disk is nearly full depends on what the node writes, and not on the disk's size.
func TestADiskIsNearlyFullOnlyBelowTheNodesReserve(t *testing.T) {
	for _, c := range []struct {
		node     string
		capacity int
		free     int64
		full     bool
	}{
		{"replica0.p3", 2_000_000, 1 << 30, false},
		{"replica0.p3", 1000, 200 << 20, true},
		{"gateway0.p1", 1000, 300 << 20, false},
		{"gateway0.p1", 2_000_000, 900 << 20, true},
		{"worker0.p1", 1000, 300 << 20, false},
		{"worker0.p1", 2_000_000, 2 << 30, true},
		{"worker0.p1", 2_000_000, 1 << 60, false},
	} {
		n, _ := netconftest.Found(func(d *netconf.Configuration) {
			d.Capacity = c.capacity
			d.Period = 30 * time.Second
		})
		node := config.Node{ID: netconftest.Must(netconf.ParseID(c.node)), Net: n}
		now := time.Now()
		answers := calm(now)
		answers[10].Report.DiskHeadroom = new(health.Headroom(c.free, node.DiskReserve()))

		text := Summarize(n, 3, now, answers).Text(false)
		if strings.Contains(text, "Disk nearly full") != c.full {
			t.Errorf("%+v:\n%s", c, text)
		}
	}
}

func TestAnExpiringConfigurationIsAProblem(t *testing.T) {
	now := time.Now()
	for days, want := range map[time.Duration]string{91: "is WELL", 89: "configuration expires on", -1: "configuration expired on"} {
		n, _ := netconftest.Found(func(d *netconf.Configuration) {
			d.Edition = 1
			d.Expires = now.Add(days * 24 * time.Hour)
		})
		if text := Summarize(n, 3, now, calm(now)).Text(false); !strings.Contains(strings.ToLower(text), strings.ToLower(want)) {
			t.Errorf("with %d days left, wanted %q and got\n%s", days, want, text)
		}
	}
}

func TestAnUpgradeOfTheWrongHalfIsReported(t *testing.T) {
	n, _ := netconftest.Found(func(d *netconf.Configuration) {
		last := &d.Positions[2]
		for len(last.Workers) < 60 {
			last.Workers = append(last.Workers, netconf.Node{Address: fmt.Sprint("added:", len(last.Workers))})
		}
		last.Shards = 60
	})
	for name, c := range map[string]struct {
		upgraded func(netconf.ID) bool
		want     string
	}{
		"every second worker":           {func(id netconf.ID) bool { return id.Role == netconf.Worker && id.Index%2 == 0 }, ""},
		"those, and some replicas":      {func(id netconf.ID) bool { return id.Index%2 == 0 }, ""},
		"the first five workers":        {func(id netconf.ID) bool { return id.Role == netconf.Worker && id.Index < 5 }, ""},
		"all but eleven workers":        {func(id netconf.ID) bool { return id.Role == netconf.Worker && id.Index < 49 }, "format 0 may abort"},
		"a replica, and too few others": {func(id netconf.ID) bool { return id.Index == 0 }, "format 1 may abort"},
	} {
		now := time.Now()
		answers := calm(now)
		for i := range answers {
			if c.upgraded(answers[i].ID) {
				answers[i].Report.Format = 1
			}
		}
		problems := strings.Join(Summarize(n, 3, now, answers).Problems, " ")
		if !strings.Contains(problems, c.want) || strings.Contains(problems, "format") != (c.want != "") {
			t.Errorf("%s: got %q, want %q", name, problems, c.want)
		}
	}
}

// Renewed certificates are kept in the data folders. So replicas that have all lost theirs may have only expired ones.
func TestAnExpiredCertificateCallsForARenewal(t *testing.T) {
	n, _ := netconftest.Found(func(*netconf.Configuration) {})
	answers := calm(time.Now())
	for k := range 3 {
		answers[k] = survey.Answer{ID: answers[k].ID, Err: fmt.Errorf("ask: %w", x509.CertificateInvalidError{Reason: x509.Expired})}
	}
	if text := Summarize(n, 3, time.Now(), answers).Text(false); !strings.Contains(text, "operator renew") {
		t.Error(text)
	}
}

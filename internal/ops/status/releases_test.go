package status

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/health"
)

func TestStatusShowsReleasesAndWhenRepliesHadLeft(t *testing.T) {
	n, _ := netconftest.Found(func(d *netconf.Configuration) { d.Edition = 1 })
	id := func(role netconf.Role, index int) netconf.ID {
		return netconf.ID{Position: 1, Role: role, Index: index}
	}
	replica := func(index int, release string, sent ...time.Duration) survey.Answer {
		recorder := health.NewRecorder(n, id(netconf.Replica, index))
		for gateway, after := range sent {
			recorder.RecordSent(100, id(netconf.Gateway, gateway), after, "1.1\x1b")
		}
		r := recorder.Report()
		r.Release, r.Majority, r.First, r.Open, r.Waiting = release, true, 100, 101, ""
		r.Rounds[0].Moments[health.Committed] = 2
		return survey.Answer{ID: r.Node, Report: r}
	}

	v := Summarize(n, 1, time.Now(), []survey.Answer{
		replica(0, "1.2", 3*time.Second), replica(1, "1.2", 3*time.Second, 4520*time.Millisecond), replica(2, "", time.Second),
		{ID: id(netconf.Gateway, 0)}, {ID: id(netconf.Gateway, 1)},
	})
	if r := v.Rounds[0]; r.Sent != 4.5 || r.SentLast != id(netconf.Gateway, 1) {
		t.Errorf("the last gateway is not shown: %+v", r)
	}
	text := v.Text(false)
	for _, want := range []string{"Release  1.2: replica0, replica1\n", " 1.1", ": gateway0, gateway1\n", "not reported: replica2\n", "2.0s    4.5s\n"} {
		if !strings.Contains(text, want) || strings.Contains(text, "\x1b") {
			t.Errorf("wanted %q, and no escape, in\n%s", want, text)
		}
	}
}

package status

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/health"
)

// The slow worker has been left out, so the rounds' own times show nothing.
func TestAWorkerThatProbesSlowIsNamedWithinTwoRounds(t *testing.T) {
	n, _ := netconftest.Found(func(d *netconf.Configuration) { d.Edition = 1 })
	now := time.Now()
	answers := calm(now)
	slow := answers[3+41].ID
	answers[3+41].Report.Rounds = nil

	var speeds []health.Speed
	for _, a := range answers[3:] {
		speeds = append(speeds, health.NewSpeed(a.ID, 450*time.Millisecond, 720*time.Millisecond))
	}
	speeds[41].Link = 2.9
	answers[0].Report.Rounds = []health.Round{{Number: 99, Slow: []netconf.ID{slow}}}
	answers[1].Report.Rounds = []health.Round{{Number: 100, Slow: []netconf.ID{slow}, Speeds: speeds}}

	text := strings.Join(strings.Fields(Summarize(n, 3, now, answers).Text(false)), " ")
	for _, want := range []string{"! Slow: worker41.", "REPLY worker41 0.5s 2.9s worker0 0.5s 0.7s 2.0s 2.6s 2.9s 3.0s", "54 more"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in %s", want, text)
		}
	}
}

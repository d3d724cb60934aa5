package client

import (
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A line with Resends stops while round 2's outcome is pending. The gateways still have its reply.
func TestALineWithResendsNamesNothingOfARunFromLongAgo(t *testing.T) {
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		for restart, want := range map[uint64]Outcome{28: Idle, 29: Expired, 1000: Expired} {
			bubble.Test(t, func(t *testing.T) {
				w := gw.New(t, 3)
				u := newUser(t, w, nil)
				u.datagrams = datagrams
				u.resends = true
				u.must(u.run(2, 1))
				time.Sleep(time.Until(w.Net.Opens(restart)))
				u.must(u.run(restart+1, 10)) // it skips the round in which it starts

				if r := u.results[0]; r.Round != 2 || r.Outcome != want {
					t.Errorf("after a restart in round %d, the first result is %+v", restart, r)
				}
				for _, e := range w.Claims() {
					if want == Expired && e.At.After(w.Net.Deadline(3)) && e.Round < restart {
						t.Errorf("after a restart in round %d, %+v links the two runs", restart, e.Request)
					}
				}
			})
		}
	})
}

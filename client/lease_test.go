package client

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// afterTenDays returns the round that has just opened then.
func afterTenDays(w *gw.World) uint64 {
	time.Sleep(10 * 24 * time.Hour)
	return w.Net.RoundAt(time.Now())
}

// leasesUntil returns a file whose leases end just after a round's deadline.
func leasesUntil(w *gw.World, round uint64) func() []byte {
	file := w.LeaseFile(w.Net.Deadline(round).Add(time.Second - netconf.NodeLife))
	return func() []byte { return file }
}

// Promise: a line puts no message and no knock in a round after a signing key's lease has ended, although the
// gateways announce every round under that key and withhold all news. What it sends shows nothing of its user.
func TestALineIdlesOnceASigningKeysLeaseHasEnded(t *testing.T) {
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		run := func(compose func(uint64) *Message, want ...Outcome) (uploads []time.Duration) {
			bubble.Test(t, func(t *testing.T) {
				w := gw.New(t, 2)
				open := afterTenDays(w)
				w.Leases = leasesUntil(w, open+2)
				u := newUser(t, w, compose)
				u.datagrams = datagrams
				u.must(u.run(open+4, 10))
				u.want(open+1, want...)

				if err := (&Network{w.Net}).CheckExpiry(time.Now()); err != ErrKeyUnconfirmed {
					t.Errorf("the user is told %v", err)
				}
				for _, e := range w.Uploads() {
					uploads = append(uploads, e.At.Sub(w.Net.Genesis))
				}
			})
			return uploads
		}

		idle := run(nil, Idle, Idle, Idle, Idle)
		talking := run(says("hello", true), PartnerAbsent, PartnerAbsent, Idle, Idle)
		knocking := run(knocks(basePoint), Posted, Posted, Idle, Idle)
		if len(idle) != 4 || !slices.Equal(idle, talking) || !slices.Equal(idle, knocking) {
			t.Errorf("the uploads show the lapse:\n%v\n%v\n%v", idle, talking, knocking)
		}
	})
}

// The gateways have no leases at first, as before the servers' upgrade.
func TestALineWaitsForLeasesAndThenTalks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 2)
		open := afterTenDays(w)
		w.Leases = func() []byte {
			if time.Now().Before(w.Net.Deadline(open + 2)) {
				return nil
			}
			return w.LeaseFile(time.Now())
		}
		u := newUser(t, w, says("hello", true))
		u.must(u.run(open+12, 10))

		if last := u.results[len(u.results)-1]; last.Outcome != PartnerAbsent {
			t.Errorf("the last round ended as %v", last.Outcome)
		}
		if err := (&Network{w.Net}).CheckExpiry(time.Now()); err != nil {
			t.Errorf("the user is told %v", err)
		}
		u.results = u.results[:2]
		u.want(open+1, Idle, Idle)
	})
}

// Each lease lasts for only seven more hours, so the line must keep fetching them, and must not do so more often than
// with fresh ones. Otherwise a gateway could mark a client by the dates that it gives it.
func TestALineRenewsItsLeasesAtTimesThatTheirDatesDoNotDecide(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const hours = 9
		w := gw.NewWithPeriod(t, 2, 5*time.Minute)
		open := afterTenDays(w)
		var fetches atomic.Int32
		w.Leases = func() []byte {
			fetches.Add(1)
			return w.LeaseFile(time.Now().Add(7*time.Hour - netconf.NodeLife))
		}
		u := newUser(t, w, says("hello", true))
		u.datagrams = true
		u.must(u.run(open+hours*12, 10))

		u.want(open+1, slices.Repeat([]Outcome{PartnerAbsent}, hours*12)...)
		if n := fetches.Load(); n < 1+hours/4 || n > 1+hours/2 {
			t.Errorf("%d fetches in %d hours", n, hours)
		}
	})
}

package client

import (
	"slices"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Promise: a line sends no message and no knock after its configuration has expired, and
// nothing on the wire shows that it has.
func TestAnExpiredLineIdlesAndLooksTheSame(t *testing.T) {
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		run := func(compose func(uint64) *Message, lastRound uint64, want ...Outcome) (wire []write) {
			bubble.Test(t, func(t *testing.T) {
				w := gw.New(t, 2)
				w.Publish(1000, func(d *netconf.Configuration) { d.Expires = w.Net.Deadline(lastRound) })
				u := newUser(t, w, compose)
				u.datagrams = datagrams
				u.must(u.run(5, 10))
				u.want(2, want...)

				// The handshake's length varies with the keys, so only the rounds are compared.
				wire = slices.DeleteFunc(u.wire, func(w write) bool { return w.at < gw.Period })
			})
			return wire
		}

		valid := run(says("hello", true), 1000, PartnerAbsent, PartnerAbsent, PartnerAbsent, PartnerAbsent)
		talking := run(says("hello", true), 3, PartnerAbsent, PartnerAbsent, Idle, Idle)
		knocking := run(knocks(basePoint), 3, Posted, Posted, Idle, Idle)
		if len(valid) < 4 || !slices.Equal(valid, talking) || !slices.Equal(valid, knocking) {
			t.Errorf("the wire shows the expiry:\n%v\n%v\n%v", valid, talking, knocking)
		}
	})
}

func TestCheckExpiry(t *testing.T) {
	n, _ := nt.Found()
	for days, want := range map[time.Duration]error{31: nil, 29: ErrConfigurationExpiring, 0: ErrConfigurationExpired} {
		if got := (&Network{n}).CheckExpiry(n.Newest().Expires.Add(-days * 24 * time.Hour)); got != want {
			t.Errorf("with %d days left: got %v, want %v", days, got, want)
		}
	}
}

// Promise: a round carries no message under an edition that has expired, even if a later one is known.
// The later one may replace a stolen key, but only from its first round.
func TestANewEditionEndsTheExpiryOnlyWhenItBegins(t *testing.T) {
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 2)
			w.Publish(2, func(d *netconf.Configuration) { d.Expires = w.Net.Deadline(2) })
			w.Publish(5, func(d *netconf.Configuration) { d.Expires = w.Net.Deadline(1000) })
			u := newUser(t, w, says("hello", true))
			u.datagrams = datagrams
			u.must(u.run(5, 10))
			u.want(2, PartnerAbsent, Idle, Idle, PartnerAbsent)
		})
	})
}

func TestAGapBetweenEditionsIsWarnedOf(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	expires, begins := now.Add(40*day), now.Add(50*day)
	n, founders := nt.Found(func(d *netconf.Configuration) { d.Expires = expires })
	next := n.Newest().Next(n.RoundAt(begins), now)
	next.Expires = now.Add(netconf.ConfigurationLife)
	nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))

	for days, want := range map[time.Duration]error{0: nil, 20: ErrConfigurationExpiring, 45: ErrConfigurationExpired, 50: nil} {
		if got := (&Network{n}).CheckExpiry(now.Add(days * day)); got != want {
			t.Errorf("after %d days: got %v, want %v", days, got, want)
		}
	}
	if n.CheckExpiry(now) == nil || n.CheckExpiry(begins) != nil {
		t.Errorf("operators are told %v before the gap, and %v after it", n.CheckExpiry(now), n.CheckExpiry(begins))
	}
}

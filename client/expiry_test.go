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
		if got := (&Network{n}).CheckExpiry(n.Expires().Add(-days * 24 * time.Hour)); got != want {
			t.Errorf("with %d days left: got %v, want %v", days, got, want)
		}
	}
}

// The keys of the expired edition are then trusted again until the new one begins, as docs/privacy.md warns.
func TestANewEditionEndsTheExpiryBeforeItBegins(t *testing.T) {
	n, founders := nt.Found(func(d *netconf.Configuration) { d.Expires = d.Genesis.Add(time.Hour) })
	now := time.Now()
	next := n.Newest().Next(n.RoundAt(now)+100_000, now)
	next.Expires = now.Add(netconf.ConfigurationLife)

	before := n.Expired(n.RoundAt(now))
	nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))
	if after := n.Expired(n.RoundAt(now)); !before || after {
		t.Errorf("expired: %v with the old edition, and %v with the new one", before, after)
	}
}

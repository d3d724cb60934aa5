package messenger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Over TLS an edition comes with the next answer. A datagram client is told of it then, and
// fetches it at a random time before its first round is planned.
func TestAStoreFollowsEditions(t *testing.T) {
	t.Run("over TLS", func(t *testing.T) { testFollowingEditions(t, true, 1) })
	t.Run("by datagram", func(t *testing.T) { testFollowingEditions(t, false, netconf.Notice-1) })
}

func testFollowingEditions(t *testing.T, tlsOnly bool, roundsToLearn int) {
	withFixture(t, func(b fixture) {
		first, u := b.Net.Text(), b.create(Options{})
		u.tlsOnly = tlsOnly
		u.start()
		publish := func(noise int, change func(*netconf.Configuration)) {
			b.Publish(b.Net.RoundAt(time.Now())+netconf.Notice, func(d *netconf.Configuration) { d.Noise = noise; change(d) })
		}
		expect := func(when string, noise int) {
			if s := u.Status(); s.Edition != b.Net.Newest().Edition || s.Noise != noise || s.Network != netconf.Fingerprint(b.Net.ID) {
				t.Fatalf("%s: %+v", when, s)
			}
		}
		b.rounds(2)
		publish(2000, func(d *netconf.Configuration) { d.Positions[2].SigningKey = b.NewSigningKey() })
		b.rounds(roundsToLearn)
		expect("before less noise begins", 2000)
		publish(9000, func(*netconf.Configuration) {})
		if b.rounds(8); len(b.onions()) != 9+roundsToLearn {
			t.Errorf("it sent in %d rounds of %d", len(b.onions()), 9+roundsToLearn)
		}
		check(u.reopen().Adopt(first))
		expect("after more noise, a restart and an old file", 2000)
		if other, _ := nt.Found(); u.Adopt(other.Text()) == nil {
			t.Error("it took another network's file")
		}

		publish(9000, func(d *netconf.Configuration) { d.Positions[0].Gateways[0].Address = "elsewhere:443" })
		b.rounds(netconf.Notice + 1)
		u.start()
		b.until("a warning that the gateways may have moved", func() bool { return u.warned("--network") })
		check(u.Adopt(b.Net.Text()))
		b.until("a connection", func() bool { return !u.warned("--network") })
		u.reopen()
		expect("after a new file", 2000)
		if s := b.create(Options{}).Status(); s.Noise != 9000 {
			t.Errorf("a new store counts on a noise of %d", s.Noise)
		}
	})
}

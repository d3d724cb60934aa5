package messenger

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Over TLS an edition comes with the next answer. A datagram client is told of it then, and
// fetches it at a random time before its first round is planned.
func TestAStoreFollowsEditions(t *testing.T) {
	effort.SkipUnlessFull(t)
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

func TestMessagesWaitWhileTheConfigurationIsExpired(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		expireIn := func(d time.Duration) {
			b.Publish(b.Net.RoundAt(time.Now())+netconf.Notice, func(c *netconf.Configuration) { c.Expires = time.Now().Add(d) })
		}
		if alice.warned("configuration") {
			t.Fatalf("warned with years to go: %q", alice.Status().Warnings)
		}

		expireIn(20 * b.Net.Period)
		b.until("an early warning", func() bool { return alice.warned("configuration expires on") })
		b.until("the expiry", func() bool { return alice.warned("configuration expired on") && bob.warned("configuration expired on") })
		must(alice.Send(toBob, "late"))
		b.rounds(10)
		if got := bob.texts(toAlice, false); len(got) > 0 {
			t.Fatalf("%q was sent under an expired configuration", got)
		}

		expireIn(netconf.ConfigurationLife)
		b.until("the end of the wait is shown", func() bool { return alice.warned("when the next one begins") })
		b.until("the message arrives", func() bool { return len(bob.texts(toAlice, false)) == 1 })
		if alice.warned("configuration") {
			t.Errorf("still warned: %q", alice.Status().Warnings)
		}
		b.checkOnions(2)
	})
}

// The expiry outlasts the time for which the desk waits for the rest of a tip.
func TestATipThatTheExpiryCutsShortIsNotShownAsPosted(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		expireIn := func(d time.Duration) {
			b.Publish(b.Net.RoundAt(time.Now())+netconf.Notice, func(c *netconf.Configuration) { c.Expires = time.Now().Add(d) })
		}
		desk := b.create(Options{Desk: "Desk"})
		source, toDesk := b.sendTip(desk, tipOf(1000))
		expireIn(10 * b.Net.Period)
		b.until("the expiry", func() bool { return source.warned("configuration expired on") })
		b.rounds(2)
		sent := b.knocksSent()
		b.rounds(40)
		if state := source.tipState(toDesk); b.knocksSent() != sent || state == TipPosted {
			b.Fatalf("%d knocks were sent after the expiry, and the tip is %s", b.knocksSent()-sent, state)
		}

		check(source.Close())
		time.Sleep(3 * 24 * time.Hour)
		expireIn(netconf.ConfigurationLife)
		source.reopen().start()
		b.until("the tip ends", func() bool { return source.tipState(toDesk) != TipSending })
		if c := source.sees(toDesk); c.Tip.State != TipFailed || !strings.Contains(c.Problem, "could not be posted") {
			b.Errorf("the source sees %+v, %+v", c, c.Tip)
		}
	})
}

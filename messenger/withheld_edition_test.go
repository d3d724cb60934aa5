package messenger

import (
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Two corrupt operators release an edition with less noise to the servers, and keep it from a
// client. The client must show the noise that its rounds had, and must go on talking.
func TestAWithheldEditionCannotRaiseTheNoiseShown(t *testing.T) {
	withFixture(t, func(b fixture) {
		b.WithholdEditions = true
		alice, bob, toBob, toAlice := b.pair()
		less := alice.Status().Noise / 2
		b.Publish(alice.round()+netconf.Notice, func(d *netconf.Configuration) { d.Noise = less })
		b.rounds(netconf.Notice + 2)

		must(alice.Send(toBob, "hello"))
		b.until("the message arrives", func() bool { return len(bob.texts(toAlice, false)) == 1 })
		if edition := alice.net.Edition(); edition == b.Net.Newest().Edition {
			b.Fatalf("the client has edition %d", edition)
		}
		if shown := alice.Status().Noise; shown != less {
			b.Errorf("the client shows a noise of %d, and its rounds had %d", shown, less)
		}
		if shown := alice.reopen().Status().Noise; shown != less {
			b.Errorf("after a restart, the client shows a noise of %d, and its rounds had %d", shown, less)
		}
	})
}

// A gateway replays the keys of a round from before the noise was raised. The client never sends in that round.
func TestReplayedKeysCannotLowerTheNoiseShown(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		old := b.Announce(1)
		more := 2 * b.Net.Newest().Noise
		b.Publish(1+netconf.Notice, func(d *netconf.Configuration) { d.Noise = more })
		time.Sleep(2 * day)
		b.Publish(b.Net.RoundAt(time.Now())+netconf.Notice, func(*netconf.Configuration) {}) // it no longer lists the first edition
		b.Script = func(c *gw.Conn) bool {
			c.Serve()
			stray := c.NewAnswer(wire.OtherRound, 1)
			stray.Keys = wire.PackKeys(&old)
			c.SendAnswer(stray)
			return true
		}

		alice := b.create(Options{}).start()
		b.rounds(3)
		if shown := alice.Status().Noise; shown != more {
			b.Errorf("the client shows a noise of %d, and its rounds had %d", shown, more)
		}
	})
}

// The gateways also hang up on every connection at once, so the client never sees itself as connected,
// although its onions are taken. It must remember those rounds' noise all the same.
func TestBriefConnectionsCannotHideLessNoise(t *testing.T) {
	withFixtureOver(t, true, func(b fixture) {
		b.WithholdEditions = true
		b.Greet = func(*gw.Conn, *wire.Welcome) bool {
			time.AfterFunc(time.Millisecond, func() {
				b.Set(0, gw.Down)
				b.Set(0, gw.Up)
			})
			return true
		}
		alice := b.create(Options{Lines: 5})
		less := alice.Status().Noise / 2
		b.Publish(1+netconf.Notice, func(d *netconf.Configuration) { d.Noise = less })
		b.rounds(netconf.Notice + 1)

		alice.start()
		b.rounds(3)
		if len(b.onions()) == 0 {
			b.Fatal("the client sent nothing")
		}
		if shown := alice.reopen().Status().Noise; shown != less {
			b.Errorf("after a restart, the client shows a noise of %d, and its rounds had %d", shown, less)
		}
	})
}

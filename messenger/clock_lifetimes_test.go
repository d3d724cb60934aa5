package messenger

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// The source's clock is nine hours ahead, as with a wrong time zone, and so already in the card's
// next day. The source writes a tip, is told that the clock is wrong, and sets it.
func TestATipWrittenWithTheClockAheadIsPostedOnceTheClockIsSet(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		b.compress = true
		time.Sleep(16 * time.Hour)
		desk := b.create(Options{Desk: "Desk"}).start()
		source := b.create(Options{})

		source.clockError.Store(int64(9 * time.Hour))
		toDesk := must(source.KnockWithTip("", must(desk.Card()), shortTip))
		promised := source.Messages(toDesk)[0].Left
		source.clockError.Store(0)

		source.start()
		b.rounds(240)
		c := source.sees(toDesk)
		if len(desk.requests()) == 0 && c.Problem == "" {
			b.Errorf("the tip was to take %v, and after two hours online %d knocks have left and no problem is shown: state %q, tip %+v, message %q with %v left",
				promised, b.knocksSent(), c.State, *c.Tip, c.Last.State, c.Last.Left)
		}
	})
}

// messengerBuffered gives a pipe the buffers that a socket has, so that a failing handshake can send its alert.
func messengerBuffered(conn net.Conn) net.Conn {
	near, far := net.Pipe()
	relay := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
		from.Close()
	}
	go relay(far, conn)
	go relay(conn, far)
	return near
}

// The machine starts with its clock ten days ahead. The network is in reach, but the gateway's
// certificate has expired by that clock, so no handshake succeeds.
func TestAClockAheadOfTheCertificatesErasesNoMessageEarly(t *testing.T) {
	m := &timeMachine{t: t}
	m.run(func(b fixture, alice, bob *user) {
		check(alice.start().SetExpiry(m.ids[0], 7*24*time.Hour))
		must(alice.Send(m.ids[0], "to be kept for a week"))
		bob.start()
		b.until("it arrives", func() bool { return len(bob.Messages(m.ids[1])) == 1 })
		check(bob.MarkRead(m.ids[1]))
	})

	var seen Status
	m.run(func(b fixture, _, bob *user) {
		b.rounds(20)
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			return messengerBuffered(must(b.Dial(ctx, network, address))), nil
		}

		b.RenewCertificates(-10 * day) // they are those of the true time
		time.Sleep(10 * 24 * time.Hour)
		go bob.Run(context.Background(), Transport{Dial: dial})
		b.rounds(5)
		seen = bob.Status()
		if !strings.Contains(seen.Err, "certificate") {
			b.Fatalf("the test expects the handshake to fail: %+v", seen)
		}
	})

	m.run(func(b fixture, _, bob *user) {
		time.Sleep(time.Hour) // the clock has been set
		if len(bob.Messages(m.ids[1])) != 1 {
			b.Errorf("a message with a lifetime of a week is erased after an hour; clockWrong was %v, and the error was %q", seen.ClockWrong, seen.Err)
		}
	})
}

// Bob's clock is right. His messenger reads one old announcement, as after a sleep or from a
// corrupt gateway, and then loses the network.
func TestAMessageIsErasedOnTimeWhileTheClockIsInDoubt(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, true, func(b fixture) {
		var stale atomic.Bool
		b.Announced = func(round uint64) bool { return round == 1 || !stale.Load() }
		b.Script = func(c *gw.Conn) bool {
			if stale.Load() {
				c.SayOpen(1)
			}
			return stale.Load()
		}
		alice, bob, toBob, toAlice := b.pair()
		check(alice.SetExpiry(toBob, 10*time.Minute))
		must(alice.Send(toBob, "my name is Ann Lee"))
		b.until("it arrives", func() bool { return len(bob.Messages(toAlice)) == 1 })
		check(bob.MarkRead(toAlice))
		check(alice.Close())

		stale.Store(true)
		b.Set(0, gw.Down)
		b.Set(0, gw.Up)
		for i := 0; !bob.Status().heard.Disputed && i < 600; i++ {
			time.Sleep(100 * time.Millisecond)
		}
		b.Set(0, gw.Down)

		time.Sleep(6 * time.Hour)
		if len(bob.Messages(toAlice)) != 0 {
			b.Fatal("the message is still shown")
		}
		if bob.holds("Ann Lee") {
			b.Error("a message with a lifetime of ten minutes is still in the store of a running messenger after six hours")
		}
	})
}

// Bob's machine has been off for eight hours, and starts with its clock five hours behind, as with
// a wrong time zone. The messenger is online, and says that the clock is wrong. Bob reads a
// message, and sets the clock.
func TestReadingWhileTheGatewaysDisputeTheClockErasesNoMessageEarly(t *testing.T) {
	m := &timeMachine{t: t}
	m.run(func(b fixture, alice, bob *user) {
		check(alice.start().SetExpiry(m.ids[0], time.Hour))
		must(alice.Send(m.ids[0], "to be kept for an hour"))
		bob.start()
		b.until("it arrives", func() bool { return len(bob.Messages(m.ids[1])) == 1 })
	})

	m.run(func(b fixture, _, bob *user) {
		open := b.Net.RoundAt(time.Now().Add(8 * time.Hour))
		b.stopAt(open)
		time.Sleep(3 * time.Hour)
		bob.start()
		if b.rounds(4); !bob.Status().ClockWrong {
			b.Fatalf("the test expects the gateway to dispute the clock: %+v", bob.Status())
		}
		check(bob.MarkRead(m.ids[1]))
	})

	m.run(func(b fixture, _, bob *user) {
		time.Sleep(8*time.Hour + 3*time.Minute) // the clock has been set
		bob.start()
		if b.rounds(4); len(bob.Messages(m.ids[1])) != 1 {
			b.Error("a message with a lifetime of an hour is gone three minutes after it was read")
		}
	})
}

// Bob's clock jumps ahead, and he runs a command, and then the messenger, before any gateway can tell him.
func TestAnOfflineClockThatIsAheadHidesAMessageAndDoesNotEraseIt(t *testing.T) {
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(b fixture, _, bob *user) {
		time.Sleep(48*time.Hour + 10*time.Minute)
		check(bob.MarkRead(m.ids[1]))
		b.Set(0, gw.Down)

		for _, runs := range []bool{false, true} {
			bob.clockError.Store(int64(2 * time.Hour))
			if runs {
				bob.start()
				b.rounds(10)
			}
			if len(bob.Messages(m.ids[1])) != 0 {
				b.Error("the message is shown after its lifetime, by the clock")
			}
			if len(bob.reopen().Messages(m.ids[1])) != 1 {
				b.Fatal("the message is gone although the clock has been set")
			}
		}
	})
}

package messenger

// A gateway's certificate begins after this machine's time. Either the clock is behind, or
// position 1 is corrupt, since it can issue certificates with any dates. Only a TLS client sees one.

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Bob's clock is five days behind. He is told so, reads a message, quits, and runs a command before he sets it.
func TestAClockBehindTheCertificatesStartsNoTimerAfterARestart(t *testing.T) {
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(b fixture, _, bob *user) {
		b.CertificatesAhead = 5 * day
		bob.tlsOnly = true
		time.Sleep(3 * day)
		bob.start()
		if b.rounds(4); bob.Status().ClockWrong || !bob.Status().DatesDisagree {
			b.Fatalf("the test expects the certificate to dispute the clock: %+v", bob.Status())
		}
		check(bob.MarkRead(m.ids[1]))
		bob.reopen().reopen()
	})
	m.run(func(b fixture, _, bob *user) {
		time.Sleep(8*day + 3*time.Minute)
		bob.start()
		if b.rounds(5); len(bob.Messages(m.ids[1])) != 1 {
			b.Error("the message went early")
		}
		check(bob.Close())
		time.Sleep(time.Hour)
		if len(bob.reopen().Messages(m.ids[1])) != 0 {
			b.Error("the message is still shown an hour after the clock was set")
		}
		bob.start()
		if b.rounds(1); bob.holds("fleeting") {
			b.Error("the message is still stored although the network has proved that its hour is over")
		}
	})
}

func TestACertificateBringsBackNoMessageThatHasDisappeared(t *testing.T) {
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(b fixture, _, bob *user) {
		b.CertificatesAhead = 5 * day
		bob.tlsOnly = true
		time.Sleep(49 * time.Hour)
		check(bob.MarkRead(m.ids[1]))
		time.Sleep(day)
		bob.start()
		if b.rounds(4); len(bob.Messages(m.ids[1])) != 0 {
			b.Error("a message that lasts an hour is shown again after a day")
		}
	})
}

// Bob runs his messenger for a few rounds every 20 minutes. Position 1 shows a certificate from
// the future in every other run. In the rest it serves the rounds' keys, and gives no outcome.
func TestCertificatesCannotRestartATimerAgainAndAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	m := &timeMachine{t: t}
	m.sendFleeting()
	for i := range 6 {
		m.run(func(b fixture, _, bob *user) {
			b.CertificatesAhead = time.Duration(i%2) * 5 * day
			bob.tlsOnly = true
			b.Script = func(c *gw.Conn) bool { return c.Kind != wire.Keys }
			time.Sleep(49*time.Hour + time.Duration(i)*20*time.Minute)
			check(bob.MarkRead(m.ids[1]))
			bob.start()
			b.rounds(4)
			if i == 5 && bob.holds("fleeting") {
				b.Error("a message that lasts an hour is in the store after 100 minutes")
			}
		})
	}
}

// A corrupt position 1 chooses all the dates of its chain. This one is in the year 10000 in UTC,
// which JSON cannot hold.
func TestACertificatesDateCannotCrashTheMessenger(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice := b.create(Options{})
		last := time.Date(9999, 12, 31, 23, 59, 0, 0, time.FixedZone("", -3600))
		var heard clock.Evidence
		alice.hear(&heard, client.Status{Err: &client.DatesError{NotBefore: last, NotAfter: last}})

		alice.clock.Start()
		check(alice.tick(heard))
		if !alice.clock.TimerStart().Wall.IsZero() {
			b.Error("the certificate was ignored")
		}
	})
}

package messenger

// Disappearing messages, under restores and wrong clocks.

import (
	"testing"
	"testing/cryptotest"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// The desk restores a backup from before the source turned disappearing messages on.
func TestLifetimeTravelsWithTheMessage(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		source, desk, toDesk, toSource := b.pair()
		backup := b.copyStore(desk.dir)
		check(source.SetExpiry(toDesk, 5*time.Minute))
		b.rounds(5)
		check(desk.Close())

		must(source.Send(toDesk, "my name is Ann Lee"))
		desk = b.open(backup).start()
		b.until("it is delivered", func() bool { return !source.waiting(toDesk) })
		b.rounds(12)
		if len(desk.Messages(toSource)) != 1 {
			b.Fatal("the message is gone before it was read")
		}

		check(desk.MarkRead(toSource))
		b.rounds(11)
		if desk.holds("Ann Lee") || source.holds("Ann Lee") {
			b.Error("the message has outlived its five minutes")
		}
	})
}

// Either side chooses Never, and then either side restores a backup from before that.
func TestARestoreBringsNoOldLifetimeBack(t *testing.T) {
	effort.SkipUnlessFull(t)
	for chooser := range 2 {
		withFixture(t, func(b fixture) {
			source, desk, toDesk, toSource := b.pair()
			check(source.SetExpiry(toDesk, 5*time.Minute))
			b.rounds(5)
			backup := b.copyStore(source.dir)
			check([]*user{desk, source}[chooser].SetExpiry([]ID{toSource, toDesk}[chooser], 0))
			b.rounds(5)
			check(source.Close())

			source = b.open(backup).start()
			b.rounds(15)
			must(source.Send(toDesk, "the evidence"))
			b.rounds(5)
			check(desk.MarkRead(toSource))
			b.rounds(15)
			here, there := source.sees(toDesk).Expiry, desk.sees(toSource).Expiry
			if here != 0 || there != 0 || len(desk.Messages(toSource)) != 1 {
				b.Errorf("the settings are %v and %v, and the desk has %d messages", here, there, len(desk.Messages(toSource)))
			}
		})
	}
}

// A timeMachine runs two stores in one fixture after another. Each fixture has the same
// network and starts at the same moment, so the stores' clocks can go back.
type timeMachine struct {
	t    *testing.T
	dirs [2]string
	ids  [2]ID
}

func (m *timeMachine) run(f func(b fixture, alice, bob *user)) {
	cryptotest.SetGlobalRandom(m.t, 1)
	bubble.Test(m.t, func(t *testing.T) {
		b := fixture{World: gw.New(t, 1), T: t}
		if m.dirs[0] != "" {
			f(b, b.open(m.dirs[0]), b.open(m.dirs[1]))
			return
		}

		for i := range m.dirs {
			m.dirs[i] = m.t.TempDir()
			check(create(m.dirs[i], secret, Options{Network: must(b.Net.Newest().Configuration.Marshal())}))
		}
		alice, bob := b.open(m.dirs[0]), b.open(m.dirs[1])
		m.ids[0], m.ids[1] = introduce(alice, bob)
		f(b, alice, bob)
	})
}

// sendFleeting has Alice send a message that lasts an hour, two days after the fixture starts.
func (m *timeMachine) sendFleeting() {
	m.run(func(b fixture, alice, bob *user) {
		time.Sleep(48 * time.Hour)
		check(alice.start().SetExpiry(m.ids[0], time.Hour))
		must(alice.Send(m.ids[0], "fleeting"))
		bob.start()
		b.rounds(12)
	})
}

func TestReadingWithTheClockAheadKeepsNoMessageLonger(t *testing.T) {
	effort.SkipUnlessFull(t)
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(_ fixture, _, bob *user) {
		time.Sleep(365 * 24 * time.Hour)
		check(bob.MarkRead(m.ids[1]))
	})
	m.run(func(b fixture, _, bob *user) {
		time.Sleep(49 * time.Hour)
		bob.start()
		b.rounds(118)
		if len(bob.Messages(m.ids[1])) != 1 {
			b.Error("the message went early")
		}
		b.rounds(4)
		if bob.holds("fleeting") {
			b.Error("the message is still there an hour after the clock was set")
		}
	})
}

func TestReadingWithTheClockBehindErasesNoMessageEarly(t *testing.T) {
	effort.SkipUnlessFull(t)
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(b fixture, _, bob *user) {
		check(bob.MarkRead(m.ids[1]))
		if !bob.Status().ClockWrong {
			b.Error("the clock is before a round that has ended, and the user is not told")
		}
	})
	m.run(func(b fixture, _, bob *user) {
		time.Sleep(48*time.Hour + 10*time.Minute)
		bob.start()
		b.rounds(100)
		if len(bob.Messages(m.ids[1])) != 1 {
			b.Error("the message went early")
		}
		b.rounds(22)
		if bob.holds("fleeting") {
			b.Error("the message is still there an hour after the clock was set")
		}
	})
}

// The gateways need up to a round to say that the clock is wrong.
func TestAJumpOfTheClockErasesNothingAtOnce(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, _, toBob, _ := b.pair()
		check(alice.SetExpiry(toBob, time.Hour))
		must(alice.Send(toBob, "fleeting"))
		b.rounds(5)

		alice.clockError.Store(int64(48 * time.Hour))
		time.Sleep(gw.Period * 9 / 10)
		alice.clockError.Store(0)
		if len(alice.Messages(toBob)) != 1 {
			b.Error("the message went early")
		}
	})
}

func TestAContactResumedWithTheClockAheadIsHeardOnceItIsSet(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, ahead := range []int{30, 90} {
		m := &timeMachine{t: t}
		m.run(func(b fixture, _, bob *user) {
			check(bob.Park(m.ids[1]))
			b.rounds(ahead)
			check(bob.Resume(m.ids[1]))
		})
		m.run(func(b fixture, alice, bob *user) {
			alice.start()
			bob.start()
			b.rounds(8)
			if heard := alice.heard(m.ids[0], 90); heard != 90 {
				b.Errorf("with a clock that was %d rounds ahead, Bob is heard in %d rounds of 90", ahead, heard)
			}
		})
	}
}

package messenger

// What is erased, and when, while gateways withhold the time or the clock is wrong.

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/contact"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// blackout makes the gateways withhold every round's keys and every board while it is set.
func (b fixture) blackout() *atomic.Bool {
	on := new(atomic.Bool)
	b.Announced = func(uint64) bool { return !on.Load() }
	b.ScriptBoards = func(*gw.Download) bool { return on.Load() }
	return on
}

// stopAt makes the gateways answer everything with one round's keys, as if that round were open.
func (b fixture) stopAt(open uint64) {
	b.Greet = func(_ *gw.Conn, w *wire.Welcome) bool { w.HasKeys = false; return true }
	b.Script = func(c *gw.Conn) bool { c.SayOpen(open); return true }
}

func TestWithheldKeysAndBoardsKeepNoDatedKeyAcrossRestarts(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		var withheld atomic.Bool
		b.Announced = func(uint64) bool { return !withheld.Load() }
		b.ScriptBoards = func(*gw.Download) bool { return true }
		desk := b.create(Options{Desk: "Desk"})
		desk.runIdly(convo.KeyLife + client.BoardsKept - 20*gw.Period)
		desk.start()
		b.rounds(4)

		withheld.Store(true)
		for _, want := range []bool{true, true, true, false} {
			desk.reopen().start()
			b.rounds(5)
			if _, kept := desk.desk.Keys().Key(1); kept != want {
				b.Fatalf("in round %d, the first day's key is kept: %v", desk.round(), kept)
			}
		}
	})
}

func TestWithheldBoardsKeepNoKeyOfAnUnfinishedTip(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		var withheld atomic.Bool
		b.ScriptBoards = func(*gw.Download) bool { return withheld.Load() }
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		must(source.KnockWithTip("", must(desk.Card()), shortTip))
		b.until("the tip begins", func() bool { return len(desk.desk.Knocks.Arriving()) == 1 })
		check(source.Close())
		check(desk.Close())

		withheld.Store(true)
		desk.runIdly(4 * day)
		desk.start()
		b.rounds(10)
		if len(desk.desk.Knocks.Arriving()) != 0 {
			b.Error("the desk still has the key of a tip whose boards are all gone")
		}
	})
}

// The desk cannot tell whether its clock is ahead, or a day has passed and the gateways hide that.
func TestADeskThatCannotLearnTheDateKeepsItsKeysAndSaysSo(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		withheld := b.blackout()
		desk := b.create(Options{Desk: "Desk"})
		withheld.Store(true)
		time.Sleep(3 * day)
		desk.start()
		b.rounds(unreachableAfter + 2)
		if _, kept := desk.desk.Keys().Key(1); !kept || !desk.warned("erases its old keys late") {
			b.Errorf("the key is kept: %v; the warnings are %q", kept, desk.Status().Warnings)
		}

		withheld.Store(false)
		b.rounds(3)
		if _, kept := desk.desk.Keys().Key(1); kept || desk.warned("erases its old keys late") {
			b.Errorf("the key is kept: %v; the warnings are %q", kept, desk.Status().Warnings)
		}
	})
}

// The desk has been off for 20 hours, and starts with its clock 23 hours ahead. So it skips boards
// that are still kept, until the clock is set.
func TestBoardsThatAWrongClockSkippedKeepTheirKey(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		time.Sleep(23 * time.Hour)
		b.knock(desk, randomNotes(1)...)
		time.Sleep(20 * time.Hour)

		// The first of the skipped boards takes a moment to come.
		var delayed atomic.Bool
		b.ScriptBoards = func(d *gw.Download) bool {
			if b.Net.Deadline(d.Round).Sub(b.Net.Genesis) < day && !delayed.Swap(true) {
				time.Sleep(time.Second)
			}
			return false
		}
		desk.clockError.Store(int64(23 * time.Hour))
		desk.start()
		b.rounds(4)
		desk.clockError.Store(0)
		b.rounds(4)
		if len(desk.requests()) != 1 {
			b.Error("the knock is lost")
		}
	})
}

func TestWithheldKeysKeepNoConversationKey(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		withheld := b.blackout()
		alice, bob, toBob, toAlice := b.pair()
		idle := b.create(Options{}).start()
		b.rounds(3)
		check(bob.Park(toAlice))
		withheld.Store(true)
		b.rounds(3)

		talkingWork, idleWork := alice.countDiskWork(), idle.countDiskWork()
		b.rounds(2 * parkedLag)
		if talking, free := talkingWork(), idleWork(); talking != free {
			b.Errorf("pages and syncs were %v on a free line, and %v on a talking one", free, talking)
		}
		for name, c := range map[string]*contact.Contact{"has a line": must(alice.find(toBob)), "is parked": must(bob.find(toAlice))} {
			if erased := c.Now().Talk.Erased(); erased+parkedLag+3 < bob.round() || erased >= bob.round() {
				b.Errorf("in round %d, a contact that %s has erased its keys up to round %d", bob.round(), name, erased)
			}
		}

		withheld.Store(false)
		check(bob.Resume(toAlice))
		must(alice.Send(toBob, "still there"))
		b.until("it arrives", func() bool { return len(bob.Messages(toAlice)) == 1 })
	})
}

// Bob is told that his clock is wrong, quits, and runs a command before he sets it.
func TestADisputedClockErasesNothingAfterARestart(t *testing.T) {
	effort.SkipUnlessFull(t)
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(b fixture, _, bob *user) {
		time.Sleep(48*time.Hour + 10*time.Minute)
		check(bob.MarkRead(m.ids[1]))
		b.stopAt(bob.round())

		time.Sleep(9 * time.Hour) // stands for the jump of the clock
		bob.start()
		b.rounds(5)
		bob.reopen()
		b.Set(0, gw.Down)
		bob.reopen().start()
		b.rounds(5)
		if !bytes.Contains(bob.records()[contactRecord(m.ids[1])], []byte("fleeting")) {
			b.Error("the message went early")
		}
	})
}

// Bob never sets his clock, and runs the messenger for 25 minutes at a time.
func TestAClockThatStaysWrongKeepsNoMessageForEver(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, clock := range map[string]time.Duration{"behind": 0, "ahead": 300 * day} {
		t.Run(name, func(t *testing.T) {
			m := &timeMachine{t: t}
			m.sendFleeting()
			m.run(func(b fixture, _, bob *user) {
				b.stopAt(b.Net.RoundAt(time.Now().Add(49 * time.Hour)))
				time.Sleep(clock)
				bob.start()
				b.rounds(4)
				check(bob.MarkRead(m.ids[1]))
				for i, want := range []bool{true, true, false} {
					b.rounds(50)
					if held := bob.holds("fleeting"); held != want {
						b.Errorf("after %d minutes, a message that lasts an hour is in the store: %v", 25*(i+1), held)
					}
				}
			})
		})
	}
}

// Bob's clock is five hours behind, and he reads a message before the messenger has connected.
func TestReadingBeforeTheClockIsFoundBehindErasesNoMessageEarly(t *testing.T) {
	effort.SkipUnlessFull(t)
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(b fixture, _, bob *user) {
		b.stopAt(b.Net.RoundAt(time.Now().Add(55 * time.Hour)))
		time.Sleep(50 * time.Hour)
		check(bob.MarkRead(m.ids[1]))
		bob.start()
		b.rounds(2) // a line asks for no keys in the round in which it starts
	})
	m.run(func(b fixture, _, bob *user) {
		time.Sleep(55*time.Hour + 3*time.Minute)
		bob.start()
		if b.rounds(5); len(bob.Messages(m.ids[1])) != 1 {
			b.Error("the message went early")
		}
	})
}

// The store lacks the card, because an earlier version wrote the tip or the disk was full.
func TestATipWrittenWithTheClockWeeksAheadIsReportedAsNotSent(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
		source.clockError.Store(int64(30 * day))
		toDesk := must(source.KnockWithTip("", must(desk.Card()), shortTip))
		check(source.store.Delete(cardRecord(toDesk)))

		source.reopen().start()
		b.rounds(5)
		c := source.sees(toDesk)
		if c.Tip.State != TipFailed || !strings.Contains(c.Problem, "Nothing has been sent") {
			b.Errorf("the tip is %q, and the user is told %q", c.Tip.State, c.Problem)
		}
		b.want(source.KnockAgain(toDesk), convo.ErrClockWasAhead)
	})
}

// The reader skips boards while the clock is ahead, and its progress is saved only after the clock is set.
func TestProgressMadeWithAWrongClockErasesNoKeyOnceTheClockIsSet(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		b.ScriptBoards = func(*gw.Download) bool { return true }
		desk := b.create(Options{Desk: "Desk"})
		time.Sleep(43 * time.Hour)
		desk.start()
		b.rounds(3)

		desk.disk.set(func(int64) error { return errDisk })
		desk.clockError.Store(int64(23 * time.Hour))
		b.rounds(8)
		desk.clockError.Store(0)
		desk.disk.set(nil)
		b.rounds(2)
		if _, kept := desk.desk.Keys().Key(b.Net.RoundAt(time.Now().Add(-20 * time.Hour))); !kept {
			b.Error("the key of boards that are unread and still kept is erased")
		}
	})
}

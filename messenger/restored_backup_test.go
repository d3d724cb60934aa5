package messenger

import (
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// This is what "deaddrop backup" does while no chat runs: open, back up, close. The machine has
// stayed on, which proves that the month has passed.
func TestABackupHoldsNoMessageThatHasDisappeared(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		check(alice.SetExpiry(toBob, time.Hour))
		must(alice.Send(toBob, "my name is Ann Lee"))
		b.until("it arrives", func() bool { return len(bob.Messages(toAlice)) == 1 })
		check(bob.MarkRead(toAlice))
		check(alice.Close())
		host := machine("first", time.Hour)
		bob.reopen().uptime = host
		bob.start()
		b.rounds(1)
		check(bob.Close())

		time.Sleep(30 * 24 * time.Hour)
		if len(bob.reopen().Messages(toAlice)) != 0 {
			b.Fatal("the message is still shown")
		}
		bob.uptime = host
		for name, data := range must(store.OpenBackup(secret, must(bob.backup(secret)))) {
			if bytes.Contains(data, []byte("Ann Lee")) {
				b.Errorf("the record %s of a new backup holds a message that disappeared a month ago", name)
			}
		}
	})
}

func TestABackupUnderAClockThatIsAheadSaysWhatItLeavesOut(t *testing.T) {
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(b fixture, _, bob *user) {
		time.Sleep(48*time.Hour + 10*time.Minute)
		check(bob.MarkRead(m.ids[1]))
		bob.clockError.Store(int64(2 * time.Hour))
		if _, leftOut, err := bob.backupCounted(secret); err != nil || leftOut != 1 {
			b.Errorf("%d messages are said to be left out: %v", leftOut, err)
		}

		dir := b.TempDir()
		check(restore(dir, secret, must(bob.reopen().backup(secret)))) // the clock has been set
		if len(bob.reopen().Messages(m.ids[1])) != 1 || len(b.open(dir).Messages(m.ids[1])) != 1 {
			b.Error("the store or its backup lacks the message")
		}
	})
}

// The backup has a message in its queue, which the original store then delivers. The restored
// store must not say that cancelling it was certain.
func TestARestoredStoreDoesNotCallADeliveredMessageCancelled(t *testing.T) {
	effort.SkipUnlessFull(t)
	text := string(bytes.Repeat([]byte("the name of my source "), 20)) // more than fits in the window
	restorers := map[string]func(b fixture, alice *user) func() string{
		"deaddrop restore": func(b fixture, alice *user) func() string {
			file := must(alice.backup(secret))
			return func() string {
				dir := filepath.Join(b.TempDir(), "restored")
				check(restore(dir, secret, file))
				return dir
			}
		},
		"a copy of the folder": func(b fixture, alice *user) func() string {
			dir := b.copyStore(alice.dir)
			return func() string { return dir }
		},
	}

	for name, backUp := range restorers {
		t.Run(name, func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				alice, bob, toBob, toAlice := b.settledPair()
				number := must(alice.Send(toBob, text))
				restored := backUp(b, alice)
				b.until("it is delivered", func() bool { return !alice.waiting(toBob) })
				check(alice.Close())

				alice = b.open(restored())
				if alice.Cancel(toBob, number) != nil {
					return // refusing is honest too
				}
				alice.start()
				b.rounds(20)
				m := alice.Messages(toBob)[0]
				if slices.Contains(bob.texts(toAlice, false), text) && m.State == Cancelled && !m.MayHaveArrived {
					b.Error("Bob has the whole message, and even after hearing him Alice is told that it was cancelled and certainly did not arrive")
				}
			})
		})
	}
}

// The desk accepts a request while its tip is arriving, and is backed up. The tip then becomes
// whole and is confirmed, and the desk is restored when the boards are gone.
func TestATipThatARestoreHasLostIsMarkedForItsSource(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		b.keepBoardsForOnlyADay()
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.rounds(6)
		toSource := desk.requests()[0]
		check(desk.Accept(toSource, ""))
		file := must(desk.backup(secret))
		b.until("it is delivered", func() bool { return source.Messages(toDesk)[0].State == Delivered })
		check(source.Close())
		check(desk.Close())

		time.Sleep(25 * time.Hour)
		dir := filepath.Join(b.TempDir(), "restored")
		check(restore(dir, secret, file))
		desk = b.open(dir).start()
		source.reopen().start()
		b.until("they meet again", func() bool { return desk.sees(toSource).State == Active })
		b.rounds(80)

		m := source.Messages(toDesk)[0]
		if len(desk.texts(toSource, false)) == 0 && m.State == Delivered && !m.MayBeMissing && source.sees(toDesk).Problem == "" {
			b.Errorf("the desk lacks the tip, and the source sees it as delivered with no notice; the desk is told %q", desk.sees(toSource).Problem)
		}
		if problem := desk.sees(toSource).Problem; !strings.Contains(problem, "ask the source to repeat it") {
			b.Errorf("the tip will not come again, and the desk is told %q", problem)
		}
	})
}

// The backup is from before the partners met, so it can never continue the conversation.
func TestARestoreWarnsOfAConversationFromBeforeTheMeeting(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		toDesk := must(source.Knock("", must(desk.Card())))
		b.until("a request", func() bool { return len(desk.requests()) == 1 && source.sees(toDesk).State == Waiting })
		file := must(source.backup(secret))
		check(desk.Accept(desk.requests()[0], ""))
		b.until("they meet", func() bool { return source.sees(toDesk).State == Active })
		check(source.Close())

		dir := filepath.Join(b.TempDir(), "restored")
		check(restore(dir, secret, file))
		if c := b.open(dir).sees(toDesk); c.Problem == "" {
			b.Errorf("the restored conversation is %q, with no notice that it comes from a backup", c.State)
		}
	})
}

// The backup holds a request, which the original store then accepts. Accepting it again makes
// other keys, so the source never hears the restored desk. A later knock needs no warning.
func TestARestoredDeskWarnsOfARequestThatItMayHaveAccepted(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		toDesk := must(source.Knock("", must(desk.Card())))
		b.until("a request", func() bool { return len(desk.requests()) == 1 })
		toSource := desk.requests()[0]
		file := must(desk.backup(secret))
		check(desk.Accept(toSource, ""))
		b.until("they meet", func() bool { return source.sees(toDesk).State == Active })
		check(desk.Close())

		dir := filepath.Join(b.TempDir(), "restored")
		check(restore(dir, secret, file))
		desk = b.open(dir).start()
		check(desk.Accept(toSource, ""))
		b.rounds(10)
		if c := desk.sees(toSource); c.State != Active && !strings.Contains(c.Problem, "comes from a backup") {
			b.Errorf("the conversation stays %q, and the desk is told %q", c.State, c.Problem)
		}

		must(b.create(Options{}).start().Knock("", must(desk.Card())))
		b.until("another request", func() bool { return len(desk.requests()) == 1 })
		later := desk.requests()[0]
		check(desk.Accept(later, ""))
		if problem := desk.sees(later).Problem; problem != "" {
			b.Errorf("a knock from after the restore has the notice %q", problem)
		}
	})
}

// Bob reads a message, and dies before he has acknowledged it. He restores a backup, so Alice starts the message again, and cancels it.
func TestAMessageThatARestoredPartnerHadReadIsNotCertainlyCancelled(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.settledPair()
		backup := b.copyStore(bob.dir)
		number := must(alice.Send(toBob, strings.Repeat("the name of my source ", 60)))
		for start := time.Now(); len(bob.Messages(toAlice)) == 0; time.Sleep(100 * time.Millisecond) {
			if time.Since(start) > time.Hour {
				b.Fatal("the message never arrived")
			}
		}
		check(bob.Close())

		b.open(backup).start()
		b.until("Alice starts the message again", func() bool { m := alice.Messages(toBob)[0]; return m.Sent < m.Total/2 })
		check(alice.Cancel(toBob, number))
		b.rounds(20)
		if m := alice.Messages(toBob)[0]; m.State != Cancelled || !m.MayHaveArrived {
			b.Errorf("Bob has read the message, and Alice sees it as %s; may have arrived: %v", m.State, m.MayHaveArrived)
		}
	})
}

// The backup is from before the meeting, at which the original store may have delivered the message.
func TestAQueuedMessageInABackupFromBeforeTheMeetingMayHaveArrived(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice := b.create(Options{})
		toBob := must(alice.Invite("Bob"))
		must(alice.Send(toBob, "before the backup"))
		dir := filepath.Join(b.TempDir(), "restored")
		check(restore(dir, secret, must(alice.backup(secret))))

		alice = b.open(dir)
		must(alice.Send(toBob, "after the restore"))
		if m := alice.Messages(toBob); !m[0].MayHaveArrived || m[1].MayHaveArrived {
			b.Errorf("the messages are %+v", m)
		}
	})
}

func TestABackupHoldsNoMessageThatDisappearedWhileTheMachineWasOff(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		must(alice.Send(toBob, "lasting"))
		check(alice.SetExpiry(toBob, time.Hour))
		must(alice.Send(toBob, "fleeting"))
		b.until("both arrive", func() bool { return len(bob.Messages(toAlice)) == 2 })
		check(bob.MarkRead(toAlice))
		check(alice.Close())
		check(bob.Close())

		time.Sleep(day)
		file, leftOut, err := bob.reopen().backupCounted(secret)
		check(err)
		all := bytes.Join(slices.Collect(maps.Values(must(store.OpenBackup(secret, file)))), nil)
		if bytes.Contains(all, []byte("fleeting")) || !bytes.Contains(all, []byte("lasting")) || leftOut != 1 {
			b.Errorf("the backup has the wrong messages, or miscounts %d as left out", leftOut)
		}
		if !bob.holds("fleeting") {
			b.Error("the store has erased a message on the word of the clock")
		}
	})
}

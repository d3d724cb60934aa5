package messenger

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

func TestAMessageWaitsThenTakesFourRounds(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		if n := alice.sees(toBob).SafetyNumber; n == "" || n != bob.sees(toAlice).SafetyNumber || toBob == toAlice {
			t.Fatal("the safety numbers differ, or the IDs do not")
		}
		bob.reopen()
		b.rounds(presentFor + 1)
		changed := alice.Changed()
		must(alice.Send(toBob, "are you there?"))
		<-changed
		b.rounds(3)
		if c := alice.sees(toBob); c.Present || c.Last.State != Queued || c.Last.Sent != 0 {
			t.Fatalf("with the partner away: %+v", c.Last)
		}
		bob.start()
		b.until("delivery", func() bool { return alice.sees(toBob).Last.State == Delivered })

		must(alice.Send(toBob, strings.Repeat("x", 280)))
		for i := range 5 {
			m := alice.sees(toBob).Last
			if m.State != Sending || m.Sent != []int{0, 67, 138, 209, 280}[i] || m.Total != 280 || m.Left != time.Duration(5-i)*gw.Period {
				t.Fatalf("after %d rounds: %s, %d of %d, %v left", i, m.State, m.Sent, m.Total, m.Left)
			}
			if got := bob.sees(toAlice).Unread; got != 1+i/4 {
				t.Fatalf("after %d rounds: %d unread", i, got)
			}
			b.rounds(1)
		}
		check(bob.MarkRead(toAlice))
		if alice.sees(toBob).Last.State != Delivered || bob.reopen().sees(toAlice).Unread != 0 {
			t.Fatal("not delivered, or not read")
		}
		if s := alice.Status(); s.RoundsUsed != s.Round-2 || s.LastOutcome != "delivered" || s.KnocksUsed != 0 {
			t.Fatalf("%+v", s)
		}
	})
}

func TestAllLinesAlwaysSendAndOnlyTheUserMovesThem(t *testing.T) {
	withFixture(t, func(b fixture) {
		u := b.create(Options{Lines: 2}).start()
		sends := func(want int) {
			t.Helper()
			b.rounds(3)
			if got := len(b.onions()[u.round()-1]); got != want {
				t.Fatalf("%d onions from %d lines", got, want)
			}
		}
		sends(2)
		first, second, third := must(u.Invite("1")), must(u.Invite("2")), must(u.Invite("3"))
		b.want(u.Resume(third), ErrNoLine)
		sends(2)
		if u.SetLines(1) == nil {
			t.Fatal("a line in use was dropped")
		}

		// Invitations run out, and their lines stay where they are.
		u.reopen()
		time.Sleep(8 * 24 * time.Hour)
		u.start()
		sends(2)
		if one, three := u.sees(first), u.sees(third); one.State != Expired || one.Parked || three.State != Expired || !three.Parked || one.Problem == "" {
			t.Fatalf("%+v\n%+v", one, three)
		}

		check(u.Park(first))
		check(u.SetLines(1))
		sends(1)
		check(u.SetLines(4))
		sends(4)
		if s := u.reopen().Status(); s.Lines != 4 || s.FreeLines != 3 || u.sees(second).Parked || !u.sees(first).Parked || len(s.Warnings) > 0 {
			t.Fatalf("%+v", s)
		}
	})
}

// A contact that changes lines in the middle of a round must not visit twice.
func TestMovingAContactMakesNoThirdVisitor(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, _, toBob, _ := b.pair()
		check(alice.SetLines(2))
		for second := range 60 {
			b.rounds(2)
			time.Sleep(time.Duration(5+second%15) * time.Second)
			check(alice.Park(toBob))
			other := must(alice.Invite("takes the first line"))
			if second%2 == 0 {
				check(alice.Resume(toBob))
			}
			check(alice.Remove(other))
			check(alice.Resume(toBob))
		}
		b.checkOnions(3)
	})
}

func TestMovingAContactAcrossARestartMakesNoThirdVisitor(t *testing.T) {
	withFixture(t, func(b fixture) {
		u := b.create(Options{Lines: 2})
		id := must(u.Invite("x"))
		b.rounds(2)
		round := u.round()
		first := slices.IndexFunc(u.lines, func(l *line) bool { return l.contact() != nil })
		before := u.lines[first].compose(round)
		check(u.Park(id))
		// Lines are drawn at random, and another contact must take that one.
		for other := must(u.reopen().Invite("y")); u.lines[first].contact() == nil; other = must(u.Invite("y")) {
			check(u.Remove(other))
		}
		check(u.Resume(id))
		if second := u.lines[1-first]; before == nil || second.compose(round) != nil || second.compose(round+1) == nil {
			t.Fatal("it is on two lines in one round, or on none in the next")
		}
	})
}

// heard is the rounds in which a user hears a contact, over the next few.
func (u *user) heard(id ID, rounds int) (count int) {
	for range rounds {
		if u.fixture.rounds(1); u.sees(id).LastHeard.Equal(u.net.Deadline(u.round() - 1)) {
			count++
		}
	}
	return count
}

func TestOneContactsTroubleIsNotAnothers(t *testing.T) {
	withFixture(t, func(b fixture) {
		hub, alice, mallory := b.create(Options{Lines: 2}), b.create(Options{}).start(), b.create(Options{}).start()
		toAlice, fromAlice := introduce(hub, alice)
		toMallory, fromMallory := introduce(hub, mallory)
		alices := hub.pagesOf(func() { check(hub.Rename(toAlice, "Alice")) })
		hub.start()
		b.rounds(8)

		unstuck := make(chan struct{})
		failures := 0
		for name, trouble := range map[string]func(int64) error{
			"hang": func(int64) error { <-unstuck; return nil },
			"fail": func(int64) error { failures++; return errDisk },
		} {
			hub.disk.set(func(at int64) error {
				if slices.Contains(alices, at) {
					return trouble(at)
				}
				return nil
			})
			must(alice.Send(fromAlice, name))
			must(mallory.Send(fromMallory, name))
			must(hub.Send(toMallory, name))
			if got := mallory.heard(fromMallory, 5); got != 5 || mallory.sees(fromMallory).Last.Text != name || hub.sees(toMallory).Last.Text != name {
				t.Errorf("while Alice's saves %s, Mallory hears %d rounds of 5", name, got)
			}
			if alice.sees(fromAlice).Last.State == Delivered {
				t.Errorf("while saves %s, a message was acknowledged", name)
			}
			if hub.disk.set(nil); name == "hang" {
				close(unstuck)
			}
			b.until("Alice's message arrives", func() bool { return alice.sees(fromAlice).Last.State == Delivered })
		}
		if failures == 0 || len(hub.Messages(toAlice)) != 2 {
			t.Fatalf("%d failures, %d messages", failures, len(hub.Messages(toAlice)))
		}
	})
}

func TestAFullDiskCostsNoRound(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		alice.disk.set(func(at int64) error {
			if at >= 1<<20 {
				return errDisk
			}
			return nil
		})
		for i := 0; alice.store.Put(fmt.Sprint("filler", i), []byte{1}) == nil; i++ {
		}
		if _, err := alice.Invite("one too many"); err == nil || !strings.Contains(err.Error(), "disk") {
			t.Fatalf("got %v", err)
		}
		must(bob.Send(toAlice, strings.Repeat("b", 4000)))
		must(alice.Send(toBob, "still here"))
		if got := bob.heard(toAlice, 60); got != 60 || len(alice.Messages(toBob)) != 2 || !alice.warned("disk is full") {
			t.Fatalf("heard in %d rounds of 60; warnings: %q", got, alice.Status().Warnings)
		}
		alice.disk.set(nil)
		if b.rounds(1); len(alice.Status().Warnings) > 0 || len(alice.reopen().Messages(toBob)) != 2 {
			t.Fatalf("afterwards: %q", alice.Status().Warnings)
		}
	})
}

func TestALineThatCannotSaveSendsNothingAndComesBack(t *testing.T) {
	withFixture(t, func(b fixture) {
		u := b.create(Options{}).start()
		b.rounds(3)
		u.disk.set(func(int64) error { return errDisk })
		b.rounds(3)
		if sent := len(b.onions()); sent != 2 || !u.warned("missing rounds") {
			t.Fatalf("%d onions; warnings: %q", sent, u.Status().Warnings)
		}
		u.disk.set(nil)
		if b.rounds(3); len(b.onions()) != 5 || u.Status().RoundsUsed != 5 || len(u.Status().Warnings) > 0 {
			t.Fatalf("%d onions; %+v", len(b.onions()), u.Status())
		}
	})
}

func TestDisappearedAndRemovedMessagesLeaveTheStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		must(alice.Send(toBob, "for ever"))
		check(alice.SetExpiry(toBob, time.Hour))
		for range 40 { // enough to reach the history's records
			must(alice.Send(toBob, "fleeting"))
		}
		b.until("delivery", func() bool { return alice.sees(toBob).Last.State == Delivered })
		b.rounds(121)
		if len(alice.Messages(toBob)) != 1 || alice.holds("fleeting") || bob.sees(toAlice).Unread != 41 || bob.sees(toAlice).Expiry != time.Hour {
			t.Fatal("the sender's copies stay, or the unread ones do not")
		}
		check(bob.MarkRead(toAlice))
		if b.rounds(119); len(bob.Messages(toAlice)) != 41 {
			t.Fatal("they went too soon")
		}
		if b.rounds(2); len(bob.Messages(toAlice)) != 1 || bob.holds("fleeting") || !bob.holds("for ever") {
			t.Fatal("the receiver's copies stay")
		}
		if check(bob.Remove(toAlice)); bob.holds("for ever") || bob.Status().FreeLines != 1 {
			t.Fatal("a removed contact stays")
		}
	})
}

func TestCrossedSettingsEndAsTheShorter(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		for _, delay := range []int{1, 500} {
			must(bob.Send(toAlice, strings.Repeat("x", delay)))
			check(bob.SetExpiry(toAlice, 0))
			check(alice.SetExpiry(toBob, time.Duration(delay)*time.Hour))
			if b.rounds(15); alice.sees(toBob).Expiry != time.Duration(delay)*time.Hour || bob.sees(toAlice).Expiry != alice.sees(toBob).Expiry {
				t.Fatalf("%v and %v", alice.sees(toBob).Expiry, bob.sees(toAlice).Expiry)
			}
		}
	})
}

// Promise: a seized store, with its passphrase, has no key of a past round.
func TestOldKeysLeaveTheStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		check(bob.Park(toAlice))
		b.rounds(2 * parkedLag)
		for _, c := range []struct {
			*user
			id  ID
			lag uint64
		}{{alice, toBob, 0}, {bob, toAlice, parkedLag}} {
			var s struct{ Talk map[string]json.RawMessage }
			check(json.Unmarshal(c.records()[contactRecord(c.id)], &s))
			s.Talk["Round"] = []byte("0") // a thief would not stop at this
			var stolen contact.Snapshot
			check(json.Unmarshal(encode(s), &stolen))
			if now := c.round(); stolen.Talk.Compose(now-1-c.lag) != nil || stolen.Talk.Compose(now) == nil {
				t.Errorf("a key from over %d rounds ago is left, or the present one is not", c.lag)
			}
		}
	})
}

func TestWipeWhileRunning(t *testing.T) {
	withFixture(t, func(b fixture) {
		u := b.create(Options{Desk: "Desk"})
		id := must(u.Invite("x"))
		stopped := make(chan error)
		go func() { stopped <- u.Run(b.Context(), Transport{Dial: b.Dial}) }()
		b.rounds(2)
		b.want(Wipe(u.dir), ErrLocked)
		check(u.Wipe())
		b.want(<-stopped, ErrClosed)
		b.want(u.Rename(id, "y"), ErrClosed)
		_, err := Open(u.dir, passphrase)
		if b.want(err, ErrNoStore); len(u.Contacts()) > 0 {
			t.Fatal("contacts are still shown")
		}
	})
}

// The partner's disk refuses writes, but its line's record still fits.
func TestASenderIsToldThatThePartnerStoresNothing(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		pages := bob.pagesOf(func() { check(bob.Rename(toAlice, "x")) })
		bob.disk.set(func(at int64) error {
			if slices.Contains(pages, at) {
				return errDisk
			}
			return nil
		})
		must(alice.Send(toBob, "are you there?"))
		b.rounds(15)
		if c := alice.sees(toBob); c.Present || c.Last.State != Queued || !alice.told(toBob, "disk may be full") {
			b.Errorf("present: %v; the message is %s; the problem is %q", c.Present, c.Last.State, c.Problem)
		}
		if !bob.told(toAlice, "disk has room") {
			b.Errorf("the receiver is told %q", bob.sees(toAlice).Problem)
		}

		bob.disk.set(nil)
		b.rounds(3)
		if c := alice.sees(toBob); !c.Present || c.Last.State != Delivered || c.Problem != "" {
			b.Errorf("afterwards: %+v", c)
		}
	})
}

// The partner's disk is full, and the partner then stays away.
func TestADayOfSilenceOutranksAFullDisk(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		pages := bob.pagesOf(func() { check(bob.Rename(toAlice, "x")) })
		bob.disk.set(func(at int64) error {
			if slices.Contains(pages, at) {
				return errDisk
			}
			return nil
		})
		must(alice.Send(toBob, "are you there?"))
		b.until("the sender is told", func() bool { return alice.told(toBob, "disk may be full") })

		bob.reopen()
		alice.reopen()
		time.Sleep(longSilence + time.Minute)
		if !alice.told(toBob, "start a new conversation") {
			b.Errorf("the sender is told %q", alice.sees(toBob).Problem)
		}
	})
}

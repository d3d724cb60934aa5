package observer

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/messenger"
)

// seen puts what happened at one instant in a fixed order.
func (u *user) seen() []observation {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.SortedFunc(slices.Values(u.wire), func(a, b observation) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.what, b.what), cmp.Compare(a.size, b.size))
	})
}

func sameList[T comparable](t *testing.T, what string, got, want []T) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Errorf("%s: entry %d is\n%+v, and not\n%+v", what, i, got[i], want[i])
			return
		}
	}
	if len(got) != len(want) {
		t.Errorf("%s: %d entries, and not %d", what, len(got), len(want))
	}
}

func (b fixture) knocks() (n int) {
	for round := range b.Net.RoundAt(time.Now()) - 1 {
		n += len(b.Board(round+1)) / onion.BoxSize
	}
	return n
}

// Promise: an idle, a talking and a knocking client, and one that posts a tip, send the same
// sizes on the same schedule. They also receive the same, and connect and hang up alike.
func TestIdleTalkingAndKnockingLookTheSame(t *testing.T) { onEveryPath(t, testClientsLookTheSame) }

func testClientsLookTheSame(t *testing.T, p path) {
	withFixture(t, p, func(b fixture) {
		const start, last = 4, 40
		b.Takes = func(round uint64) (time.Duration, bool) { // some rounds are late, and some abort
			return gw.Latency + time.Duration(round%4*7)*time.Second, round%5 == 2
		}
		original := t.TempDir()
		first := b.create(original, messenger.Options{Lines: 2}).run()
		b.after(start - 1)
		first.close()
		b.after(start)
		desk := b.create(t.TempDir(), messenger.Options{Desk: "A desk"})

		users := map[string]*user{}
		for _, name := range []string{"idle", "writer", "reader", "knocker", "tipper", "unanswered", "busy"} {
			users[name] = b.twin(original)
		}
		// Some have their contacts before they connect, and some get them later.
		toReader, toWriter := introduce(users["writer"], users["reader"])
		long := randomText(703)
		nt.Must(users["writer"].Send(toReader, long))
		for _, u := range users {
			u.run()
		}
		b.after(5)
		toDesk := nt.Must(users["knocker"].Knock("", nt.Must(desk.Card()))) // its first knock may abort
		nt.Must(users["knocker"].Send(toDesk, "a tip"))
		withTip := nt.Must(users["tipper"].KnockWithTip("", nt.Must(desk.Card()), "a tip"))
		nt.Must(users["unanswered"].Send(nt.Must(users["unanswered"].Invite("nobody")), "hello?"))
		for round := uint64(8); round < last; round += 4 {
			b.after(round)
			nt.Must(users["reader"].Send(toWriter, "go on"))
			useEveryAction(users["busy"])
		}
		check(users["knocker"].KnockAgain(toDesk))
		b.after(last + 3)

		if tip := users["tipper"].Messages(withTip)[0]; tip.State != messenger.Posted {
			t.Errorf("the tip is %+v", tip)
		}
		idle := users["idle"].seen()
		for name, u := range users {
			sameList(t, name+" beside an idle client", u.seen(), idle)
		}
		byDatagram := slices.ContainsFunc(b.Uploads(), func(e gw.Event) bool { return e.Datagram })
		overTLS := slices.ContainsFunc(b.Uploads(), func(e gw.Event) bool { return !e.Datagram })
		if byDatagram != p.datagrams || (!overTLS && p.blockedUntil > 0) {
			t.Errorf("uploads went by datagram: %v; over TLS: %v", byDatagram, overTLS)
		}
		uploads := slices.DeleteFunc(idle, func(s observation) bool { return !strings.HasSuffix(s.what, "up") })
		if len(uploads) < 2*(last-start) || b.knocks() < 2+nt.Must(users["tipper"].TipCost("a tip")).Knocks ||
			!slices.Equal(users["reader"].received(toWriter), []string{long}) || len(users["writer"].received(toReader)) < 4 {
			t.Errorf("the clients did not do as planned: %d writes, %d knocks", len(uploads), b.knocks())
		}
	})
}

// useEveryAction does what a user can, at all times of a round.
func useEveryAction(u *user) {
	id := nt.Must(u.Invite("somebody"))
	for _, act := range []func() error{
		func() error { _, err := u.Send(id, "hello"); return err },
		func() error { return u.Park(id) },
		func() error { return u.Resume(id) },
		func() error { return u.SetExpiry(id, time.Minute) },
		func() error { return u.MarkRead(id) },
		func() error { return u.Remove(id) },
	} {
		time.Sleep(13 * time.Second)
		check(act())
	}
}

// Promise: a desk's link does not show whether anyone knocks, nor what it does then.
func TestADeskLooksTheSameWhetherItIsKnockedAtOrNot(t *testing.T) {
	effort.SkipUnlessFull(t)
	onEveryPath(t, testADeskLooksTheSame)
}

func testADeskLooksTheSame(t *testing.T, p path) {
	const start, sources = 4, 3
	deskDir, otherCard := t.TempDir(), ""
	withFixture(t, p, func(b fixture) {
		otherCard = nt.Must(b.create(t.TempDir(), messenger.Options{Desk: "Another"}).Card())
		b.create(deskDir, messenger.Options{Desk: "A desk", Lines: 2}).run()
		b.after(start - 1)
	})
	// The same people knock in both scenarios, so the boards are equally long.
	play := func(here bool) (seen []observation, heard int) {
		withFixture(t, p, func(b fixture) {
			b.Takes = func(round uint64) (time.Duration, bool) { return gw.Latency, round%7 == 0 }
			b.after(start)
			desk, card := b.twin(deskDir).run(), otherCard
			if here {
				card = nt.Must(desk.Card())
			}
			for range sources {
				source := b.create(t.TempDir(), messenger.Options{}).run()
				nt.Must(source.Send(nt.Must(source.Knock("", card)), "a tip"))
			}
			b.after(start + 6)
			for i, c := range desk.Contacts() {
				if i == 0 {
					check(desk.Decline(c.ID))
					continue
				}
				check(desk.Accept(c.ID, ""))
				nt.Must(desk.Send(c.ID, "go on"))
			}
			b.after(start + 20)
			for _, c := range desk.Contacts() {
				heard += len(desk.received(c.ID))
			}
			if seen = desk.seen(); b.knocks() < sources {
				t.Errorf("%d knocks", b.knocks())
			}
		})
		return seen, heard
	}
	want, none := play(false)
	got, heard := play(true)
	if sameList(t, "a busy desk beside a quiet one", got, want); none != 0 || heard != sources-1 {
		t.Errorf("the desks heard %d and %d sources", none, heard)
	}
}

// Promise: a desk's link does not show that a tip arrives, becomes whole, or is answered.
func TestADeskLooksTheSameWhetherATipIsForItOrNot(t *testing.T) {
	effort.SkipUnlessFull(t)
	onEveryPath(t, func(t *testing.T, p path) {
		withFixture(t, p, func(b fixture) {
			addressed := b.create(t.TempDir(), messenger.Options{Desk: "A desk"}).run()
			other := b.create(t.TempDir(), messenger.Options{Desk: "Another"}).run()
			source := b.create(t.TempDir(), messenger.Options{}).run()
			toDesk := nt.Must(source.KnockWithTip("", nt.Must(addressed.Card()), "a tip"))
			b.after(32)

			request := addressed.Contacts()[0].ID
			sameList(t, "the request has", addressed.received(request), []string{"a tip"})
			check(addressed.Accept(request, ""))
			nt.Must(addressed.Send(request, "go on"))
			b.after(42)
			sameList(t, "the source has", source.received(toDesk), []string{"go on"})
			sameList(t, "a desk with a tip beside one without", addressed.seen(), other.seen())
		})
	})
}

func TestAShortMessageArrivesInFourRounds(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Run("over TLS", func(t *testing.T) { testShortMessage(t, overTLS) })
	t.Run("by datagram", func(t *testing.T) { testShortMessage(t, byDatagram) })
}

func testShortMessage(t *testing.T, p path) {
	withFixture(t, p, func(b fixture) {
		alice, bob := b.create(t.TempDir(), messenger.Options{}).run(), b.create(t.TempDir(), messenger.Options{}).run()
		toBob, toAlice := introduce(alice, bob)
		text := randomText(280)
		b.after(10)
		nt.Must(alice.Send(toBob, text))
		nt.Must(bob.Send(toAlice, text)) // it costs nothing that both talk at once
		b.after(14)
		sameList(t, "Bob has", bob.received(toAlice), []string{text})
		sameList(t, "Alice has", alice.received(toBob), []string{text})
		b.after(15)
		if state := alice.Messages(toBob)[0].State; state != messenger.Delivered {
			t.Errorf("a round later it is %s", state)
		}
	})
}

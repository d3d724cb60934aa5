package messenger

// Promise: each bad input gets a clear message, and loses nothing.

import (
	"context"
	"crypto/aes"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"
	"unicode/utf8"

	"github.com/rfjakob/eme"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/contact"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

func errorOf[T any](_ T, err error) error { return err }

func TestWrongPassphraseAndSecondOpening(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		dir, o := b.TempDir(), Options{Network: must(b.Net.Newest().Configuration.Marshal())}
		check(Create(dir, passphrase, o))
		m := must(Open(dir, passphrase))
		id := must(m.Invite("x"))
		b.want(errorOf(Open(dir, passphrase)), ErrLocked)
		m.Close()
		b.want(errorOf(Open(dir, []byte("wrong"))), ErrPassphrase)
		b.want(Create(dir, passphrase, o), ErrExists)
		m = must(Open(dir, passphrase))
		defer m.Close()
		must(m.Contact(id))
	})
}

func TestDamageToAContactSparesItsHistoryAndTheRest(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, _, toBob, _ := b.pair()
		other := must(alice.Invite("other"))
		must(alice.Send(toBob, strings.Repeat("x", partSize)))
		b.until("delivery", func() bool { return alice.sees(toBob).Last.State == Delivered })
		b.rounds(1)
		alice.reopen()
		alice.damage(alice.pagesOf(func() { check(alice.Rename(toBob, "Bob")) })[0])
		for range 2 {
			c := alice.reopen().sees(toBob)
			if c.State != Expired || !strings.Contains(c.Problem, "damage") || len(alice.Messages(toBob)) != 1 || !alice.warned("beyond repair") {
				t.Fatalf("%+v; warnings: %q", c, alice.Status().Warnings)
			}
		}
		b.want(errorOf(alice.Send(toBob, "hello")), errEnded)
		check(alice.Resume(other))
	})
}

// Whichever record is lost, the store opens, says so, and keeps the other contact.
func TestDamageToAnyRecord(t *testing.T) {
	withFixture(t, func(b fixture) {
		for _, name := range []string{originRecords[0], settingsRecord, deskRecord, boardsRecord} {
			u := b.create(Options{Lines: 3, Desk: "Desk"})
			id := must(u.Invite("x"))
			data := u.records()[name]
			u.reopen()
			u.damage(u.pagesOf(func() { check(u.put(name, data)) })[0])
			u.reopen().start()
			b.rounds(1)
			_, err := u.Card()
			if s := u.Status(); !u.warned("beyond repair") || s.Lines != 3 || u.sees(id).Parked || (err == errDeskLost) != (name == deskRecord) {
				t.Fatalf("without %q: %+v, %v", name, s, err)
			}
			u.Close()
		}
	})
}

func TestALineWhoseStateIsLostSendsNoSecondOnion(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		u := b.create(Options{})
		for range 12 { // each time it draws a new offset, which may be later
			at := u.pagesOf(func() { check(u.lines[0].Save(u.lines[0].state)) })[0]
			u.start()
			for sent := len(b.onions()); len(b.onions()) == sent; {
				time.Sleep(100 * time.Millisecond)
			}
			u.damage(at)
			if u.reopen(); !u.warned("line's saved state was lost") {
				t.Fatalf("warnings: %q", u.Status().Warnings)
			}
			u.start()
			b.rounds(1)
			u.reopen()
		}
		b.checkOnions(1)
	})
}

func TestMistypedAndReusedInvitations(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, bob, eve := b.create(Options{}).start(), b.create(Options{}).start(), b.create(Options{}).start()
		toBob := must(alice.Invite("Bob"))
		text := alice.sees(toBob).Invitation
		b.want(errorOf(bob.Join("", text[:30]+text[31:])), convo.ErrMistyped)
		b.want(errorOf(bob.Knock("", text)), convo.ErrKind)
		b.want(errorOf(alice.Join("", text)), convo.ErrOwn)
		toAlice := must(bob.Join("", text))
		b.want(errorOf(bob.Join("", text)), convo.ErrUsed)
		b.until("they meet", func() bool { return bob.sees(toAlice).State == Active })

		late := must(eve.Join("", text))
		must(alice.Send(toBob, "for Bob"))
		b.rounds(20)
		if c := eve.sees(late); c.State != Joining || c.Last != nil || !strings.Contains(c.Problem, "works once") || bob.sees(toAlice).Unread != 1 {
			t.Fatalf("%+v", c)
		}
		check(bob.Remove(toAlice))
		b.want(errorOf(bob.reopen().Join("", text)), convo.ErrUsed)
		alice.Close()
		eve.Close()
		time.Sleep(convo.InvitationLife)
		b.want(errorOf(bob.Join("", text)), convo.ErrExpired)
	})
}

func TestExpiredCard(t *testing.T) {
	withFixture(t, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
		old := must(desk.Card())
		b.want(errorOf(source.Card()), ErrNoDesk)
		time.Sleep(200 * 24 * time.Hour)
		b.want(errorOf(source.Knock("", old)), convo.ErrCardExpired)
		if id := must(source.Knock("", must(desk.Card()))); len(source.Contacts()) != 1 || source.sees(id).Name != "Desk" {
			t.Fatalf("%+v", source.Contacts())
		}
	})
}

func TestLongMessagesAndFullQueues(t *testing.T) {
	withFixture(t, func(b fixture) {
		u := b.create(Options{})
		id := must(u.Invite("x"))
		b.want(errorOf(u.Send(id, strings.Repeat("é", MaxMessage+1))), ErrTooLong)
		b.want(errorOf(u.Send(id, "\xff")), convo.ErrNotText)
		b.want(errorOf(u.Send("nobody", "hello")), ErrNoContact)
		for range MaxQueued / MaxMessage {
			must(u.Send(id, strings.Repeat("é", MaxMessage/2)))
		}
		b.want(errorOf(u.Send(id, "more")), ErrQueueFull)
		if got := len(u.reopen().Messages(id)); got != MaxQueued/MaxMessage {
			t.Fatalf("%d messages", got)
		}
	})
}

// Each fixture's clock starts at the same moment, so the stores can go back in time.
func TestAWrongClockLosesNothing(t *testing.T) {
	effort.SkipUnlessFull(t)
	eachTransport(t, testAWrongClockLosesNothing)
}

func testAWrongClockLosesNothing(t *testing.T, tlsOnly bool) {
	var dirs [2]string
	var ids [2]ID
	var card string
	withSameFixture := func(f func(b fixture, desk, source *user)) {
		cryptotest.SetGlobalRandom(t, 1)
		withFixtureOver(t, tlsOnly, func(b fixture) {
			if dirs[0] == "" {
				for i, o := range []Options{{Desk: "Desk", Lines: 2}, {Lines: 2}} {
					dirs[i], o.Network = t.TempDir(), must(b.Net.Newest().Configuration.Marshal())
					check(create(dirs[i], secret, o))
				}
			}
			f(b, b.open(dirs[0]), b.open(dirs[1]))
		})
	}
	withSameFixture(func(b fixture, desk, source *user) {
		card = must(desk.Card())
		ids[0], ids[1] = introduce(desk.start(), source.start())
		check(desk.SetExpiry(ids[0], 24*time.Hour))
		must(desk.Send(ids[0], "before"))
		b.rounds(12)
	})
	withSameFixture(func(b fixture, desk, _ *user) { // the desk's clock is a month ahead
		b.stopAt(15)
		b.Announced = func(round uint64) bool { return round <= 16 }
		time.Sleep(30 * 24 * time.Hour)
		desk.start()
		must(desk.Send(ids[0], "during"))
		check(desk.Park(ids[0]))
		b.rounds(2 * parkedLag)
		if check(desk.Resume(ids[0])); !desk.Status().ClockWrong {
			b.Fatalf("%+v", desk.Status())
		}
	})
	withSameFixture(func(b fixture, desk, source *user) {
		b.rounds(15 + 2*parkedLag) // the true time at which the last run ended
		desk.start()
		must(source.start().Knock("", card))
		b.rounds(6)
		want := []string{"before", "during"}
		if !slices.Equal(desk.texts(ids[0], true), want) || !slices.Equal(source.texts(ids[1], false), want) || len(desk.requests()) != 1 {
			b.Fatalf("%q, %q, %d requests", desk.texts(ids[0], true), source.texts(ids[1], false), len(desk.requests()))
		}
	})
}

// A hostile partner has the conversation's keys, and makes its own payloads.
func TestHostileBytesAndMarkup(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, mallory, toMallory, toAlice := b.pair()
		keys := mallory.contacts[toAlice].Now().Talk
		mallory.Close()
		store := must(client.OpenFileStore(filepath.Join(t.TempDir(), "line")))
		defer store.Close()
		const markup = "<img src=x onerror=alert(1)>"
		// Each piece is its frame's first byte and its data, as docs/messenger.md gives them.
		const id = "abcd"
		pieces := []string{"\x44" + id + markup, "\x44" + id + "\x1b[2J\u202eevil\x00\xff\xc3", "\x44" + id + "\x00", "\x6e?", "\x45" + id + "\xff"}
		pieces = append(append(pieces, slices.Repeat([]string{"\x04" + strings.Repeat("\xff ", 35)}, 60)...), "\x44end")
		var stored struct {
			Out struct{ Acked struct{ Hash [16]byte } }
		}
		check(json.Unmarshal(encode(keys), &stored))
		history := stored.Out.Acked.Hash
		sent := 0
		line := must(client.New(client.Config{Network: alice.net, Store: store, Dial: b.Dial, Compose: func(round uint64) *client.Message {
			m, piece := keys.Compose(round), pieces[min(sent, len(pieces)-1)]
			follows := sha256.Sum256(binary.BigEndian.AppendUint64(history[:], round))
			frame := [client.PayloadSize]byte{0x80 | piece[0], follows[0], follows[1], follows[2], follows[3]&0xf0 | byte(min(sent, len(pieces)-1)%16), 8: 200}
			copy(frame[9:], piece[1:])
			frame[len(frame)-1] = byte(len(piece) - 1)
			cipher := eme.New(must(aes.NewCipher(must(hkdf.Key(sha256.New, m.Secret[:], nil, "deaddrop talk 1 guest frame", 32)))))
			copy(m.Payload[:], cipher.Encrypt(make([]byte, aes.BlockSize), frame[:]))
			if sent < len(pieces)-1 {
				next := sha256.Sum256(append(history[:], piece...))
				history = [16]byte(next[:])
			}
			sent++
			return m
		}}))
		ctx, cancel := context.WithTimeout(b.Context(), time.Duration(len(pieces)+5)*gw.Period)
		defer cancel()
		must(alice.Send(toMallory, "never acknowledged"))
		line.Run(ctx)

		got := alice.reopen().texts(toMallory, false)
		if len(got) != 3 || got[0] != markup || alice.Messages(toMallory)[0].State == Delivered {
			t.Fatalf("%.100q", got)
		}
		for _, text := range got {
			if utf8.RuneCountInString(text) > MaxMessage || !utf8.ValidString(text) || strings.ContainsAny(text, "\x00\x1b\u202e") {
				t.Errorf("%.100q", text)
			}
		}
	})
}

func TestUnreadMessagesAreBounded(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		check(alice.edit(toBob, func(s *contact.Snapshot) error { // as if Bob had written for five days
			s.Add(entry{Text: strings.Repeat("x", maxUnread)}, time.Now())
			return nil
		}))
		must(bob.Send(toAlice, "more"))
		if b.rounds(5); bob.sees(toAlice).Last.State == Delivered || alice.sees(toBob).Unread != 1 || alice.sees(toBob).Problem == "" {
			t.Fatal("the message was taken, or nobody is told why not")
		}
		check(alice.MarkRead(toBob))
		b.until("it goes on", func() bool { return alice.sees(toBob).Last.Text == "more" })
	})
}

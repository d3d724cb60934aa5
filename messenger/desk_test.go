package messenger

import (
	"crypto/rand"
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/curve25519"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/price"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// knock puts valid knocks into the open round. None of them has paid.
func (b fixture) knock(desk *user, notes ...convo.Note) { b.knockWith(desk, tryNotToPay, notes) }

// knockAndPay is like knock, and pays for each note.
func (b fixture) knockAndPay(desk *user, notes ...convo.Note) {
	b.knockWith(desk, (*price.Bill).Try, notes)
}

// tryNotToPay is the opposite of Bill.Try. On the tests' network, one random key in 8,000 pays by chance.
func tryNotToPay(bill *price.Bill, to [32]byte) (ephemeral [32]byte, found bool) {
	rand.Read(ephemeral[:])
	shared := must(curve25519.X25519(ephemeral[:], to[:]))
	return ephemeral, !bill.PaidBy((*[32]byte)(shared))
}

// knockWith seals each note with the first key that try finds.
func (b fixture) knockWith(desk *user, try func(*price.Bill, [32]byte) ([32]byte, bool), notes []convo.Note) {
	round := desk.round()
	route := must(b.Net.Route(b.Announce(round)))
	private, _ := desk.desk.Keys().Key(round)
	to := (*onion.PrivateKey)(&private).Public()
	for _, note := range notes {
		bill := price.Bill{Price: price.Price(desk.net.KnockPrice(round)), Round: round, Note: note}
		key, found := try(&bill, to)
		for !found {
			key, found = try(&bill, to)
		}
		core := must(route.SealKnock(to, &note, key[:]))
		o, _, err := route.Wrap(&core, 0, rand.Reader)
		check(err)
		b.Take(wire.Request{Round: round, Onion: &o})
	}
}

func randomNotes(n int) []convo.Note {
	notes := make([]convo.Note, n)
	for i := range notes {
		rand.Read(notes[i][:])
	}
	return notes
}

// knocksSent counts the onions that went to a board.
func (b fixture) knocksSent() (count int) {
	for round, uploads := range b.onions() {
		for _, u := range uploads {
			if core, _ := b.Peel(u); [onion.MailboxSize]byte(core[:]) == must(b.Net.Route(b.Announce(round))).Board() {
				count++
			}
		}
	}
	return count
}

func TestADeskAcceptsDeclinesAndAnswers(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{Lines: 2}).start()
		knock := func() (ID, ID) {
			id := must(source.Knock("", must(desk.Card())))
			b.until("a request", func() bool { return len(desk.requests()) == 1 })
			return id, desk.requests()[0]
		}
		declined, request := knock()
		b.want(errorOf(desk.Send(request, "too soon")), errRequest)
		check(desk.Decline(request))
		desk.reopen().start()
		check(source.KnockAgain(declined))
		if b.rounds(4); len(desk.requests()) != 1 || source.sees(declined).State != Waiting || source.sees(declined).Knocks != 2 {
			t.Fatalf("%+v\n%+v", desk.Contacts(), source.Contacts())
		}
		check(desk.DeclineAll())

		toDesk, toSource := knock()
		must(source.Send(toDesk, "I have documents"))
		check(source.KnockAgain(toDesk))
		b.rounds(3)
		check(desk.Accept(toSource, "Deep Throat"))
		b.want(desk.Accept(toSource, ""), errNotRequest)
		b.want(desk.Decline(toSource), errNotRequest)
		must(desk.Send(toSource, "go on"))
		b.until("both are delivered", func() bool { return desk.sees(toSource).Unread == 1 && source.sees(toDesk).Unread == 1 })
		check(source.Remove(declined))
		check(source.SetLines(1))
		if used := source.reopen().Status().KnocksUsed; len(desk.Contacts()) != 1 || used != 4 || b.knocksSent() != 4 {
			t.Fatalf("%d contacts; %d knocks counted, %d sent", len(desk.Contacts()), used, b.knocksSent())
		}
	})
}

func TestAKnockIsTriedThreeTimesUnasked(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		var aborting atomic.Bool
		aborting.Store(true)
		b.Takes = func(uint64) (time.Duration, bool) { return gw.Latency, aborting.Load() }
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
		id := must(source.Knock("", must(desk.Card())))

		b.Set(0, gw.Down) // what never leaves costs nothing
		source.start()
		b.rounds(5)
		b.Set(0, gw.Up)
		for i := range 8 { // and restarts buy no more
			time.Sleep(time.Duration(61+4*i) * time.Second)
			source.reopen().start()
		}
		b.rounds(10)
		if c := source.sees(id); b.knocksSent() != 3 || c.Knocks != 3 || c.State != Waiting || c.Problem == "" {
			t.Fatalf("%d knocks sent; %+v", b.knocksSent(), c)
		}
		aborting.Store(false)
		check(source.KnockAgain(id))
		if b.rounds(5); b.knocksSent() != 4 || source.Status().KnocksUsed != 4 || source.sees(id).Problem != "" {
			t.Fatalf("%d knocks sent; %+v", b.knocksSent(), source.Status())
		}
	})
}

func TestADeskCatchesUpAndDeletesOldKeys(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		b.keepBoardsForOnlyADay()
		desk := b.create(Options{Desk: "Desk"})
		first := must(desk.Card())
		b.knock(desk, randomNotes(1)...) // this one will be too old
		time.Sleep(convo.KeyLife - 12*time.Hour)
		early := desk.round()
		b.knock(desk, randomNotes(1)...)
		time.Sleep(client.BoardsKept - time.Hour) // the first key's time ends meanwhile
		b.knock(desk, randomNotes(1)...)
		if behind := desk.Status().BoardsBehind; behind < 2800 {
			t.Fatalf("%d boards behind", behind)
		}
		desk.start()
		b.rounds(4)
		if len(desk.requests()) != 2 || desk.Status().BoardsBehind != 0 || !desk.warned("boards were gone") || must(desk.Card()) == first {
			t.Fatalf("%d requests; %+v", len(desk.requests()), desk.Status())
		}
		var stolen convo.Desk
		check(json.Unmarshal(desk.records()[deskRecord], &stolen))
		if _, kept := stolen.Key(early); kept {
			t.Fatal("a key whose boards are all read is still in the store")
		}
		check(desk.reopen().Accept(desk.requests()[0], ""))
	})
}

func TestAFloodOfKnocksCostsNoRoundAndNoEarlierRequest(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		_, toDesk := introduce(desk, source)
		b.knock(desk, slices.Repeat(randomNotes(1), 5)...)
		b.rounds(8)
		honest := desk.requests()
		for range 3 {
			b.knock(desk, randomNotes(MaxRequests*2/5)...)
			must(source.Send(toDesk, "through the flood"))
			if source.heard(toDesk, 1) != 1 {
				t.Fatal("the desk missed a round")
			}
		}
		b.rounds(1)
		if len(honest) != 1 || len(desk.requests()) != MaxRequests || !desk.warned("flooding") || source.sees(toDesk).Last.State != Delivered {
			t.Fatalf("%d, then %d requests; %+v", len(honest), len(desk.requests()), desk.Status())
		}
		check(desk.Accept(honest[0], ""))
		check(desk.DeclineAll())
		b.knock(desk, randomNotes(1)...)
		waited := 3*(MaxRequests*2/5) - (MaxRequests - 1)
		if b.rounds(1); len(desk.reopen().Contacts()) != 3+waited {
			t.Fatalf("%d contacts", len(desk.Contacts()))
		}
	})
}

func TestADeskLosesNoKnockToItsDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		for i := range 12 {
			desk.start()
			b.knock(desk, randomNotes(2)...)
			time.Sleep(time.Until(b.Net.Deadline(desk.round())))
			left := new(atomic.Int32)
			left.Store(int32(i))
			desk.disk.set(func(int64) error {
				if left.Add(-1) < 0 {
					return errDisk
				}
				return nil
			})
			b.rounds(1)
			desk.reopen()
		}
		desk.start()
		if b.rounds(1); len(desk.requests()) != 24 {
			t.Fatalf("%d requests of 24", len(desk.requests()))
		}
	})
}

func TestAnUnreadableBoardHoldsUpNoOtherAndIsNotForgotten(t *testing.T) {
	withFixture(t, func(b fixture) {
		var fixed atomic.Bool
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round == 1 && !fixed.Load() {
				d.Close()
				return true
			}
			return false
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		b.knock(desk, randomNotes(1)...)
		b.rounds(2)
		b.knock(desk, randomNotes(1)...)
		if b.rounds(3); len(desk.requests()) != 1 {
			t.Fatalf("%d requests while one board is out", len(desk.requests()))
		}
		desk.reopen()
		fixed.Store(true)
		desk.start()
		if b.rounds(1); len(desk.requests()) != 2 || len(desk.Status().Warnings) > 0 {
			t.Fatalf("%d requests; %+v", len(desk.requests()), desk.Status())
		}
	})
}

package convo

import (
	"bytes"
	"crypto/ed25519"
	"crypto/mlkem"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

func met(t failer) *world {
	w := byInvitation(t)
	w.run(3, w.active)
	return w
}

func TestRoundsForAMessage(t *testing.T) {
	for size, want := range map[int]int{1: 1, 67: 1, 68: 2, 280: 4, 281: 5, 4000: 57} {
		w := met(t)
		for range 6 { // far enough for piece numbers to wrap
			a, b := w.sides[0], w.sides[1]
			a.say(strings.Repeat("a", size))
			b.say(strings.Repeat("b", size))
			if p := a.change().C.Pending()[0]; p.Sent != 0 || p.Total != want || p.Rounds != want+1 {
				t.Fatalf("%d bytes start as %+v", size, p)
			}
			shown := func() bool { return len(a.saved.Shown) == len(b.saved.Said) && len(b.saved.Shown) == len(a.saved.Said) }
			if got := w.run(100, shown); got != want {
				t.Fatalf("%d bytes took %d rounds, want %d", size, got, want)
			}
			w.run(1, w.drained)
		}
	}
}

func TestCostOfTrouble(t *testing.T) {
	for _, c := range []struct {
		name  string
		fates [2]fate // in the 10th round
		late  bool    // each result is heard after the next round was composed
		want  int
	}{
		{"aborted", [2]fate{exchange.Aborted, exchange.Aborted}, false, 54},
		{"partner absent", [2]fate{faultFree, absent}, false, 54},
		{"our reply garbled", [2]fate{exchange.Garbled, faultFree}, false, 54},
		{"their reply garbled", [2]fate{faultFree, exchange.Garbled}, false, 57},
		{"always late", [2]fate{}, true, 54},
	} {
		w := met(t)
		w.sides[0].say(strings.Repeat("a", 53*PieceSize-idSize-lengthSize))
		w.sides[0].save()
		n := 0
		for ; len(w.sides[1].saved.Shown) == 0 && n < 500; n++ {
			var fates [2]fate
			if n == 9 {
				fates = c.fates
			}
			w.play(fates)
			for _, s := range w.sides {
				for ; s.taken < len(s.results) && (!c.late || s.results[s.taken].Round < w.round); s.taken++ {
					s.hear(t, s.results[s.taken])
				}
				s.save()
			}
		}
		if n != c.want {
			t.Errorf("%s: 53 pieces took %d rounds, want %d", c.name, n, c.want)
		}
	}
}

// The host hears the hello, and the guest does not learn that.
func TestMeetingSurvivesOneSidedLoss(t *testing.T) {
	w := byInvitation(t)
	w.play([2]fate{})
	w.play([2]fate{faultFree, exchange.Garbled})
	w.run(1, w.active)
}

func TestForwardSecrecy(t *testing.T) {
	for name, meet := range waysToMeet {
		w := meet(t)
		host := w.sides[0]
		private := host.saved.C.s.Meeting.Private
		host.say("a secret that was delivered")
		w.run(10, func() bool { return true })
		w.sides[1].say("a secret that was delivered too")
		w.run(10, w.drained)

		// Whoever has the note, or the desk's key, finds only greetings.
		past := map[[32]byte]bool{}
		for _, v := range w.tape {
			past[v.Secret] = true
			if key, _ := w.copied.rendezvous().at(v.round); key == v.Secret && v.Payload[0]&typeMask != typeHello {
				t.Errorf("%s: the note opens a frame of kind %d", name, v.Payload[0])
			}
		}
		for _, s := range w.sides {
			stored := must(json.Marshal(s.saved.C))
			c := reload(s.saved.C)
			for _, gone := range [][]byte{[]byte("a secret"), []byte("DEADDROP"), must(json.Marshal(private)), []byte("Meeting")} {
				if bytes.Contains(stored, gone) {
					t.Errorf("%s: the state still holds %.20s", name, gone)
				}
			}
			// Take each stored key for a node of any height, and walk to each past round.
			for _, node := range append(c.s.Keys.Later[:], c.s.Keys.Leaf) {
				for height := range depth + 1 {
					for round := firstRound; round <= w.round; round++ {
						var r ratchet
						if r.descend(node, height, round); past[r.Leaf] {
							t.Fatalf("%s: the state gives the key of a past round", name)
						}
					}
				}
			}
		}
	}
}

// Until the host has erased its private key, that key and a recording would open
// whatever the guest sent.
func TestGuestIsSilentUntilMet(t *testing.T) {
	w := byInvitation(t)
	w.sides[1].say("too early")
	for range 6 {
		w.sides[1].catchUp(t)
		w.play([2]fate{exchange.Garbled, faultFree})
	}
	for _, v := range w.tape {
		if bytes.Contains(v.Payload[:], []byte("early")) {
			t.Fatal("the guest spoke first")
		}
	}
}

func TestWrongClockErasesNothing(t *testing.T) {
	w := met(t)
	c := w.sides[0].saved.C
	for _, round := range []uint64{w.round + 1e9, 1 << 62, 5} {
		c.Compose(round)
		c.HandleResult(exchange.Result{Round: round, Outcome: exchange.Missed})
	}
	w.sides[0].say("still here")
	w.run(2, w.drained)
}

// The rounds that a fast clock composed, and never sent, come again once it is set.
func TestRoundsThatAWrongClockMissedAreNotLostLater(t *testing.T) {
	w := met(t)
	c := w.sides[0].saved.C
	for round := w.round + 1; round <= w.round+40; round++ {
		c.Compose(round)
		c.HandleResult(exchange.Result{Round: round, Outcome: exchange.Missed})
	}
	w.sides[0].say("still here")
	w.run(2, w.drained)
}

func TestLongAbsence(t *testing.T) {
	w := met(t)
	w.round += 3_000_000
	w.sides[0].say("three years on")
	w.run(2, w.drained)
}

func TestInvitationErrors(t *testing.T) {
	own := Invite(net, firstRound)
	text := own.Invitation()
	used := must(Join(net, " "+strings.ToLower(text[:40]+"\n"+text[40:]), firstRound, nil))
	card := must(NewDesk(net, "desk")).Card(firstRound)
	for _, c := range []struct {
		text   string
		round  uint64
		others []*Conversation
		want   error
	}{
		{"", 0, nil, ErrMistyped},
		{text[:len(text)-1], 0, nil, ErrMistyped},
		{card, 0, nil, ErrKind},
		{Invite(testNetwork(2), firstRound).Invitation(), 0, nil, ErrForeign},
		{invitationText.seal(make([]byte, 70)), 0, nil, ErrVersion},
		{invitationText.encode(net, make([]byte, 8+exchange.NoteSize)), 0, nil, ErrBadKey},
		{invitationText.encode(net, append(must(invitationText.decode(net, text)), 0)), 0, nil, ErrMistyped},
		{text, firstRound + rounds(net, InvitationLife) + 1, nil, ErrExpired},
		{text, firstRound, []*Conversation{own}, ErrOwn},
		{text, firstRound, []*Conversation{used}, ErrUsed},
	} {
		if _, err := Join(net, c.text, c.round, c.others); !errors.Is(err, c.want) {
			t.Errorf("got %v, want %v", err, c.want)
		}
	}
	for i := range text {
		typo := text[:i] + map[bool]string{true: "B", false: "A"}[text[i] == 'A'] + text[i+1:]
		if _, err := Join(net, typo, firstRound, nil); !errors.Is(err, ErrMistyped) {
			t.Errorf("a typo at %d gives %v", i, err)
		}
	}
	if rest := strings.Trim(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-:"); rest != "" || len(text) != 120 {
		t.Errorf("%d characters, with %q outside a QR code's small alphabet", len(text), rest)
	}
}

func TestInvitationExpires(t *testing.T) {
	last := firstRound + rounds(net, InvitationLife)
	w := byInvitation(t)
	w.round = last
	w.play([2]fate{})
	for _, s := range w.sides {
		if s.catchUp(t); s.saved.C.State() != Expired || s.saved.C.s.Meeting != nil {
			t.Errorf("the state is %v", s.saved.C.State())
		}
	}
	// A hello heard in the very last round still counts.
	w = byInvitation(t)
	w.round = last - 1
	w.play([2]fate{faultFree, exchange.Garbled})
	w.run(1, w.active)
}

// Whoever uses an invitation second finds nobody, and meets no one else's keys.
func TestInvitationWorksOnce(t *testing.T) {
	w := byInvitation(t)
	late := must(Join(net, w.sides[0].saved.C.Invitation(), firstRound, nil))
	w.run(3, w.active)
	for round := w.round + 1; round < w.round+5; round++ {
		if late.Compose(round).Secret == w.sides[0].saved.C.Compose(round).Secret {
			t.Fatal("a third visitor")
		}
	}
}

// A line's store may hold results from when it served someone else.
func TestAnotherContactsResult(t *testing.T) {
	key := public(random())
	active, invited, knocking := met(t).sides[0].saved.C, Invite(net, firstRound), byKnock(t).sides[0].saved.C
	must(active.Say("unsent"))
	for _, c := range []*Conversation{active, invited, knocking} {
		text := forge(c, firstRound+10, textPiece("not for you")).encode()
		for _, r := range []exchange.Result{
			{Outcome: exchange.Delivered, Payload: text},
			{Outcome: exchange.Delivered, Payload: frameKey{}.encipher(text)}, // the key of a step that is not known
			{Outcome: exchange.Delivered, Payload: helloFrame(key).encode()},
			{Outcome: exchange.Posted},
		} {
			r.Round, r.Talked = firstRound+10, true
			d := reload(c)
			if events := d.HandleResult(r); events.Arrived != nil || events.Delivered != nil || d.State() != c.State() {
				t.Errorf("%v: took %+v, and is now %v", c.State(), events, d.State())
			}
		}
	}
}

func TestOneVisitARound(t *testing.T) {
	w := met(t)
	if c := w.sides[0].saved.C; c.Compose(w.round+1) == nil || c.Clone().Compose(w.round+1) != nil {
		t.Error("a round must get one message")
	}
}

func TestOneNoteAtTwoDesks(t *testing.T) {
	_, note := newNote()
	a, b := must(NewDesk(net, "a")), must(NewDesk(net, "b"))
	first := must(a.Accept(note, nil))
	mailbox := first.Compose(2).Secret
	if mailbox == must(b.Accept(note, nil)).Compose(2).Secret {
		t.Error("two desks share a mailbox")
	}
	if id, ok := a.Request(note); !ok || id != first.ID() {
		t.Error("the request has another ID than its conversation")
	}
	if _, err := a.Accept(note, []*Conversation{first}); !errors.Is(err, ErrAnswered) {
		t.Errorf("accepting twice gives %v", err)
	}
	note[exchange.NoteSize-1] ^= 0x80 // X25519 ignores this bit
	if mailbox == must(a.Accept(note, []*Conversation{first})).Compose(2).Secret {
		t.Error("two notes share a mailbox")
	}
}

func TestDegenerateKeys(t *testing.T) {
	order8 := must(base64.StdEncoding.DecodeString("4Ot6fDtBuK4WVuP68Z/EatoJjeucMrH9hmIFFl9JuAA="))
	d := must(NewDesk(net, "desk"))
	for _, key := range [][32]byte{{}, {1}, [32]byte(order8)} {
		note := Note(slices.Concat(make([]byte, secretSize), key[:]))
		_, ok := d.Request(note)
		if _, err := d.Accept(note, nil); ok || !errors.Is(err, ErrBadKey) {
			t.Errorf("a desk takes %x", key)
		}
		c := Invite(net, 1)
		if tell(c, helloFrame(key)); c.State() != Invited {
			t.Errorf("a host takes %x", key)
		}
		body := must(cardText.decode(net, d.Card(1)))
		body = body[:len(body)-ed25519.SignatureSize]
		copy(body[len(body)-cardWeeks*mlkem.EncapsulationKeySize768-32:], key[:]) // the last day's key
		body = append(body, ed25519.Sign(ed25519.NewKeyFromSeed(d.Identity[:]), signed(net.ID(), body))...)
		if _, err := Knock(net, cardText.encode(net, body), 1); !errors.Is(err, ErrBadKey) {
			t.Errorf("a card with %x gives %v", key, err)
		}
	}
}

func TestCard(t *testing.T) {
	d := must(NewDesk(net, "The Harbour Post"))
	text := d.Card(firstRound)
	card := must(ParseCard(net, text))
	if card.Name != d.Name || card.Fingerprint != must(ParseCard(net, d.Card(5*firstRound))).Fingerprint {
		t.Errorf("the card is %+v", card)
	}
	body := must(cardText.decode(net, text))
	body[len(body)-100] ^= 1
	for want, err := range map[error]error{
		ErrCardEarly:   second(Knock(net, text, card.From-1)),
		ErrCardExpired: second(Knock(net, text, card.Until+1)),
		ErrForeign:     second(Knock(testNetwork(2), text, firstRound)),
		ErrForged:      second(Knock(net, cardText.encode(net, body), firstRound)),
		ErrName:        second(NewDesk(net, "a\u202eb")),
	} {
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	for _, round := range []uint64{card.From, card.From + d.Span - 1, card.From + d.Span, card.Until} {
		d.Advance(round - 1)
		if private, ok := d.Key(round); !ok || public(private) != must(Knock(net, text, round)).Compose(round).Knock.To {
			t.Errorf("the desk cannot open round %d", round)
		}
		if _, ok := d.Key(round - d.Span); ok {
			t.Errorf("the desk keeps the key before round %d's", round)
		}
	}
}

// A desk can sign any bytes, so a signature does not make a card safe to use.
func TestAHostileDesksCardIsRefused(t *testing.T) {
	d := must(NewDesk(net, "desk"))
	body := must(cardText.decode(net, d.Card(firstRound)))
	good := body[:len(body)-ed25519.SignatureSize]
	parse := func(body []byte) error {
		signature := ed25519.Sign(ed25519.NewKeyFromSeed(d.Identity[:]), signed(net.ID(), body))
		return second(ParseCard(net, cardText.encode(net, slices.Concat(body, signature))))
	}
	dated := func(first, span uint64) []byte {
		dates := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, first), span)
		return slices.Concat(good[:32], dates, good[48:])
	}

	must(0, parse(dated(1, 1)))
	for name, body := range map[string][]byte{
		"days without rounds":        dated(1, 0),
		"days that overflow":         dated(0, 1<<63),
		"a first day that overflows": dated(1<<63, 2),
		"a byte too many":            append(slices.Clone(good), 0),
		"a byte too few":             good[:len(good)-1],
	} {
		if err := parse(body); !errors.Is(err, ErrMistyped) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestKnockIsTriedThreeTimes(t *testing.T) {
	w := byKnock(t)
	source := w.sides[0]
	for range 20 {
		w.play([2]fate{exchange.Aborted})
		source.catchUp(t)
	}
	if c := source.saved.C; w.knocks != MaxTries || c.s.Knocks != MaxTries || c.State() != Waiting || c.Posted() {
		t.Fatalf("%d knocks, %d counted, %v", w.knocks, c.s.Knocks, c.State())
	}
	must(0, source.change().C.KnockAgain(w.round))
	if w.run(5, w.active); w.knocks != MaxTries+1 {
		t.Errorf("%d knocks", w.knocks)
	}
}

// tell plays a round in which the partner sends any frame it likes.
func tell(c *Conversation, f frame) Events { return tellPayload(c, f.encode()) }

func tellPayload(c *Conversation, p [exchange.PayloadSize]byte) Events {
	round := c.s.Round + 1
	c.Compose(round)
	if step, _ := c.history.find(round); !step.rendezvous {
		p = step.incoming.encipher(p)
	}
	return c.HandleResult(exchange.Result{Round: round, Outcome: exchange.Delivered, Talked: true, Payload: p})
}

// tellPiece is tell, with marks that fit.
func tellPiece(c *Conversation, p piece) Events { return tell(c, forge(c, c.s.Round+1, p)) }

func TestHostileText(t *testing.T) {
	c := met(t).sides[0].saved.C
	const emoji = "👩‍👩‍👧 ❤️ 🏴󠁧󠁢󠁳󠁣󠁴󠁿"
	for sent, want := range map[string]string{
		emoji:                        emoji,
		"one\r\ntwo\u2028\t<b>":      "one\ntwo\n\t<b>",
		"\x1b[2J\x00\u009b\x7fa":     "[2Ja",
		"a\u202etxt.exe\u2066\u200f": "atxt.exe",
		"a\xff\xfeb\xe2\x80":         "a\uFFFDb\uFFFD",
	} {
		got := tellPiece(c, textPiece(sent)).Arrived
		if !slices.Equal(got, []Item{{Text: want}}) {
			t.Errorf("%q is shown as %v", sent, got)
		}
	}
	for range 1000 {
		tellPiece(c, piece{Control: typeText, Data: bytes.Repeat([]byte("a\xff"), 38)})
	}
	if len(c.s.In.Partial[0]) > maxRecord {
		t.Error("an endless message is kept")
	}
	if got := tellPiece(c, piece{Control: typeText | flagLast}).Arrived; len(got) != 1 || !safe(got[0]) {
		t.Error("an endless message is not cut")
	}
}

// Dropping a page break would turn two numbers into one.
func TestLineBreaksOfEveryKindAreKept(t *testing.T) {
	for _, mark := range []string{"\f", "\v", "\r", "\r\n", "\x1c", "\x1f", "\u0085", "\u2029"} {
		if got := Clean("1" + mark + "000"); got != "1\n000" {
			t.Errorf("%q gives %q", mark, got)
		}
	}
}

func safe(it Item) bool {
	return utf8.RuneCountInString(it.Text) <= MaxText && it.Text == Clean(it.Text) && it.Lifetime >= 0 && it.Lifetime <= MaxLifetime
}

// An acknowledgement with the right count and another history confirms nothing.
func TestFalseAcknowledgements(t *testing.T) {
	effort.SkipUnlessFull(t)
	for ahead := range uint64(256) {
		c := met(t).sides[0].saved.C
		lie := func() Events {
			at := position{Count: c.s.Out.Acked.Count + ahead, Hash: c.s.Out.Acked.Hash}
			return tell(c, frame{ack: at.mark(c.s.Round + 1)})
		}
		lie()
		must(c.Say("one piece"))
		must(c.SayPacked(bytes.Repeat([]byte("a"), 10*PieceSize)))
		for n := 1; n < 20; n++ {
			if len(lie().Delivered) > 0 {
				t.Fatalf("a count that was %d ahead delivered a message in %d rounds", ahead, n)
			}
		}
	}
}

func TestSayErrors(t *testing.T) {
	c := Invite(net, 1)
	for want, err := range map[error]error{
		ErrEmpty:    second(c.Say(" \u200b\n")),
		ErrNotText:  second(c.Say("\xff")),
		ErrTooLong:  second(c.Say(strings.Repeat("é", MaxText) + "a")),
		ErrLifetime: c.SetLifetime(time.Millisecond, 1),
	} {
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	for range MaxQueue {
		must(c.Say("a"))
	}
	if _, err := c.Say("a"); !errors.Is(err, ErrFull) {
		t.Errorf("a full queue gives %v", err)
	}
	if got := fmt.Sprintf("%v %+v", c, must(NewDesk(net, "d"))); got != "[redacted] [redacted]" {
		t.Errorf("secrets print as %.40s", got)
	}
}

// The document's values were worked out apart from this code.
func TestDocumentedValues(t *testing.T) {
	fill := func(b byte, n int) []byte { return bytes.Repeat([]byte{b}, n) }
	seed := newSeed([32]byte(fill(1, 32)), nil, (*Note)(fill(2, exchange.NoteSize)))
	s := saved{Host: true}
	s.agree(fill(4, 32), seed.salt(), [32]byte(fill(3, 32)))
	rendezvous, _ := seed.rendezvous().at(1000)
	key, _ := s.Keys.at(1000)
	doc := string(must(os.ReadFile("../../../docs/messenger.md")))
	hello := piece{Control: typeText | flagLast, Data: append(fill(5, idSize), "hello"...)}
	follows, ack := s.Out.Acked.mark(1000), s.In.At.mark(1000)
	payload := newFrameKey(key, true).encipher(frame{piece: hello, follows: follows, ack: ack}.encode())
	for _, want := range []string{
		string(seed.id()), fmt.Sprintf("%x", rendezvous), fmt.Sprintf("%x", key), s.Safety,
		fmt.Sprintf("%08x %08x", follows, ack), fmt.Sprintf("%08x", s.Out.Acked.after(hello).mark(1001)),
		fmt.Sprintf("%x", payload[:40]), fmt.Sprintf("%x", payload[40:]),
	} {
		if !strings.Contains(doc, want) {
			t.Errorf("the document lacks %s", want)
		}
	}
}

func BenchmarkKey(b *testing.B) {
	for _, gap := range []uint64{1, 1_051_200} { // a round, a year
		b.Run(fmt.Sprint(gap), func(b *testing.B) {
			w := met(b)
			for b.Loop() {
				w.sides[0].saved.C.s.Keys.at(w.round + gap)
			}
		})
	}
}

// BenchmarkChainForAYear is what a plain hash chain would need in Compose.
func BenchmarkChainForAYear(b *testing.B) {
	var key [32]byte
	for b.Loop() {
		for range 1_051_200 {
			key = child(key, 0)
		}
	}
}

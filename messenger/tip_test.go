package messenger

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"flag"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk/knocklog"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const shortTip = "The harbour's accounts for March were signed twice."

var floodPieces = flag.Int("flood-pieces", 2, "how many pieces each tip of the flood has, up to 33")

func tipOf(characters int) string { return string([]rune(prose())[:characters]) }

func (u *user) tipState(id ID) TipState {
	if c, err := u.Contact(id); err == nil && c.Tip != nil {
		return c.Tip.State
	}
	return ""
}

// sendTip starts a new source with a tip.
func (b fixture) sendTip(desk *user, text string) (*user, ID) {
	b.compress = true
	source := b.create(Options{}).start()
	b.rounds(1)
	return source, must(source.KnockWithTip("", must(desk.Card()), text))
}

// meetAfterTip checks that an accepted source's tip is delivered, and shown once.
func (b fixture) meetAfterTip(desk, source *user, toSource, toDesk ID, text string) {
	b.Helper()
	must(source.Send(toDesk, "And another thing."))
	b.until("all is delivered", func() bool {
		return !slices.ContainsFunc(source.Messages(toDesk), func(m Message) bool { return m.Mine && m.State != Delivered })
	})
	got := slices.Sorted(slices.Values(desk.reopen().texts(toSource, false)))
	want := slices.Sorted(slices.Values([]string{text, "And another thing."}))
	if !slices.Equal(got, want) || desk.sees(toSource).Problem != "" {
		b.Fatalf("the desk has %q; %+v", got, desk.sees(toSource))
	}
}

func TestATipNeedsNobodyAtTheDesk(t *testing.T) {
	withFixture(t, func(b fixture) {
		text := tipOf(1000)
		desk := b.create(Options{Desk: "Desk"})
		source, toDesk := b.sendTip(desk, text)
		cost := must(source.TipCost(text))
		first := source.round()
		b.rounds(10)
		if m := source.Messages(toDesk)[0]; m.State != Sending || m.Sent == 0 || m.Sent >= m.Total || m.Left == 0 {
			b.Errorf("on its way, it is %+v", m)
		}
		b.until("it is posted", func() bool { return source.Messages(toDesk)[0].State == Posted })
		rounds := int(source.round() - first)
		b.Logf("1,000 characters took %d rounds", rounds)
		if rounds > 40 || rounds != cost.Knocks || b.knocksSent() != rounds || source.Status().KnocksUsed != rounds {
			b.Errorf("%d rounds and %d knocks; %+v; %+v", rounds, b.knocksSent(), cost, source.Status())
		}
		check(source.Close())

		time.Sleep(effort.Pick(time.Hour, client.BoardsKept-time.Hour))
		desk.start()
		b.until("the desk has it", func() bool { return len(desk.requests()) == 1 && desk.Status().BoardsBehind == 0 })
		toSource := desk.reopen().requests()[0]
		if c := desk.sees(toSource); c.Tip.State != TipWhole || c.Unread != 1 || c.Last.Text != text || c.Problem != "" {
			b.Fatalf("the request is %+v", c)
		}
		check(desk.MarkRead(toSource))
		check(desk.reopen().Accept(toSource, ""))
		must(desk.start().Send(toSource, "Go on."))

		if source.reopen().Messages(toDesk)[0].State != Posted {
			b.Errorf("before any answer, it is %+v", source.Messages(toDesk)[0])
		}
		source.start()
		b.until("they meet", func() bool { return source.sees(toDesk).State == Active })
		b.rounds(1)
		if source.Messages(toDesk)[0].State != Delivered {
			b.Errorf("the desk's first frame left it %+v", source.Messages(toDesk)[0])
		}
		b.until("the answer arrives", func() bool { return len(source.texts(toDesk, false)) == 1 })
		b.meetAfterTip(desk, source, toSource, toDesk, text)
		b.checkOnions(2)
	})
}

// The journalist also accepts before the tip is whole.
func TestATipResumesAfterRestartsAndAborts(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		b.Takes = func(round uint64) (time.Duration, bool) { return gw.Latency, round%7 == 0 }
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.rounds(6)
		toSource := desk.requests()[0]
		if c := desk.sees(toSource); c.Tip.State != TipArriving || c.Tip.Pieces == 0 || c.Last != nil || !strings.Contains(c.Problem, "has begun a tip") {
			b.Fatalf("the request is %+v", c)
		}
		check(desk.Accept(toSource, ""))

		for i := range 4 {
			time.Sleep(time.Duration(97+6*i) * time.Second)
			source.reopen().start()
			desk.reopen().start()
		}
		b.until("it is whole", func() bool { return desk.tipState(toSource) == TipWhole })
		b.meetAfterTip(desk, source, toSource, toDesk, shortTip)
		if used := source.Status().KnocksUsed; used < b.knocksSent() || used > must(source.TipCost(shortTip)).MostKnocks {
			b.Errorf("%d knocks counted, and %d sent", used, b.knocksSent())
		}
	})
}

func TestAnIncompleteTipIsReportedAndSentAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		b.ScriptBoards = func(d *gw.Download) bool { // three boards are withheld
			if d.Round < 10 || d.Round > 12 {
				return false
			}
			d.SendAbort()
			return true
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.until("it is posted", func() bool { return source.tipState(toDesk) == TipPosted })
		toSource := desk.requests()[0]
		tipKey := desk.desk.Knocks.Arriving()[0].Key
		check(source.Close())

		// The boards of two days are skipped, because reading them takes the test too long.
		check(desk.Close())
		time.Sleep(3 * 24 * time.Hour)
		skipped := desk.reopen().desk.Progress()
		skipped.Next = desk.round()
		check(desk.put(boardsRecord, encode(skipped)))
		desk.reopen().start()
		b.rounds(4)
		if c := desk.sees(toSource); c.Tip.State != TipIncomplete || c.Last != nil || !strings.Contains(c.Problem, "incomplete") {
			b.Fatalf("the request is %+v", c)
		}
		if bytes.Contains(desk.records()[knocklog.RecordName(0)], tipKey[:]) {
			b.Error("the tip's key is still in the store")
		}

		check(desk.reopen().start().Accept(toSource, ""))
		b.meetAfterTip(desk, source.reopen().start(), toSource, toDesk, shortTip)
	})
}

func TestADamagedTipIsReportedAndSentAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		source := b.create(Options{})
		toDesk := must(source.KnockWithTip("", must(desk.Card()), shortTip))
		check(source.edit(toDesk, func(s *contact.Snapshot) error { // the first piece gets three other bytes
			before, after, _ := bytes.Cut(encode(s.Talk), []byte(`"Shards":"`))
			return json.Unmarshal(slices.Concat(before, []byte(`"Shards":"AAAA`), after[4:]), s.Talk)
		}))
		source.start()
		b.until("it is posted", func() bool { return source.tipState(toDesk) == TipPosted })

		toSource := desk.requests()[0]
		if c := desk.sees(toSource); c.Tip.State != TipDamaged || c.Last != nil || !strings.Contains(c.Problem, "damaged or forged") {
			b.Fatalf("the request is %+v", c)
		}
		check(desk.Accept(toSource, ""))
		b.meetAfterTip(desk, source, toSource, toDesk, shortTip)
	})
}

func TestATipThatCannotBePostedIsReportedAndSentLater(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		var fixed atomic.Bool
		b.Takes = func(round uint64) (time.Duration, bool) { return gw.Latency, round > 5 && !fixed.Load() }
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.until("it fails", func() bool { return source.tipState(toDesk) == TipFailed })
		if c := source.sees(toDesk); c.Last.State != Queued || !strings.Contains(c.Problem, "could not be posted") {
			b.Fatalf("the source sees %+v", c)
		}

		fixed.Store(true)
		toSource := desk.requests()[0]
		check(desk.Accept(toSource, ""))
		b.meetAfterTip(desk, source, toSource, toDesk, shortTip)
	})
}

// The board with the knock comes after those with the pieces.
func TestATipOutlastsALateBoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		var fixed atomic.Bool
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round != 2 || fixed.Load() {
				return false
			}
			d.Close()
			return true
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.until("it is posted", func() bool { return source.tipState(toDesk) == TipPosted })
		b.rounds(2)
		if len(desk.requests()) != 0 {
			b.Fatal("the knock was not withheld")
		}

		fixed.Store(true)
		b.rounds(2)
		if texts := desk.texts(desk.requests()[0], false); !slices.Equal(texts, []string{shortTip}) {
			b.Errorf("the desk has %q", texts)
		}
	})
}

// The source hears a hello from before the tip was whole, and so sends the text again.
func TestATipThatArrivesBothWaysIsShownOnce(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		var fixed atomic.Bool
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round < 10 || fixed.Load() {
				return false
			}
			d.Close()
			return true
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.rounds(3)
		toSource := desk.requests()[0]
		check(desk.Accept(toSource, ""))
		b.until("the source hears the desk", func() bool { return source.sees(toDesk).State == Active })
		check(source.Close())

		fixed.Store(true)
		b.until("it is whole", func() bool { return desk.tipState(toSource) == TipWhole })
		if source.reopen().Messages(toDesk)[0].State == Delivered {
			b.Fatal("the hello confirmed the tip")
		}
		b.meetAfterTip(desk, source.start(), toSource, toDesk, shortTip)
	})
}

// Promise: a desk's writes do not show that a tip is arriving, or has become whole.
func TestATipCausesNoWriteOfItsOwn(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		other := b.create(Options{Desk: "Other"}).start()
		text := tipOf(3000) // long enough to be moved to a history
		source, _ := b.sendTip(desk, text)
		addressed := desk.countDiskWork()
		unaddressed := other.countDiskWork()
		for range must(source.TipCost(text)).Knocks + 2 {
			b.rounds(1)
			if got, want := addressed(), unaddressed(); got != want {
				b.Errorf("round %d: pages and syncs were %v, and at another desk %v", desk.round(), got, want)
			}
		}
		if state := desk.tipState(desk.requests()[0]); state != TipWhole {
			b.Errorf("the tip is %s", state)
		}
	})
}

func TestAFinishedTipLeavesTheDesksLog(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		for range 3 {
			b.sendTip(desk, shortTip)
		}
		b.rounds(2)
		tips := desk.desk.Knocks.Arriving()
		b.until("all are whole", func() bool { return len(desk.desk.Knocks.Arriving()) == 0 })
		for _, tip := range tips {
			if bytes.Contains(desk.records()[knocklog.RecordName(0)], tip.Key[:]) {
				b.Error("a whole tip's key is still in the store")
			}
		}

		ids := desk.reopen().requests()
		check(desk.Accept(ids[0], ""))
		check(desk.Decline(ids[1]))
		check(desk.DeleteMessage(ids[2], 1))
		if log := desk.records()[knocklog.RecordName(0)]; bytes.Count(log, []byte{0}) != len(log) {
			b.Error("the log is not empty")
		}
		if len(desk.reopen().Messages(ids[0])) != 1 || len(desk.Messages(ids[2])) != 0 || len(desk.requests()) != 1 {
			b.Errorf("the desk has %+v", desk.Contacts())
		}
	})
}

func TestATipIsOfferedOnlyWhereTheNoiseCoversIt(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{})
		card := must(b.create(Options{Desk: "Desk"}).Card())
		if cost := must(u.TipCost(shortTip)); cost.Hidden {
			b.Errorf("a test network hides a tip: %+v", cost)
		}
		b.want(errorOf(u.KnockWithTip("", card, strings.Repeat("a", MaxTip+1))), ErrTipTooLong)
		b.want(errorOf(u.KnockWithTip("", card, strings.Repeat("a", MaxTip))), ErrTipTooLong) // it is not compressed
		b.want(errorOf(u.KnockWithTip("", card, " \n")), convo.ErrEmpty)

		b.want(errorOf(tipCost(convo.Pack(shortTip), 60_000, gw.Period)), ErrTipNotCovered)
		if cost := must(tipCost(convo.Pack(tipOf(1000)), 300_000, gw.Period)); !cost.Hidden || cost.Epsilon < 0.09 || cost.Epsilon > 0.12 {
			b.Errorf("at full noise: %+v", cost)
		}
	})
}

// floodBox makes a box from the format in docs/messenger.md. The piece is one of 60.
func floodBox(key convo.TipKey, round uint64, index int) client.BoxContent {
	salt := binary.BigEndian.AppendUint64(nil, round)
	marker := sha256.Sum256(slices.Concat(key[:], salt))
	keys := must(hkdf.Key(sha256.New, key[:], salt, "deaddrop talk 1 tip box", 52+32))
	piece := convo.TipPiece{byte(index), 60}
	subtle.XORBytes(piece[:], piece[:], keys[:52])
	mac := hmac.New(sha256.New, keys[52:])
	mac.Write(piece[:])
	return client.BoxContent(slices.Concat(marker[:4], piece[:], mac.Sum(nil)[:8]))
}

// Promise: a flood of tips displaces no honest one, whether that began before it or after it.
// The boards go straight to the spool, because the scripted gateway serves only small ones.
func TestAFloodOfTipsDisplacesNoHonestOne(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		const floodRound = 5
		desk := b.create(Options{Desk: "Desk"})
		keys := desk.desk.Keys()
		text := tipOf(1000)
		honest := map[uint64]*convo.Conversation{} // by the round of its knock
		for _, round := range []uint64{floodRound - 1, floodRound + 1} {
			honest[round] = must(convo.KnockWithTip(desk.net, must(desk.Card()), convo.Pack(text), 1))
		}

		flood := make([]convo.TipKey, 100_000)
		filer := desk.newFiler()
		for round := uint64(1); round < floodRound+42; round++ {
			var knocks []client.OpenedKnock
			var boxes []client.BoxContent
			for first, source := range honest {
				if round < first {
					continue
				}
				m := source.Compose(round)
				if m.Knock != nil && m.Knock.Content != nil {
					boxes = append(boxes, *m.Knock.Content)
				} else if m.Knock != nil {
					knocks = append(knocks, client.OpenedKnock{Note: m.Knock.Note})
				}
				source.HandleResult(client.Result{Round: round, Outcome: client.Posted, Talked: true})
			}
			for i := range flood {
				if round == floodRound {
					var note convo.Note
					rand.Read(note[:])
					note[len(note)-1] |= 0x80
					_, flood[i], _ = keys.SplitNote(note)
					knocks = append(knocks, client.OpenedKnock{Note: note})
				} else if round > floodRound && int(round-floodRound) <= *floodPieces {
					boxes = append(boxes, floodBox(flood[i], round, int(round-floodRound)))
				}
			}

			filer.fileBoard(round, knocks, boxes)
		}

		log := desk.reopen().desk.Knocks
		for _, tip := range log.Arriving() {
			if k, _ := log.Get(tip.ID); len(k.Pieces) != *floodPieces {
				b.Fatalf("a tip of the flood has %d pieces", len(k.Pieces))
			}
		}
		if len(log.Arriving()) != len(flood) || !desk.warned("flooding") {
			b.Fatalf("%d of %d tips are watched; %+v", len(log.Arriving()), len(flood), desk.Status())
		}

		// The later tip is shown once the journalist has declined what is ahead of it.
		read := 0
		for len(desk.requests()) > 0 {
			for _, id := range desk.requests() {
				if slices.Equal(desk.texts(id, false), []string{text}) {
					read++
				}
			}
			check(desk.DeclineAll())
			desk.desk.ShowRequests(func() {})
		}
		if read != len(honest) {
			b.Errorf("%d honest tips were read", read)
		}
	})
}

// A corrupt position can make any tip fail. If the text were then sent under the meeting's keys,
// X25519 alone would protect it.
func TestATipIsSentAgainOnlyUnderHybridKeys(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		var fixed atomic.Bool
		b.Takes = func(round uint64) (time.Duration, bool) { return gw.Latency, round > 5 && !fixed.Load() }
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.until("it fails", func() bool { return source.tipState(toDesk) == TipFailed })
		fixed.Store(true)
		toSource := desk.requests()[0]
		check(desk.Accept(toSource, ""))
		b.until("they meet", func() bool { return source.sees(toDesk).State == Active })

		promised := time.Now().Add(source.Messages(toDesk)[0].Left)
		b.until("it is delivered", func() bool {
			c := source.sees(toDesk)
			if c.Problem != "" || (c.Renewals == 0 && (c.Last.Sent > 0 || desk.sees(toSource).Last != nil)) {
				b.Fatalf("the source sees %+v, with %+v", c, c.Last)
			}
			return c.Last.State == Delivered
		})
		if late := time.Since(promised); late.Abs() > 3*gw.Period {
			b.Errorf("it came %v after the time that was shown", late)
		}
	})
}

// Promise: a seized device gives away nothing of a tip that was cancelled and deleted, and at most
// the window's pieces of any other message.
func TestACancelledTextLeavesTheStore(t *testing.T) {
	const opening, ending = "THE OPENING OF THE TEXT", "THE ENDING OF THE TEXT"
	text := opening + strings.Repeat(" and more", 60) + ending

	withFixture(t, func(b fixture) {
		source := b.create(Options{})
		toDesk := must(source.KnockWithTip("", must(b.create(Options{Desk: "Desk"}).Card()), text))
		check(source.Cancel(toDesk, 1))
		check(source.DeleteMessage(toDesk, 1))
		if source.holdsEncoded(opening) || source.holdsEncoded(ending) || source.holds(`"Shards"`) {
			b.Error("the store still holds the tip")
		}

		alice, bob, toBob, _ := b.pair()
		check(bob.Close())
		number := must(alice.Send(toBob, text))
		if !alice.holdsEncoded(ending) {
			b.Fatal("the test cannot see the text")
		}
		check(alice.Cancel(toBob, number))
		check(alice.DeleteMessage(toBob, number))
		if alice.holdsEncoded(ending) {
			b.Error("the store still holds the whole message")
		}
	})
}

// holdsEncoded is like holds, and also finds a text that is somewhere inside a value in base64.
func (u *user) holdsEncoded(text string) bool {
	forms := []string{text}
	for offset := range 3 {
		forms = append(forms, base64.StdEncoding.EncodeToString([]byte(text[offset:][:18])))
	}
	return u.holds(forms...) // at once, because an opening deletes what was left behind
}

// Every try of the knock falls in a round that aborts. The tip then waits for the user, and must not seem to be on its way.
func TestATipWhoseKnockHasFailedIsNotShownAsSending(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		var aborting atomic.Bool
		aborting.Store(true)
		b.Takes = func(uint64) (time.Duration, bool) { return gw.Latency, aborting.Load() }
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{}).start()
		id := must(source.KnockWithTip("", must(desk.Card()), "the logs were signed at home"))
		b.rounds(10)
		aborting.Store(false)
		b.rounds(3)
		if m := source.Messages(id)[0]; m.State != Queued || m.Left != 0 || source.sees(id).Problem == "" {
			b.Errorf("the tip is %s, with %v left", m.State, m.Left)
		}

		check(source.KnockAgain(id))
		if m := source.Messages(id)[0]; m.State != Sending {
			b.Errorf("after another knock, the tip is %s", m.State)
		}
		b.until("it is posted", func() bool { return source.Messages(id)[0].State == Posted })

		aborting.Store(true)
		check(source.KnockAgain(id))
		b.rounds(10)
		if m := source.Messages(id)[0]; m.State != Posted {
			b.Errorf("after a later knock has failed, the posted tip is %s", m.State)
		}
	})
}

func TestATipThatIsStuckPartWayIsNotShownAsSending(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		var aborting atomic.Bool
		b.Takes = func(uint64) (time.Duration, bool) { return gw.Latency, aborting.Load() }
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{}).start()
		id := must(source.KnockWithTip("", must(desk.Card()), "the logs were signed at home"))
		b.until("some of it is posted", func() bool { return source.sees(id).Tip.Pieces > 2 })

		aborting.Store(true)
		check(source.KnockAgain(id))
		b.rounds(10)
		if m := source.Messages(id)[0]; m.State != Queued || m.Left != 0 || m.Sent == 0 {
			b.Errorf("the tip is %s, with %d bytes sent and %v left", m.State, m.Sent, m.Left)
		}
	})
}

func TestAParkedTipIsNotShownAsSending(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		card, source := must(b.create(Options{Desk: "Desk"}).Card()), b.create(Options{})
		must(source.Knock("", card)) // takes the only line
		id := must(source.KnockWithTip("", card, "the logs were signed at home"))
		if m := source.Messages(id)[0]; m.State != Queued || m.Left != 0 {
			b.Errorf("the tip is %s, with %v left", m.State, m.Left)
		}
	})
}

func TestADeskRefusesToKnockAtItself(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		card := must(desk.Card())
		if errorOf(desk.Knock("", card)) == nil || errorOf(desk.KnockWithTip("", card, "a test")) == nil {
			b.Error("the desk took a knock that it will never show")
		}
	})
}

// Rounds abort when only a spare piece is left to post. The desk has the tip, so the source must not be told that it has not.
func TestATipThatLacksOnlyASpareIsNotCalledUnreadable(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		var aborting atomic.Bool
		b.Takes = func(uint64) (time.Duration, bool) { return gw.Latency, aborting.Load() }
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		for tip := source.sees(toDesk).Tip; tip.Pieces < tip.Total-1; tip = source.sees(toDesk).Tip {
			time.Sleep(time.Second)
		}
		aborting.Store(true)
		b.until("it fails", func() bool { return source.tipState(toDesk) == TipFailed })

		if state := desk.tipState(desk.requests()[0]); state != TipWhole {
			b.Fatalf("at the desk, the tip is %s", state)
		}
		if problem := source.sees(toDesk).Problem; !strings.Contains(problem, "may not be able to read") {
			b.Errorf("the source is told %q", problem)
		}
	})
}

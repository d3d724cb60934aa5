package convo

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
)

// bytesIn returns every string of bytes in a stored state.
func bytesIn(stored []byte) (found [][]byte) {
	var walk func(value any)
	walk = func(value any) {
		switch value := value.(type) {
		case string:
			raw, _ := base64.StdEncoding.DecodeString(value)
			found = append(found, raw)
		case map[string]any:
			for _, v := range value {
				walk(v)
			}
		case []any:
			var array []byte
			for _, v := range value {
				if number, ok := v.(float64); ok {
					array = append(array, byte(number))
				}
				walk(v)
			}
			found = append(found, array)
		}
	}

	var value any
	must(0, json.Unmarshal(stored, &value))
	walk(value)
	return found
}

// keysIn returns all that could be a key in a stored state.
func keysIn(stored []byte) (keys [][32]byte) {
	for _, raw := range bytesIn(stored) {
		for key := range slices.Chunk(raw[len(raw)%32:], 32) {
			keys = append(keys, [32]byte(key))
		}
	}
	return keys
}

func stores(state any, secret []byte) bool {
	return slices.ContainsFunc(bytesIn(must(json.Marshal(state))), func(raw []byte) bool { return bytes.Contains(raw, secret) })
}

// steal returns a copy of a side that has all its keys, and obeys none of the rules that rest on its memory.
func steal(p *party) *Conversation {
	c := reload(p.c)
	c.s.Row = lastRow{Offer: c.s.Row.Offer}
	c.s.In = inbox{}
	for i := range c.s.Generations {
		c.s.Generations[i].Until = 0
	}
	return c
}

// readRecorded returns the texts that a stolen source gets from all the blocks so far.
func (w *tableWorld) readRecorded(stolen *Conversation) (texts []string) {
	for _, b := range w.blocks {
		for _, item := range stolen.Clone().HandleCell(b.Issue, b.Salt, &b.cell).Arrived {
			texts = append(texts, item.Text)
		}
	}
	return slices.Compact(texts)
}

// findRecorded counts the boxes that a stolen side finds on the boards after a round.
func (w *tableWorld) findRecorded(stolen *Conversation, after uint64) (found int) {
	c := stolen.Clone()
	c.s.Host = false
	if c.s.Post != nil {
		c.s.Generations = append(c.s.Generations, generation{Up: c.s.Post.Up})
	}
	for round := range w.boards {
		if round > after && c.FindPieces(w.board(round)) != nil {
			found++
		}
	}
	return found
}

func TestALadderAgreesAndForgets(t *testing.T) {
	root := [32]byte{1}
	path := func(round uint64) [][32]byte {
		nodes := [][32]byte{root}
		for shift := 32; shift >= 0; shift -= 8 {
			for range byte(round >> shift) {
				nodes = append(nodes, child(nodes[len(nodes)-1], 1))
			}
			nodes = append(nodes, child(nodes[len(nodes)-1], 0))
		}
		return nodes
	}

	gap := rapid.Uint64Range(0, 1<<(depth-4))
	property.Check(t, func(t *rapid.T) {
		l := newLadder(root)
		for range 8 {
			l.erase(l.From + gap.Draw(t, "gap"))
			round := l.From + gap.Draw(t, "ahead")
			if got, ok := l.at(round); !ok || slices.Index(path(round), got) != len(path(round))-1 {
				t.Fatalf("the key of round %d is not its leaf", round)
			}

			erased := l.From - 1 - min(gap.Draw(t, "back"), l.From-1)
			_, ok := l.at(erased)
			if ok || slices.ContainsFunc(path(erased), func(node [32]byte) bool { return slices.Contains(l.Node[:], node) }) {
				t.Fatalf("a node over the erased round %d is kept", erased)
			}
		}
	})
}

// Promise: an answer that has disappeared is gone, although the desk goes on publishing it.
func TestASeizedSourceOpensNoEntryThatItHasStored(t *testing.T) {
	w := answeredTip(t)
	first := w.say(w.desk, 100)
	before := steal(w.source)
	w.readNext()
	after := steal(w.source)
	second := w.say(w.desk, 100)
	w.nextBlock()

	if got := w.readRecorded(before); !slices.Contains(got, w.desk.said[first]) {
		t.Fatalf("a copy from before the read opens only %.20q", got)
	}
	if got := w.readRecorded(after); !slices.Equal(got, []string{w.desk.said[second]}) {
		t.Errorf("a copy from after the read opens %.20q", got)
	}
}

// Promise: neither store shows in which rounds the source has posted.
func TestASeizedSideFindsNoEarlierBox(t *testing.T) {
	w := answeredTip(t)
	start := w.round
	must(0, w.startPost(Post{Item: w.say(w.source, 1000)}))
	before := steal(w.source)
	w.wait(issueRounds - buildLead) // the desk erases as it builds

	if found := w.findRecorded(before, start); found != int(w.round-start) {
		t.Fatalf("a copy from before the post finds %d boxes", found)
	}
	for _, p := range w.parties() {
		if found := w.findRecorded(steal(p), start); found != 0 {
			t.Errorf("a later copy finds %d boxes", found)
		}
	}
}

// Promise: a renewal by post shuts out a thief who only listens, on the line too.
func TestARenewalShutsOutACopy(t *testing.T) {
	w := answeredTip(t)
	source, desk := steal(w.source), steal(w.desk)
	offers := w.desk.offers
	early := w.say(w.desk, 10)

	w.round += daysPerWeek * day
	w.readNext()
	if !w.source.c.RenewalDue(w.round) {
		t.Fatal("no renewal is due after a week")
	}
	w.post(Post{Renew: true})
	for _, pieces := range w.desk.pieces {
		if !desk.HandlePost(pieces, w.round, offers).Heard {
			t.Fatal("the copy of the desk cannot read the renewal")
		}
	}
	w.readNext()

	renewed := w.round
	w.say(w.desk, 10)
	w.post(Post{Item: w.say(w.source, 10)})
	w.readNext()
	if len(w.source.shown) != 2 || len(w.desk.shown) != 2 || w.source.c.RenewalDue(w.round) {
		t.Fatalf("after the renewal the sides have %q and %q", w.source.shown, w.desk.shown)
	}
	if got := w.readRecorded(source); !slices.Equal(got, []string{w.desk.said[early]}) {
		t.Errorf("the copy of the source reads %q", got)
	}
	if w.findRecorded(source, renewed)+w.findRecorded(desk, renewed) != 0 {
		t.Error("a copy finds boxes after the renewal")
	}

	w.say(w.source, 10)
	w.desk.parked = false
	for w.source.c.Epoch() == 0 {
		w.play()
		for _, p := range w.parties() {
			if step, _ := p.c.history.find(w.round); step.carried && step.epoch == 0 {
				t.Fatal("the line carries text under keys that the copies have")
			}
		}
	}
	if w.wait(10); len(w.source.c.Pending())+len(w.desk.c.Pending()) != 0 {
		t.Error("the line carries no text after its turn")
	}
}

// Promise: an old copy of a source cannot write into the conversation for ever.
func TestAnOldCopyCanNeitherPostNorAdd(t *testing.T) {
	w := tipped(t)
	w.finishPost()
	waiting := w.source.backup()
	w.accept()
	w.readNext()
	answered := w.source.backup()

	w.post(Post{Renew: true})
	w.readNext()
	w.post(Post{})
	w.round += postLife + blur
	w.nextBlock()
	if n := len(w.desk.c.s.Generations); n != 1 {
		t.Errorf("the desk keeps %d generations", n)
	}

	w.restore(w.source, answered, false)
	w.post(Post{Item: w.say(w.source, 10)})
	w.restore(w.source, waiting, false)
	must(0, w.addToTip(w.say(w.source, 10)))
	w.finishPost()
	if len(w.desk.shown) != 1 || len(w.desk.tips) != 0 {
		t.Errorf("the desk shows %q, and has %d tips unread", w.desk.shown, len(w.desk.tips))
	}
}

func TestAnOffersKeyIsErasedOnceNoAnswerCanCome(t *testing.T) {
	const issue = 400*day - 1 // the last that has its day's offer
	offers, _ := Offers{}.For(issue, issue)
	private := offers.Keys[0].Private
	if _, changed := offers.For(issue, issue); changed {
		t.Error("one day has two offers")
	}
	if next, _ := offers.For(issue+1, issue); next.newest() == offers.newest() {
		t.Error("two days have one offer")
	}

	last := uint64(issue + offerLife + postLife)
	if offers, _ = offers.For(last+9*day, last-1); !stores(offers, private) {
		t.Error("the key is erased before the boards that may answer it are searched")
	}
	if offers, changed := offers.For(last+9*day, last+1); stores(offers, private) || !changed {
		t.Error("the key outlives those boards")
	}
}

// Promise: a tip's text, and what follows a whole tip, is never under X25519 alone.
func TestATipIsNotPostedUnderWeakKeys(t *testing.T) {
	if w := answeredTip(t); w.source.c.s.Generations.sending().weak() || w.source.c.RenewalDue(w.round) {
		t.Error("the keys after a whole tip are weak")
	}

	w := tipped(t)
	w.play()
	w.dropsBox = func() bool { return true }
	w.finishPost()
	addition := w.say(w.source, 10)
	must(0, w.addToTip(addition))
	w.finishPost()
	w.calm()
	w.accept()
	w.round += blur
	w.readNext()

	for _, item := range w.source.c.Pending() {
		if err := w.startPost(Post{Item: item.Number}); !errors.Is(err, ErrRenewFirst) || item.Post != PostLost {
			t.Fatalf("posting %+v gives %v", item, err)
		}
	}
	w.post(Post{Renew: w.source.c.RenewalDue(w.round)})
	w.readNext()
	w.post(Post{Item: TipItem})
	w.post(Post{Item: addition})
	if len(w.desk.shown) != 2 {
		t.Errorf("after a renewal the desk has %q", w.desk.shown)
	}
}

func TestALostAdditionWaitsForTheLinesFirstTurn(t *testing.T) {
	w := tipped(t)
	w.finishPost()
	w.dropsBox = func() bool { return true }
	must(0, w.addToTip(w.say(w.source, 10)))
	w.finishPost()

	w.accept()
	w.desk.parked = false
	for n := 0; len(w.desk.shown) < 2 && n < 2*turnRounds; n++ {
		w.play()
	}
	if len(w.desk.shown) != 2 || w.desk.c.Epoch() != 1 {
		t.Errorf("the desk has %q in epoch %d", w.desk.shown, w.desk.c.Epoch())
	}
}

// Promise: a message can disappear although the line that had begun to carry it stays parked.
func TestATextThatWentBothWaysLeavesNoPieceInEitherStore(t *testing.T) {
	for rounds := range 6 {
		w := answeredTip(t)
		w.desk.parked = false
		w.wait(12)
		text := w.desk.said[w.say(w.desk, 300)]
		w.wait(rounds)
		w.desk.parked = true
		if !stores(w.desk.c, []byte(text[:16])) {
			t.Fatal("the test does not find a text that is queued")
		}

		w.readNext()
		w.post(Post{})
		_, incoming := w.source.c.Incoming()
		if incoming || stores(w.desk.c, []byte(text[:16])) || stores(w.source.c, []byte(text[:16])) {
			t.Errorf("after %d rounds on the line, a piece stays", rounds)
		}

		w.desk.parked = false
		w.say(w.desk, 10)
		if w.wait(20); len(w.source.shown) != 2 || w.desk.restored != 0 {
			t.Errorf("after %d rounds on the line, it does not go on: %.20q", rounds, w.source.shown)
		}
	}
}

func TestARowErasesTheMeetingsSecrets(t *testing.T) {
	w := tipped(t)
	m := *w.source.c.s.Meeting
	w.finishPost()
	w.accept()
	w.readNext()
	w.play()
	for i, secret := range [][]byte{m.Private[:], m.Note[:secretSize], m.TipSecret[:], m.Salt[:]} {
		if stores(w.source.c, secret) {
			t.Errorf("secret %d stays", i)
		}
	}
}

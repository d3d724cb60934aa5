package convo

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

func TestASourceAndADeskTalkWithoutEverMeeting(t *testing.T) {
	w := tipped(t)
	w.finishPost()
	w.change(w.source, func(c *Conversation) { c.SetLifetime(time.Hour, w.round) })
	addition := w.say(w.source, 100)
	cost, _, _ := w.source.c.AdditionCost(addition)
	w.boxes = 0
	must(0, w.addToTip(addition))
	w.finishPost()
	if tip, _ := w.source.c.Tip(); w.boxes != cost || tip.Posted != tip.Pieces || w.source.c.Pending()[1].Post != OnBoards {
		t.Fatalf("an addition of %d boxes took %d, and leaves %+v and %+v", cost, w.boxes, tip, w.source.c.Pending())
	}

	w.source.parked = true
	w.accept()
	w.say(w.desk, MaxRowBody-lengthSize)
	w.round += 30 * day
	if events := w.readNext(); len(events.Arrived) != 1 || len(events.Delivered) != 2 || w.source.c.State() != Active {
		t.Fatalf("the first row brings %d texts, and delivers %v", len(events.Arrived), events.Delivered)
	}

	reply := Post{Item: w.say(w.source, MaxPostBody-lengthSize-lifetimeSize)}
	cost, _, _ = w.source.c.PostCost(reply, w.round)
	w.boxes = 0
	w.post(reply)
	w.readNext()
	if w.boxes != cost || len(w.desk.shown) != 3 || len(w.desk.delivered) != 1 || len(w.source.delivered) != 3 {
		t.Errorf("a post of %d boxes took %d, and the desk has %.20q", cost, w.boxes, w.desk.shown)
	}
	if c := w.desk.c; c.SafetyNumber() != w.source.c.SafetyNumber() || c.Lifetime() != time.Hour || c.LastHeard() != 0 {
		t.Error("the two sides disagree, or have met")
	}
}

func TestWhatDoesNotFitInARowHoldsUpNothing(t *testing.T) {
	w := answeredTip(t)
	w.say(w.desk, MaxRowBody-lengthSize+1)
	for range maxEntries + 3 {
		w.say(w.desk, 10)
	}
	w.readNext()
	if row := w.source.c.Row(); len(w.source.shown) != maxEntries || row.Unfit != 3 || row.NeedLine != 1 || row.Unconfirmed != maxEntries {
		t.Fatalf("the source has %d texts, and the row is %+v", len(w.source.shown), row)
	}

	if cost, _, _ := w.source.c.PostCost(Post{}, w.round); cost != 1 {
		t.Errorf("a confirmation costs %d boxes", cost)
	}
	w.post(Post{})
	w.readNext()
	if len(w.source.shown) != maxEntries+3 || !w.desk.c.Pending()[0].NeedsLine {
		t.Errorf("the source has %d texts, and the desk %+v", len(w.source.shown), w.desk.c.Pending())
	}
}

func TestPostsThatCannotGoAreRefused(t *testing.T) {
	w := tipped(t)
	refused := func(got, want error) {
		t.Helper()
		if !errors.Is(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	item := w.say(w.source, 10)
	refused(w.startPost(Post{Item: item}), ErrNoRow)
	refused(w.addToTip(item), ErrPosting)
	w.finishPost()
	refused(w.addToTip(w.say(w.source, 2000)), ErrTipTooLong)
	other := must(ParseCard(net, must(NewDesk(net, "other")).Card(firstRound)))
	refused(w.source.c.AddToTip(net, other.Keys(), item, w.round), ErrOtherDesk)

	w.accept()
	w.readNext()
	refused(w.addToTip(item), ErrNoKnock)
	refused(w.startPost(Post{Item: TipItem}), ErrNotQueued)
	refused(w.startPost(Post{Item: w.say(w.source, MaxPostBody)}), ErrNeedsLine)
	for range maxUnconfirmed {
		w.post(Post{Item: w.say(w.source, 10)})
	}
	refused(w.startPost(Post{Item: item}), ErrUnconfirmed)

	w.round += offerLife
	refused(w.startPost(Post{Renew: true}), ErrCannotRenew)
	must(0, w.startPost(Post{}))
	refused(w.startPost(Post{}), ErrPosting)
	w.restore(w.source, w.source.disk, true)
	refused(w.startPost(Post{Item: item}), ErrHeld)
}

func TestAPostThatFailsIsOfferedAgain(t *testing.T) {
	w := answeredTip(t)
	p := Post{Item: w.say(w.source, 100)}
	want := func(state PostState) {
		t.Helper()
		if got := w.source.c.Pending()[0].Post; got != state {
			t.Fatalf("the post's state is %d, want %d", got, state)
		}
	}

	_, most, _ := w.source.c.PostCost(p, w.round)
	knocks := w.source.c.Knocks()
	w.fate = func() fate { return exchange.Aborted }
	must(0, w.startPost(p))
	want(BeingPosted)
	w.finishPost()
	want(PostLost)
	if w.source.c.Knocks() != knocks+most || w.boxes != knocks+most {
		t.Errorf("%d boxes were sent and %d counted, want %d", w.boxes, w.source.c.Knocks(), knocks+most)
	}

	w.calm()
	w.dropsBox = func() bool { return true }
	w.post(p)
	want(OnBoards)
	w.readNext()
	want(PostLost)
	if certain, _ := w.source.c.Cancel(p.Item); certain {
		t.Error("a text that was posted is certain not to have arrived")
	}
}

// A backup can hold texts whose IDs the partner has since forgotten. They must neither be shown again nor block the others.
func TestATextThatMayBeAForgottenRepeatWaitsForALine(t *testing.T) {
	w := answeredTip(t)
	backups := map[*party]disk{}
	for range 2*remembered/maxEntries + 1 {
		for _, p := range w.parties() {
			for range maxEntries {
				w.say(p, 10)
			}
			if len(backups) < 2 {
				backups[p] = p.backup()
			}
		}
		w.readNext()
		for _, item := range w.source.c.Pending() {
			w.post(Post{Item: item.Number})
		}
		w.round += blur
	}
	w.readNext()
	w.round += day // or the restored desk would read the boards again

	for _, p := range w.parties() {
		now := p.backup()
		w.restore(p, backups[p], false)
		w.startPost(Post{Item: TipItem + 1})
		w.finishPost()
		w.readNext()
		w.post(Post{})

		fresh := w.say(p, 10)
		w.startPost(Post{Item: fresh})
		w.finishPost()
		w.readNext()
		if !slices.Contains(w.partnerOf(p).shown, p.said[fresh]) || !p.c.Pending()[0].NeedsLine {
			t.Errorf("a new text has not arrived, or an old one is %+v", p.c.Pending()[0])
		}
		w.restore(p, now, false)
		w.round += day
	}
}

func TestALossIsReportedHoweverLateAndHoweverLarge(t *testing.T) {
	w := answeredTip(t)
	deliver := func(count int) {
		for range count {
			w.say(w.desk, 10)
			w.readNext()
			w.post(Post{})
		}
	}
	backup := w.source.backup()
	deliver(namedDelivered + 4)
	lost := w.source.shown
	w.restore(w.source, backup, false)
	deliver(namedDelivered + 1)
	if w.source.restored != RestoredHere || w.desk.missing != nil {
		t.Fatal("the source is not told, or has told the desk unasked")
	}

	w.post(Post{Missing: true})
	w.readNext()
	unmarked := func(text string) bool { return !slices.Contains(w.desk.missing, text) }
	if slices.ContainsFunc(lost, unmarked) || w.source.c.Row().Missing != 0 {
		t.Errorf("the desk marks %q, and the row is %+v", w.desk.missing, w.source.c.Row())
	}
}

// A source that went back to epoch 0 would erase the only generation that it has.
func TestASourceThatHasPostedDoesNotUndoTheFirstTurn(t *testing.T) {
	w := answeredTip(t)
	w.desk.parked = false
	for w.source.c.Epoch() == 0 {
		w.play()
	}
	w.desk.late = true
	w.play()
	w.desk.results = nil // so only the source has heard its partner in epoch 1
	w.calm()
	w.desk.parked = true
	if !w.source.c.s.mayLookBack() || w.desk.c.Epoch() != 0 {
		t.Fatal("the turn was not cut off at its last step")
	}

	if w.post(Post{}); w.source.c.s.mayLookBack() {
		t.Error("the source still looks for the desk in epoch 0")
	}
}

// A restored desk does not know of the block that its other copy has built.
func TestAnEntryWhoseKeyIsErasedIsSealedAgain(t *testing.T) {
	w := answeredTip(t)
	backup := w.desk.backup()
	w.wait(issueRounds - buildLead)
	w.restore(w.desk, backup, true)
	w.say(w.desk, 10)
	w.wait(buildLead)
	w.read(w.blocks[len(w.blocks)-1])

	if w.readNext(); w.source.c.Row().Unopened != 1 {
		t.Fatalf("the row is %+v", w.source.c.Row())
	}
	w.post(Post{})
	if w.readNext(); len(w.source.shown) != 1 {
		t.Errorf("the row is %+v after a post", w.source.c.Row())
	}
}

func TestASourceWhoseKeysAreGoneIsAdvisedToReconnect(t *testing.T) {
	w := answeredTip(t)
	backup := w.source.backup()
	w.post(Post{Renew: true})
	w.restore(w.source, backup, true)
	for _, want := range []Advice{AdviseConfirm, AdviseReconnect} {
		if w.readNext(); w.source.c.Row().Advice != want {
			t.Fatalf("the row is %+v, want the advice %d", w.source.c.Row(), want)
		}
		w.post(Post{})
		w.round += day
	}

	desk, card := sharedDesk()
	l := &tipLine{desk: desk, source: must(KnockToContinue(net, card, []byte(tipText), w.source.c, firstRound)), round: firstRound}
	tipKey, pieces := l.post().found()
	key := must(desk.OpenTip(&tipKey, firstRound, pieces))
	cost, _, _ := ContinuationKnocks([]byte(tipText))
	if got := must(key.Content(pieces)); got.Continues != (Claim{Earlier: w.desk.c.ID()}) || got.Text != tipText || l.source.ID() == got.Continues.Earlier || l.knocks != cost {
		t.Errorf("the new tip is %+v, and took %d boxes for %d", got, l.knocks, cost)
	}
}

func TestASourceThatHasNoRowForAWeekIsAdvisedToReconnect(t *testing.T) {
	w := answeredTip(t)
	for days := range uint64(daysPerWeek + 1) {
		b := &block{Build: Build{Issue: w.round + 1 + days*day}}
		DummyCell(b.Build, &b.cell)
		if w.read(b); (w.source.c.Row().Advice == AdviseReconnect) != (days == daysPerWeek) {
			t.Errorf("after %d days the row is %+v", days, w.source.c.Row())
		}
	}
}

// Promise: the blocks of two issues do not show which cells are a contact's, or which have changed.
func TestNoPartOfACellRepeats(t *testing.T) {
	w := answeredTip(t)
	w.say(w.desk, 1000)
	w.nextBlock()
	desk := w.desk.c
	again, dummy := *w.nextBlock(), *w.nextBlock()
	again.Salt[0]++ // as when a restored desk builds for one issue again
	desk.Cell(again.Build, &again.cell)
	DummyCell(dummy.Build, &dummy.cell)
	w.nextBlock()

	seen := map[string]bool{}
	for _, b := range append(w.blocks, &again, &dummy) {
		for part := range slices.Chunk(b.cell[:], 16) {
			if seen[string(part)] {
				t.Fatalf("16 bytes of issue %d were seen before", b.Issue)
			}
			seen[string(part)] = true
		}
	}
}

// A contact's record is padded, and written in every round.
func TestRowsAndPostsAddLittleToAStoredConversation(t *testing.T) {
	w := answeredTip(t)
	must(0, w.startPost(Post{Item: w.say(w.source, 500), Renew: true}))
	line := w.source.c.Clone()
	line.s.Generations, line.s.Row, line.s.Post = nil, lastRow{}, nil
	if added := len(must(json.Marshal(w.source.c))) - len(must(json.Marshal(line))); added > 6500 {
		t.Errorf("they add %d bytes", added)
	}
}

// The document's values were worked out apart from this code.
func TestDocumentedRowAndBox(t *testing.T) {
	fill := func(b byte, n int) []byte { return bytes.Repeat([]byte{b}, n) }
	seed := newSeed([32]byte(fill(1, 32)), nil, (*Note)(fill(2, exchange.NoteSize)))
	c := &Conversation{s: saved{ID: seed.id()}}
	c.s.agree(fill(4, 32), seed.salt(), [32]byte(fill(3, 32)))
	c.s.shareGeneration()
	c.s.Out.Queue = []outgoing{{Number: 1, ID: [idSize]byte(fill(5, idSize)), Body: []byte("hello")}}

	var cell table.Cell
	c.Prepare(999)
	c.Cell(Build{Issue: 1080, Salt: table.Salt(fill(6, table.SaltSize))}, &cell)
	key, _ := newPostKey(&c.s.Generations[0].Up, 1000)
	content := postContent{id: fill(5, idSize), body: []byte("hello")}
	box := key.seal(1000, cutPost([postNumberSize]byte(fill(7, postNumberSize)), content.encode()))

	doc := string(must(os.ReadFile("../../../docs/answers.md")))
	for _, value := range [][]byte{cell[:], box[:]} {
		if want := fmt.Sprintf("%x", sha256.Sum256(value)); !strings.Contains(doc, want) {
			t.Errorf("the document lacks %s", want)
		}
	}
}

func BenchmarkCell(b *testing.B) {
	w := answeredTip(b)
	empty := w.desk.c
	w.say(w.desk, MaxRowBody-lengthSize)
	build := Build{Issue: w.round + blur/2, Offers: w.desk.offers}
	for name, fill := range map[string]func(Build, *table.Cell){"dummy": DummyCell, "empty": empty.Cell, "full": w.desk.c.Cell} {
		b.Run(name, func(b *testing.B) {
			var cell table.Cell
			for b.Loop() {
				fill(build, &cell)
			}
		})
	}
}

func BenchmarkFindPieces(b *testing.B) {
	w := answeredTip(b)
	board := w.board(w.round + blur/2)
	for b.Loop() {
		w.desk.c.FindPieces(board)
	}
}

// The desk would discard the addition, while the source called it posted and gave up its tip.
func TestNothingIsAddedToATipWhoseKnockIsOnNoBoard(t *testing.T) {
	w := tipped(t)
	w.fate = func() fate { return exchange.Aborted }
	w.finishPost()
	w.calm()
	item := w.say(w.source, 10)
	if err := w.addToTip(item); err == nil {
		t.Fatal("the addition was allowed")
	}

	w.change(w.source, func(c *Conversation) { must(0, c.KnockAgain(w.round)) })
	w.finishPost()
	must(0, w.addToTip(item))
	w.finishPost()
	w.accept()
	w.readNext()
	if left := w.source.c.Pending(); len(left) > 0 {
		t.Errorf("the desk has not confirmed %+v", left)
	}
}

func TestEveryLaterReconnectionAlsoNamesTheFirstConversation(t *testing.T) {
	_, card := sharedDesk()
	first := tipped(t).source.c
	earlier := first
	for i := range 3 {
		want := Claim{Earlier: earlier.ID()}
		if i > 0 {
			want.First = first.ID()
		}
		next := must(KnockToContinue(net, card, []byte(tipText), earlier, firstRound))
		post, _ := decodePost(append((&postContent{continues: next.s.Out.Continues}).encode(), bytes.Repeat([]byte{1}, rawIDSize)...))
		for way, data := range map[string][]byte{"tip": next.s.Meeting.TipTrailer[1:], "line": next.s.Out.Continues, "post": post.continues} {
			if got := claimOf(data); got != want {
				t.Errorf("the %s of reconnection %d claims %v, and not %v", way, i, got, want)
			}
		}
		earlier = next
	}
}

package convo

import (
	"bytes"
	"crypto/mlkem"
	"crypto/rand"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

const tipText = "The harbour's accounts for March were signed twice."

// A tipLine is a source, and a recording of the boards.
type tipLine struct {
	desk   *Desk
	source *Conversation
	round  uint64

	knocks int // that were sent, whether or not they reached a board
	note   Note
	boards []TipBoard
}

func newTipLine(text string) *tipLine {
	desk := must(NewDesk(net, "desk"))
	return &tipLine{desk: desk, source: must(KnockWithTip(net, desk.Card(firstRound), Pack(text), firstRound)), round: firstRound}
}

// play runs a round in which a knock ends with the given outcome.
func (l *tipLine) play(outcome exchange.Outcome) {
	l.round++
	m := l.source.Compose(l.round)
	r := exchange.Result{Round: l.round, Outcome: exchange.PartnerAbsent, Talked: m != nil}
	if m == nil {
		r.Outcome = exchange.Idle
	} else if m.Knock != nil {
		l.knocks++
		r.Outcome = outcome
		if onBoard(r) && m.Knock.Content == nil {
			l.note = m.Knock.Note
		} else if onBoard(r) {
			l.boards = append(l.boards, NewTipBoard(l.round, []exchange.BoxContent{*m.Knock.Content}))
		}
	}
	l.source.HandleResult(r)
}

func (l *tipLine) post() *tipLine {
	for range MostTipKnocks {
		l.play(exchange.Posted)
	}
	return l
}

// found returns what the desk finds on the boards.
func (l *tipLine) found() (key TipKey, pieces []TipPiece) {
	_, key, _ = l.desk.SplitNote(l.note)
	for _, board := range l.boards {
		if p, ok := board.Find(&key); ok {
			pieces = append(pieces, p)
		}
	}
	return key, pieces
}

func (l *tipLine) read(key TipKey, pieces []TipPiece) (string, error) {
	textKey, err := l.desk.OpenTip(&key, firstRound+1, pieces)
	if err != nil {
		return "", err
	}
	return textKey.Text(pieces)
}

func TestATipSurvivesTheLossOfAnyTwoPieces(t *testing.T) {
	l := newTipLine(tipText).post()
	key, pieces := l.found()
	if usual, _, _ := TipKnocks(Pack(tipText)); l.knocks != usual || len(pieces) != usual-1 {
		t.Fatalf("%d knocks and %d pieces, where %d knocks were announced", l.knocks, len(pieces), usual)
	}

	for i := range pieces {
		left := slices.Delete(slices.Clone(pieces), i, i+1)
		left = slices.Delete(left, 7*i%len(left), 7*i%len(left)+1)
		if text, err := l.read(key, left); text != tipText {
			t.Errorf("without piece %d and one more: %q, %v", i, text, err)
		}
		if _, err := l.read(key, left[1:]); !errors.Is(err, ErrTipDamaged) {
			t.Errorf("without three pieces: %v", err)
		}
	}
}

// Promise: a recording of the boards stays closed to a quantum computer.
func TestAnAdversaryWithEveryX25519SecretOpensNoTip(t *testing.T) {
	l := newTipLine(tipText)
	sourceKey := l.source.s.Meeting.Private
	key, pieces := l.post().found() // the desk's X25519 key gives the note, and so all this
	ciphertext, sealed, err := joinPieces(pieces)
	if err != nil || bytes.Contains(sealed, Pack(tipText)[:8]) {
		t.Fatalf("the pieces are unusable, or not encrypted: %v", err)
	}

	// The adversary runs the desk's own code with all of its secrets but the ML-KEM keys.
	thief := *l.desk
	thief.KEMKeys = thief.Keys
	if _, err := thief.OpenTip(&key, firstRound+1, pieces); err == nil {
		t.Error("the ML-KEM keys derive from the X25519 keys")
	}
	deskKey, _ := l.desk.Key(firstRound + 1)
	for _, guess := range [][32]byte{{}, key, deskKey, sourceKey, [32]byte(must(shared(deskKey, public(sourceKey))))} {
		for _, textKey := range []TextKey{guess, key.textKey(slices.Clone(guess[:]), ciphertext)} {
			if _, err := textKey.Text(pieces); err == nil {
				t.Error("the text opens without the ML-KEM secret")
			}
		}
	}

	// Nor is the ML-KEM key enough.
	if _, err := l.read(TipKey{}, pieces); err == nil {
		t.Error("the text opens without the tip key")
	}
	if text, _ := l.read(key, pieces); text != tipText {
		t.Errorf("the desk reads %q", text)
	}
}

func TestForgedTipsAreRefused(t *testing.T) {
	l := newTipLine(tipText).post()
	key, good := l.found()
	kemKey := must(ParseCard(net, l.desk.Card(firstRound))).kemKey(firstRound)
	piecesOf := func(to *mlkem.EncapsulationKey768, packed []byte) (pieces []TipPiece) {
		shards, _ := encodeTip(&key, to, firstTip(packed))
		forged := tip{Pieces: len(shards) / shardSize, Shards: shards}
		for i := range forged.Pieces {
			pieces = append(pieces, forged.piece(i))
		}
		return pieces
	}
	changed := func(piece, at int) []TipPiece {
		pieces := slices.Clone(good)
		pieces[piece][at]++
		return pieces
	}

	if text, err := l.read(key, piecesOf(kemKey, []byte("a\x1b[2J\u202eb"))); text != "a[2Jb" {
		t.Errorf("control characters give %q, %v", text, err)
	}
	for name, pieces := range map[string][]TipPiece{
		"no piece":                nil,
		"a wrong count":           changed(3, 1),
		"a changed ciphertext":    changed(0, 9),
		"a changed text":          changed(len(good)-sparePieces-1, 9),
		"another desk's key":      piecesOf(must(mlkem.GenerateKey768()).EncapsulationKey(), Pack(tipText)),
		"a decompression bomb":    piecesOf(kemKey, bomb(10<<20, windowBits)),
		"too many characters":     piecesOf(kemKey, Pack(strings.Repeat("a", MaxTipLength+1))),
		"nothing but white space": piecesOf(kemKey, []byte(" \n")),
	} {
		if text, err := l.read(key, pieces); !errors.Is(err, ErrTipDamaged) {
			t.Errorf("%s gives %q, %v", name, text, err)
		}
	}
}

func TestATipWhoseLengthExceedsItsTextIsRefused(t *testing.T) {
	var key TextKey
	aead := must(chacha20poly1305.New(key[:]))
	sealed := aead.Seal(nil, make([]byte, aead.NonceSize()), []byte("\xff\xfftext"), nil)
	if text, err := key.open(sealed); !errors.Is(err, ErrTipDamaged) {
		t.Errorf("got %q, %v", text.Text, err)
	}
}

func TestABoxOpensOnlyUnchangedAndInItsRound(t *testing.T) {
	l := newTipLine(tipText).post()
	key, pieces := l.found()
	board := l.boards[0]
	box := board.boxes[0]
	for bit := range 8 * len(box) {
		flipped := box
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, ok := NewTipBoard(board.round, []exchange.BoxContent{flipped}).Find(&key); ok {
			t.Errorf("a box opens with bit %d flipped", bit)
		}
	}
	if _, ok := NewTipBoard(board.round+1, []exchange.BoxContent{box}).Find(&key); ok {
		t.Error("a box opens in another round")
	}

	copies := NewTipBoard(board.round, slices.Repeat([]exchange.BoxContent{box}, 1000))
	if p, _ := copies.Find(&key); p != pieces[0] {
		t.Error("copies of a box hide it")
	}

	// Each MAC that is checked allocates, so allocations count the work.
	work := func(clones int) float64 {
		boxes := slices.Repeat([]exchange.BoxContent{box}, clones)
		for i := range boxes {
			rand.Read(boxes[i][markerSize:])
		}
		cloned := NewTipBoard(board.round, boxes)
		return testing.AllocsPerRun(1, func() { cloned.Find(&key) })
	}
	if few, many := work(maxCandidates), work(100_000); many > 2*few {
		t.Errorf("100,000 clones of a marker cost %v allocations, and %d cost %v", many, maxCandidates, few)
	}
}

// Promise: an adversary who fails every box cannot drain the knock budget.
func TestATipsRetriesAreCapped(t *testing.T) {
	_, most, _ := TipKnocks(Pack(tipText))
	for _, failure := range []exchange.Outcome{exchange.Aborted, exchange.NotIncluded, exchange.Expired, exchange.Missed} {
		for _, restartEvery := range []int{3, 1000} {
			l := newTipLine(tipText)
			for i := range 200 {
				if l.knocks == MaxTries-1 {
					l.play(exchange.Posted)
				}
				l.play(failure)
				if i%restartEvery == restartEvery-1 {
					l.source = reload(l.source)
				}
			}
			if p, _ := l.source.Tip(); l.knocks != most || l.source.s.Knocks != most || p.Sending || p.Posted != 0 {
				t.Errorf("%v: %d knocks sent and %d counted, of at most %d; %+v", failure, l.knocks, l.source.s.Knocks, most, p)
			}
		}
	}
}

// The results of the boxes are dropped, and the news of that comes with a result that says nothing
// else. The source may also restart each time, and forget what it sent.
func TestBoxesWhoseResultsAreDroppedAreCounted(t *testing.T) {
	_, most, _ := TipKnocks(Pack(tipText))
	for _, restarts := range []bool{false, true} {
		l := newTipLine(tipText)
		l.play(exchange.Posted)
		for range 2 * most {
			idle := l.round + maxOutstanding + 1
			for l.round < idle {
				l.round++
				if m := l.source.Compose(l.round); m != nil && m.Knock != nil {
					l.knocks++
				}
			}
			if restarts {
				l.source = reload(l.source)
			}
			l.source.HandleResult(exchange.Result{Round: idle, Outcome: exchange.Expired, Dropped: maxOutstanding})
			l.play(exchange.Aborted)
		}
		if l.knocks > most || l.source.s.Knocks != l.knocks {
			t.Errorf("with restarts %v: %d knocks sent and %d counted, of at most %d", restarts, l.knocks, l.source.s.Knocks, most)
		}
	}
}

// Promise: what a reply holds causes no further knock.
func TestAGarbledReplyDoesNotRepeatABox(t *testing.T) {
	l := newTipLine(tipText)
	for range MostTipKnocks {
		l.play(exchange.Garbled)
	}
	usual, _, _ := TipKnocks(Pack(tipText))
	if text, err := l.read(l.found()); l.knocks != usual || text != tipText {
		t.Errorf("%d knocks in place of %d: %q, %v", l.knocks, usual, text, err)
	}
}

func TestLateResultsDoNotSlowATip(t *testing.T) {
	l := newTipLine(tipText)
	l.play(exchange.Posted)
	p, _ := l.source.Tip()
	for i := range uint64(p.Pieces + 2) {
		l.source.Compose(l.round + 1 + i)
		if i >= 2 {
			l.source.HandleResult(exchange.Result{Round: l.round + i - 1, Outcome: exchange.Posted, Talked: true})
		}
	}
	if p, _ := l.source.Tip(); p.Posted != p.Pieces || l.source.s.Knocks != 1+p.Pieces {
		t.Errorf("%+v after %d knocks", p, l.source.s.Knocks)
	}
}

// Promise: a device that is seized after its tip was posted does not find the tip's boxes.
func TestThePostedTipsKeyIsErased(t *testing.T) {
	l := newTipLine(tipText)
	l.play(exchange.Posted)
	key, _ := l.found()
	holdsSecrets := func() bool {
		state := must(json.Marshal(l.source))
		return bytes.Contains(state, must(json.Marshal(key))) || bytes.Contains(state, must(json.Marshal(l.note)))
	}
	if !holdsSecrets() {
		t.Fatal("the test cannot see the key")
	}

	l.post()
	kept := l.source.s.Meeting.Note
	if _, _, isTip := l.desk.SplitNote(kept); holdsSecrets() || isTip || bytes.Equal(kept[:secretSize], l.note[:secretSize]) {
		t.Error("the source still has the key, or the note that it derives from")
	}

	// A later knock is for the same conversation.
	afterTip, _, _ := l.desk.SplitNote(l.note)
	must(0, l.source.KnockAgain(l.round))
	l.play(exchange.Posted)
	if id, _ := l.desk.Request(l.note); l.note != afterTip || id != l.source.ID() {
		t.Error("knocking again makes another request")
	}
}

func TestADesksKEMKeyLastsAsLongAsItsTips(t *testing.T) {
	desk := must(NewDesk(net, "desk"))
	written := (firstRound/desk.kemSpan()+1)*desk.kemSpan() - 1 // the last round of a week
	l := &tipLine{desk: desk, source: must(KnockWithTip(net, desk.Card(firstRound), Pack(tipText), written))}
	l.round = written + desk.TipRounds() - 30
	key, pieces := l.post().found()

	desk.Advance(written + desk.TipRounds() - 1)
	if _, err := desk.OpenTip(&key, l.boards[0].round, pieces); err != nil {
		t.Errorf("a tip that was posted at the last moment: %v", err)
	}
	desk.Advance(written + desk.TipRounds())
	if _, err := desk.OpenTip(&key, l.boards[0].round, pieces); err == nil {
		t.Error("the key is not erased")
	}

	late := newTipLine(tipText)
	late.round += late.desk.TipRounds()
	if p, _ := late.post().source.Tip(); late.knocks != 1 || p.Sending {
		t.Errorf("a tip that is too old took %d knocks; %+v", late.knocks, p)
	}
}

func TestACancelledTipIsNeverWhole(t *testing.T) {
	effort.SkipUnlessFull(t)
	for rounds := range 30 {
		l := newTipLine(tipText)
		for range rounds {
			l.play(exchange.Posted)
		}
		_, err := l.source.Cancel(TipItem)
		l.post()
		text, _ := l.read(l.found())
		if (err == nil) != (text == "") || (err != nil && rounds < 20) {
			t.Errorf("after %d rounds, Cancel gives %v and the desk reads %q", rounds, err, text)
		}
	}
}

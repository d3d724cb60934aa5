package convo

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

func newBriefLine(packed []byte, round uint64) *tipLine {
	desk := must(NewDesk(net, "desk"))
	return &tipLine{desk: desk, source: must(KnockWithBriefTip(net, desk.Card(round), packed, round)), round: round}
}

func TestABriefTipOfEachSizeSurvivesTheLossOfAnyTwoPieces(t *testing.T) {
	for size, knocks := range map[int]int{1: 4, 32: 4, 33: 5, 132: 6, 133: 7, 232: 8} {
		text := strings.Repeat("a", size)
		l := newBriefLine([]byte(text), firstRound).post()
		key, pieces := l.found()
		if usual, _, _ := BriefTipKnocks([]byte(text)); usual != knocks || l.knocks != knocks || len(pieces) != knocks-1 {
			t.Fatalf("%d bytes took %d knocks and %d pieces, and %d knocks were announced", size, l.knocks, len(pieces), usual)
		}

		for i := range pieces {
			for j := range i {
				left := slices.Delete(slices.Delete(slices.Clone(pieces), i, i+1), j, j+1)
				if got, err := l.read(key, left); got != text {
					t.Errorf("%d bytes without pieces %d and %d: %q, %v", size, j, i, got, err)
				}
			}
		}
		if _, err := l.read(TipKey{}, pieces); !errors.Is(err, ErrTipDamaged) {
			t.Errorf("%d bytes without the tip key: %v", size, err)
		}
	}

	if _, _, err := BriefTipKnocks(make([]byte, 233)); !errors.Is(err, ErrNotBrief) {
		t.Errorf("233 bytes: %v", err)
	}
}

// No text is so short that it loses ML-KEM unless its sender has asked for that.
func TestOnlyTheSenderMakesATipBrief(t *testing.T) {
	l := newTipLine("a")
	unpaid := l.source.KnocksUnpaid(firstRound + 1)
	_, pieces := l.post().found()
	if ciphertext, _, err := joinPieces(pieces); len(ciphertext) == 0 || unpaid || IsBrief(pieces[0].Needed()) {
		t.Errorf("the shortest ordinary tip has %d pieces, and is unpaid: %v; %v", len(pieces), unpaid, err)
	}
	for needed := maxBrief + 1; needed < piecesNeeded(0); needed++ {
		if _, _, err := joinPieces([]TipPiece{{0, byte(needed)}}); !errors.Is(err, ErrTipDamaged) {
			t.Errorf("a tip of %d pieces, which is of neither kind: %v", needed, err)
		}
	}
}

func TestABriefTipGivesNoSecretThatPassesForPostQuantum(t *testing.T) {
	l := newBriefLine(Pack(tipText), firstRound)
	if l.source.s.Meeting.TipSecret != (TipSecret{}) {
		t.Error("the source keeps a secret")
	}

	var key TipKey
	shards, textKey := encodeTip(&key, nil, tipPlain{packed: []byte("a"), trailer: []byte{trailerFirst}, brief: true})
	forged := tip{Pieces: len(shards) / shardSize, Shards: shards}
	if got, err := textKey.Content([]TipPiece{forged.piece(0)}); got.Text != "a" || got.Secret != (TipSecret{}) {
		t.Errorf("with a trailer, the desk reads %q and takes a secret: %v; %v", got.Text, got.Secret != TipSecret{}, err)
	}
}

func TestABriefTipCanBeCancelledUntilItsKnockIsCounted(t *testing.T) {
	l := newBriefLine([]byte("a"), firstRound)
	if l.source.tipMayBeWhole() {
		t.Error("nothing has left, and yet the desk may have it")
	}
	if !l.post().source.tipMayBeWhole() {
		t.Error("all has left, and yet the desk cannot have it")
	}
}

// A desk discards an addition to a request that it has dropped.
func TestABriefTipTakesAnAdditionOnlyAfterAPaidKnock(t *testing.T) {
	for _, pieces := range []int{1, MostTipKnocks} {
		l := newBriefLine(Pack(tipText), firstRound)
		if !l.source.KnocksUnpaid(l.round + 1) {
			t.Error("the first knock is paid for")
		}
		for range 1 + pieces {
			l.play(exchange.Posted)
		}
		item := must(l.source.Say("There is more."))
		if _, _, err := l.source.AdditionCost(item); pieces > 1 && !errors.Is(err, ErrKnockFirst) {
			t.Errorf("an addition after only an unpaid knock: %v", err)
		}

		must(0, l.source.KnockAgain(l.round))
		if l.source.WantedKnock(l.round+1) == nil || l.source.KnocksUnpaid(l.round+1) {
			t.Errorf("after %d rounds, knocking again sends no paid knock", pieces)
		}
		if _, _, err := l.post().source.AdditionCost(item); err != nil {
			t.Errorf("an addition after a paid knock: %v", err)
		}
	}
}

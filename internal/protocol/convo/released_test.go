package convo

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"slices"
	"sync"
	"testing"
)

// A releasedPair is the two sides of one conversation, as the first release (cadb7796) stored them. That
// program made a knock, met, and took three turns. At each step that changed the keys, both sides were copied,
// and each copy queued one text. The pairs cannot be made anew with today's code.
type releasedPair struct {
	Name         string
	Round        uint64
	Source, Desk json.RawMessage
}

var releasedPairs = sync.OnceValue(func() (pairs []releasedPair) {
	packed := must(os.ReadFile("testdata/released.json.gz"))
	must(0, json.NewDecoder(must(gzip.NewReader(bytes.NewReader(packed)))).Decode(&pairs))
	return pairs
})

func (p releasedPair) upgraded(t failer) *tableWorld {
	var source, desk Conversation
	must(0, json.Unmarshal(p.Source, &source))
	must(0, json.Unmarshal(p.Desk, &desk))

	w := newTableWorld(t, &source, &desk, p.Round)
	for side, text := range map[*party]string{w.source: "from the source", w.desk: "from the desk"} {
		side.said[1] = text
		side.everSaid[text] = true
	}
	return w
}

func TestAReleasedConversationGoesOnWithoutALine(t *testing.T) {
	for _, pair := range releasedPairs() {
		t.Run(pair.Name, func(t *testing.T) {
			w := pair.upgraded(t)
			if w.readNext(); w.source.c.Row().Advice == AdviseConfirm { // the source has erased the epoch that the desk is in
				w.post(Post{})
				w.readNext()
			}
			w.post(Post{Item: 1})
			w.readNext()
			for _, p := range w.parties() {
				if len(p.shown) != 1 || len(p.delivered) != 1 {
					t.Errorf("a side has %q, and has delivered %q", p.shown, p.delivered)
				}
			}
		})
	}
}

// In some pairs the released program has made an answer, which the upgraded side must be able to confirm.
func TestAnUpgradedSideMakesTheSameTurns(t *testing.T) {
	checked := 0
	for _, pair := range releasedPairs() {
		w := pair.upgraded(t)
		for _, p := range w.parties() {
			if answerer := p.c.s.Turn; answerer.Pending != nil && w.partnerOf(p).c.Epoch() == answerer.Epoch {
				offerer := &w.partnerOf(p).c.s
				offerer.finishTurn(answerer.Outgoing, w.round)
				if *offerer.Keys != answerer.Pending.Keys || offerer.Turn.Chain != answerer.Pending.Chain {
					t.Errorf("%s: the two programs derive different keys", pair.Name)
				}
				checked++
			}
		}
	}
	if checked < 2 {
		t.Errorf("only %d turns were checked", checked)
	}
}

// The chain key gives an epoch's first generation from its very start, so a later thief must not find it.
func TestAnUpgradedStoreHoldsNoChainKey(t *testing.T) {
	for _, pair := range releasedPairs() {
		for _, old := range [][]byte{pair.Source, pair.Desk} {
			c := new(Conversation)
			must(0, json.Unmarshal(old, c))
			if c.s.Keys == nil {
				continue
			}

			givesGeneration := func(key [32]byte) bool {
				chain := newGeneration(rank{}, derive(key[:], nil, "table")).Chain
				return slices.ContainsFunc(c.s.Generations, func(g generation) bool { return g.Chain == chain })
			}
			if !slices.ContainsFunc(keysIn(old), givesGeneration) {
				t.Fatalf("%s: the test does not find the chain key in the old store", pair.Name)
			}
			if !c.Upgrade(old) || slices.ContainsFunc(keysIn(must(json.Marshal(c))), givesGeneration) {
				t.Errorf("%s: the chain key stays in the store", pair.Name)
			}
		}
	}
}

// In some pairs the source has erased the epoch that the desk is in, so its rows are locked until a post arrives.
func TestASourceIsAdvisedToConfirmUntilItsDeskHasHeardIt(t *testing.T) {
	checked := 0
	for _, pair := range releasedPairs() {
		w := pair.upgraded(t)
		if w.readNext(); !w.source.c.ConfirmDue() {
			continue
		}
		checked++
		wantConfirmDue := func(after string) {
			if w.readNext(); !w.source.c.ConfirmDue() {
				t.Fatalf("%s: after %s, the row is %+v", pair.Name, after, w.source.c.Row())
			}
		}

		absent := &block{Build: Build{Issue: w.round}}
		DummyCell(absent.Build, &absent.cell)
		w.read(absent)
		wantConfirmDue("a block without its row")

		w.dropsBox = func() bool { return true }
		for range 3 {
			w.post(Post{})
			w.round += 2 * blur
			wantConfirmDue("a post that the desk has missed")
		}

		w.calm()
		w.post(Post{})
		if !w.readNext().Heard {
			t.Errorf("%s: the rows stay locked", pair.Name)
		}
	}
	if checked == 0 {
		t.Error("no pair has locked rows")
	}
}

package record

import (
	"testing"

	"pgregory.net/rapid"
)

// A history calls a round aborted exactly if it saw the round close without a commit.
func TestHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.Uint64Range(0, 5).Draw(t, "first") // above 0 in a replaced ledger
		h := History{Below: first}
		mayHaveCommitted := map[uint64]bool{0: true}
		records := [][]byte{nil, Outcome.Encode(Ended{}), Outcome.Encode(Ended{Committed: true}), []byte("damaged")}

		for range rapid.IntRange(1, 8).Draw(t, "steps") {
			below := h.Below + rapid.Uint64Range(1, 6).Draw(t, "rounds")
			outcomes := map[uint64][]byte{}
			for round := max(h.Below, 1); round < below; round++ {
				k := rapid.IntRange(0, len(records)-1).Draw(t, "record")
				if records[k] != nil {
					outcomes[round] = records[k]
				}
				mayHaveCommitted[round] = k >= 2
			}
			h, _ = DecodeHistory(h.Extend(below, outcomes, 0).Encode())
		}

		for round := range h.Below + 2 {
			want := first <= round && round < h.Below && !mayHaveCommitted[round]
			if h.IsAborted(round) != want {
				t.Fatalf("round %d of %+v: aborted should be %v", round, h, want)
			}
		}
	})
}

func TestAHistoryIsBounded(t *testing.T) {
	const first, below = 1 << 33, 1<<33 + 4*maxSpans
	outcomes := map[uint64][]byte{}
	for round := uint64(first); round < below; round += 2 {
		outcomes[round] = Outcome.Encode(Ended{Committed: true})
	}

	h := History{Below: first}.Extend(below, outcomes, 0)
	if size := len(h.Encode()); size > MaxSize || !h.IsAborted(below-1) {
		t.Errorf("the history has %d bytes; it has its last round: %v", size, h.IsAborted(below-1))
	}

	h = h.Extend(2*below, nil, below+1)
	if len(h.Aborted) != 1 || !h.IsAborted(below-1) {
		t.Errorf("a long stall should leave one span, from its start; there are %d", len(h.Aborted))
	}
}

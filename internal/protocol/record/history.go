package record

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
)

// maxSpans keeps an encoded History under MaxSize. Two spans have a commit between
// them, so this is enough for a day at any period of 11 s or more.
const maxSpans = 4096

// A History says which past rounds never committed. Position 1 keeps it after it has
// deleted those rounds' records, so that a late claim can still be told "aborted".
// It is run-length encoded, so a stall of any length takes one Span.
type History struct {
	// Below is the first round that the history says nothing about.
	Below uint64
	// Aborted lists rounds that are certain never to commit, in order. Any other
	// round under Below committed, or may have.
	Aborted []Span
}

// A Span is the rounds from its first number up to, but not including, its second.
type Span [2]uint64

// Covers reports whether the history has the final answer for a round. Rounds count
// from 1, so even an empty history covers round 0.
func (h History) Covers(round uint64) bool { return round < max(h.Below, 1) }

// IsAborted reports whether a round is certain never to have committed.
func (h History) IsAborted(round uint64) bool {
	i := sort.Search(len(h.Aborted), func(i int) bool { return round < h.Aborted[i][1] })
	return i < len(h.Aborted) && h.Aborted[i][0] <= round
}

// Extend returns the history up to below. outcomes must hold every outcome record that
// the rounds from h.Below up to below have or will ever have. Spans that end before
// the round keepFrom are left out.
func (h History) Extend(below uint64, outcomes map[uint64][]byte, keepFrom uint64) History {
	spans := slices.Clone(h.Aborted)
	add := func(from, to uint64) {
		switch last := len(spans) - 1; {
		case from >= to:
		case last >= 0 && spans[last][1] == from:
			spans[last][1] = to
		default:
			spans = append(spans, Span{from, to})
		}
	}

	next := max(h.Below, 1)
	for _, round := range slices.Sorted(maps.Keys(outcomes)) {
		// A record that cannot be read may be a commit.
		ended, err := Outcome.Decode(outcomes[round])
		if err != nil || ended.Committed {
			add(next, round)
			next = round + 1
		}
	}
	add(next, below)

	spans = slices.DeleteFunc(spans, func(s Span) bool { return s[1] < keepFrom })
	return History{Below: below, Aborted: spans[max(0, len(spans)-maxSpans):]}
}

// Encode returns the bytes that are stored and sent.
func (h History) Encode() []byte {
	b, err := json.Marshal(h)
	if err != nil {
		panic(err)
	}
	return b
}

// DecodeHistory reverses Encode.
func DecodeHistory(b []byte) (History, error) {
	var h History
	if err := json.Unmarshal(b, &h); err != nil {
		return History{}, fmt.Errorf("decode history: %w", err)
	}
	return h, nil
}

package record

import (
	"encoding/binary"
	"sort"
)

// A Span is the rounds from its first number up to, but not including, its second.
type Span [2]uint64

// Spans is a set of rounds. Its elements are in order, and do not overlap. No method changes them.
type Spans []Span

// Gaps returns the rounds of a span that are not among the given ones, which must be in order.
func (s Span) Gaps(rounds []uint64) (gaps Spans) {
	from := s[0]
	for _, round := range before(since(rounds, s[0]), s[1]) {
		gaps = gaps.add(from, round)
		from = round + 1
	}
	return gaps.add(from, s[1])
}

// add appends the part of a span that follows all the others.
func (s Spans) add(from, below uint64) Spans {
	if len(s) > 0 {
		from = max(from, s[len(s)-1][1])
	}
	if from >= below {
		return s
	}
	return append(s, Span{from, below})
}

// Has reports whether the set has a round.
func (s Spans) Has(round uint64) bool {
	s = s.Reaching(round)
	return len(s) > 0 && s[0][0] <= round
}

// Reaching returns the whole of each span that has the given round or a later one.
func (s Spans) Reaching(round uint64) Spans {
	return s[sort.Search(len(s), func(k int) bool { return s[k][1] > round }):]
}

// Intersect returns the rounds that are in both sets. The result is in order even if they are not.
func (s Spans) Intersect(other Spans) (both Spans) {
	for len(s) > 0 && len(other) > 0 {
		both = both.add(max(s[0][0], other[0][0]), min(s[0][1], other[0][1]))
		if s[0][1] < other[0][1] {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return both
}

// Encode writes each number as a varint of its distance from the one before. That takes at most about a byte a round.
func (s Spans) Encode() (b []byte) {
	var last uint64
	for _, span := range s {
		b = binary.AppendUvarint(b, span[0]-last)
		b = binary.AppendUvarint(b, span[1]-span[0])
		last = span[1]
	}
	return b
}

// DecodeSpans reverses Encode. It returns no rounds if b is malformed.
func DecodeSpans(b []byte) (s Spans) {
	for last := uint64(0); len(b) > 0; {
		var span Span
		for k := range span {
			distance, size := binary.Uvarint(b)
			if size <= 0 {
				return nil
			}
			b = b[size:]
			last += distance
			span[k] = last
		}
		s = s.add(span[0], span[1])
	}
	return s
}

package api

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

// ProbedPeers is from how many workers of its position a worker fetches in its probe. With two, a slow
// transfer can be blamed on the right end.
const ProbedPeers = 2

// ProbedPeer returns the place of the nth of those in the list of a position's serving workers, given the
// worker's own place. So in each part of the probe, every worker fetches from one and serves one.
func ProbedPeer(place, nth, workers int) int { return (place + nth + 1) % workers }

// A Speed is the result of a worker's probe (worker/probe.go). Each time is an estimate for one shard
// of a full round, or zero if it was not measured.
type Speed struct {
	Cores time.Duration              // to decrypt it
	Fetch [ProbedPeers]time.Duration // to fetch it from each ProbedPeer
	Alone [ProbedPeers]time.Duration // the same, if the worker's link had carried nothing else
}

// Faster returns the shorter of two of a Speed's times, or the one that was measured.
func Faster(a, b time.Duration) time.Duration { return cmp.Or(min(a, b), a, b) }

// SpeedSize is the length of an encoded Speed, which has whole milliseconds.
const SpeedSize = 4 * (1 + 2*ProbedPeers)

// Encode rounds up, so that a measured time is never zero.
func (s Speed) Encode() (b []byte) {
	for _, d := range slices.Concat([]time.Duration{s.Cores}, s.Fetch[:], s.Alone[:]) {
		b = binary.BigEndian.AppendUint32(b, uint32((d+time.Millisecond-1)/time.Millisecond))
	}
	return b
}

// DecodeSpeed returns the zero Speed if b is not a Speed.
func DecodeSpeed(b []byte) (s Speed) {
	if len(b) != SpeedSize {
		return s
	}
	field := func(k int) time.Duration { return time.Duration(binary.BigEndian.Uint32(b[4*k:])) * time.Millisecond }
	s.Cores = field(0)
	for k := range s.Fetch {
		s.Fetch[k] = field(1 + k)
		s.Alone[k] = field(1 + ProbedPeers + k)
	}
	return s
}

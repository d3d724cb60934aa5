package mix

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"sync/atomic"
)

// ErrUnsorted is an input shard that no honest position could have sent.
var ErrUnsorted = errors.New("the input shard is not in the order of the previous position's shuffle")

// A ShuffleKey is the key of the hash that tags a position's results.
//
// It is secret until the position's input is logged, so that nobody can aim an
// onion at a bucket. Positions 1 and 2 then send it with their output. It reveals
// nothing more than the output does, because a tag depends only on the bytes of
// the output onion. The last position's key is never sent.
type ShuffleKey [32]byte

// MarshalText implements encoding.TextMarshaler.
func (k ShuffleKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *ShuffleKey) UnmarshalText(text []byte) error { return (*Digest)(k).UnmarshalText(text) }

// OutputHeaderSize is the length of the shuffle key that begins each output shard.
const OutputHeaderSize = len(ShuffleKey{})

// SplitOutput separates an output shard of the previous position into that
// position's shuffle key and its onions.
func (s Shape) SplitOutput(output []byte) (ShuffleKey, []byte, error) {
	if len(output) < OutputHeaderSize || (len(output)-OutputHeaderSize)%s.inputSize() != 0 {
		return ShuffleKey{}, nil, errMalformed
	}
	return ShuffleKey(output), output[OutputHeaderSize:], nil
}

// An Input is the record that fixes a position's whole input for a round.
// Scatter refuses any shard that this record does not name.
type Input struct {
	// Shards names the parts of each input shard, in order. At position 1 the
	// parts are the shard's intake logs. Elsewhere a shard has one part.
	Shards []Manifest
	// UpstreamKey is the previous position's shuffle key. Position 1 has none.
	// There is one key for all shards: with a key for each, the previous position
	// could search for keys that put one onion in the range of every shard.
	UpstreamKey ShuffleKey `json:",omitzero"`
	// Early is the Digest of position 1's early record.
	Early Digest `json:",omitzero"`
}

// Source names a whole input shard, by the digests of its parts, and where it was cut.
func (in Input) Source(shard int) Source {
	var source Source
	digests := sha256.New()
	for _, part := range in.Shards[shard] {
		source.Len += part.Len
		digests.Write(part.Digest[:])
	}
	if in.Early != (Digest{}) {
		digests.Write(in.Early[:])
	}
	source.Digest = Digest(digests.Sum(nil))
	return source
}

// sources names every input shard.
func (in Input) sources() Manifest {
	sources := make(Manifest, len(in.Shards))
	for i := range sources {
		sources[i] = in.Source(i)
	}
	return sources
}

// checkLogged returns nil only if onions is exactly this shard of the logged
// input. It uses no secret, so neither its result nor its time reveals one.
func (s *Shard) checkLogged(onions []byte, logged Input) error {
	r := s.round
	size := r.inputSize()
	if len(logged.Shards) != r.Shards {
		return fmt.Errorf("the input record has %d shards, not %d", len(logged.Shards), r.Shards)
	}
	if len(onions) != logged.Source(s.index).Len*size {
		return ErrChanged
	}
	if logged.Early != s.early.record || !bytes.HasPrefix(onions, s.early.onions) {
		return ErrChanged
	}

	rest := onions
	for k, want := range logged.Shards[s.index] {
		part := rest[:want.Len*size]
		rest = rest[len(part):]

		var digest Digest
		if k == 0 {
			// Peel has usually hashed most of the first part already.
			s.Peel(part)
			digest = s.Digester.SourceOf(part, size).Digest
		} else {
			digest = sha256.Sum256(part)
		}
		if digest != want.Digest {
			return ErrChanged
		}
	}

	if r.Position == 1 {
		return nil // an onion opens only in the shard that it names
	}
	return s.CheckOrder(onions, logged.UpstreamKey)
}

// An orderCheck is a prefix of an input that has passed checkSorted under some key.
type orderCheck struct {
	key    ShuffleKey
	onions []byte
}

// CheckOrder returns ErrUnsorted unless an input, or as much of it as has arrived, is in the order of the previous position's
// key. It uses no secret. Scatter calls it too, and then skips a prefix that has passed, which must not have changed since.
func (s *Shard) CheckOrder(input []byte, key ShuffleKey) error {
	size := s.round.inputSize()
	input = input[:len(input)-len(input)%size]

	from := 0
	if key == s.order.key && bytes.HasPrefix(input, s.order.onions) {
		from = max(0, len(s.order.onions)-size)
	}
	err := s.round.checkSorted(s.index, input[from:], key)
	if err == nil {
		s.order = orderCheck{key, input}
	}
	return err
}

// checkSorted verifies that onions could be one bucket of the previous position:
// their tags under its shuffle key are in the bucket's range, and strictly
// increase. An honest position always passes. A corrupt one cannot put an onion in
// two shards, which would make that onion's bucket take longer than its public
// length predicts, and so show where the shuffle sent it.
func (s Shape) checkSorted(shard int, onions []byte, key ShuffleKey) error {
	const chunk = 512
	size := s.inputSize()

	var unsorted atomic.Bool
	parallel(len(onions)/size, chunk, func(from, to int) {
		from = max(from-1, 0) // to compare the first onion with the previous chunk's last
		tags := make([]tag, chunk+1)[:to-from]
		tagAll(tags, key, func(k, _ int) []byte { return item(onions, size, from+k) })

		for k, t := range tags {
			inOrder := k == 0 || tags[k-1].compare(t) < 0
			if !inOrder || t.bucket(s.Shards) != shard {
				unsorted.Store(true)
			}
		}
	})
	if unsorted.Load() {
		return ErrUnsorted
	}
	return nil
}

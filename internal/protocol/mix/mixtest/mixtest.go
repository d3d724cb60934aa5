// Package mixtest lets a test play the position before the one under test. It is
// written with crypto/hmac and shares no code with package mix.
package mixtest

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
)

// An Upstream is the shuffle key of a previous position.
type Upstream [32]byte

func (u Upstream) tag(onion []byte) []byte {
	mac := hmac.New(sha256.New, u[:])
	mac.Write(onion)
	return mac.Sum(nil)
}

// ShardOf is the only shard in which the next position accepts an onion.
func (u Upstream) ShardOf(onion []byte, shards int) int {
	shard, _ := bits.Mul64(binary.BigEndian.Uint64(u.tag(onion)), uint64(shards))
	return int(shard)
}

// Draw calls next until it returns an onion that belongs in the given shard.
func (u Upstream) Draw(shard, shards int, next func() []byte) []byte {
	for {
		onion := next()
		if u.ShardOf(onion, shards) == shard {
			return onion
		}
	}
}

// Sort returns the distinct onions of one shard, in the order that it must have.
func (u Upstream) Sort(onions [][]byte) [][]byte {
	tags := map[string][]byte{}
	for _, onion := range onions {
		tags[string(onion)] = u.tag(onion)
	}
	sorted := slices.Clone(onions)
	slices.SortFunc(sorted, func(a, b []byte) int { return bytes.Compare(tags[string(a)], tags[string(b)]) })
	return slices.CompactFunc(sorted, bytes.Equal)
}

// Arrange returns the input shards that hold each of the onions once.
func (u Upstream) Arrange(onions [][]byte, shards int) [][]byte {
	inputs := make([][]byte, shards)
	for _, onion := range u.Sort(onions) {
		shard := u.ShardOf(onion, shards)
		inputs[shard] = append(inputs[shard], onion...)
	}
	return inputs
}

// Output is an input shard as it travels between positions.
func (u Upstream) Output(shard []byte) []byte { return slices.Concat(u[:], shard) }

package convo

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math/bits"
)

// depth allows 2^40 rounds: a million years at 30 s.
const depth = 40

// A ratchet holds a key for every round from some round on, and none for earlier
// ones. The keys are the leaves of a binary tree of hashes, so that any absence
// costs at most 80 hashes and partners need not agree on a first round.
type ratchet struct {
	From uint64   // the first round that has a key
	Leaf [32]byte // its key
	// Later[h] is the subtree of height h to the right of the path to From, or
	// zeros where the path itself goes right.
	Later [depth][32]byte
}

func child(node [32]byte, bit uint64) [32]byte {
	var in [33]byte
	copy(in[:], node[:])
	in[32] = byte(bit)
	return sha256.Sum256(in[:])
}

func newRatchet(root [32]byte) (r ratchet) {
	r.descend(root, depth, 0)
	return r
}

// descend walks from a node of some height down to a round's leaf.
func (r *ratchet) descend(node [32]byte, height int, round uint64) {
	for h := height - 1; h >= 0; h-- {
		bit := round >> h & 1
		r.Later[h] = child(node, 1)
		if bit == 1 {
			node = r.Later[h]
			r.Later[h] = [32]byte{}
		} else {
			node = child(node, 0)
		}
	}
	r.From = round
	r.Leaf = node
}

// erase removes the keys of every round up to and including the given one.
func (r *ratchet) erase(round uint64) {
	if round >= r.From && round < 1<<depth-1 {
		r.seek(round + 1)
	}
}

func (r *ratchet) seek(round uint64) {
	if h := bits.Len64(r.From^round) - 1; h >= 0 { // where the two paths part
		node := r.Later[h]
		r.Later[h] = [32]byte{}
		r.descend(node, h, round)
	}
}

// at returns a round's key. It works on a copy, so it erases nothing.
func (r ratchet) at(round uint64) (key [32]byte, ok bool) {
	if round < r.From || round >= 1<<depth {
		return key, false
	}
	r.seek(round)
	return r.Leaf, true
}

func (r ratchet) MarshalText() ([]byte, error) {
	raw := append(binary.BigEndian.AppendUint64(nil, r.From), r.Leaf[:]...)
	for h := range r.Later {
		raw = append(raw, r.Later[h][:]...)
	}
	defer clear(raw)
	return base64.StdEncoding.AppendEncode(nil, raw), nil
}

func (r *ratchet) UnmarshalText(text []byte) error {
	raw := make([]byte, 8+32*(1+depth))
	defer clear(raw)
	if err := unmarshalKeys(text, raw); err != nil {
		return err
	}
	r.From = binary.BigEndian.Uint64(raw)
	r.Leaf = [32]byte(raw[8:])
	for h := range r.Later {
		r.Later[h] = [32]byte(raw[8+32*(1+h):])
	}
	return nil
}

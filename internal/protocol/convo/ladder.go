package convo

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
)

const (
	digitBits = 8
	levels    = depth / digitBits
)

// A ladder is a ratchet that is an eighth of the size, and costs up to 1,300 hashes for a long absence. A
// conversation holds up to eleven. Its tree of hashes has the shape of Megolm's ratchet: for each byte of the
// round, highest first, go right that many times and then left once.
type ladder struct {
	From uint64 // the first round that has a key
	// Node[0] is the parent of From's leaf. Node[i] is to the right of where From's path leaves byte i.
	Node [levels][32]byte
}

func digit(round uint64, level int) uint64 { return round >> (level * digitBits) % (1 << digitBits) }

func goRight(node [32]byte, steps uint64) [32]byte {
	for range steps {
		node = child(node, 1)
	}
	return node
}

func newLadder(root [32]byte) (l ladder) {
	l.descend(root, levels-1, 0)
	return l
}

// descend starts at the node where a round's path leaves a level.
func (l *ladder) descend(node [32]byte, level int, round uint64) {
	for ; level > 0; level-- {
		l.Node[level] = child(node, 1)
		node = goRight(child(node, 0), digit(round, level-1))
	}
	l.Node[0] = node
	l.From = round
}

func (l *ladder) seek(round uint64) {
	level := levels - 1
	for level > 0 && digit(round, level) == digit(l.From, level) {
		level--
	}

	steps := digit(round, level) - digit(l.From, level)
	if level > 0 {
		steps--
	}
	l.descend(goRight(l.Node[level], steps), level, round)
}

// erase removes the keys of every round up to and including the given one.
func (l *ladder) erase(round uint64) {
	if round >= l.From && round < 1<<depth-1 {
		l.seek(round + 1)
	}
}

// at returns a round's key. It works on a copy, so it erases nothing.
func (l ladder) at(round uint64) (key [32]byte, ok bool) {
	if round < l.From || round >= 1<<depth {
		return key, false
	}
	l.seek(round)
	return child(l.Node[0], 0), true
}

func (l ladder) MarshalText() ([]byte, error)     { return marshalKeys(l) }
func (l *ladder) UnmarshalText(text []byte) error { return unmarshalKeys(text, l) }

// A storedKey has JSON of a fixed length, and a third as long as a plain array's.
type storedKey [32]byte

func (k storedKey) MarshalText() ([]byte, error)     { return marshalKeys(k[:]) }
func (k *storedKey) UnmarshalText(text []byte) error { return unmarshalKeys(text, k[:]) }

// marshalKeys encodes a value of a fixed size.
func marshalKeys(keys any) ([]byte, error) {
	raw, err := binary.Append(nil, binary.BigEndian, keys)
	defer clear(raw)
	return base64.StdEncoding.AppendEncode(nil, raw), err
}

func unmarshalKeys(text []byte, keys any) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	defer clear(raw)
	if err != nil || !decodeExactly(raw, keys) {
		return errors.New("the stored keys are damaged")
	}
	return nil
}

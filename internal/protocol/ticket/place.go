package ticket

import "crypto/sha256"

// Places is the number of values that Place takes.
const Places = 1 << 16

// Place says how soon a chain is sent its Outcome in a round, and how soon it claims one that is missing.
// It is new in every round, so nobody is always last, and an observer cannot recognize a client by it.
func (s Serial) Place(round uint64) uint16 {
	b := append(make([]byte, 0, 32), "deaddrop/7 place"...)
	sum := sha256.Sum256(be.AppendUint64(be.AppendUint64(b, uint64(s)), round))
	return be.Uint16(sum[:])
}

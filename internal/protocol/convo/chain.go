package convo

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding"
)

// A spentChain stands in for an epoch's chain key, which is erased because it also gives the epoch's generation.
//
// A turn uses the chain key only as HKDF's salt, which is a key for HMAC. So we keep the states of SHA-256 after
// HMAC's inner and outer key blocks, as section 4 of RFC 2104 suggests. They give the same turns as the key
// does, also with a partner on the first release, and do not give the key.
type spentChain [2][sha256.Size]byte

func (c spentChain) MarshalText() ([]byte, error)     { return marshalKeys(c) }
func (c *spentChain) UnmarshalText(text []byte) error { return unmarshalKeys(text, c) }

// stateOffset is where the state begins in a marshalled SHA-256. Package hash promises to keep that format.
const stateOffset = len("sha\x03")

// afterBlock returns a marshalled SHA-256 that has taken one block.
func afterBlock(block [sha256.BlockSize]byte) []byte {
	h := sha256.New()
	h.Write(block[:])
	return must(h.(encoding.BinaryMarshaler).MarshalBinary())
}

func spend(chain [32]byte) (c spentChain) {
	for i, pad := range [...]byte{0x36, 0x5c} {
		var block [sha256.BlockSize]byte
		copy(block[:], chain[:])
		for j := range block {
			block[j] ^= pad
		}
		copy(c[i][:], afterBlock(block)[stateOffset:])
	}
	return c
}

// derive equals derive(secret, the chain key, label).
func (c *spentChain) derive(secret []byte, label string) [32]byte {
	sum := secret
	for i := range c {
		state := afterBlock([sha256.BlockSize]byte{})
		copy(state[stateOffset:], c[i][:])

		h := sha256.New()
		must(0, h.(encoding.BinaryUnmarshaler).UnmarshalBinary(state))
		h.Write(sum)
		sum = h.Sum(nil)
	}
	defer clear(sum)
	return [32]byte(must(hkdf.Expand(sha256.New, sum, labelPrefix+label, 32)))
}

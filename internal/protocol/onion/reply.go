package onion

import (
	"fmt"
	"io"

	"golang.org/x/crypto/chacha20poly1305"
)

// A ReplyKey is exported from one layer's HPKE context. The ledger's replies record
// ensures that it seals only one plaintext, so the nonce can be zero.
type ReplyKey [chacha20poly1305.KeySize]byte

// Format keeps the key out of logs.
func (ReplyKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Seal fills dst, which is TagSize longer than inner.
func (k *ReplyKey) Seal(dst, inner []byte) {
	newAEAD(k[:]).Seal(dst[:0], zeroNonce(), inner, nil)
}

// ReplyKeys are an onion's reply keys, in the order of the positions.
type ReplyKeys [Positions]ReplyKey

// Open removes the reply's three layers of encryption. It reports false if the reply is not the one
// that the chain made for this onion.
func (k *ReplyKeys) Open(reply Reply) (Body, bool) {
	sealed := reply[:]
	for i := range k {
		var err error
		sealed, err = newAEAD(k[i][:]).Open(sealed[:0], zeroNonce(), sealed, nil)
		if err != nil {
			return Body{}, false
		}
	}
	return Body(sealed), true
}

func zeroNonce() []byte { return make([]byte, chacha20poly1305.NonceSize) }

package store

import (
	"crypto/cipher"
	"slices"
	"sync/atomic"
)

// A keyring holds the ciphers of a store's pages. The first seals them. During a change of key there
// is a second, for the pages that have yet to be sealed again.
type keyring struct {
	ciphers atomic.Pointer[[]cipher.AEAD]
}

func newKeyring(keys masterKeys) *keyring {
	k := new(keyring)
	k.use(keys)
	return k
}

func (k *keyring) use(keys masterKeys) {
	ciphers := []cipher.AEAD{newCipher(slices.Clone(keys.current()))}
	if keys.changing() {
		ciphers = append(ciphers, newCipher(slices.Clone(keys.previous())))
	}
	k.ciphers.Store(&ciphers)
}

func (k *keyring) all() []cipher.AEAD { return *k.ciphers.Load() }
func (k *keyring) changing() bool     { return len(k.all()) > 1 }

package store

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/text/runes"
	"golang.org/x/text/unicode/norm"
)

// The key file is two copies of one page:
//
//	magic | salt | the master key, sealed under the passphrase | checksum | zeros
//
// The checksum needs no passphrase, so damage is never mistaken for a wrong passphrase. The
// magic string fixes Argon2id's cost, so a hostile file cannot choose it.
const (
	magic      = "deaddrop vault 2"
	saltSize   = 32
	sealedSize = chacha20poly1305.KeySize + chacha20poly1305.Overhead
	summedSize = len(magic) + saltSize + sealedSize

	// RFC 9106's second recommendation, which a phone can afford.
	argonPasses = 3
	argonKiB    = 64 << 10
	argonLanes  = 4
)

var zeroNonce = make([]byte, chacha20poly1305.NonceSizeX) // safe, because each salt's key encrypts only once

func newCipher(key []byte) cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(key) // fails only for a key of another size
	clear(key)
	return aead
}

// A Form says which bytes of a passphrase are used. The header of a key file or a backup names it.
type Form int

// The forms of a passphrase.
const (
	Exact Form = iota
	// Normalised is Unicode's NFKC, without format characters, and with one space between words and
	// none around them. So it is the same however a keyboard or an editor has encoded it.
	Normalised
)

// Of returns a passphrase in this form. One that is not UTF-8 has only its exact form.
func (f Form) Of(passphrase []byte) []byte {
	if f == Exact || !utf8.Valid(passphrase) {
		return passphrase
	}
	visible := runes.Remove(runes.In(unicode.Cf)).Bytes(passphrase)
	return bytes.Join(bytes.Fields(norm.NFKC.Bytes(visible)), []byte{' '})
}

// A Secret gives the 32 bytes that seal a store's master key.
type Secret func(salt []byte, form Form) []byte

// Passphrase derives a Secret from a passphrase with Argon2id.
func Passphrase(passphrase []byte) Secret {
	return func(salt []byte, form Form) []byte {
		return argon2.IDKey(form.Of(passphrase), salt, argonPasses, argonKiB, argonLanes, chacha20poly1305.KeySize)
	}
}

// newKey draws a master key, and returns it with its file.
func newKey(secret Secret) (cipher.AEAD, []byte) {
	master := make([]byte, chacha20poly1305.KeySize)
	rand.Read(master)
	page := keyPage(master, secret)
	return newCipher(master), slices.Concat(page, page)
}

// keyPage seals a master key with a new salt.
func keyPage(master []byte, secret Secret) []byte {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	page := newCipher(secret(salt, Exact)).Seal(append([]byte(magic), salt...), zeroNonce, master, nil)
	sum := sha256.Sum256(page)
	return slices.Concat(page, sum[:], make([]byte, pageSize-summedSize-len(sum)))
}

// openKey returns the master key, and an intact copy of the page that held it. It takes
// both results of readKey.
func openKey(copies [2][]byte, readErr error, secret Secret) (master, intact []byte, err error) {
	for _, page := range copies {
		if !bytes.HasPrefix(page, []byte(magic)) {
			continue
		}
		if sum := sha256.Sum256(page[:summedSize]); !bytes.HasPrefix(page[summedSize:], sum[:]) {
			continue
		}
		rest := page[len(magic):summedSize]
		master, err := newCipher(secret(rest[:saltSize], Exact)).Open(nil, zeroNonce, rest[saltSize:], nil)
		if err != nil {
			return nil, nil, ErrPassphrase
		}
		return master, page, nil
	}
	if readErr != nil {
		return nil, nil, readErr
	}
	return nil, nil, fmt.Errorf("%w: its key is unreadable, or from another version", ErrDamaged)
}

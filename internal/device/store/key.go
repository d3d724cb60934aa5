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
//	magic | salt | the master keys, sealed under the passphrase | checksum | zeros
//
// The checksum needs no passphrase, so damage is never mistaken for a wrong passphrase. The
// magic string fixes the passphrase's form, and Argon2id's cost, so a hostile file cannot choose that.
const (
	magic    = "deaddrop vault 3"
	saltSize = 32
	keySize  = chacha20poly1305.KeySize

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

// keyFormats are the key files that can be opened, by their magic strings.
var keyFormats = map[string]struct {
	form Form
	keys int
}{
	"deaddrop vault 2": {Exact, 1},
	magic:              {Normalised, 2},
}

// masterKeys begin with the key that seals pages, and end with the one that sealed them before. The two
// are the same unless a change of key is unfinished.
type masterKeys []byte

func (k masterKeys) current() []byte  { return k[:keySize] }
func (k masterKeys) previous() []byte { return k[len(k)-keySize:] }
func (k masterKeys) changing() bool   { return !bytes.Equal(k.current(), k.previous()) }

func settledKeys(key []byte) masterKeys { return slices.Concat(key, key) }

func drawKey() []byte {
	key := make([]byte, keySize)
	rand.Read(key)
	return key
}

// newKey draws a master key, and returns it with its file.
func newKey(secret Secret) (*keyring, []byte) {
	keys := settledKeys(drawKey())
	defer clear(keys)
	page := keyPage(keys, secret)
	return newKeyring(keys), slices.Concat(page, page)
}

// keyPage seals two master keys with a new salt.
func keyPage(keys masterKeys, secret Secret) []byte {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	page := newCipher(secret(salt, Normalised)).Seal(append([]byte(magic), salt...), zeroNonce, keys, nil)
	sum := sha256.Sum256(page)
	return slices.Concat(page, sum[:], make([]byte, pageSize-len(page)-len(sum)))
}

// openKey returns the master keys, and an intact copy of the page that held them. It takes
// both results of readKey.
func openKey(copies [2][]byte, readErr error, secret Secret) (keys masterKeys, intact []byte, err error) {
	for _, page := range copies {
		format, known := keyFormats[string(page[:min(len(page), len(magic))])]
		if !known {
			continue
		}
		summed := len(magic) + saltSize + format.keys*keySize + chacha20poly1305.Overhead
		if sum := sha256.Sum256(page[:summed]); !bytes.HasPrefix(page[summed:], sum[:]) {
			continue
		}

		rest := page[len(magic):summed]
		keys, err := newCipher(secret(rest[:saltSize], format.form)).Open(nil, zeroNonce, rest[saltSize:], nil)
		if err != nil {
			return nil, nil, ErrPassphrase
		}
		clear(page[summed+sha256.Size:]) // the checksum does not vouch for the rest
		return keys, page, nil
	}
	if readErr != nil {
		return nil, nil, readErr
	}
	return nil, nil, fmt.Errorf("%w: its key is unreadable, or from another version", ErrDamaged)
}

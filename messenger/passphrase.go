package messenger

import (
	"errors"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/sethvargo/go-diceware/diceware"

	"github.com/harborline/deaddrop/internal/device/store"
)

// ErrTrivial is the error for a new passphrase that would be among an attacker's first guesses.
var ErrTrivial = errors.New("that passphrase is too easy to guess; use several random words, with at least 10 characters in all")

var errNotUTF8 = errors.New("the new passphrase is not text in UTF-8; save its file as UTF-8, or set the terminal to UTF-8")

var errInvisible = errors.New("the new passphrase has an invisible character that you could not type again; type it afresh, or save its file as UTF-8 without a byte order mark")

const (
	shortestPassphrase = 10 // characters
	shortestNumber     = 16 // characters, if none is a letter
	leastUnpredictable = 7  // characters that continue no pattern

	// sequences are what people type when they are asked for anything at all.
	sequences = "abcdefghijklmnopqrstuvwxyz 01234567890 qwertyuiop asdfghjklñ zxcvbnm qwertzuiop azertyuiop 1q2w3e4r5t6y 1qaz2wsx3edc"
	// commonWords are trivial by themselves, even with digits and punctuation around them.
	commonWords = "password passw0rd p@ssword p@ssw0rd passphrase mypassword contraseña contrasena deaddrop secret secreto changeme " +
		"letmein welcome iloveyou tequiero admin administrator qwerty football sunshine princess monkey dragon test"
)

// SuggestPassphrase returns six random words from the EFF's list of 7,776, which is 77 bits.
func SuggestPassphrase() string { return strings.Join(diceware.MustGenerate(6), " ") }

// CheckNewPassphrase returns ErrTrivial for a passphrase that is short, a very common
// password, or mostly repetition and sequences. Passing this check does not make one strong.
// It also refuses one that its user could not type: one that is not UTF-8, or has an invisible character.
func CheckNewPassphrase(passphrase []byte) error {
	if !utf8.Valid(passphrase) {
		return errNotUTF8
	}
	if strings.ContainsFunc(string(passphrase), invisible) {
		return errInvisible
	}

	text := strings.ToLower(strings.TrimSpace(string(passphrase)))
	characters := []rune(text)
	word := strings.TrimFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })

	switch {
	case len(characters) < shortestPassphrase,
		word == "" && len(characters) < shortestNumber,
		slices.Contains(strings.Fields(commonWords), word),
		unpredictable(characters) < leastUnpredictable:
		return ErrTrivial
	}
	return nil
}

// invisible reports whether a character is one that editors, scripts and web pages add unseen. Some
// keyboards type the ideographic space and the zero-width joiners, so those are allowed.
func invisible(r rune) bool {
	return !unicode.IsPrint(r) && !strings.ContainsRune("\u3000\u200c\u200d", r)
}

// unpredictable counts the characters that neither continue a sequence, in either direction,
// nor repeat an earlier pair of characters.
func unpredictable(characters []rune) int {
	count := 0
	for i := range characters {
		if i >= 1 && strings.Contains(string(characters[:i]), string(characters[i-1:i+1])) {
			continue
		}
		if i >= 2 {
			forwards := string(characters[i-2 : i+1])
			backwards := string([]rune{characters[i], characters[i-1], characters[i-2]})
			if strings.Contains(sequences, forwards) || strings.Contains(sequences, backwards) {
				continue
			}
		}
		count++
	}
	return count
}

// CheckPassphrase returns ErrPassphrase unless this is the store's passphrase.
func (m *Messenger) CheckPassphrase(passphrase []byte) error {
	return m.do(func() error { return m.store.CheckSecret(store.Passphrase(passphrase)) })
}

// ChangePassphrase takes effect at once, and the lines keep running. It does not change the key
// that encrypts the store, so whoever has an earlier copy of the folder and its passphrase can
// still open later copies. Restoring a backup makes a store with a new key.
func (m *Messenger) ChangePassphrase(old, next []byte) error {
	if err := CheckNewPassphrase(next); err != nil {
		return err
	}
	return m.do(func() error { return m.store.ChangeSecret(store.Passphrase(old), store.Passphrase(next)) })
}

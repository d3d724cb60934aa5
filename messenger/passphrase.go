package messenger

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/sethvargo/go-diceware/diceware"

	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

// ErrTrivial is the error for a new passphrase that would be among an attacker's first guesses.
var ErrTrivial = errors.New("that passphrase is too easy to guess; use several random words, with at least 10 characters in all")

// ErrHasPassphrase is the error for a message or a tip that holds the store's own passphrase.
var ErrHasPassphrase = errors.New("this text holds your passphrase, which nobody else ever needs; nothing was sent, so take it out and try again")

var errSamePassphrase = errors.New("the new passphrase is the same as the old one, so nothing was changed")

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

	text := strings.ToLower(string(store.Normalised.Of(passphrase)))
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
	return explainWrong(passphrase, m.do(func() error { return m.store.CheckSecret(store.Passphrase(passphrase)) }))
}

// explainWrong adds the likely cause to ErrPassphrase, if the passphrase is not text.
func explainWrong(passphrase []byte, err error) error {
	if cause := plaintext.Check(string(passphrase)); cause != nil && errors.Is(err, ErrPassphrase) {
		return fmt.Errorf("%w; %w", err, cause)
	}
	return err
}

// ChangePassphrase also changes the key that encrypts the store, so an earlier copy of the folder and
// its passphrase open no later copy. It writes the whole store again, while the lines keep running.
func (m *Messenger) ChangePassphrase(old, next []byte) error {
	if err := CheckNewPassphrase(next); err != nil {
		return err
	}
	if bytes.Equal(old, next) {
		return errSamePassphrase
	}
	err := m.changeSecret(store.Passphrase(old), store.Passphrase(next))
	if !errors.Is(err, ErrPassphrase) {
		m.passphrases.add(next) // an interrupted change may have taken effect
	}
	return err
}

func (m *Messenger) changeSecret(old, next store.Secret) error {
	return m.do(func() error {
		change := func() error { return m.store.ChangeSecret(old, next, m.awaitQuiet) }
		if m.desk == nil {
			return change()
		}
		return m.desk.ChangeSpoolKey(change, m.awaitQuiet)
	})
}

// passphrases recognises, inside a text, the passphrases that the store has had since it was opened.
// It keeps their lengths and hashes in memory, and not the passphrases.
type passphrases struct {
	mu    sync.Mutex
	known []passphraseHash
}

type passphraseHash struct {
	length int
	seed   maphash.Seed
	hash   uint64
}

// shortestRecognised is in bytes. Anything shorter would be found in innocent texts.
const shortestRecognised = 6

// squeeze drops what may differ when a passphrase is written down: case, accents and separators.
func squeeze(text string) string {
	isSeparator := func(r rune) bool {
		return unicode.In(r, unicode.White_Space, unicode.Dash, unicode.Terminal_Punctuation) || strings.ContainsRune("_/|", r)
	}
	return strings.Join(strings.FieldsFunc(plaintext.Fold(text), isSeparator), "")
}

func (p *passphrases) add(passphrase []byte) {
	text := squeeze(string(passphrase))
	if len(text) < shortestRecognised {
		return
	}

	seed := maphash.MakeSeed()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known = append(p.known, passphraseHash{len(text), seed, maphash.String(seed, text)})
}

func (p *passphrases) occurIn(text string) bool {
	text = squeeze(text)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, k := range p.known {
		for end := k.length; end <= len(text); end++ {
			if maphash.String(k.seed, text[end-k.length:end]) == k.hash {
				return true
			}
		}
	}
	return false
}

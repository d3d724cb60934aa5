package convo

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// A card holds cardKeys keys, each for the knocks of one KeyLife.
const (
	KeyLife  = 7 * 24 * time.Hour
	cardKeys = 26
	MaxName  = 64 // bytes in a desk's name
)

// Errors of desks and cards.
var (
	ErrName        = errors.New("a desk's name must be one line of at most 64 bytes")
	ErrForged      = errors.New("its signature is wrong; get it again from the desk's own site")
	ErrCardExpired = errors.New("this card has expired; get the desk's current one, or check this computer's clock")
	ErrCardEarly   = errors.New("this card is not valid yet; check this computer's clock")
	ErrAnswered    = errors.New("this knock has been accepted already")
)

// A Desk holds the private keys behind a card. It is stored as JSON. It has no pointers, so
// assignment copies all of it.
type Desk struct {
	Name     string
	Network  [32]byte
	Identity [ed25519.SeedSize]byte
	Span     uint64  // how many rounds each key is used for
	Keys     ratchet // indexed by round / Span
}

// Format keeps secrets out of logs.
func (Desk) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

func validName(name string) bool {
	return name != "" && len(name) <= MaxName && name == strings.TrimSpace(Clean(name)) && !strings.ContainsAny(name, "\n\t")
}

// NewDesk makes a desk.
func NewDesk(n Network, name string) (*Desk, error) {
	name = strings.TrimSpace(name)
	if !validName(name) {
		return nil, ErrName
	}
	return &Desk{name, n.ID(), random(), rounds(n, KeyLife), newRatchet(random())}, nil
}

// Key is the private key that opens a round's board, unless it has been erased.
func (d *Desk) Key(round uint64) (private [32]byte, ok bool) { return d.Keys.at(round / d.Span) }

// Advance erases every key that is needed only for this round and earlier ones. Call it once
// their boards have been read or have expired, and only with a round whose outcome is
// Confirmed. It changes d.
func (d *Desk) Advance(round uint64) {
	if next := (round + 1) / d.Span; next > 0 {
		d.Keys.erase(next - 1)
	}
}

func (d *Desk) identity() []byte {
	return ed25519.NewKeyFromSeed(d.Identity[:]).Public().(ed25519.PublicKey)
}

// Fingerprint identifies the desk. It is the same on all of its cards.
func (d *Desk) Fingerprint() string { return fingerprint(d.identity()) }

func fingerprint(identity []byte) string { return digits(derive(identity, nil, "fingerprint")) }

// Card is the text to publish. It is good for about half a year from this round.
func (d *Desk) Card(round uint64) string {
	first := max(round/d.Span, d.Keys.From)
	body := binary.BigEndian.AppendUint64(d.identity(), first)
	body = binary.BigEndian.AppendUint64(body, d.Span)
	body = append(append(body, byte(len(d.Name))), d.Name...)
	for i := range uint64(cardKeys) {
		private, ok := d.Keys.at(first + i)
		if !ok {
			break
		}
		key := public(private)
		body = append(body, key[:]...)
	}
	body = append(body, ed25519.Sign(ed25519.NewKeyFromSeed(d.Identity[:]), signed(d.Network, body))...)
	return cardText.seal(slices.Concat([]byte{textVersion}, d.Network[:tagSize], body))
}

func signed(network [32]byte, body []byte) []byte {
	return slices.Concat([]byte("deaddrop talk 1 card"), network[:], body)
}

// Request gives the ID that a note's conversation would have, or false if the
// note is unusable. A source may knock many times with one note.
func (d *Desk) Request(note Note) (ID, bool) {
	return newSeed(d.Network, d.identity(), &note).id(), usable([32]byte(note[secretSize:]))
}

// Accept answers a knock; the caller then erases the note. Others must be all of
// the desk's conversations, as for Join.
func (d *Desk) Accept(note Note, others []*Conversation) (*Conversation, error) {
	c, err := guest(d.Network, d.identity(), &note)
	if err != nil {
		return nil, fmt.Errorf("this knock cannot be used: %w", err)
	}
	if slices.ContainsFunc(others, func(o *Conversation) bool { return o.s.ID == c.s.ID && !o.s.Host }) {
		return nil, ErrAnswered
	}
	return c, nil
}

// A Card holds a desk's name and public keys.
type Card struct {
	Name        string // chosen by the desk, and not verified
	Fingerprint string // 24 digits, the same on all of a desk's cards
	From, Until uint64 // the first and last round for a knock

	identity []byte
	span     uint64
	keys     []byte
}

// ParseCard checks a card's network, signature and keys, but not its dates.
func ParseCard(n Network, text string) (*Card, error) {
	body, err := cardText.decode(n, text)
	if err != nil {
		return nil, err
	}
	c, ok := splitCard(body)
	if !ok {
		return nil, cardText.fail(ErrMistyped)
	}
	cut := len(body) - ed25519.SignatureSize
	if !ed25519.Verify(c.identity, signed(n.ID(), body[:cut]), body[cut:]) {
		return nil, cardText.fail(ErrForged)
	}
	for key := range slices.Chunk(c.keys, 32) {
		if !usable([32]byte(key)) {
			return nil, cardText.fail(ErrBadKey)
		}
	}
	return c, nil
}

func splitCard(body []byte) (*Card, bool) {
	const head = ed25519.PublicKeySize + 8 + 8 + 1
	if len(body) < head || len(body) < head+int(body[head-1])+ed25519.SignatureSize {
		return nil, false
	}
	first := binary.BigEndian.Uint64(body[32:])
	span := binary.BigEndian.Uint64(body[40:])
	rest := body[head : len(body)-ed25519.SignatureSize]
	name := string(rest[:body[head-1]])
	keys := rest[body[head-1]:]
	if !validName(name) || len(keys) == 0 || len(keys)%32 != 0 || span == 0 || span >= 1<<depth || first >= 1<<depth/span {
		return nil, false
	}
	return &Card{
		Name: name, Fingerprint: fingerprint(body[:32]),
		From: first * span, Until: (first+uint64(len(keys)/32))*span - 1,
		identity: body[:32], span: span, keys: keys,
	}, true
}

func (c *Card) key(round uint64) (key [32]byte, err error) {
	switch {
	case round < c.From:
		return key, ErrCardEarly
	case round > c.Until:
		return key, ErrCardExpired
	}
	return [32]byte(c.keys[(round-c.From)/c.span*32:]), nil
}

package convo

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/mlkem"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// A card holds cardKeys X25519 keys, each for the knocks of one KeyLife. It also holds an ML-KEM
// key for the tips of each week. Daily ones would make it seven times as large.
const (
	KeyLife   = 24 * time.Hour
	cardKeys  = 26 * daysPerWeek
	cardWeeks = cardKeys/daysPerWeek + 1 // the first and the last may be partial
	MaxName   = 64                       // bytes in a desk's name

	daysPerWeek = 7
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
	KEMKeys  ratchet // indexed by week

	public [ed25519.PublicKeySize]byte // of Identity, which is needed for every knock
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Desk) UnmarshalJSON(data []byte) error {
	type stored Desk
	err := json.Unmarshal(data, (*stored)(d))
	d.derivePublic()
	return err
}

// Format keeps secrets out of logs.
func (Desk) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

func validName(name string) bool {
	return name != "" && len(name) <= MaxName && name == strings.TrimSpace(CleanName(name)) && !strings.ContainsAny(name, "\n\t")
}

// NewDesk makes a desk.
func NewDesk(n Network, name string) (*Desk, error) {
	name = strings.TrimSpace(name)
	if !validName(name) {
		return nil, ErrName
	}
	d := &Desk{Name: name, Network: n.ID(), Identity: random(), Span: rounds(n, KeyLife), Keys: newRatchet(random()), KEMKeys: newRatchet(random())}
	d.derivePublic()
	return d, nil
}

// Key is the private key that opens a round's board, unless it has been erased.
func (d *Desk) Key(round uint64) (private [32]byte, ok bool) { return d.Keys.at(round / d.Span) }

func (d *Desk) kemSpan() uint64 { return daysPerWeek * d.Span }

func (d *Desk) kemKey(week uint64) (*mlkem.DecapsulationKey768, bool) {
	leaf, kept := d.KEMKeys.at(week)
	if !kept {
		return nil, false
	}
	seed := must(hkdf.Key(sha256.New, leaf[:], nil, "deaddrop talk 1 kem seed", mlkem.SeedSize))
	defer clear(seed)
	return must(mlkem.NewDecapsulationKey768(seed)), true
}

// TipRounds is for how many rounds after a knock the pieces of its tip may come.
func (d *Desk) TipRounds() uint64 { return tipDays * d.Span }

// Advance erases every key that is needed only for this round and earlier ones. Call it once
// their boards have been read or have expired, and only with a round whose outcome is
// Confirmed. It changes d.
func (d *Desk) Advance(round uint64) {
	d.EraseDailyKeys(round)
	// A tip may be posted for some time after the week in which it was written.
	if next := (max(round+1, d.TipRounds()) - d.TipRounds()) / d.kemSpan(); next > 0 {
		d.KEMKeys.erase(next - 1)
	}
}

// EraseDailyKeys is like Advance, but keeps the keys that OpenTip needs.
func (d *Desk) EraseDailyKeys(round uint64) {
	if next := (round + 1) / d.Span; next > 0 {
		d.Keys.erase(next - 1)
	}
}

func (d *Desk) derivePublic() {
	copy(d.public[:], d.Signer().Public().(ed25519.PublicKey))
}

func (d *Desk) identity() []byte { return slices.Clone(d.public[:]) }

// Fingerprint identifies the desk. It is the same on all of its cards.
func (d *Desk) Fingerprint() string { return Fingerprint(d.identity()) }

// Signer returns the desk's identity key, which signs its cards and its blocks.
func (d *Desk) Signer() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(d.Identity[:]) }

// Fingerprint is that of the desk with this public identity key.
func Fingerprint(identity []byte) string { return digits(derive(identity, nil, "fingerprint")) }

// Card is the text to publish. It is good for about half a year from this round.
func (d *Desk) Card(round uint64) string {
	first := max(round/d.Span, d.Keys.From)
	body := binary.BigEndian.AppendUint64(d.identity(), first)
	body = binary.BigEndian.AppendUint64(body, d.Span)
	body = append(append(body, byte(len(d.Name))), d.Name...)
	for day := first; day < first+cardKeys; day++ {
		private, _ := d.Keys.at(day)
		key := public(private)
		body = append(body, key[:]...)
	}
	for week := range uint64(cardWeeks) {
		if private, kept := d.kemKey(first/daysPerWeek + week); kept {
			body = append(body, private.EncapsulationKey().Bytes()...)
		}
	}
	body = append(body, ed25519.Sign(d.Signer(), signed(d.Network, body))...)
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
	keys     datedKeys
	kemKeys  []byte
}

// datedKeys are a desk's public keys for consecutive days.
type datedKeys struct {
	First uint64 // the first key's day
	Span  uint64 // rounds in a day
	Keys  []byte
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
	for key := range slices.Chunk(c.keys.Keys, 32) {
		if !usable([32]byte(key)) {
			return nil, cardText.fail(ErrBadKey)
		}
	}
	for key := range slices.Chunk(c.kemKeys, mlkem.EncapsulationKeySize768) {
		if _, err := mlkem.NewEncapsulationKey768(key); err != nil {
			return nil, cardText.fail(ErrBadKey)
		}
	}
	return c, nil
}

func splitCard(body cryptobyte.String) (*Card, bool) {
	c := &Card{}
	var name cryptobyte.String
	complete := body.ReadBytes(&c.identity, ed25519.PublicKeySize) &&
		body.ReadUint64(&c.keys.First) &&
		body.ReadUint64(&c.keys.Span) &&
		body.ReadUint8LengthPrefixed(&name) &&
		body.ReadBytes(&c.keys.Keys, cardKeys*32) &&
		body.ReadBytes(&c.kemKeys, cardWeeks*mlkem.EncapsulationKeySize768) &&
		len(body) == ed25519.SignatureSize

	first, span := c.keys.First, c.keys.Span
	if !complete || !validName(string(name)) || span == 0 || span >= 1<<depth || first >= 1<<depth/span {
		return nil, false
	}
	c.Name = string(name)
	c.Fingerprint = Fingerprint(c.identity)
	c.From = first * span
	c.Until = (first+cardKeys)*span - 1
	return c, true
}

// kemKey returns the key for a tip that is written in a round. The card must be valid in that round.
func (c *Card) kemKey(round uint64) *mlkem.EncapsulationKey768 {
	week := round/c.keys.Span/daysPerWeek - c.keys.First/daysPerWeek
	return must(mlkem.NewEncapsulationKey768(c.kemKeys[week*mlkem.EncapsulationKeySize768:][:mlkem.EncapsulationKeySize768]))
}

func (k *datedKeys) at(round uint64) (key [32]byte, err error) {
	day := round / k.Span
	switch {
	case day < k.First:
		return key, ErrCardEarly
	case day-k.First >= uint64(len(k.Keys)/32):
		return key, ErrCardExpired
	}
	return [32]byte(k.Keys[(day-k.First)*32:]), nil
}

// some copies the keys of up to a number of days, from a round that has a key.
func (k *datedKeys) some(round uint64, days int) *datedKeys {
	day := round / k.Span
	keys := k.Keys[(day-k.First)*32:]
	return &datedKeys{First: day, Span: k.Span, Keys: slices.Clone(keys[:min(len(keys), days*32)])}
}

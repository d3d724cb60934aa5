package convo

// Invitations and knocks use the same key agreement. The side that starts, called the host,
// makes a note: a secret and a fresh public key. The note reaches the other side, the guest,
// as an invitation or in a knock. Both derive from it a mailbox, the rendezvous, where the
// guest sends a fresh public key of its own. They then move to keys that the note alone does
// not reveal.

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"filippo.io/edwards25519/field"

	"golang.org/x/crypto/cryptobyte"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// InvitationLife is how long two people have to be online together.
const InvitationLife = 7 * 24 * time.Hour

// Errors from Join, in addition to those for any pasted text.
var (
	ErrExpired = errors.New("this invitation has expired; ask for a new one, or check this computer's clock")
	ErrOwn     = errors.New("this is your own invitation; give it to the person you want to talk to")
	ErrUsed    = errors.New("you have used this invitation already; each works once")
	ErrBadKey  = errors.New("it holds a key that is not safe to use; ask for a new one")
)

// An ID identifies an invitation or a knock, and reveals nothing about its contents.
type ID string

const secretSize = exchange.NoteSize - 32

// A Note is what a knock or an invitation carries: a secret, then a public key.
type Note = [exchange.NoteSize]byte

// A meeting is the part of the state that is erased once the partners have met.
type meeting struct {
	Keys    ratchet  // the keys of the rendezvous
	Salt    [32]byte `json:",omitzero"` // host only; an input to the conversation's keys
	Private [32]byte `json:",omitzero"` // host only
	Public  [32]byte `json:",omitzero"` // guest only
	Expires uint64   `json:",omitzero"` // the last round; 0 for a knock, which waits for ever

	Invitation string `json:",omitzero"`

	Desk   *datedKeys `json:",omitzero"` // never changed, only replaced; set only if we knocked
	Note   Note       `json:",omitzero"`
	Posted bool       `json:",omitzero"`
	Unpaid bool       `json:",omitzero"` // it began with a brief tip, and no paid knock is on a board, so the desk may have dropped it
	Tip    tip        `json:",omitzero"` // the tip, or else the latest addition

	FirstTip   tip       `json:",omitzero"` // how far the tip got, once there is an addition
	TipSecret  TipSecret `json:",omitzero"`
	TipTrailer []byte    `json:",omitzero"` // for Redate; never changed
}

func (m *meeting) valid() bool { return m.Tip.valid() && (m.Desk == nil || m.Desk.Span > 0) }

func (m *meeting) open(round uint64) bool { return m.Expires == 0 || round <= m.Expires }

func (m *meeting) hello(host bool) [exchange.PayloadSize]byte {
	if host {
		return frame{piece: piece{Control: typeHello}}.encode()
	}
	return frame{piece: piece{Control: typeHello, Data: m.Public[:]}}.encode()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const labelPrefix = "deaddrop talk 1 "

func derive(secret, salt []byte, label string) [32]byte {
	return [32]byte(must(hkdf.Key(sha256.New, secret, salt, labelPrefix+label, 32)))
}

func random() (b [32]byte) {
	rand.Read(b[:])
	return b
}

func public(private [32]byte) [32]byte {
	return [32]byte(must(ecdh.X25519().NewPrivateKey(private[:])).PublicKey().Bytes())
}

// shared fails for a key of low order, which would give everyone the same result.
func shared(private, public [32]byte) ([]byte, error) {
	return must(ecdh.X25519().NewPrivateKey(private[:])).ECDH(must(ecdh.X25519().NewPublicKey(public[:])))
}

// usable reports whether shared accepts a key, which it does unless eight times that point is the neutral
// one. Three doublings in projective coordinates show that, and a flooded desk asks for every knock.
func usable(public [32]byte) bool {
	const a = 486662 // of Curve25519
	x, z := must(new(field.Element).SetBytes(public[:])), new(field.Element).One()
	var xx, zz, xz field.Element
	for range 3 {
		xx.Square(x)
		zz.Square(z)
		xz.Multiply(x, z)
		x.Square(x.Subtract(&xx, &zz))                            // (x² − z²)²
		z.Add(z.Add(z.Mult32(&xz, a), &xx), &zz).Multiply(z, &xz) // xz (x² + axz + z²)
		z.Mult32(z, 4)
	}
	return z.Equal(new(field.Element)) == 0
}

// A seed binds a note to its network and, for a knock, to its desk. A hostile
// host cannot then bring two guests to one mailbox with notes that differ.
type seed [32]byte

func newSeed(network [32]byte, desk []byte, note *Note) seed {
	return derive(note[:], slices.Concat(network[:], desk), "seed")
}

func (s seed) id() ID {
	id := derive(s[:], nil, "id")
	return ID(hex.EncodeToString(id[:16]))
}

func (s seed) rendezvous() ratchet { return newRatchet(derive(s[:], nil, "rendezvous")) }
func (s seed) salt() [32]byte      { return derive(s[:], nil, "salt") }

func newNote() (private [32]byte, note Note) {
	private = random()
	key := public(private)
	rand.Read(note[:secretSize])
	copy(note[secretSize:], key[:])
	return private, note
}

func host(network [32]byte, desk []byte, private [32]byte, note Note) *Conversation {
	s := newSeed(network, desk, &note)
	m := &meeting{Keys: s.rendezvous(), Salt: s.salt(), Private: private}
	return &Conversation{s: saved{ID: s.id(), Host: true, Meeting: m}, history: new(history)}
}

// guest starts the guest's side of a conversation. It never stores its private key.
func guest(network [32]byte, desk []byte, note *Note) (*Conversation, error) {
	private := random()
	s := newSeed(network, desk, note)
	secret, err := shared(private, [32]byte(note[secretSize:]))
	if err != nil {
		return nil, ErrBadKey
	}
	m := &meeting{Keys: s.rendezvous(), Public: public(private)}
	c := &Conversation{s: saved{ID: s.id(), Meeting: m}, history: new(history)}
	c.s.agree(secret, s.salt(), m.Public)
	c.s.shareGeneration() // the row's header brings it
	return c, nil
}

func (s *saved) agree(secret []byte, salt, guest [32]byte) {
	defer clear(secret)
	context := slices.Concat(salt[:], guest[:])
	s.Keys = new(newRatchet(derive(secret, context, "keys")))
	chain := derive(secret, context, "chain")
	s.Turn.Chain = spend(chain)
	s.beginGeneration(0, chain, s.Round)
	s.Safety = digits(derive(secret, context, "safety"))

	// Each stream's hash starts from a secret that its first piece overwrites. A thief
	// could otherwise test guesses of erased messages against the stored hash.
	hosts := derive(secret, context, "host stream")
	guests := derive(secret, context, "guest stream")
	if s.Host {
		s.Out.Acked.Hash = [16]byte(hosts[:])
		s.In.At.Hash = [16]byte(guests[:])
	} else {
		s.Out.Acked.Hash = [16]byte(guests[:])
		s.In.At.Hash = [16]byte(hosts[:])
	}
}

// digits gives 80 bits of a hash, as six groups of four.
func digits(sum [32]byte) string {
	groups := make([]string, 6)
	for i := range groups {
		groups[i] = fmt.Sprintf("%04d", binary.BigEndian.Uint32(sum[4*i:])%10000)
	}
	return strings.Join(groups, " ")
}

// receiveHello completes the key agreement, if the host received a valid hello at the
// rendezvous.
func (c *Conversation) receiveHello(r exchange.Result) {
	f := decodeFrame(&r.Payload)
	if f.Control != typeHello || len(f.Data) != 32 {
		return
	}
	if c.s.answered() || c.s.agreeAsHost([32]byte(f.Data)) {
		c.s.meet()
		c.s.HeardAt = r.Round
	}
}

// agreeAsHost takes the guest's key if that is usable, and erases the host's private key.
func (s *saved) agreeAsHost(guest [32]byte) bool {
	m := s.Meeting
	secret, err := shared(m.Private, guest)
	if err != nil {
		return false
	}
	s.agree(secret, m.Salt, guest)
	s.Keys.erase(max(m.Keys.From, 1) - 1)

	// Only a row can show whether the desk has the tip's secret.
	if m.TipSecret != (TipSecret{}) {
		s.Generations.add(s.Generations[0].renewed(m.TipSecret[:], s.Round))
	}
	clear(m.Private[:])
	clear(m.Salt[:])
	clear(m.TipSecret[:])
	return true
}

// meet erases what is left of the meeting, and moves the line to the conversation's own mailboxes for good.
func (s *saved) meet() {
	s.TipCutShort = s.tipUnreadable()
	if s.Meeting != nil {
		*s.Meeting = meeting{}
	}
	s.Meeting = nil
	s.Met = true
}

// hear notes that the partner has used the conversation's keys by a round.
func (s *saved) hear(round uint64) {
	if !s.Met && !s.Host {
		s.FirstHeard = roundUp(round)
	}
	s.meet()
}

// Invite starts a conversation that one person can join. Round is the present one.
func Invite(n Network, round uint64) *Conversation {
	private, note := newNote()
	c := host(n.ID(), nil, private, note)
	m := c.s.Meeting
	m.Expires = round + rounds(n, InvitationLife)
	m.Invitation = invitationText.encode(n, append(binary.BigEndian.AppendUint64(nil, m.Expires), note[:]...))
	return c
}

// Invitation is the text to hand over, in the characters that make a small QR
// code. It is empty unless the state is Invited.
func (c *Conversation) Invitation() string {
	if c.s.Meeting == nil {
		return ""
	}
	return c.s.Meeting.Invitation
}

// Join takes an invitation. Others must be all of the user's conversations: a
// second use of one invitation would put three visitors in its mailbox.
func Join(n Network, invitation string, round uint64, others []*Conversation) (*Conversation, error) {
	body, err := invitationText.decode(n, invitation)
	if err != nil {
		return nil, err
	}
	var expires uint64
	note := cryptobyte.String(body)
	if !note.ReadUint64(&expires) || len(note) != exchange.NoteSize {
		return nil, invitationText.fail(ErrMistyped)
	}
	c, err := guest(n.ID(), nil, (*Note)(note))
	if err != nil {
		return nil, invitationText.fail(err)
	}
	for _, o := range others {
		if o.s.ID == c.s.ID && o.s.Host {
			return nil, ErrOwn
		} else if o.s.ID == c.s.ID {
			return nil, ErrUsed
		}
	}
	if expires < max(round, 1) {
		return nil, ErrExpired
	}
	c.s.Meeting.Expires = expires
	return c, nil
}

// EndInvitation makes an unused invitation run out now. It changes c.
func (c *Conversation) EndInvitation() {
	if c.State() == Invited {
		c.s.expire()
	}
}

// expire erases an invitation, whose queued items then fail.
func (s *saved) expire() {
	*s.Meeting = meeting{}
	s.Generations = nil
	s.Meeting = nil
	s.Out = outbox{Count: s.Out.Count, Acked: s.Out.Acked} // no piece was sent yet
}

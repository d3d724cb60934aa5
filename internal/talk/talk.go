// Package talk carries lines of text over a client's payloads. Each line is
// shown once and in order, whichever rounds are lost in whichever direction.
// The partner may be hostile: what it sends is bounded and made safe to print.
//
// Each side sends a stream of bytes. A payload says where its piece starts, how
// much of the other stream has arrived, and how long the piece is. The package
// has no socket, disk or clock.
package talk

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/harborline/deaddrop/client"
)

// Limits, in bytes.
const (
	MaxLine   = 4000
	maxOutbox = 16 * MaxLine

	headerSize = 4 + 4 + 1
	pieceSize  = client.PayloadSize - headerSize
)

// A Conversation is one side's state. Its exported fields must be stored after
// Say and Hear, before the next Compose. It is not safe for concurrent use.
type Conversation struct {
	Secret [32]byte
	First  bool // this side made the invitation
	Met    bool // the partner has been heard from

	Outbox  []byte // what the partner has not acknowledged
	Acked   uint32 // how much it has
	Heard   uint32 // how much of the partner's stream has arrived
	Partial []byte // the end of that, if it is not yet a whole line

	round    uint64 // the last one composed
	from, to uint32 // and its piece
	ahead    bool   // that piece has most likely arrived
}

// New starts a conversation that a partner can join.
func New() *Conversation {
	c := &Conversation{First: true}
	rand.Read(c.Secret[:])
	return c
}

var invitationText = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Invitation is the secret, and a checksum that also covers the network.
func (c *Conversation) Invitation(network [32]byte) string {
	sum := sha256.Sum256(slices.Concat([]byte("deaddrop talk"), network[:], c.Secret[:]))
	return invitationText.EncodeToString(slices.Concat(c.Secret[:], sum[:3]))
}

// Join starts the other side of an invitation.
func Join(invitation string, network [32]byte) (*Conversation, error) {
	invitation = strings.ToLower(strings.TrimSpace(invitation))
	raw, _ := invitationText.DecodeString(invitation) // the comparison catches it
	c := new(Conversation)
	if copy(c.Secret[:], raw); c.Invitation(network) != invitation {
		return nil, errors.New("the invitation is mistyped, or is for another network")
	}
	return c, nil
}

// Say queues a line.
func (c *Conversation) Say(line string) error {
	switch {
	case len(line) > MaxLine:
		return fmt.Errorf("that line has over %d bytes; split it", MaxLine)
	case len(c.Outbox)+len(line) >= maxOutbox:
		return errors.New("too much is waiting to be sent; try again later")
	}
	c.Outbox = append(append(c.Outbox, line...), '\n')
	return nil
}

// Compose makes a round's message.
func (c *Conversation) Compose(round uint64) *client.Message {
	// An acknowledgement takes a round more. Not waiting for it doubles the speed.
	if c.from = c.Acked; c.ahead {
		c.from = max(c.Acked, c.to)
	}
	m := &client.Message{Secret: c.Secret, First: c.First}
	n := copy(m.Payload[headerSize:], c.Outbox[c.from-c.Acked:])
	binary.BigEndian.PutUint32(m.Payload[0:], c.from)
	binary.BigEndian.PutUint32(m.Payload[4:], c.Heard)
	m.Payload[8] = byte(n)
	c.round, c.to, c.ahead = round, c.from+uint32(n), false
	return m
}

// Hear takes a round's result. It returns the partner's new lines, and how many
// more of ours the partner has acknowledged. A repeated result does no harm.
func (c *Conversation) Hear(r client.Result) (lines []string, delivered int) {
	if r.Outcome != client.Delivered {
		return nil, 0
	}
	c.Met = true
	from, ack := binary.BigEndian.Uint32(r.Payload[0:]), binary.BigEndian.Uint32(r.Payload[4:])
	piece := r.Payload[headerSize:][:min(r.Payload[8], pieceSize)]

	if n := ack - c.Acked; ack > c.Acked && n <= uint32(len(c.Outbox)) {
		delivered = bytes.Count(c.Outbox[:n], []byte{'\n'})
		c.Outbox, c.Acked = c.Outbox[n:], ack
	}
	c.ahead = r.Round == c.round && ack >= c.from

	if from > c.Heard || c.Heard-from >= uint32(len(piece)) {
		return nil, delivered
	}
	for _, b := range piece[c.Heard-from:] {
		if c.Heard++; b == '\n' {
			lines, c.Partial = append(lines, printable(c.Partial)), nil
		} else if len(c.Partial) < MaxLine {
			c.Partial = append(c.Partial, b)
		}
	}
	return lines, delivered
}

// printable drops whatever could move the cursor, command the terminal, or
// reorder the text around it.
func printable(text []byte) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\t':
			return ' '
		case unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control):
			return -1
		}
		return r
	}, strings.ToValidUTF8(string(text), "\uFFFD"))
}

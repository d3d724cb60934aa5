package talk

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/harborline/deaddrop/client"
)

// Limits.
const (
	MaxText   = 4000 // bytes in a message
	MaxQueue  = 256  // items that the partner has not acknowledged
	MaxExpiry = 366 * 24 * time.Hour

	headerSize = 4
	PieceSize  = client.PayloadSize - headerSize // bytes of text a round

	// window is how many pieces may be unacknowledged. An acknowledgement takes
	// a round, and a round more for each side whose result is late.
	window = 4
)

// Errors of Say and SayExpiry.
var (
	ErrEmpty   = errors.New("the message is empty")
	ErrTooLong = errors.New("the message is longer than 4,000 bytes; split it in two")
	ErrNotText = errors.New("the message is not valid UTF-8 text")
	ErrFull    = errors.New("too many messages are waiting for this contact; try again when some are delivered")
	ErrExpiry  = errors.New("messages can be set to disappear after one second at least and a year at most")
)

// An Item is a message or, if Text is empty, a new setting for disappearing messages.
type Item struct {
	Text   string        `json:",omitzero"`
	Expiry time.Duration `json:",omitzero"` // 0: messages stay
}

func (it Item) pieces() uint64 { return uint64(max(1, (len(it.Text)+PieceSize-1)/PieceSize)) }

// Say queues Clean(text), and returns its number. Items count from 1. It changes c.
func (c *Conversation) Say(text string) (uint64, error) {
	if !utf8.ValidString(text) {
		return 0, ErrNotText
	}
	switch text = Clean(text); {
	case len(text) > MaxText:
		return 0, ErrTooLong
	case strings.TrimSpace(text) == "":
		return 0, ErrEmpty
	}
	return c.s.Out.add(Item{Text: text})
}

// SayExpiry queues a setting for disappearing messages, in whole seconds; 0 turns
// it off. It is numbered and delivered like a message. It changes c.
func (c *Conversation) SayExpiry(d time.Duration) (uint64, error) {
	if d != 0 && (d < time.Second || d > MaxExpiry) {
		return 0, ErrExpiry
	}
	return c.s.Out.add(Item{Expiry: d.Truncate(time.Second)})
}

// Progress is how far an undelivered item has got.
type Progress struct {
	Number      uint64
	Sent, Total int // pieces; Sent can fall when one turns out lost
	Rounds      int // until it is acknowledged, if the partner stays and nothing is lost
}

// Pending lists the undelivered items, oldest first.
func (c *Conversation) Pending() []Progress {
	o := &c.s.Out
	list := make([]Progress, len(o.Queue))
	start := o.Start
	for i, it := range o.Queue {
		end := start + it.pieces()
		at := min(max(o.Next, start), end)
		list[i] = Progress{o.Done + uint64(i) + 1, int(at - start), int(end - start), int(end-min(o.Next, end)) + 1}
		start = end
	}
	return list
}

// Clean drops whatever could move a cursor, command a terminal or reorder the
// text around it. Newlines, tabs and the joiners of emoji stay.
func Clean(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\n' || r == '\t':
		case unicode.In(r, unicode.Zl, unicode.Zp):
			return '\n'
		case unicode.In(r, unicode.Cc, unicode.Bidi_Control):
			return -1
		}
		return r
	}, strings.ToValidUTF8(text, "\uFFFD"))
}

// The kinds of frame.
const (
	kindNone   = iota // only an acknowledgement
	kindMore          // a piece of a message
	kindLast          // its last piece
	kindExpiry        // seconds, in four bytes
	kindHello         // at the rendezvous: the guest's public key
)

// A frame is one round's payload. Piece numbers travel modulo 256.
type frame struct {
	kind, seq, ack byte
	data           []byte
}

func (f frame) encode() (p [client.PayloadSize]byte) {
	p[0], p[1], p[2], p[3] = f.kind, f.seq, f.ack, byte(copy(p[headerSize:], f.data))
	return p
}

func decodeFrame(p *[client.PayloadSize]byte) frame {
	return frame{p[0], p[1], p[2], p[headerSize:][:min(p[3], PieceSize)]}
}

// An outbox numbers the pieces of all items from 0. A piece's bytes never
// change, so a crash cannot make two versions of one.
type outbox struct {
	Queue []Item `json:",omitzero"`
	Done  uint64 // items before Queue
	Start uint64 // the first piece of Queue
	Acked uint64 // pieces that the partner has stored
	Next  uint64 // pieces that it has probably got
	Most  uint64 // pieces that it can possibly have got
}

func (o *outbox) valid() bool {
	return o.Start <= o.Acked && o.Acked <= o.Next && o.Next <= o.end() && o.Acked <= o.Most && o.Most <= o.end()
}

func (o *outbox) add(it Item) (uint64, error) {
	if len(o.Queue) >= MaxQueue {
		return 0, ErrFull
	}
	o.Queue = append(o.Queue, it)
	return o.Done + uint64(len(o.Queue)), nil
}

func (o *outbox) end() uint64 {
	end := o.Start
	for _, it := range o.Queue {
		end += it.pieces()
	}
	return end
}

// choose picks a round's piece. It does not wait for acknowledgements, which
// would halve the speed.
func (c *Conversation) choose(round uint64) (piece uint64, ok bool) {
	o := &c.s.Out
	piece = o.Next
	// The partner was there two rounds ago, and the last result is not in yet.
	if last, _ := c.trail.find(round - 1); last.carried && last.piece == piece && c.s.Round+2 == round && c.s.HeardAt == c.s.Round {
		piece++
	}
	end := o.end()
	if piece >= min(end, o.Acked+window) {
		piece = o.Acked
	}
	return piece, piece < end
}

func (o *outbox) frame(s step, heard uint64) frame {
	f := frame{ack: byte(heard)}
	if !s.carried {
		return f
	}
	f.seq = byte(s.piece)
	i := s.piece - o.Start
	for _, it := range o.Queue {
		switch n := it.pieces(); {
		case i >= n:
			i -= n
			continue
		case it.Text == "":
			f.kind, f.data = kindExpiry, binary.BigEndian.AppendUint32(nil, uint32(it.Expiry/time.Second))
		case i < n-1:
			f.kind, f.data = kindMore, []byte(it.Text[i*PieceSize:][:PieceSize])
		default:
			f.kind, f.data = kindLast, []byte(it.Text[i*PieceSize:])
		}
		break
	}
	return f
}

// hear takes an acknowledgement, from a round in which the partner was probably
// handed our step. It returns the numbers of the items that are now delivered.
func (o *outbox) hear(ack byte, s step, elapsed uint64) (delivered []uint64) {
	o.Most += min(elapsed, o.end()-o.Most) // a round carries one piece
	if n := uint64(ack - byte(o.Acked)); n <= window && o.Acked+n <= o.Most {
		o.Acked += n
	}
	if s.carried && s.piece <= max(o.Next, o.Acked) {
		o.Next = s.piece + 1
	}
	o.Next = max(o.Next, o.Acked)
	for len(o.Queue) > 0 && o.Start+o.Queue[0].pieces() <= o.Acked {
		o.Start += o.Queue[0].pieces()
		o.Done++
		o.Queue = slices.Delete(o.Queue, 0, 1)
		delivered = append(delivered, o.Done)
	}
	return delivered
}

// An inbox takes pieces in order only.
type inbox struct {
	Count   uint64
	Partial []byte `json:",omitzero"` // of a message, up to MaxText
}

func (in *inbox) hear(f frame) []Item {
	if f.kind == kindNone || f.seq != byte(in.Count) {
		return nil
	}
	in.Count++ // for an unknown kind too, so that a later version's queue moves on
	switch f.kind {
	case kindExpiry:
		if len(f.data) == 4 {
			return []Item{{Expiry: min(time.Duration(binary.BigEndian.Uint32(f.data))*time.Second, MaxExpiry)}}
		}
	case kindMore, kindLast:
		in.Partial = append(in.Partial, f.data...)
		in.Partial = in.Partial[:min(len(in.Partial), MaxText)]
		if f.kind == kindMore {
			break
		}
		text := Clean(string(in.Partial))
		clear(in.Partial)
		in.Partial = nil
		// Replacement characters are longer than the bytes that they stand for.
		if text = strings.ToValidUTF8(text[:min(len(text), MaxText)], ""); strings.TrimSpace(text) != "" {
			return []Item{{Text: text}}
		}
	}
	return nil
}

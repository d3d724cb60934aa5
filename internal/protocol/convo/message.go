package convo

import (
	"encoding/binary"
	"errors"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Limits.
const (
	MaxText   = 4000 // bytes in a message
	MaxQueue  = 256  // items that the partner has not acknowledged
	MaxExpiry = 366 * 24 * time.Hour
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
	return c.queue(Item{Text: text})
}

// SayExpiry queues a setting for disappearing messages, in whole seconds; 0 turns
// it off. It is numbered and delivered like a message. It changes c.
func (c *Conversation) SayExpiry(d time.Duration) (uint64, error) {
	if d != 0 && (d < time.Second || d > MaxExpiry) {
		return 0, ErrExpiry
	}
	return c.queue(Item{Expiry: d.Truncate(time.Second)})
}

func (c *Conversation) queue(it Item) (uint64, error) {
	var earliest uint64
	if c.s.Keys != nil {
		earliest = c.s.Keys.From // no copy of this state has the key of an earlier round
	}
	return c.s.Out.add(it, earliest, c.random())
}

// encode returns the type and the body of the record that carries an item.
func (it Item) encode() (recordType byte, body string) {
	if it.Text == "" {
		return typeExpiry, string(binary.BigEndian.AppendUint32(nil, uint32(it.Expiry/time.Second)))
	}
	return typeText, it.Text
}

// decodeItem reports false for a record that holds nothing to show.
func decodeItem(recordType byte, body []byte) (Item, bool) {
	switch {
	case recordType == typeExpiry && len(body) == 4:
		seconds := time.Duration(binary.BigEndian.Uint32(body))
		return Item{Expiry: min(seconds*time.Second, MaxExpiry)}, true
	case recordType == typeText:
		// Replacement characters are longer than the bytes that they stand for.
		text := Clean(string(body))
		text = strings.ToValidUTF8(text[:min(len(text), MaxText)], "")
		return Item{Text: text}, strings.TrimSpace(text) != ""
	}
	return Item{}, false
}

// Progress is how far an undelivered item has got.
type Progress struct {
	Number      uint64
	Sent, Total int // pieces; Sent can fall when one turns out lost
	Bytes       int // of the item's text, in the pieces that are sent
	Rounds      int // until it is acknowledged, if the partner stays and nothing is lost
}

// Pending lists the undelivered items, oldest first. An item that leaves the list
// without being named in Events.Delivered has failed, and is not sent again.
func (c *Conversation) Pending() []Progress {
	o := &c.s.Out
	list := make([]Progress, len(o.Queue))

	sent := o.Cut - int(o.end()-o.Next) // counted from the start of the record at hand
	for i, r := range o.Queue {
		p := Progress{Number: r.Number, Total: r.pieces()}
		p.Sent = min(max(sent, 0), p.Total)
		p.Bytes = min(max(p.Sent*PieceSize-idSize, 0), len(r.Text))
		p.Rounds = max(p.Total-sent, 0) + 1
		list[i] = p
		sent -= p.Total
	}
	return list
}

// Clean removes the characters that could move a cursor, control a terminal or reorder the
// text around them. It keeps newlines, tabs and the joiners of emoji.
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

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
	MaxText  = 4000 // bytes in a message
	MaxQueue = 256  // items that the partner has not acknowledged
)

// Errors of Say.
var (
	ErrEmpty   = errors.New("the message is empty")
	ErrTooLong = errors.New("the message is longer than 4,000 bytes; split it in two")
	ErrNotText = errors.New("the message is not valid UTF-8 text")
	ErrFull    = errors.New("too many messages are waiting for this contact; try again when some are delivered")
)

// An Item is a message.
type Item struct {
	Text     string
	Lifetime time.Duration `json:",omitzero"` // how long it stays once delivered or read; 0 is for ever
}

// Say queues Clean(text) with the present Lifetime, and returns its number. Items count from 1.
// It changes c.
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

	var earliest uint64
	if c.s.Keys != nil {
		earliest = c.s.Keys.From // no copy of this state has the key of an earlier round
	}
	number, err := c.s.Out.add(Item{Text: text, Lifetime: c.Lifetime()}, earliest, c.random())
	c.s.Out.fill(c.s.Setting)
	return number, err
}

// tagLifetime begins the body of a message that has a lifetime. UTF-8 never uses this byte, so
// a message that has none pays nothing for it.
const (
	tagLifetime  = 0xff
	lifetimeSize = 1 + 4
)

// encode returns the body of the record that carries an item.
func (it Item) encode() []byte {
	var body []byte
	if it.Lifetime != 0 {
		body = binary.BigEndian.AppendUint32([]byte{tagLifetime}, uint32(it.Lifetime/time.Second))
	}
	return append(body, it.Text...)
}

// decodeItem reports false for a record that holds nothing to show.
func decodeItem(body []byte) (it Item, ok bool) {
	if len(body) >= lifetimeSize && body[0] == tagLifetime {
		it.Lifetime = lifetimeOf(binary.BigEndian.Uint32(body[1:]))
		body = body[lifetimeSize:]
	}

	// Replacement characters are longer than the bytes that they stand for.
	text := Clean(string(body))
	it.Text = strings.ToValidUTF8(text[:min(len(text), MaxText)], "")
	return it, strings.TrimSpace(it.Text) != ""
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

// lineBreaks are the characters that separate lines or pages. Dropping one would join the words
// or numbers on its two sides.
const lineBreaks = "\n\v\f\r\x1c\x1d\x1e\x1f\u0085\u2028\u2029"

// Clean removes the characters that could move a cursor, control a terminal or reorder the
// text around them. It keeps tabs and the joiners of emoji, and makes every line break a newline.
func Clean(text string) string {
	text = strings.ToValidUTF8(text, "\uFFFD")
	text = strings.ReplaceAll(text, "\r\n", "\n")
	return strings.Map(func(r rune) rune {
		switch {
		case strings.ContainsRune(lineBreaks, r):
			return '\n'
		case r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control):
			return -1
		}
		return r
	}, text)
}

package convo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"

	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

// Limits.
const (
	MaxText  = 10_000 // characters (Unicode code points) in a message
	MaxQueue = 256    // items that the partner has not acknowledged

	maxTextBytes = MaxText * utf8.UTFMax
)

// Errors of Say.
var (
	ErrEmpty   = errors.New("the message is empty")
	ErrTooLong = errors.New("the message is longer than 10,000 characters; split it in two")
	ErrNotText = plaintext.ErrNotText
	ErrFull    = errors.New("too many messages are waiting for this contact; try again when some are delivered")
)

// An Item is a message.
type Item struct {
	Text     string
	File     *FileInfo     `json:",omitzero"` // nil unless it is a file
	Lifetime time.Duration `json:",omitzero"` // how long it stays once delivered or read; 0 is for ever
	// Packed is the text as it travelled, if it came in a row, a post or a tip. Unpack gives Text.
	Packed string `json:"-"`
}

// Say queues CheckText(text) with the present Lifetime, and returns its number. Items count from 1.
// It changes c.
func (c *Conversation) Say(text string) (uint64, error) {
	text, err := CheckText(text)
	if err != nil {
		return 0, err
	}
	return c.SayPacked(Pack(text))
}

// SayPacked is Say for a caller that has run CheckText and Pack itself, outside its locks.
func (c *Conversation) SayPacked(packed []byte) (uint64, error) {
	number, err := c.s.Out.add(encodeBody(packed, c.Lifetime()), c.earliest(), c.random())
	c.s.Out.fill(c.s.Setting)
	return number, err
}

// earliest is the first round in which any copy of this state can send what is queued now. None has an earlier key.
func (c *Conversation) earliest() uint64 {
	if c.s.Keys == nil {
		return 0
	}
	return c.s.Keys.From
}

// A message's body is its packed text, after up to two fields. Each field begins with a byte that
// UTF-8 never uses, so a message pays only for the fields that it has.
const (
	tagLength    = 0xfd // the length of the rest follows
	lengthSize   = 1 + 2
	tagLifetime  = 0xff // the lifetime follows, in seconds
	lifetimeSize = 1 + 4

	maxRecord = idSize + lengthSize + lifetimeSize + maxTextBytes

	// A record of more pieces than this gives its length, so that the receiver can show progress.
	piecesWithoutLength = 4
)

func encodeBody(packed []byte, lifetime time.Duration) []byte {
	var body []byte
	if lifetime != 0 {
		body = binary.BigEndian.AppendUint32([]byte{tagLifetime}, uint32(lifetime/time.Second))
	}
	body = append(body, packed...)

	if piecesFor(len(body)) > piecesWithoutLength {
		body = append(binary.BigEndian.AppendUint16([]byte{tagLength}, uint16(len(body))), body...)
	}
	return body
}

// cutLength returns the length that a body gives, or 0, and the rest of the body.
func cutLength(body []byte) (length int, rest []byte) {
	var n uint16
	if s, tagged := cutTag(body, tagLength); tagged && s.ReadUint16(&n) {
		return int(n), s
	}
	return 0, body
}

func cutTag(body []byte, tag byte) (rest cryptobyte.String, found bool) {
	return bytes.CutPrefix(body, []byte{tag})
}

// cutLifetime returns the lifetime that a body gives, or 0, and its packed text.
func cutLifetime(body []byte) (seconds uint32, packed []byte) {
	_, body = cutLength(body)
	if s, tagged := cutTag(body, tagLifetime); tagged && s.ReadUint32(&seconds) {
		return seconds, s
	}
	return 0, body
}

func decodeBody(body []byte) (Item, error) {
	seconds, packed := cutLifetime(body)
	text, err := Unpack(packed)
	return Item{Text: text, Lifetime: lifetimeOf(seconds)}, err
}

// Rounds is how many rounds a packed text takes to arrive, if nothing is ahead of it or lost.
func Rounds(packed []byte, lifetime time.Duration) int {
	return piecesFor(len(encodeBody(packed, lifetime)))
}

// Clean is the text that a receiver shows for a message.
func Clean(text string) string { return plaintext.Clean(text) }

// CleanName is Clean for a name, which keeps no direction marks.
func CleanName(name string) string { return plaintext.WithoutDirectionMarks(Clean(name)) }

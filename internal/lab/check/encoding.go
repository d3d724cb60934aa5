package check

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// An image is an event in a fixed layout: a header, then the mailbox or the sealed reply, and then
// the body. Most fields of an event equal those of the one before, so a file leaves them out. For each
// event it has a byte with one bit for each field that differs, and then those fields.
type image [imageSize]byte

const (
	headerSize = 18
	imageSize  = headerSize + 2*len(Digest{})
	// maxEncoded is the greatest length of an event in a file.
	maxEncoded = 1 + imageSize
)

// fieldStarts has the kind; the status and marks; the gateway; the client; each half of the
// time; the mailbox or the sealed reply; the body; and the end.
var fieldStarts = [9]int{0, 1, 4, 6, 10, 14, headerSize, headerSize + len(Digest{}), imageSize}

func (m *image) field(k int) []byte { return m[fieldStarts[k]:fieldStarts[k+1]] }

// tail lists the fields that follow the header.
func (e *Event) tail() (first, body []byte) {
	switch e.Kind {
	case Built:
		return e.Mailbox[:], e.Body[:]
	case Outcome, Delivered:
		return e.Sealed[:], e.Body[:]
	case BoardRead, Posted:
		return nil, e.Body[:]
	}
	return nil, nil
}

// The places of those two among the fields.
const firstField, bodyField = 6, 7

// encode appends an event that follows m, which becomes its image.
func (m *image) encode(b []byte, e *Event) []byte {
	next := *m
	next[0] = byte(e.Kind)
	next[1] = byte(e.Status)
	binary.BigEndian.PutUint16(next[2:], uint16(e.Marks))
	binary.BigEndian.PutUint16(next[4:], e.Gateway)
	binary.BigEndian.PutUint32(next[6:], e.Client)
	binary.BigEndian.PutUint64(next[10:], uint64(e.At))
	first, body := e.tail()
	copy(next.field(firstField), first)
	copy(next.field(bodyField), body)

	changed := len(b)
	b = append(b, 0)
	for k := range len(fieldStarts) - 1 {
		if field := next.field(k); !bytes.Equal(field, m.field(k)) {
			b[changed] |= 1 << k
			b = append(b, field...)
		}
	}
	*m = next
	return b
}

var (
	errCutShort = errors.New("it is cut short")
	errDamaged  = errors.New("it is damaged")
)

// decode reverses encode. b must not be empty.
func (m *image) decode(b []byte, e *Event) (length int, err error) {
	changed := b[0]
	length = 1
	for left := changed; left != 0; left &= left - 1 {
		field := m.field(bits.TrailingZeros8(left))
		switch {
		case len(b) < length+len(field):
			return 0, errCutShort
		case bytes.HasPrefix(b[length:], field):
			return 0, errDamaged
		}
		length += copy(field, b[length:])
	}

	*e = Event{
		Kind:    Kind(m[0]),
		Status:  wire.Status(m[1]),
		Marks:   Marks(binary.BigEndian.Uint16(m[2:])),
		Gateway: binary.BigEndian.Uint16(m[4:]),
		Client:  binary.BigEndian.Uint32(m[6:]),
		At:      int64(binary.BigEndian.Uint64(m[10:])),
	}
	first, body := e.tail()
	if (first == nil && changed&(1<<firstField) != 0) || (body == nil && changed&(1<<bodyField) != 0) {
		return 0, errDamaged
	}
	copy(first, m.field(firstField))
	copy(body, m.field(bodyField))
	return length, nil
}

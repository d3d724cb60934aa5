// Package wire is the protocol between a client and a gateway.
//
// A frame is a type byte, a 16-bit length, and that type's fields in order,
// with integers big-endian. Each type has exactly one length, so no frame's
// size says anything about what it holds. Whatever Read accepts, Append turns
// back into the same bytes. Only a Leaf has more behind it: boxes of a board.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// ALPN names this version of the protocol in the TLS handshake.
const ALPN = "deaddrop/2"

// HeaderSize is the type byte and the length.
const HeaderSize = 3

// ErrMalformed is a frame of unknown type or of the wrong length.
var ErrMalformed = errors.New("malformed frame")

// A Frame is one of the types below.
type Frame interface {
	kind() byte
	// appendTo adds the fields. Each is written out by hand because a
	// gateway handles millions of frames a round, too many for reflection.
	appendTo(b []byte) []byte
}

// Upload is a client's one onion for a round. Sending the same bytes again, on
// any connection, is harmless.
type Upload struct {
	Round uint64
	Onion onion.Onion
}

// NoShard in a Claim says that the client has no receipt.
const NoShard = 0xffff

// Claim asks any gateway for the Outcome of an onion that was sent earlier.
type Claim struct {
	Round uint64
	ID    onion.ID
	Shard uint16 // from Accepted, to spare the gateway a search; or NoShard
}

// Announce gives the keys of a coming round.
type Announce struct{ netconf.Announcement }

// Accepted says that the onion is synced on two machines. If the round commits,
// the onion is in it.
type Accepted struct {
	Round uint64
	Shard uint16
}

// Refused says that this gateway did not pass an upload on. That is final only
// if the client has sent the onion nowhere else. With Malformed or Flooding,
// Round is 0 and the gateway hangs up.
type Refused struct {
	Round  uint64
	Reason Reason
	Open   uint64 // the round that the gateway is taking now
}

// Outcome is the one final answer for an onion that was passed on or claimed.
type Outcome struct {
	Round  uint64
	Status Status
	Reply  onion.Reply // zeros unless Status is Replied
}

// Waiting says that the gateway is alive, and has no outcome yet.
type Waiting struct {
	Round uint64
	State State
}

// Fetch asks for a round's board, from one box of one page to the board's end. It
// makes a reader's connection, which then carries nothing else.
type Fetch struct {
	Round uint64
	Page  uint16
	Box   uint32
}

// Leaf answers a Fetch. With Replied, that many boxes follow the frame; any other
// status ends the answer.
type Leaf struct {
	Round  uint64
	Status Status // Replied, Aborted or Expired
	Boxes  uint16
}

// Edition is one slice of the network's newest description; see Pack. Nobody asks
// for it, so no frame of a client's says which edition it has.
type Edition struct {
	Number uint64
	Left   uint16 // slices that follow this one
	Slice  [SliceSize]byte
}

// A Reason is why an upload or a claim was refused.
type Reason uint8

// The reasons.
const (
	Late      Reason = iota + 1 // the round's intake has closed
	Early                       // it has not opened
	Second                      // this connection has sent another onion for the round
	Closed                      // the gateway cannot take uploads now; try another
	Malformed                   // the bytes were not a frame that a client may send
	Flooding                    // too many frames in one round
)

// A Status is how a round ended for one onion.
type Status uint8

// The statuses.
const (
	Replied     Status = iota + 1 // the round committed, with this onion in it
	Aborted                       // nobody got a reply
	NotIncluded                   // the round committed without this onion
	Expired                       // the round did or may have committed, and its replies are gone
)

// A State is why there is no outcome yet.
type State uint8

// The states.
const (
	Slow    State = iota + 1 // the round is still running; stay
	Stalled                  // the ledger has no majority; stay
	CutOff                   // this gateway cannot reach its position; try another
)

func (r Reason) String() string {
	return name(r, "late", "early", "second onion", "closed", "malformed", "flooding")
}
func (s Status) String() string { return name(s, "replied", "aborted", "not included", "expired") }
func (s State) String() string  { return name(s, "slow", "stalled", "cut off") }

func name[T ~uint8](v T, names ...string) string {
	if v < 1 || int(v) > len(names) {
		return fmt.Sprintf("unknown (%d)", uint8(v))
	}
	return names[v-1]
}

const (
	kindUpload = iota + 1
	kindClaim
	kindAnnounce
	kindAccepted
	kindRefused
	kindOutcome
	kindWaiting
	kindFetch
	kindLeaf
	kindEdition
)

func (Upload) kind() byte   { return kindUpload }
func (Claim) kind() byte    { return kindClaim }
func (Announce) kind() byte { return kindAnnounce }
func (Accepted) kind() byte { return kindAccepted }
func (Refused) kind() byte  { return kindRefused }
func (Outcome) kind() byte  { return kindOutcome }
func (Waiting) kind() byte  { return kindWaiting }
func (Fetch) kind() byte    { return kindFetch }
func (Leaf) kind() byte     { return kindLeaf }
func (Edition) kind() byte  { return kindEdition }

var be = binary.BigEndian

func (f Upload) appendTo(b []byte) []byte { return append(be.AppendUint64(b, f.Round), f.Onion[:]...) }
func (f Claim) appendTo(b []byte) []byte {
	return be.AppendUint16(append(be.AppendUint64(b, f.Round), f.ID[:]...), f.Shard)
}
func (f Accepted) appendTo(b []byte) []byte {
	return be.AppendUint16(be.AppendUint64(b, f.Round), f.Shard)
}
func (f Refused) appendTo(b []byte) []byte {
	return be.AppendUint64(append(be.AppendUint64(b, f.Round), byte(f.Reason)), f.Open)
}
func (f Outcome) appendTo(b []byte) []byte {
	return append(append(be.AppendUint64(b, f.Round), byte(f.Status)), f.Reply[:]...)
}
func (f Waiting) appendTo(b []byte) []byte { return append(be.AppendUint64(b, f.Round), byte(f.State)) }
func (f Fetch) appendTo(b []byte) []byte {
	return be.AppendUint32(be.AppendUint16(be.AppendUint64(b, f.Round), f.Page), f.Box)
}
func (f Leaf) appendTo(b []byte) []byte {
	return be.AppendUint16(append(be.AppendUint64(b, f.Round), byte(f.Status)), f.Boxes)
}
func (f Edition) appendTo(b []byte) []byte {
	return append(be.AppendUint16(be.AppendUint64(b, f.Number), f.Left), f.Slice[:]...)
}
func (f Announce) appendTo(b []byte) []byte {
	b = append(be.AppendUint64(b, f.Keys.Round), f.Keys.Network[:]...)
	for i, o := range f.Keys.Offers {
		b = append(be.AppendUint16(append(b, o.Key[:]...), o.Shards), f.Signatures[i][:]...)
	}
	return b
}

// Append adds a frame's bytes to b.
func Append(b []byte, f Frame) []byte {
	start := len(b)
	b = f.appendTo(append(b, f.kind(), 0, 0))
	be.PutUint16(b[start+1:], uint16(len(b)-start-HeaderSize))
	return b
}

// sizes holds the length of each type's fields.
var sizes = func() map[byte]int {
	m := map[byte]int{}
	for _, f := range []Frame{Upload{}, Claim{}, Announce{}, Accepted{}, Refused{}, Outcome{}, Waiting{}, Fetch{}, Leaf{}, Edition{}} {
		m[f.kind()] = len(f.appendTo(nil))
	}
	return m
}()

// Read returns the next frame, by value. It judges the header before it reads
// or allocates anything more.
func Read(r io.Reader) (Frame, error) {
	var header [HeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size, known := sizes[header[0]]
	if !known || int(be.Uint16(header[1:])) != size {
		return nil, ErrMalformed
	}
	b := make([]byte, size)
	if _, err := io.ReadFull(r, b); err == io.EOF {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	round, b := be.Uint64(b), b[8:]
	switch header[0] {
	case kindUpload:
		return Upload{round, onion.Onion(b)}, nil
	case kindClaim:
		return Claim{round, onion.ID(b), be.Uint16(b[len(onion.ID{}):])}, nil
	case kindAccepted:
		return Accepted{round, be.Uint16(b)}, nil
	case kindRefused:
		return Refused{round, Reason(b[0]), be.Uint64(b[1:])}, nil
	case kindOutcome:
		return Outcome{round, Status(b[0]), onion.Reply(b[1:])}, nil
	case kindWaiting:
		return Waiting{round, State(b[0])}, nil
	case kindFetch:
		return Fetch{round, be.Uint16(b), be.Uint32(b[2:])}, nil
	case kindLeaf:
		return Leaf{round, Status(b[0]), be.Uint16(b[1:])}, nil
	case kindEdition:
		return Edition{round, be.Uint16(b), [SliceSize]byte(b[2:])}, nil
	}
	return decodeAnnounce(round, b), nil
}

func decodeAnnounce(round uint64, b []byte) (f Announce) {
	f.Keys.Round = round
	b = b[copy(f.Keys.Network[:], b):]
	for i := range f.Keys.Offers {
		b = b[copy(f.Keys.Offers[i].Key[:], b):]
		f.Keys.Offers[i].Shards, b = be.Uint16(b), b[2:]
		b = b[copy(f.Signatures[i][:], b):]
	}
	return f
}

// Package wire is the protocol between a client and a gateway.
//
// A frame is a type byte, a 16-bit length, and that type's fields in order,
// with integers big-endian. Each type has exactly one length, so no frame's
// size says anything about what it holds. The exception is Sealed, which is as long as
// the frames inside it. Whatever Read accepts, Append turns back into the same bytes.
// Only two types have more behind them: a Summary has its entries, and a Leaf has boxes of a board.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"golang.org/x/crypto/cryptobyte"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// ALPN names this version of the protocol in the TLS handshake.
const ALPN = "deaddrop/5"

// InspectALPN is offered beside ALPN by a tool that wants a gateway's certificate even if it has expired.
// No gateway selects it.
const InspectALPN = "deaddrop-inspect"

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

// Claim asks any gateway for the Outcome of an onion that was sent earlier.
type Claim struct {
	Round uint64
	ID    onion.ID
}

// Announce gives the keys of a coming round.
type Announce struct{ netconf.Announcement }

// Accepted says that the onion is synced on two machines. If the round commits,
// the onion is in it.
type Accepted struct {
	Round uint64
	// AskAfterMillis is how long after the deadline the Outcome should have come.
	AskAfterMillis uint32
}

// Poll asks for a new Ticket, and for a round's announcement.
type Poll struct{ Round uint64 }

// Ticket gives a client what it needs to make requests.
type Ticket struct {
	Edition uint64 // the newest that the gateway knows
	From    uint64 // that edition's first round
	Key     ticket.ClientKey
	Ticket  ticket.Ticket
}

// Sealed carries a request or a response (package ticket) over TLS. It holds the bytes
// that would otherwise be a datagram.
type Sealed []byte

// Refused says that this gateway did not take a request. On TLS that is final if the
// client has sent the onion only once. By datagram it is never final, since the network
// can replay an upload after the deadline. With Malformed or Flooding, Round is 0, the
// frame is not sealed, and the gateway closes the connection.
type Refused struct {
	Round       uint64
	Reason      Reason
	Open        uint64 // the round that the gateway is taking now
	RetryMillis uint32 // with Renew, how long to wait
}

// Outcome is the final answer for an onion that was passed on or claimed. It may
// arrive more than once.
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

// IsFirst reports whether f asks for a board from its beginning.
func (f Fetch) IsFirst() bool { return f.Page == 0 && f.Box == 0 }

// Summary begins the answer to a Fetch for a board's first box. The entries of that many
// pages follow the frame; see board.Summary. With no pages, the round aborted and the answer ends.
type Summary struct {
	Round     uint64
	Pages     uint16
	Signature netconf.Signature
}

// Leaf answers a Fetch. With Replied, that many boxes follow the frame. Expired ends the
// answer, and says that this gateway will never have the board.
type Leaf struct {
	Round  uint64
	Status Status // Replied or Expired
	Boxes  uint16
}

// Edition is one slice of the network's newest configuration; see Pack. Nobody asks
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
	Second                      // this client has sent another onion for the round
	Closed                      // the gateway cannot take uploads now; try another
	Malformed                   // the bytes were not a frame that a client may send
	Flooding                    // too many frames in one round
	Full                        // the round is flooded, and this upload lost the draw
	Renew                       // the ticket is no longer good; get another by TLS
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
	Busy                     // this gateway is overloaded; ask it less
)

func (r Reason) String() string {
	return name(r, "late", "early", "second onion", "closed", "malformed", "flooding", "full", "renew")
}
func (s Status) String() string { return name(s, "replied", "aborted", "not included", "expired") }
func (s State) String() string  { return name(s, "slow", "stalled", "cut off", "busy") }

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
	kindTicket
	kindPoll
	kindSealed
	kindSummary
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
func (Ticket) kind() byte   { return kindTicket }
func (Poll) kind() byte     { return kindPoll }
func (Sealed) kind() byte   { return kindSealed }
func (Summary) kind() byte  { return kindSummary }

var be = binary.BigEndian

func (f Upload) appendTo(b []byte) []byte { return append(be.AppendUint64(b, f.Round), f.Onion[:]...) }
func (f Claim) appendTo(b []byte) []byte  { return append(be.AppendUint64(b, f.Round), f.ID[:]...) }
func (f Poll) appendTo(b []byte) []byte   { return be.AppendUint64(b, f.Round) }
func (f Sealed) appendTo(b []byte) []byte { return append(b, f...) }
func (f Accepted) appendTo(b []byte) []byte {
	return be.AppendUint32(be.AppendUint64(b, f.Round), f.AskAfterMillis)
}
func (f Refused) appendTo(b []byte) []byte {
	b = append(be.AppendUint64(b, f.Round), byte(f.Reason))
	return be.AppendUint32(be.AppendUint64(b, f.Open), f.RetryMillis)
}
func (f Ticket) appendTo(b []byte) []byte {
	b = be.AppendUint64(be.AppendUint64(b, f.Edition), f.From)
	return append(append(b, f.Key[:]...), f.Ticket[:]...)
}
func (f Outcome) appendTo(b []byte) []byte {
	return append(append(be.AppendUint64(b, f.Round), byte(f.Status)), f.Reply[:]...)
}
func (f Waiting) appendTo(b []byte) []byte { return append(be.AppendUint64(b, f.Round), byte(f.State)) }
func (f Fetch) appendTo(b []byte) []byte {
	return be.AppendUint32(be.AppendUint16(be.AppendUint64(b, f.Round), f.Page), f.Box)
}
func (f Summary) appendTo(b []byte) []byte {
	return append(be.AppendUint16(be.AppendUint64(b, f.Round), f.Pages), f.Signature[:]...)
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
	return be.AppendUint32(b, f.Keys.Noise)
}

// Append adds a frame's bytes to b. It is generic so that a frame of a known type
// need not be allocated.
func Append[F Frame](b []byte, f F) []byte {
	start := len(b)
	b = f.appendTo(append(b, f.kind(), 0, 0))
	be.PutUint16(b[start+1:], uint16(len(b)-start-HeaderSize))
	return b
}

// Size is the length of a frame other than Sealed, with its header.
func Size(f Frame) int { return HeaderSize + fieldSizes[f.kind()] }

// fieldSizes holds the length of each type's fields. It is zero for an unknown type.
var fieldSizes = func() (sizes [256]int) {
	for _, f := range []Frame{Upload{}, Claim{}, Announce{}, Accepted{}, Refused{}, Outcome{}, Waiting{}, Fetch{}, Leaf{}, Edition{}, Ticket{}, Poll{}, Summary{}} {
		sizes[f.kind()] = len(f.appendTo(nil))
	}
	return sizes
}()

// checkHeader returns the length of the fields that follow a header.
func checkHeader(header []byte) (int, error) {
	size := int(be.Uint16(header[1:]))
	sealed := header[0] == kindSealed && size <= ticket.MaxSize
	if size == 0 || (!sealed && size != fieldSizes[header[0]]) {
		return 0, ErrMalformed
	}
	return size, nil
}

// Read returns the next frame, by value. It checks the header before it reads
// or allocates anything more.
func Read(r io.Reader) (Frame, error) {
	var header [HeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size, err := checkHeader(header[:])
	if err != nil {
		return nil, err
	}

	fields := make([]byte, size)
	if _, err := io.ReadFull(r, fields); err == io.EOF {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return decode(header[0], fields), nil
}

// Parse returns the first frame in b and the bytes after it. Only a Sealed frame refers
// to b. If b ends within the frame, the error is io.ErrUnexpectedEOF.
func Parse(b []byte) (f Frame, rest []byte, err error) {
	kind, fields, rest, err := split(b)
	if err != nil {
		return nil, b, err
	}
	return decode(kind, fields), rest, nil
}

// split returns the type and the fields of the first frame in b, and the bytes after it.
func split(b cryptobyte.String) (kind byte, fields cryptobyte.String, rest []byte, err error) {
	var header []byte
	if !b.ReadBytes(&header, HeaderSize) {
		return 0, nil, nil, io.ErrUnexpectedEOF
	}
	size, err := checkHeader(header)
	if err != nil {
		return 0, nil, nil, err
	}
	if !b.ReadBytes((*[]byte)(&fields), size) {
		return 0, nil, nil, io.ErrUnexpectedEOF
	}
	return header[0], fields, b, nil
}

// decode takes fields of the right length. Every type but Sealed begins with a 64-bit number.
func decode(kind byte, fields []byte) Frame {
	if kind == kindSealed {
		return Sealed(fields)
	}

	round := be.Uint64(fields)
	b := fields[8:]
	switch kind {
	case kindUpload:
		return Upload{round, onion.Onion(b)}
	case kindClaim:
		return Claim{round, onion.ID(b)}
	case kindPoll:
		return Poll{round}
	case kindAccepted:
		return Accepted{round, be.Uint32(b)}
	case kindRefused:
		return Refused{round, Reason(b[0]), be.Uint64(b[1:]), be.Uint32(b[9:])}
	case kindOutcome:
		return Outcome{round, Status(b[0]), onion.Reply(b[1:])}
	case kindWaiting:
		return Waiting{round, State(b[0])}
	case kindFetch:
		return Fetch{round, be.Uint16(b), be.Uint32(b[2:])}
	case kindSummary:
		return Summary{round, be.Uint16(b), netconf.Signature(b[2:])}
	case kindLeaf:
		return Leaf{round, Status(b[0]), be.Uint16(b[1:])}
	case kindEdition:
		return Edition{round, be.Uint16(b), [SliceSize]byte(b[2:])}
	case kindTicket:
		f := Ticket{Edition: round, From: be.Uint64(b), Key: ticket.ClientKey(b[8:])}
		f.Ticket = ticket.Ticket(b[8+len(f.Key):])
		return f
	}
	return decodeAnnounce(round, b)
}

func decodeAnnounce(round uint64, b []byte) (f Announce) {
	f.Keys.Round = round
	b = b[copy(f.Keys.Network[:], b):]
	for i := range f.Keys.Offers {
		b = b[copy(f.Keys.Offers[i].Key[:], b):]
		f.Keys.Offers[i].Shards, b = be.Uint16(b), b[2:]
		b = b[copy(f.Signatures[i][:], b):]
	}
	f.Keys.Noise = be.Uint32(b)
	return f
}

package check

import (
	"crypto/sha256"
	"iter"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A Record yields one round's events: each client's in the order written, and
// different clients' in any order. Round 0 holds whatever named a round that
// was no part of the run.
type Record func(round uint64) iter.Seq2[Event, error]

// An Event is one thing that a client did or saw. A client has at most one
// onion in a round.
type Event struct {
	Kind    Kind
	Status  wire.Status // of a response. Built: the refusal that the protocol demands, if any
	Marks   Marks
	Gateway uint16 // or any other number that tells a client's connections apart
	Client  uint32
	At      int64 // Unix nanoseconds

	Mailbox [onion.MailboxSize]byte // Built only
	Body    Digest                  // Built: what the onion holds. Outcome: what the reply held
	// Sealed stands for a reply as it came, in an Outcome or a Delivered. It lets copies be compared
	// when their keys are gone.
	Sealed Digest
}

// A Kind is a sort of event. Those from Uploaded to Outcome, Asked and Entered stand for a message.
type Kind uint8

// The kinds.
const (
	Built    Kind = iota + 1 // At is when the upload is due
	Uploaded                 // At is before the first byte was written
	Claimed
	Accepted
	Refused // an Answer that neither takes the upload nor keeps it for the draw; none is final
	Stalled
	Outcome
	Handed   // the generator gave the onion to the client, which may have no connection; or it released one that it withheld
	Dropped  // the workload ended the client's connection
	Rejoined // and it has another

	// These are of a reader of boards, whom Gateway numbers from 0.
	BoardAsked
	BoardRead // Body stands for the whole board
	Posted    // Body is one box of the board that reader 0 got

	// Delivered is the client library giving an outcome to its application. It has the
	// fields of an Outcome.
	Delivered
	// Overflowed is in round 0. At is how many datagrams a generator's sockets dropped.
	Overflowed
	// Asked is a request for the round's keys.
	Asked
	// Counted is in round 0. It adds At to the Counter that Gateway holds.
	Counted
	// Restarted is the client library starting afresh, with a timetable that knows of no earlier request.
	Restarted
	// Unpaid is in round 0. It is a datagram from a gateway that no request from its address has paid for.
	Unpaid
	// Entered is an Answer that keeps the upload for the draw.
	Entered
	// Resumed is a client that waits for the round getting a new connection, or a Welcome.
	Resumed
	// Due is an honest client that is there and means to upload in the round. It comes from the
	// workload's plan, so the client need not have a ticket, the keys or an onion.
	Due
	// Left is the end of a visit, while the visitor waited for the round or in the period after its deadline.
	Left
	// RequestLost and ResponseLost are datagrams that the emulated link dropped. Only a History uses them.
	RequestLost
	ResponseLost
	// Stopped is in round 0. It is the end of the generator whose clients begin with Client.
	Stopped
)

// A Counter is a total that the generators keep. No promise depends on one.
type Counter uint16

// The counters.
const (
	IssuedTickets Counter = iota // first tickets that came from no handshake

	// The traffic of the honest clients in the measured rounds, and how many uploads were due from them.
	DatagramBytes
	DatagramUploads
	TLSBytes
	TLSUploads

	Pauses // deadlines just before which a generator's process was held up

	// The visitors that arrived during the run, and their traffic with the gateways before their first uploads.
	Arrivals
	ArrivalBytes
)

// Count returns the event that adds to a counter.
func Count(c Counter, n int64) Event { return Event{Kind: Counted, Gateway: uint16(c), At: n} }

// Marks say what is special about an onion, its sender or a message.
type Marks uint16

// The marks of an onion that is Built.
const (
	Hostile     Marks = 1 << iota // counted apart from the honest
	Slow                          // it reads slowly, so its latency is in no total
	Junk                          // it must reach no mailbox; Body is the Unopened that its reply must be
	MaybeCopied                   // another client may send the same bytes, so a reply does not prove that these were taken
	Knock                         // its mailbox is the board
	Datagram                      // its client uses datagrams
	Malformed                     // it is sent in a message of the wrong length, which must get no response
)

// The marks of a message.
const (
	Raw          Marks = Malformed << (1 + iota) // the request, or the one that was answered, bypassed the client library
	Proved                                       // position 1 has signed what the Outcome denies
	OnConnection                                 // the request is no datagram
)

// Passing marks an onion that is Built for a place at which a visitor arrives or leaves while the intake is open.
const Passing = OnConnection << 1

// A Digest stands for a body.
type Digest [16]byte

// DigestOf shortens a body.
func DigestOf(b onion.Body) Digest {
	sum := sha256.Sum256(b[:])
	return Digest(sum[:])
}

// DigestOfReply shortens a reply that has not been opened.
func DigestOfReply(r *onion.Reply) Digest {
	sum := sha256.Sum256(r[:])
	return Digest(sum[:])
}

var empty = DigestOf(onion.Body{})

// Unopened stands for the reply to an onion that did not open at a position. Position 2 adds no tag,
// so a client cannot tell it from position 3.
func Unopened(position int) Digest { return Digest{byte(min(position-1, 1))} }

// KeysDiscarded stands for a reply that came so late that its keys had been discarded.
func KeysDiscarded() Digest { return Digest{onion.Positions} }

func (d Digest) unopened() bool { return d == Digest{d[0]} && d[0] < onion.Positions }

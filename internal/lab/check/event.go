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
	Status  wire.Status // Outcome only
	Reason  wire.Reason // Refused: the one given. Built: the one that the protocol demands, if any
	Marks   Marks       // Built; Raw on an Uploaded, a Refused or an Outcome; Datagram on a Refused
	Gateway uint16      // or any other number that tells a client's connections apart
	Client  uint32
	At      int64 // Unix nanoseconds

	Mailbox [onion.MailboxSize]byte // Built only
	Body    Digest                  // Built: what the onion holds. Outcome: what the reply held
	// Sealed stands for a reply as it came, in an Outcome or a Delivered. It lets copies be compared
	// when their keys are gone.
	Sealed Digest
}

// A Kind is a sort of event. Those from Uploaded to Outcome stand for a frame.
type Kind uint8

// The kinds.
const (
	Built    Kind = iota + 1 // At is when the upload is due
	Uploaded                 // At is before the first byte was written
	Claimed
	Accepted
	Refused
	Stalled
	Outcome
	Handed   // the generator gave the onion to the client, which may have no connection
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
	// Rejected is the client library telling its application that a refusal is final.
	Rejected
	// Counted is in round 0. It adds At to the Counter that Gateway holds.
	Counted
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
)

// Count returns the event that adds to a counter.
func Count(c Counter, n int64) Event { return Event{Kind: Counted, Gateway: uint16(c), At: n} }

// Marks say what is special about an onion or its sender.
type Marks uint8

// The marks.
const (
	Hostile     Marks = 1 << iota // counted apart from the honest
	Slow                          // it reads slowly, so its latency is in no total
	Junk                          // it must reach no mailbox; Body is the Unopened that its reply must be
	MaybeCopied                   // another client may send the same bytes, so a reply does not prove that these were taken
	Knock                         // its mailbox is the board
	Datagram                      // it is sent by datagram, so no refusal is final
	Raw                           // the request, or the one that was answered, bypassed the client library
)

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

// Unopened stands for a reply that opens under the keys of the positions before
// this one, and not under its key.
func Unopened(position int) Digest { return Digest{byte(position - 1)} }

// KeysDiscarded stands for a reply that came so late that its keys had been discarded.
func KeysDiscarded() Digest { return Digest{onion.Positions} }

func (d Digest) unopened() bool { return d == Digest{d[0]} && d[0] < onion.Positions }

package check

import (
	"crypto/sha256"
	"iter"

	"github.com/harborline/deaddrop/internal/frame"
	"github.com/harborline/deaddrop/internal/onion"
)

// A Record yields one round's events: each client's in the order written, and
// different clients' in any order. Round 0 holds whatever named a round that
// was no part of the run.
type Record func(round uint64) iter.Seq2[Event, error]

// An Event is one thing that a client did or saw. A client has at most one
// onion in a round.
type Event struct {
	Kind    Kind
	Status  frame.Status // Outcome only
	Gateway uint16
	Client  uint32
	At      int64 // Unix nanoseconds

	Mailbox [onion.MailboxSize]byte // Built only
	Body    Digest                  // Built: what the onion holds. Outcome: what the reply held
}

// A Kind is a sort of event. All but Built stand for a frame.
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
)

// A Digest stands for a body. The zero Digest is a reply that did not open.
type Digest [16]byte

// DigestOf shortens a body.
func DigestOf(b onion.Body) Digest {
	sum := sha256.Sum256(b[:])
	return Digest(sum[:])
}

var empty = DigestOf(onion.Body{})

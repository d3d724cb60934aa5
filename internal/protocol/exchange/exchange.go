// Package exchange defines what an application gives a client for one round, and
// what it gets back. The types are here, and not in package client, so that the
// conversation protocol can use them without importing any networking code.
package exchange

import (
	"fmt"
	"io"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const (
	// PayloadSize is how many bytes two partners trade in one round.
	PayloadSize = onion.PayloadSize
	// NoteSize is how many bytes a knock carries.
	NoteSize = onion.NoteSize
	// BoxContentSize is how many bytes of a box follow its public key.
	BoxContentSize = onion.BoxSize - onion.KeySize
	// Backlog is how many unreported results a client keeps.
	Backlog = 64
)

// A Message is what the application has for one round; see client.Message.
type Message struct {
	Secret  [32]byte
	First   bool
	Payload [PayloadSize]byte
	Knock   *Knock
	Wide    bool
}

// Format keeps the secret and the payload out of logs.
func (Message) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// An Outcome is how a round ended for a line.
type Outcome uint8

// The outcomes, which package client documents. They are stored, so new ones go last.
const (
	Delivered Outcome = iota + 1
	PartnerAbsent
	Idle
	Aborted
	NotIncluded
	Missed
	Expired
	Garbled
	Posted
)

func (o Outcome) String() string {
	names := [...]string{"delivered", "partner absent", "idle", "aborted", "not included", "missed", "expired", "garbled", "posted"}
	if o < Delivered || int(o) > len(names) {
		return fmt.Sprintf("unknown (%d)", uint8(o))
	}
	return names[o-1]
}

// A Result is the end of one round; see client.Result.
type Result struct {
	Round   uint64
	Outcome Outcome
	Talked  bool
	Payload [PayloadSize]byte
	Dropped int
	Wide    bool
}

// A Knock is a note to the reader of a board; see client.Knock.
type Knock struct {
	To      [32]byte
	Note    [NoteSize]byte
	Content *BoxContent
	// Ephemeral, if set, is the private key that seals the box, in place of a random one. The line
	// erases it. It must be secret, and used only once.
	Ephemeral *[32]byte
}

// A BoxContent is the part of a box that follows its public key.
type BoxContent = [BoxContentSize]byte

// Format keeps the reader and the note out of logs.
func (Knock) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

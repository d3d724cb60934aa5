package contact

import (
	"errors"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A State is how far a contact has come. Package messenger documents each.
type State string

// The states.
const (
	Invited  = State(convo.Invited)
	Joining  = State(convo.Joining)
	Knocking = State(convo.Knocking)
	Waiting  = State(convo.Waiting)
	Request  = State("request")
	Active   = State(convo.Active)
	Expired  = State(convo.Expired)
)

// Errors of Usable.
var (
	ErrRequest = errors.New("accept this request first")
	ErrEnded   = errors.New("this conversation cannot go on; remove it, and start another")
)

// State says how far the contact has come.
func (s *Snapshot) State() State {
	switch {
	case s.Note != nil:
		return Request
	case s.Talk == nil:
		return Expired
	}
	return State(s.Talk.State())
}

// ReadableBy reports whether a desk's journalist may see the contact. The owner, who has no name, always may.
func (s *Snapshot) ReadableBy(journalist string) bool {
	return journalist == "" || !s.Restricted || slices.ContainsFunc(s.Readers, func(name string) bool { return strings.EqualFold(name, journalist) })
}

// Usable returns the reason why nothing can be sent to a contact, or nil.
func (s *Snapshot) Usable() error {
	switch s.State() {
	case Request:
		return ErrRequest
	case Expired:
		return ErrEnded
	}
	if s.reconnectionFailed() {
		return errReconnectionFailed
	}
	return nil
}

// WithdrawInvitation ends the contact's invitation if that is still open, because someone who may have seen it has lost access.
func (s *Snapshot) WithdrawInvitation() {
	if s.State() == Invited {
		s.Talk.EndInvitation()
		s.Withdrawn = true
		s.noteFailures()
	}
}

package session

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A RefusedError from Deliver is final: that call put the onion in no round.
type RefusedError struct{ wire.Refused }

func (e *RefusedError) Error() string { return "the gateway refused: " + e.Reason.String() }

// A step is how far a request has come on its link.
type step uint8

const (
	uploaded step = iota + 1 // awaiting Accepted or Refused
	refused
	owed // accepted or claimed; awaiting Outcome
)

// A request is one call of Deliver or Claim. The session's lock guards it.
type request struct {
	round uint64
	onion *onion.Onion // nil for a bare claim
	id    onion.ID

	link   *link // where it last sent a frame
	sentAt time.Time
	heldAt time.Time // the last Waiting for its round on that link
	step   step

	uploads  int
	accepted bool
	refusal  *RefusedError // the last answer to an upload, if it was that
	outcome  *wire.Outcome
}

// Deliver uploads an onion and waits for its outcome, for as long as ctx
// allows. After a reconnect it uploads the same bytes again while that can
// help, and otherwise claims. Several rounds may be outstanding, each once.
//
// ErrMissed and a *RefusedError both say that this call put the onion in no
// round. A caller that may have sent it before must then Claim.
func (c *Session) Deliver(ctx context.Context, round uint64, o *onion.Onion) (wire.Outcome, error) {
	return c.see(ctx, &request{round: round, onion: o, id: o.ID()})
}

// Claim waits for the outcome of an onion that was sent before a restart.
func (c *Session) Claim(ctx context.Context, round uint64, id onion.ID) (wire.Outcome, error) {
	return c.see(ctx, &request{round: round, id: id})
}

// see sees a request through.
func (c *Session) see(ctx context.Context, e *request) (wire.Outcome, error) {
	c.mu.Lock()
	if slices.ContainsFunc(c.requests, func(o *request) bool { return o.round == e.round }) {
		c.mu.Unlock()
		return wire.Outcome{}, fmt.Errorf("round %d is already outstanding", e.round)
	}
	c.requests = append(c.requests, e)
	if c.link == nil {
		c.notify() // Run may be resting
	}
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.requests = slices.DeleteFunc(c.requests, func(o *request) bool { return o == e })
	}()

	for ctx.Err() == nil {
		c.mu.Lock()
		l, outcome, changed := c.link, e.outcome, c.nextChange()
		m := c.next(e, time.Now())
		c.mu.Unlock()
		switch {
		case outcome != nil:
			return *outcome, nil
		case m.fail != nil:
			return wire.Outcome{}, m.fail
		case m.send != nil:
			c.write(ctx, l, m.send)
		case m.leave != nil:
			c.leave(l, m.leave)
		default:
			wait(ctx, changed, m.until)
		}
	}
	return wire.Outcome{}, ctx.Err()
}

// A move is the one thing that a request does next. The zero move waits.
type move struct {
	fail  error
	send  wire.Frame
	leave error
	until time.Time
}

// next decides a request's move. It needs c.mu held.
func (c *Session) next(e *request, now time.Time) move {
	l, period, deadline := c.link, c.cfg.Net.Period, c.cfg.Net.Deadline(e.round)
	open := now.Before(deadline)
	// A refusal speaks for one gateway. If another has seen the onion, only
	// the sealed round can say what became of it.
	final := e.uploads == 1 && e.refusal != nil
	unsent := e.onion != nil && e.uploads == 0

	switch {
	case e.outcome != nil:
		return move{}
	case final && (e.refusal.Reason != wire.Closed || !open):
		return move{fail: e.refusal}
	case l == nil && unsent && !open:
		return move{fail: ErrMissed}
	case l == nil && (unsent || final):
		return move{until: deadline}
	case l == nil:
		return move{}
	case l != e.link && (unsent || e.onion != nil && !e.accepted && open):
		// The first upload goes out even if it seems late: the gateway's clock decides.
		e.link, e.sentAt, e.step, e.refusal = l, now, uploaded, nil
		e.heldAt = time.Time{}
		e.uploads++
		return move{send: wire.Upload{Round: e.round, Onion: *e.onion}}
	case e.step == refused && l == e.link && e.refusal.Reason == wire.Closed:
		return move{leave: e.refusal}
	case l != e.link || e.step == refused:
		e.link, e.sentAt, e.step = l, now, owed
		return move{send: wire.Claim{Round: e.round, ID: e.id}}
	}

	until, why := later(c.cfg.Net.Overdue(e.round).Add(patience(period)), later(e.sentAt, l.heard).Add(silence(period))), errSilent
	// Leaving over an upload helps only while another gateway could take it.
	// Patience doubles, in case intake is slow for everyone.
	if e.step == uploaded {
		by := later(e.sentAt.Add(doubled(patience(period), e.uploads-1, period)), e.heldAt.Add(silence(period)))
		if by.Before(deadline) {
			until, why = by, errUnanswered
		}
	}
	if now.Before(until) {
		return move{until: until}
	}
	return move{leave: why}
}

// asked finds the round's request, if its last frame went out on l.
func (c *Session) asked(l *link, round uint64) *request {
	for _, e := range c.requests {
		if e.round == round && e.link == l {
			return e
		}
	}
	return nil
}

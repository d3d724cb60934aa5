package gateway

import (
	"math/rand/v2"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A request is one authenticated frame from a client, by either transport.
type request struct {
	route  route
	ticket ticket.Contents
	// retiring says that the ticket is about to be replaced, after a revocation.
	retiring bool
	// age is how long ago the frame reached this machine. Lateness is judged by then,
	// so that a backlog cannot make an upload late.
	age time.Duration
}

// handle answers a frame. It reports false for one that a client may not send.
// Admission may change req.ticket, which a TLS connection keeps for its next request.
func (g *Gateway) handle(out *outbox, req *request, f wire.Frame) bool {
	switch f := f.(type) {
	case wire.Upload:
		g.handleUpload(out, req, &f)
	case wire.Claim:
		g.handleClaim(out, req, f)
	case wire.Poll:
		g.handlePoll(out, req, f)
	default:
		return false
	}
	return true
}

func (g *Gateway) handleUpload(out *outbox, req *request, f *wire.Upload) {
	open := g.Net.RoundAt(g.Relay.Now().Add(-req.age))
	refusal := wire.Refused{Round: f.Round, Open: open}
	switch {
	case f.Round > open:
		refusal.Reason = wire.Early
	case f.Round < open:
		refusal.Reason = wire.Late
	case !g.Relay.Latest().Add(-req.age).Before(g.Net.Deadline(open)):
		refusal.Reason = wire.Closed // this machine was suspended, and may be past the deadline
	}

	// A repeat must not be refused as late, because the first may be in the round.
	if f.Round == open || f.Round+1 == open {
		refusal = g.round(f.Round).upload(out, req, f, refusal)
	}
	if refusal.Reason != 0 {
		out.reply(&req.route, refusal)
	}
}

func (g *Gateway) handleClaim(out *outbox, req *request, f wire.Claim) {
	now := g.Relay.Now()
	open := g.Net.RoundAt(now)
	switch {
	case f.Round > open:
		out.reply(&req.route, wire.Refused{Round: f.Round, Reason: wire.Early, Open: open})
	case f.Round >= g.Net.Oldest(now):
		g.round(f.Round).claim(out, req, f, open)
	default:
		out.reply(&req.route, g.answerOldClaim(f.Round))
	}
}

func (g *Gateway) handlePoll(out *outbox, req *request, f wire.Poll) {
	open := g.Net.RoundAt(g.Relay.Now())
	frames := g.appendTicket(out.scratch(), &req.route, req.ticket, open)

	// Positions plan a round when the one two before it is open.
	soon := open <= f.Round && f.Round <= open+2
	switch {
	case !soon:
		frames = append(frames, g.announcement(open)...) // it shows the client that its clock is wrong
	case g.announcement(f.Round) != nil:
		frames = append(frames, g.announcement(f.Round)...)
	default:
		frames = wire.Append(frames, g.waiting(f.Round))
	}
	if len(frames) > 0 && req.route.spend(len(frames), 0) {
		out.sendWithTicket(&req.route, frames)
	}
}

func (g *Gateway) waiting(round uint64) wire.Waiting {
	return wire.Waiting{Round: round, State: wire.State(g.state.Load())}
}

// After a revocation every ticket must be replaced by a handshake. 2,000,000 of those take
// about 2,000 CPU-seconds, so they are spread over renewalPeriods. The old tickets work for
// gracePeriods, so that nobody misses a round: a client hears of it at its next upload.
const (
	renewalPeriods = 2
	gracePeriods   = renewalPeriods + 2
)

// renewal tells a client when to get a new ticket by TLS. With round 0 it refuses nothing.
func (g *Gateway) renewal(round uint64, stolen bool) wire.Refused {
	refusal := wire.Refused{Round: round, Reason: wire.Renew, Open: g.Net.RoundAt(g.Relay.Now())}
	if stolen {
		refusal.RetryMillis = millis(rand.N(renewalPeriods * g.Net.Period))
	}
	return refusal
}

func millis(d time.Duration) uint32 { return uint32(max(d, 0).Milliseconds()) }

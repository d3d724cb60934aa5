package gateway

import (
	"errors"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// maxAge bounds the effect of a step of the machine's clock on a request's age. An upload
// that is read later than this has missed the freeze of the intake logs anyway.
const maxAge = 2 * time.Second

// A request is one authenticated frame from a client, by either transport.
type request struct {
	wire.Request
	requester requester
	// size is the length of the datagram, which limits what may be sent back. Over TLS
	// there is no such limit, and size is that of the longest datagram.
	size int
	// age is how long ago the request reached this machine. Lateness is judged by then,
	// so that a backlog cannot make an upload late.
	age time.Duration
	// established says that this is the round's first upload on a TLS connection that was
	// open before the round.
	established bool
	// busy says that the ticket's prefix is over its budget.
	busy bool
}

// openRequest authenticates a sealed request, and decrypts it in place.
func (g *Gateway) openRequest(sealed []byte, from peer) (request, error) {
	shown, err := ticket.TicketOf(sealed)
	if err != nil {
		return request{}, err
	}
	key := g.keys.find(shown.KeyID())
	if key == nil {
		return request{}, ticket.ErrInvalid
	}

	req := request{requester: requester{peer: from, sealedBy: key.ID}, size: len(sealed)}
	req.requester.ticket, err = key.Open(shown)
	if err != nil {
		return request{}, err
	}
	id, padded, err := ticket.OpenRequest(sealed, &req.requester.ticket.Key, g.Self.Index)
	if err != nil {
		return request{}, err
	}
	req.requester.request = id
	req.Request, err = wire.ParseRequest(padded)
	return req, err
}

// handle answers a request now, or arranges for that, unless its sender is over budget.
func (g *Gateway) handle(out *outbox, req *request) {
	now := g.Relay.Now()
	open := g.Net.RoundAt(now)
	req.age = min(max(req.age, 0), maxAge)
	if !g.withinBudget(req, now, open) {
		return
	}
	if err := g.checkTicket(&req.requester, open); err != nil {
		respond(out, &req.requester, g.renewal(&req.requester, req.Round, open, errors.Is(err, errStolen)))
		return
	}

	if req.Kind == wire.ClaimRequest && req.Round < open {
		g.overload.claimed()
	}
	switch {
	case req.Kind == wire.PollRequest:
		g.handlePoll(out, req, open)
	case req.Kind == wire.UploadRequest:
		g.handleUpload(out, req, now)
	case req.Round > open:
		respond(out, &req.requester, wire.Refused{Round: req.Round, Reason: wire.Early, Open: open})
	case req.ID == onion.ID{} && req.Round < g.Net.Oldest(now) && g.committed.Load().Has(req.Round):
		// A restarted line asks only whether the replies are kept. The workers of this ID's shard may be down.
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.NotIncluded})
	case g.isCold(req.Round, now):
		g.handleColdClaim(out, req, open)
	default:
		g.handleClaim(out, req, open)
	}
}

// An answer is what a round tells a request at once. The round decides it under its lock,
// and the caller seals it afterwards. The zero answer says nothing.
type answer struct {
	accepted bool
	waiting  bool
	refusal  wire.Reason
}

func (g *Gateway) sendAnswer(out *outbox, req *request, a answer, open uint64) {
	switch {
	case a.accepted:
		g.sendAccepted(out, &req.requester, req.Round)
	case a.refusal != 0:
		respond(out, &req.requester, wire.Refused{Round: req.Round, Reason: a.refusal, Open: open})
	case a.waiting && req.Round+busyPatience < open && g.overload.isBusy():
		// Silence makes a client try another gateway, without giving up this one.
	case a.waiting && req.size >= wire.ClaimDatagram: // a hedged Claim is only long enough for an Outcome
		respond(out, &req.requester, g.waiting(req.Round))
	}
}

func (g *Gateway) handleUpload(out *outbox, req *request, now time.Time) {
	open := g.Net.RoundAt(now.Add(-req.age))
	var a answer
	switch {
	case req.Round > open:
		a.refusal = wire.Early
	case req.Round < open:
		a.refusal = wire.Late
	case !g.Relay.Latest().Add(-req.age).Before(g.Net.Deadline(open)):
		if later := g.Relay.Now(); g.Net.RoundAt(later.Add(-req.age)) > open {
			// The process has merely been stopped since it read the clock. "Closed" would make a TLS client hang up.
			g.handleUpload(out, req, later)
			return
		}
		a.refusal = wire.Closed // this machine was suspended, and may be past the deadline
	}

	// A repeated upload must not be refused as late, because its first copy may be in the round.
	if req.Round == open || req.Round+1 == open {
		a = g.round(req.Round).upload(req, a.refusal)
	}
	g.sendAnswer(out, req, a, open)
}

func (g *Gateway) handlePoll(out *outbox, req *request, open uint64) {
	frames := g.appendSuccessor(out.scratch(), &req.requester, open, req.requester.ticket.Accepted)

	// Positions plan a round when the one two before it is open.
	soon := open <= req.Round && req.Round <= open+2
	// Only a client whose clock is ahead lacks keys that far ahead, and Waiting would not tell it so.
	ahead := req.Round == open+2 && g.announcement(req.Round) == nil && g.announcement(open) != nil
	switch {
	case (!soon || ahead) && !g.letsIn(req.requester.ticket.Serial, open):
		frames = wire.Append(frames, g.waiting(req.Round)) // a busy gateway reads many Polls after their round
	case !soon || ahead:
		frames = append(frames, g.announcement(open)...) // it shows the client that its clock is wrong
	case !g.letsIn(req.requester.ticket.Serial, req.Round):
		frames = wire.Append(frames, g.waiting(req.Round))
	case g.turnsAway():
		frames = wire.Append(frames, g.waiting(req.Round))
	case g.announcement(req.Round) != nil:
		frames = append(frames, g.announcement(req.Round)...)
	default: // "busy" would stop the client from asking again
		frames = wire.Append(frames, wire.Waiting{Round: req.Round, State: wire.State(g.state.Load())})
	}
	if len(frames) > 0 {
		out.sendWithTicket(&req.requester, frames)
	}
}

// sendAccepted also gives the client all that it needs for the next round. That keeps
// the work out of the time after the deadline, and a client that loses this answer
// sends its upload again anyway.
func (g *Gateway) sendAccepted(out *outbox, to *requester, round uint64) {
	frames := wire.Append(out.scratch(), wire.Accepted{Round: round, AskAfterMillis: millis(g.askAfter(round))})
	frames = g.appendSuccessor(frames, to, round, round)
	if g.letsIn(to.ticket.Serial, round+1) {
		frames = append(frames, g.announcement(round+1)...)
	} else {
		frames = wire.Append(frames, wire.Waiting{Round: round + 1, State: wire.Busy})
	}
	out.sendWithTicket(to, frames)
}

// waiting says "busy" in place of any other state. Those follow from timeouts, which on a busy gateway
// may show only its own delays, and they make clients give up the connections on which they are owed outcomes.
func (g *Gateway) waiting(round uint64) wire.Waiting {
	state := wire.State(g.state.Load())
	if g.overload.isBusy() {
		state = wire.Busy
	}
	return wire.Waiting{Round: round, State: state}
}

func millis(d time.Duration) uint32 { return uint32(max(d, 0).Milliseconds()) }

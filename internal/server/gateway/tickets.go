package gateway

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const (
	// ticketCommits is how many rounds must commit for an unused ticket to lapse. That is too short
	// for a ticket to become an account. A client that claims a reply later makes a handshake first.
	ticketCommits = 24

	// chainLife is how long the tickets that descend from one handshake work. Without it an
	// attacker could borrow addresses once, and keep their prefixes in the draw for ever.
	chainLife = 6 * time.Hour

	// After a revocation every ticket must be replaced by a handshake. 2,000,000 of those take
	// about 2,000 CPU-seconds, so they are spread over renewalPeriods. The old tickets work for
	// graceRounds, so that nobody misses a round: a client hears of it at its next upload.
	renewalPeriods = 2
	graceRounds    = renewalPeriods + 2
)

var (
	errLapsed = errors.New("the ticket has lapsed")
	errStolen = errors.New("the ticket's key is older than a revocation")
)

// checkTicket returns an error if the client must get a new ticket by a handshake first.
func (g *Gateway) checkTicket(r *requester, open uint64) error {
	key := g.keys.find(r.sealedBy)
	switch {
	case key == nil || (key.replacedIn != 0 && open > key.replacedIn+graceRounds):
		return errStolen
	case r.ticket.Issued < g.recentCommits.oldest.Load() && !g.overload.starved():
		// A gateway that is that slow has no time for handshakes, and the client may still be owed an outcome.
		return errLapsed
	case g.Net.Deadline(open).Sub(g.Net.Deadline(r.ticket.Handshake)) > chainLife:
		return errLapsed
	}
	return nil
}

// renewal makes the frame that tells a client when to make that handshake. With round 0, the frame
// is only a warning.
func (g *Gateway) renewal(to *requester, round, open uint64, stolen bool) wire.Refused {
	refusal := wire.Refused{Round: round, Reason: wire.Renew, Open: open}
	if stolen {
		random := binary.BigEndian.Uint32(to.ticket.Serial[:])
		refusal.RetryMillis = random % millis(renewalPeriods*g.Net.Period)
	}
	return refusal
}

// appendSuccessor appends the ticket that follows the one which a request showed.
func (g *Gateway) appendSuccessor(frames []byte, to *requester, open, accepted uint64) []byte {
	// A thief who has opened the old ticket could read the new one's key from this answer.
	if key := g.keys.find(to.sealedBy); key == nil || key.replacedIn != 0 {
		return wire.Append(frames, g.renewal(to, 0, open, true))
	}
	next := to.ticket
	next.Issued = open
	next.Accepted = accepted
	return g.appendTicket(frames, next)
}

// appendTicket appends a Ticket frame with a new key. It appends nothing until a replica
// has supplied a sealing key.
func (g *Gateway) appendTicket(frames []byte, contents ticket.Contents) []byte {
	key := g.keys.sealing.Load()
	if key == nil {
		return frames
	}
	rand.Read(contents.Key[:])
	newest := g.Net.Newest()
	return wire.Append(frames, wire.Ticket{Edition: uint64(newest.Edition), From: newest.From, Key: contents.Key, Ticket: key.Seal(&contents)})
}

// recentCommits holds the latest rounds that are known to have committed. Tickets lapse by these
// and not by the clock, so that a stall does not end in a handshake by every client.
type recentCommits struct {
	oldest atomic.Uint64 // of the last ticketCommits rounds; zero until that many are known

	mu     sync.Mutex
	rounds []uint64 // in order
}

func (c *recentCommits) add(round uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k, known := slices.BinarySearch(c.rounds, round); !known {
		c.rounds = slices.Insert(c.rounds, k, round)
	}
	if len(c.rounds) >= ticketCommits {
		c.rounds = c.rounds[len(c.rounds)-ticketCommits:]
		c.oldest.Store(c.rounds[0])
	}
}

// addFrom adds the latest commits before a round, which a gateway that has restarted did not see.
// A round whose outcome was lost with an earlier ledger does not count, since the position may have been stalled.
func (c *recentCommits) addFrom(list record.Commits, before uint64) {
	for _, round := range slices.Backward(list.Before(before).Rounds) {
		if round <= c.oldest.Load() {
			break
		}
		c.add(round)
	}
}

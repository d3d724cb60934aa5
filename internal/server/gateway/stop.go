package gateway

import (
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
)

// awaitQuietMoment returns when clients can best change gateways: early in a round, once
// they have the last one's outcomes. If the gateway stopped while they upload, some would
// not reach another before the deadline. It waits a period at most, and only for clients.
func (g *Gateway) awaitQuietMoment() {
	early := g.Net.Period / 3
	next := g.Net.RoundAt(g.Relay.Now())
	if g.Relay.Now().After(g.Net.Opens(next).Add(early)) {
		next++
	}
	opens := g.Net.Opens(next)

	busy := func() bool {
		if g.Relay.Now().Before(opens) {
			return g.streams.Len() > 0 || g.timing.last().rows > 0 || g.hasWaiters(next-1)
		}
		return g.hasWaiters(next - 1)
	}
	for g.Relay.Now().Before(opens.Add(early)) && busy() && sleep.For(g.ctx, g.Net.Period/100) {
	}
	if g.streams.Len() > 0 {
		sleep.For(g.ctx, g.Net.Period/30) // closing a connection discards the outcome that is still on its way
	}
}

// hasWaiters reports whether any client has yet to be sent a round's outcome.
func (g *Gateway) hasWaiters(number uint64) bool {
	r := g.round(number)
	select {
	case <-r.done:
		return false
	default:
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.table == nil || r.table.rows.len > 0
}

// followedRounds tells the mirror about the rounds that a gateway follows.
type followedRounds struct{ gateway *Gateway }

func (f followedRounds) Follow(round uint64) { f.gateway.round(round) }

func (f followedRounds) HasWaiters(round uint64) bool { return f.gateway.hasWaiters(round) }

func (f followedRounds) Followed(round uint64) (end relay.Ending, waiting bool) {
	r := f.gateway.knownRound(round)
	if r == nil {
		return end, false
	}
	if seen := r.ending.Load(); seen != nil {
		return *seen, false
	}
	return end, true
}

package rpc

import (
	"context"
	"math/rand/v2"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"
)

// A node is starved if it has so little processor time that it reads each answer seconds late. Timeouts,
// pings, backup calls and handshakes then only add to its work, until no call ends at all. A node that
// knows this says so (SetStarved), and its client then:
//
//   - lets a call that has been sent run to its end, since cancelling it would close its connection;
//   - dials a peer only once in starvedPause, and waits longer for the handshake;
//   - asks one node at a time, even in a Broadcast, and pings none;
//   - pauses for starvedPause before it repeats a call that has failed.
const (
	// starvedPatience limits a dial, and a call whose context has ended.
	starvedPatience = 30 * time.Second
	// starvedHedgeDelay is how long it waits for one node before it asks the next too.
	starvedHedgeDelay = 10 * time.Second
	starvedPause      = 5 * time.Second
)

// SetStarved gives the client a function that says whether its node is starved. It must not block.
func (c *Client) SetStarved(starved func() bool) { c.starved.Store(&starved) }

// Starved reports whether the node is starved now.
func (c *Client) Starved() bool {
	starved := c.starved.Load()
	return starved != nil && (*starved)()
}

func (c *Client) dialTimeout() time.Duration {
	if c.Starved() {
		return starvedPatience
	}
	return idleTimeout
}

// outlast returns the context for a call. It ends with ctx, or starvedPatience later if the call has a
// connection by then and the node is starved.
func (c *Client) outlast(ctx context.Context) (_ context.Context, release func()) {
	if !c.overTCP || c.starved.Load() == nil || ctx.Err() != nil {
		return ctx, func() {}
	}

	var sent atomic.Bool
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		if sent.Load() && c.Starved() {
			time.AfterFunc(starvedPatience, cancel)
		} else {
			cancel()
		}
	})

	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(true) }}
	return httptrace.WithClientTrace(longer, trace), func() {
		stop()
		cancel()
	}
}

// askInTurn is a starved node's Broadcast. It begins with a random node, so that a silent one
// does not delay every request, and a caller with a short timeout succeeds when it tries again.
func (c *Client) askInTurn(ctx context.Context, h Hedge) ([]Answer, error) {
	first := rand.N(max(len(h.Calls), 1))
	h.Calls = slices.Concat(h.Calls[first:], h.Calls[:first])
	h.Eager = true

	answers, err := c.Hedge(ctx, h)
	for k := range answers {
		answers[k].Index = (answers[k].Index + first) % len(h.Calls)
	}
	return answers, err
}

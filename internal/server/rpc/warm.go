package rpc

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
)

// Warm keeps a call's dedicated connection open, by a ping. If that takes a new connection, Warm also
// makes the call, which should have a long answer. TCP then finishes its slow start now, and not
// during a transfer that a round is waiting for. A failure only leaves the connection cold.
func (c *Client) Warm(ctx context.Context, call Call) {
	var isNew atomic.Bool
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(conn httptrace.GotConnInfo) { isNew.Store(!conn.Reused) },
	})
	if c.ping(traced, call.To, call.Dedicated) != nil || !isNew.Load() {
		return
	}

	// Transfers that shared this machine's link would each learn only a part of its speed.
	select {
	case c.warming <- struct{}{}:
		c.Do(ctx, call)
		<-c.warming
	case <-ctx.Done():
	}
}

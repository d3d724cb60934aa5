package rpc

import "context"

// Warm prepares the connection of a call, which should have a long answer. It makes the call once on
// each connection. TCP then finishes its slow start now, and not during a transfer that a round is waiting
// for. At other times it only pings, which shows whether the connection has died. A failure leaves the connection cold.
func (c *Client) Warm(ctx context.Context, call Call) {
	c.Do(ctx, Call{To: call.To, Path: PingPath, Bulk: call.Bulk})
	if c.isStriped(call) {
		for stripe := 1; stripe < stripes; stripe++ {
			go c.send(ctx, route{call.To, true, stripe}, Call{Path: PingPath}.framed(false))
		}
	}
	if c.pool == nil {
		return
	}
	conn, _, err := c.pool.link(route{to: call.To, bulk: call.Bulk}).await(ctx)
	if err != nil || conn.warmed.Load() {
		return
	}

	// Transfers that shared this machine's link would each learn only a part of its speed.
	select {
	case c.warming <- struct{}{}:
		if !conn.warmed.Swap(true) {
			c.Do(ctx, call)
		}
		<-c.warming
	case <-ctx.Done():
	}
}

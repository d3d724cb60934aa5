package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// When a peer is slow, hundreds of hedged requests may want to probe it at once. Each ping that waits
// needs a connection to itself, and so many handshakes would keep the peer slow. So probes share their pings.

// shareProbeFor is how long after a ping was sent other probes still wait for its answer. An older
// ping may have been lost, and the peer may have returned since.
const shareProbeFor = redialInterval

// A probeTarget is a node, and a Call.Dedicated.
type probeTarget struct {
	to        netconf.ID
	dedicated string
}

// A sharedPing's other fields are set before done is closed.
type sharedPing struct {
	sent time.Time
	done chan struct{}

	err       error
	inTime    bool
	abandoned bool // it failed after its sender's context had ended, which says nothing about the peer
}

// probe returns nil once a call's node has answered a ping in time. It pings on the call's own
// connection, which is then open when the call is made, unless other calls shared the ping.
func (c *Client) probe(ctx context.Context, call Call) error {
	for ctx.Err() == nil {
		ping := c.sharePing(ctx, probeTarget{call.To, call.Dedicated})
		select {
		case <-ping.done:
		case <-ctx.Done():
			return ctx.Err()
		}

		if ping.abandoned {
			continue
		}
		if ping.err != nil || ping.inTime || c.Starved() {
			return ping.err
		}
	}
	return ctx.Err()
}

// sharePing returns a recent ping that is still unanswered, or else sends one and waits for its end.
func (c *Client) sharePing(ctx context.Context, target probeTarget) *sharedPing {
	c.mu.Lock()
	if recent := c.probes[target]; recent != nil && time.Since(recent.sent) < shareProbeFor {
		c.mu.Unlock()
		return recent
	}
	ping := &sharedPing{sent: time.Now(), done: make(chan struct{})}
	c.probes[target] = ping
	c.mu.Unlock()

	deadline := ping.sent.Add(minPingTimeout + c.detector.allowance(target.to))
	err := c.pingToTheEnd(ctx, target.to, target.dedicated)
	if !errors.Is(err, ErrImpaired) { // it may be wrong about that, or have the answer already
		ping.err = err
	}
	ping.inTime = time.Now().Before(deadline)
	ping.abandoned = ping.err != nil && ctx.Err() != nil

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.probes[target] == ping {
		delete(c.probes, target)
	}
	close(ping.done)
	return ping
}

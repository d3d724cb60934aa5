package rpc

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// PingPath is answered with no content by every Mux, to any authenticated caller.
//
// Heartbeats prove only that a peer can send. Behind a one-way partition it would send
// them for ever, on calls that it cannot finish. So while a call gets only heartbeats,
// the client pings the peer, and suspects it if a ping goes unanswered for suspectAfter.
const PingPath = "/echo"

const pingInterval = 2 * heartbeatInterval

// peerHealth is what calls have shown about one node.
type peerHealth struct {
	suspected time.Time // when a call last found it silent; zero if it has sent anything since
	reached   time.Time // when the latest call that it is known to have received was sent
	pinged    time.Time // when the first ping since then was sent
	pinging   bool
	watched   time.Time // when Watch sent the first ping that is still unanswered
}

func (c *Client) withHealth(id netconf.ID, f func(*peerHealth)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.peers[id]
	f(&p)
	c.peers[id] = p
}

func (c *Client) markSuspected(id netconf.ID) {
	c.withHealth(id, func(p *peerHealth) { p.suspected = time.Now() })
}

// Watch pings a node until ctx ends. If the node falls silent, a later call to it
// need not wait the whole of suspectAfter itself.
func (c *Client) Watch(ctx context.Context, id netconf.ID) {
	defer c.withHealth(id, func(p *peerHealth) { p.watched = time.Time{} })
	for ctx.Err() == nil {
		next := time.After(heartbeatInterval)
		c.withHealth(id, func(p *peerHealth) {
			if p.watched.IsZero() {
				p.watched = time.Now()
			}
		})
		c.Do(ctx, Call{To: id, Path: PingPath})
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}

// timeToSuspect is how long a new call waits for a sign of life.
func (c *Client) timeToSuspect(id netconf.ID) time.Duration {
	left := suspectAfter
	c.withHealth(id, func(p *peerHealth) {
		if !p.watched.IsZero() {
			left -= time.Since(p.watched)
		}
	})
	return max(left, 0)
}

// recentlySuspected saves each stage of a round from waiting for the same dead node.
func (c *Client) recentlySuspected(id netconf.ID) (suspected bool) {
	c.withHealth(id, func(p *peerHealth) { suspected = time.Since(p.suspected) < idleTimeout })
	return suspected
}

// noteActivity records a sign of life on a call that was sent at the given time. It
// reports a one-way partition: the node has left a ping unanswered for too long.
func (c *Client) noteActivity(ctx context.Context, id netconf.ID, sent time.Time, heartbeat bool) (oneWay bool) {
	c.withHealth(id, func(p *peerHealth) {
		p.watched = time.Time{}
		if sent.After(p.reached) {
			p.reached = sent
		}
		if !p.reached.Before(p.pinged) {
			p.pinged = time.Time{}
		}

		oneWay = !p.pinged.IsZero() && time.Since(p.pinged) > suspectAfter
		p.suspected = time.Time{}
		if oneWay {
			p.suspected = time.Now()
		}

		if heartbeat && !p.pinging && time.Since(p.reached) > pingInterval {
			p.pinging = true
			if p.pinged.IsZero() {
				p.pinged = time.Now()
			}
			go c.ping(ctx, id)
		}
	})
	return oneWay
}

// ping is cancelled with the call that caused it. That is not held against the node.
func (c *Client) ping(ctx context.Context, id netconf.ID) {
	c.Do(ctx, Call{To: id, Path: PingPath})
	c.withHealth(id, func(p *peerHealth) {
		p.pinging = false
		if ctx.Err() != nil && time.Since(p.pinged) <= suspectAfter {
			p.pinged = time.Time{}
		}
	})
}

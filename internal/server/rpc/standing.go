package rpc

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A beat shows that a node can speak, not that it can hear, and a deaf one would
// beat for ever over calls that it cannot finish. So while a node only beats, it
// is asked for an echo now and then.
const (
	echoPath  = "/echo"
	echoEvery = 2 * beat
)

// A standing is what calls have shown about one node.
type standing struct {
	silent  time.Time // when a call last found it silent; zero if it has spoken since
	reached time.Time // when the latest call that it is known to have heard was sent
	asked   time.Time // the first echo asked for since then
	asking  bool
	watched time.Time // when Watch sent the first echo that is still unanswered
}

func (c *Client) change(id netconf.ID, f func(*standing)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.peers[id]
	f(&p)
	c.peers[id] = p
}

func (c *Client) fellSilent(id netconf.ID) { c.change(id, func(p *standing) { p.silent = time.Now() }) }

// Watch keeps asking a node for echoes until ctx ends. If it falls silent, a call
// that is made later need not wait out the whole silence itself.
func (c *Client) Watch(ctx context.Context, id netconf.ID) {
	defer c.change(id, func(p *standing) { p.watched = time.Time{} })
	for ctx.Err() == nil {
		next := time.After(beat)
		c.change(id, func(p *standing) {
			if p.watched.IsZero() {
				p.watched = time.Now()
			}
		})
		c.Do(ctx, Call{To: id, Path: echoPath})
		select {
		case <-next:
		case <-ctx.Done():
		}
	}
}

// allowance is how long a new call waits for a sign of life.
func (c *Client) allowance(id netconf.ID) (left time.Duration) {
	c.change(id, func(p *standing) {
		if left = silence; !p.watched.IsZero() {
			left -= time.Since(p.watched)
		}
	})
	return max(left, 0)
}

// wasSilent spares each stage of a round from waiting out the same dead node.
func (c *Client) wasSilent(id netconf.ID) (was bool) {
	c.change(id, func(p *standing) { was = time.Since(p.silent) < giveUp })
	return was
}

// deaf takes a sign of life, on a call that was sent at the given time, and
// reports whether the node has left an echo unanswered for too long.
func (c *Client) deaf(ctx context.Context, id netconf.ID, sent time.Time, onlyBeat bool) (deaf bool) {
	c.change(id, func(p *standing) {
		p.watched = time.Time{}
		if sent.After(p.reached) {
			p.reached = sent
		}
		if !p.reached.Before(p.asked) {
			p.asked = time.Time{}
		}
		if deaf = !p.asked.IsZero() && time.Since(p.asked) > silence; deaf {
			p.silent = time.Now()
		} else {
			p.silent = time.Time{}
		}
		if onlyBeat && !p.asking && time.Since(p.reached) > echoEvery {
			if p.asking = true; p.asked.IsZero() {
				p.asked = time.Now()
			}
			go c.echo(ctx, id)
		}
	})
	return deaf
}

// echo ends with the call that prompted it, which says nothing of the node.
func (c *Client) echo(ctx context.Context, id netconf.ID) {
	c.Do(ctx, Call{To: id, Path: echoPath})
	c.change(id, func(p *standing) {
		if p.asking = false; ctx.Err() != nil && time.Since(p.asked) <= silence {
			p.asked = time.Time{}
		}
	})
}

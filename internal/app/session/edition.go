package session

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// moveRounds is over how many rounds clients leave a drained gateway, or fill a new one.
const moveRounds = 4

// A editionReceiver takes up the descriptions that one connection brings. It never
// answers, not even a bad one by hanging up: any answer would tell the gateway
// which edition the client has.
type editionReceiver struct {
	slices []byte
	deaf   bool // the gateway has sent a bad one, and gets no more work out of us
}

func (w *editionReceiver) take(n *netconf.Network, f wire.Edition) {
	if w.deaf || f.Number <= uint64(n.Newest().Edition) {
		w.slices = nil
		return
	}
	w.slices = append(w.slices, f.Slice[:]...)
	if f.Left > 0 && len(w.slices) < wire.MaxSlices*wire.SliceSize {
		return
	}
	if text, err := wire.Unpack(w.slices); err == nil {
		n.Adopt(text) // an error shows below
	}
	w.slices, w.deaf = nil, uint64(n.Newest().Edition) < f.Number
}

// follow brings the gateways up to the edition in force. It moves home so that all
// clients together stay evenly spread, and as few as possible move.
func (r *retry) follow(e *netconf.Edition) (moved bool) {
	if r.edition != nil && r.edition.Edition == e.Edition {
		return false
	}
	was := r.gateways
	r.edition, r.gateways = e, e.Nodes(1, netconf.Gateway)
	if short := len(was) - len(r.gateways); short > 0 {
		r.gateways = slices.Concat(r.gateways, make([]netconf.Node, short))
	}
	kept := func(g int) bool { return g < len(was) && was[g] == r.gateways[g] && was[g].Serves() }
	if g := anyOf(e.Serving(1, netconf.Gateway)); len(was) > 0 && (!kept(g) || !kept(r.home)) {
		r.home, r.homeFailures, r.homeAt = g, 0, time.Time{}
		return true
	}
	return false
}

func anyOf(gateways []netconf.ID) int { return gateways[rand.N(len(gateways))].Index }

// barred keeps new connections from a drained gateway, until so many attempts have
// failed that it may be the only one left of those that we know.
func (r *retry) barred(gateway int) bool {
	g := r.gateways[gateway]
	return g.Address == "" || g.Drained && r.strikes < 3
}

// move ends a link in one of the next few rounds, at a moment of its own drawing
// between the outcome and the next message's composing. It waits a few rounds more
// for one with nothing outstanding, and then leaves the outcome to a claim.
func (c *Session) move(l *link, rounds, patience int) {
	n := c.cfg.Net
	at := n.Opens(n.RoundAt(time.Now())).Add(n.Period/4 + rand.N(n.Period/20))
	if at.Before(time.Now()) {
		rounds = max(rounds, 1)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link != l {
		return
	}
	l.moving = time.AfterFunc(time.Until(at.Add(time.Duration(rounds)*n.Period)), func() {
		if patience > 0 && c.busy(l, time.Now().Add(-n.Period/20)) {
			c.move(l, 1, patience-1)
		} else {
			c.leave(l, errFailBack)
		}
	})
}

// busy reports whether an outcome is outstanding, or came after the given time.
func (c *Session) busy(l *link, since time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return l.heard.After(since) || slices.ContainsFunc(c.requests, func(e *request) bool { return e.outcome == nil })
}

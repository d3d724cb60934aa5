package rpc

import (
	"maps"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const (
	// minBypassed is the budget in a small group.
	minBypassed = 4
	// overdraftInterval is how often one more node may be bypassed once the budget is spent. So
	// the budget can delay a request, but never stop it.
	overdraftInterval = 500 * time.Millisecond
)

// A budget limits a node's hedging. To bypass a peer is to ask a backup while the call to that peer is
// still open. Half of a group may be bypassed at once, which is more than a lost zone. If more seem slow,
// the likely cause is overload, here or everywhere, and backups would add to it.
//
// It counts peers and not calls, because one dead peer may be the first choice of every call.
// The zero value is ready, and safe for concurrent use.
type budget struct {
	mu     sync.Mutex
	groups map[Group]*groupBudget
}

type groupBudget struct {
	firstChoices map[netconf.ID]bool
	size         int                      // the group has at least this many nodes
	bypassed     map[netconf.ID]time.Time // when each was last bypassed
	lastAdded    time.Time
}

// bypassLimit is the budget for a group of the given size.
func bypassLimit(size int) int { return max(minBypassed, (size+1)/2) }

// The caller of groupOf holds b.mu.
func (b *budget) groupOf(id netconf.ID) *groupBudget {
	group := Group{id.Position, id.Role}
	if b.groups == nil {
		b.groups = map[Group]*groupBudget{}
	}
	if b.groups[group] == nil {
		b.groups[group] = &groupBudget{firstChoices: map[netconf.ID]bool{}, bypassed: map[netconf.ID]time.Time{}}
	}
	return b.groups[group]
}

// note learns the size of a group from the calls of a hedged request.
func (b *budget) note(calls []Call) {
	b.mu.Lock()
	defer b.mu.Unlock()
	g := b.groupOf(calls[0].To)
	g.firstChoices[calls[0].To] = true
	g.size = max(g.size, len(calls), len(g.firstChoices))
}

// bypass reports whether a peer may be bypassed now. If so, the peer counts for the next idleTimeout.
func (b *budget) bypass(id netconf.ID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	g := b.groupOf(id)
	now := time.Now()

	if now.Sub(g.bypassed[id]) > idleTimeout {
		maps.DeleteFunc(g.bypassed, func(_ netconf.ID, last time.Time) bool { return now.Sub(last) > idleTimeout })
		if len(g.bypassed) >= bypassLimit(g.size) && now.Sub(g.lastAdded) < overdraftInterval {
			return false
		}
		g.lastAdded = now
	}
	g.bypassed[id] = now
	return true
}

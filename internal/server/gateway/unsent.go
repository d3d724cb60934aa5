package gateway

import (
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// A gateway that has no pace would give its machine a round's outcomes at once. A narrow link drops most of them, and
// the Answers of the next round too. Each of those clients then asks other gateways, which costs the links several
// times as much. So responses in bulk wait while the machine has yet to send the earlier ones.

const (
	// maxUnsent is in bytes of the kernel's memory. It is about 150 outcomes.
	maxUnsent = 128 << 10
	// maxUnsentWait is the longest wait for one batch. The answers to a flood could otherwise stop the outcomes.
	maxUnsentWait = 100 * time.Millisecond
)

// A bufferingSocket is a Socket that knows how many bytes it has written which have not left the machine.
type bufferingSocket interface{ Unsent() int }

func (g *Gateway) unsent() (total int) {
	for _, socket := range g.Sockets {
		if s, ok := socket.(bufferingSocket); ok {
			total += s.Unsent()
		}
	}
	return total
}

// awaitLink returns when the machine has room for another batch of datagrams.
func (g *Gateway) awaitLink() {
	began := time.Now()
	for g.unsent() > maxUnsent && time.Since(began) < maxUnsentWait && sleep.For(g.ctx, time.Millisecond) {
	}
}

// linkIsNeeded reports whether a round's less urgent outcomes would compete with the next round's uploads. That is so if
// the urgent ones, for which it waits, are still leaving the machine a third of a period after the deadline.
func (g *Gateway) linkIsNeeded(round uint64) bool {
	if g.Datagrams > 0 {
		return false
	}
	for g.hurrying.Load() > 0 && sleep.For(g.ctx, paceInterval) {
	}
	return g.unsent() > maxUnsent/4 && g.Relay.Now().Sub(g.Net.Deadline(round)) > g.Net.Period/3
}

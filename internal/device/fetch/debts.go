package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// forgiveness is how many seconds must pass for one second of debt to be forgiven.
const forgiveness = 20

// debts is a leaky bucket for each gateway, which measures how far it has put a reader behind. A
// gateway's debt is the time that the reader has spent on it, less one period for each board that it
// has supplied. So a gateway that keeps up has none, however large the boards are.
//
// Given a choice, a reader asks the gateway with the least debt. A stolen gateway can then waste only
// as much time as the honest ones do, and a twentieth of the reader's time besides.
type debts struct {
	tolerated time.Duration // a debt up to this counts as none
	limit     time.Duration

	mu       sync.Mutex
	forgiven map[netconf.ID]time.Time // when each debt will be zero
}

// of returns a gateway's debt. The caller holds d.mu.
func (d *debts) of(gateway netconf.ID, now time.Time) time.Duration {
	return max(0, d.forgiven[gateway].Sub(now)/forgiveness)
}

// add changes the debts. An amount may be negative, but a gateway cannot save up credit.
func (d *debts) add(amounts map[netconf.ID]time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	for gateway, amount := range amounts {
		debt := min(d.of(gateway, now)+amount, d.limit)
		d.forgiven[gateway] = now.Add(max(0, debt) * forgiveness)
	}
}

// least returns those of the gateways that would have the least debt if pending were added.
func (d *debts) least(gateways []netconf.ID, pending map[netconf.ID]time.Duration) []netconf.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	debt := func(gateway netconf.ID) time.Duration { return max(d.of(gateway, now)+pending[gateway], d.tolerated) }

	lowest := debt(gateways[0])
	for _, gateway := range gateways {
		lowest = min(lowest, debt(gateway))
	}
	return slices.DeleteFunc(slices.Clone(gateways), func(gateway netconf.ID) bool { return debt(gateway) > lowest })
}

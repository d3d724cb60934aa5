// Package sizing has the one rule for how many machines a network needs. Its figures are for machines of four cores
// with AVX-512 IFMA and a link of 1 Gbit/s, and come from the runs in docs/performance.md. See journal/sizing.md.
package sizing

import (
	"fmt"
	"math"
	"time"

	"github.com/harborline/deaddrop/internal/ops/layout"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// The machine and the period for which the rule is stated.
const (
	Cores    = 4
	MemoryGB = 8
	LinkMbit = 1000
	Period   = 30 * time.Second
)

// What one machine carries in a round that may take half of the Period, while a zone is lost.
const (
	steadyClients   = 167_000 // at position 1, which also has the gateways
	visitingClients = 133_000 // the same, if each arrival also takes a handshake
	mixedOnions     = 280_000 // at the other positions
)

// The runs behind those figures had this much noise, and no more machines in a position than this.
const (
	measuredNoise    = 300_000
	measuredMachines = 30
)

// headroom is the capacity for each client, since clients spread unevenly over the gateways.
const headroom = 1.25

// working is how many machines of a position must be up for so many clients, of which one machine of position 1 carries each.
func working(position, clients, each, noise int, period time.Duration) int {
	machines := float64(clients)/float64(each) + float64(max(0, noise-measuredNoise))/mixedOnions
	if position > 1 {
		machines = float64(clients+(position-1)*noise) / mixedOnions
	}
	return int(math.Ceil(machines * Period.Seconds() / period.Seconds()))
}

// Shortfall says if a position has too few workers for steady clients that fill the capacity, once a zone or a machine
// has failed. It assumes that each worker has a machine of the usual size, so the result is only advice.
func Shortfall(d netconf.Configuration, position int) error {
	clients := int(float64(d.Capacity) / headroom)
	need := working(position, clients, steadyClients, d.Noise, d.Period)
	if left := layout.Of(position, d.Positions[position-1]).WorkersAfterALoss(); left < need && need > 1 {
		return fmt.Errorf("position %d has %d workers left if a zone or a machine fails, and its capacity needs %d of %d cores", position, left, need, Cores)
	}
	return nil
}

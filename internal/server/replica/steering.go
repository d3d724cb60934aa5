package replica

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// The gateways on a slow machine send their clients away (gateway/slow.go). That costs far more than moving a worker's
// shard: those on TLS dial twice, and for some rounds the other gateways call one more log each. And on busy hosts,
// most findings do not last for two probes. So it takes more evidence; see journal/steering-and-noise.md.

// lastingProbes in a row must find a machine slow, unless it is plainly so, and the only one.
const lastingProbes = 4

// lagOf returns a worker's excess, and whether it is plain. The probe gives way to a machine's other work, so the cores'
// time multiplies with any hiccup. It is plain only if it shows that they have nothing left.
func lagOf(t times, y yardstick, period time.Duration) (lag time.Duration, plain bool) {
	onlyLink := times{cores: t.cores}.excess(y.usual, y.slow) == 0
	return t.excess(y.usual, y.slow), onlyLink || t.cores > period/2
}

// shunnedMachines returns the indexes of the workers whose machines should have no clients, the slowest first.
func shunnedMachines(now verdict, earlier []verdict) (workers []int) {
	recent := append([]verdict{now}, earlier[:min(len(earlier), lastingProbes)]...)
	for _, r := range now.ratings {
		if !slices.Contains(now.leftOut, r.worker.Index) {
			continue
		}
		already := len(earlier) > 0 && slices.Contains(earlier[0].shunned, r.worker.Index)
		if already || standsOut(r, recent) || hasLasted(r.worker, recent) {
			workers = append(workers, r.worker.Index)
		}
	}
	return append(workers, now.choked...)
}

// standsOut reports whether a worker is plainly slow, and no other that kept its clients has lately lagged half as much.
func standsOut(r rating, recent []verdict) bool {
	for _, v := range recent {
		for _, other := range v.ratings {
			if other.worker != r.worker && 2*other.lag >= r.lag && !slices.Contains(v.shunned, other.worker.Index) {
				return false
			}
		}
	}
	return r.plain
}

func hasLasted(worker netconf.ID, recent []verdict) bool {
	inRow := 0
	for _, v := range recent {
		if !slices.ContainsFunc(v.ratings, func(r rating) bool { return r.worker == worker && r.lag > 0 }) {
			break
		}
		inRow++
	}
	return inRow >= lastingProbes
}

// slowGateways returns the gateways that should send their clients away: those on the machines of some workers that are too
// slow, the slowest first. Enough gateways remain for the capacity, without counting those that may be of no use to clients.
func slowGateways(e *netconf.Edition, slow, useless []int) (gateways []int) {
	serving := e.Serving(1, netconf.Gateway)
	useful := slices.DeleteFunc(slices.Clone(serving), func(id netconf.ID) bool { return slices.Contains(useless, id.Index) })
	for _, worker := range slow {
		for _, gateway := range serving {
			if beside, ok := e.WorkerBeside(gateway); !ok || beside.Index != worker || slices.Contains(gateways, gateway.Index) {
				continue
			}
			others := slices.DeleteFunc(slices.Clone(useful), func(id netconf.ID) bool { return id == gateway })
			if len(others) >= max(2, e.Positions[0].GatewaysNeeded()) {
				useful = others
				gateways = append(gateways, gateway.Index)
			}
		}
	}
	return gateways
}

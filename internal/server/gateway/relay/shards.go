package relay

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A Picker chooses the shards that a gateway's clients name in one round. It is safe for concurrent use.
type Picker struct {
	homes   *netconf.Homes
	gateway int
	absent  []int
}

// Pick returns a client's shard, given a uniformly random number.
func (p Picker) Pick(random uint64) uint16 { return p.homes.Pick(p.gateway, p.absent, random) }

// Picker takes a lock, so call it once for a batch of clients. The round must be one whose keys are known.
func (r *Relay) Picker(round uint64) Picker {
	edition := r.net.At(round)
	r.mu.Lock()
	defer r.mu.Unlock()
	homes := &r.homes[round%2]
	if *homes == nil || (*homes).Edition != edition {
		*homes = edition.Homes()
	}
	latest := max(r.intakes[0].round, r.intakes[1].round)
	return Picker{*homes, r.self.Index, r.intakes[latest%2].uncovered}
}

// uncovered lists the gateways whose home shards would be idle in a round, unless others named them. It leaves
// out a gateway whose workers have failed with it: their shards have gone to workers that have clients of their own.
func (r *Relay) uncovered(intake openIntake) []int {
	if len(intake.Absent) == 0 {
		return nil
	}
	edition := r.net.At(intake.round)
	homes := edition.Homes()
	workers := edition.Serving(1, netconf.Worker)
	hasMoved := func(shard uint16) bool {
		return int(shard) >= intake.Shards() || intake.Logs[shard][0].Worker != workers[int(shard)%len(workers)].Index
	}
	return slices.DeleteFunc(slices.Clone(intake.Absent), func(gateway int) bool { return slices.ContainsFunc(homes.Of(gateway), hasMoved) })
}

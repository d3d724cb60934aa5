package relay

import (
	"maps"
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

// IsSlow reports whether this gateway is to send its clients away, by the latest intake record. That must be of the open round or the next.
func (r *Relay) IsSlow(open uint64) bool {
	latest := r.intake(r.latestIntake())
	return latest.round >= open && slices.Contains(latest.Slow, r.self.Index)
}

// lacking lists the gateways that lack their clients in a round. Those that a slow one sent away take some rounds to return.
func (r *Relay) lacking(intake openIntake) []int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, gateway := range intake.Slow {
		r.lastSlow[gateway] = max(r.lastSlow[gateway], intake.round)
	}
	maps.DeleteFunc(r.lastSlow, func(_ int, round uint64) bool { return round+netconf.SettleRounds < intake.round })
	return slices.AppendSeq(slices.Clone(intake.Absent), maps.Keys(r.lastSlow))
}

// uncovered lists the gateways whose home shards would be idle in a round, unless others named them. It leaves out a gateway
// whose workers have failed with it, unless spares took their place: those shards have gone to workers that have one of their own.
func (r *Relay) uncovered(intake openIntake) []int {
	lacking := r.lacking(intake)
	if len(lacking) == 0 {
		return nil
	}
	edition := r.net.At(intake.round)
	homes := edition.Homes()
	workers := edition.Serving(1, netconf.Worker)
	shardsOf := map[int]int{}
	for _, log := range intake.Logs[:intake.Shards()] {
		shardsOf[log[0].Worker]++
	}

	burdensHeir := func(shard uint16) bool {
		if int(shard) >= intake.Shards() {
			return true
		}
		worker := intake.Logs[shard][0].Worker
		return worker != workers[int(shard)%len(workers)].Index && shardsOf[worker] > 1
	}
	return slices.DeleteFunc(lacking, func(gateway int) bool { return slices.ContainsFunc(homes.Of(gateway), burdensHeir) })
}

package netconf

import "slices"

// GatewayQuota is how many uploads a gateway admits as they arrive, in each round. The
// quotas add up to the capacity even when the gateways of one zone have failed.
func (e *Edition) GatewayQuota() int {
	needed := e.Positions[0].GatewaysNeeded()
	return (e.Capacity + needed - 1) / needed
}

// GatewaysNeeded is how many gateways' quotas add up to the capacity: those that serve outside the
// largest zone. It is at least a third of them, because a flood fills the quotas of all.
func (p Position) GatewaysNeeded() int {
	total, largest := 0, 1
	inZone := map[string]int{}
	for _, node := range p.Gateways {
		if !node.Serves() {
			continue
		}
		total++
		if node.Zone != "" {
			inZone[node.Zone]++
			largest = max(largest, inZone[node.Zone])
		}
	}
	return max(total-largest, (total+2)/3)
}

// SettleRounds is how long TLS clients may take to spread over new gateways. They begin to move within
// half as many rounds.
const SettleRounds = 8

// ConnectionQuota is how many uploads a gateway admits from TLS connections that were open before a round.
// That is normally one quota. But an edition that more than doubles the gateways shrinks the quota before
// those clients have moved. So in its first rounds the new gateways lend part of theirs to the old ones, whose
// connections then fit in this quota and the one for arrivals. The sum does not grow, so MaxUploads holds.
func (n *Network) ConnectionQuota(round uint64, gateway int) int {
	e := n.At(round)
	quota := e.GatewayQuota()
	if round < e.From || round >= e.From+SettleRounds {
		return quota
	}

	before := n.At(max(e.From, 1) - 1)
	earlier := before.Nodes(1, Gateway)
	var old, added []int
	for i, node := range e.Nodes(1, Gateway) {
		switch {
		case node.Address == "":
		case i < len(earlier) && earlier[i].Serves() && earlier[i].Address == node.Address:
			old = append(old, i)
		default:
			added = append(added, i)
		}
	}
	if len(old) == 0 || len(added) == 0 {
		return quota
	}

	served := len(before.Serving(1, Gateway))
	clients := (min(before.Capacity, e.Capacity) + served - 1) / served
	borrowed := min(max(clients-2*quota, 0), quota*len(added)/len(old))
	if slices.Contains(old, gateway) {
		return quota + borrowed
	}
	return quota - (borrowed*len(old)+len(added)-1)/len(added)
}

// MaxUploads is the most that the gateways together admit to a flooded round. Each admits
// a quota on arrival, a quota by a draw, and a quota from TLS connections that were open
// before the round. A drained gateway does too, since its clients leave it gradually.
func (e *Edition) MaxUploads() int { return 3 * e.GatewayQuota() * e.listedGateways() }

func (e *Edition) listedGateways() (gateways int) {
	for _, node := range e.Nodes(1, Gateway) {
		if node.Address != "" {
			gateways++
		}
	}
	return gateways
}

// shardSlack is added to each of ShardQuotas, for the chance variation of small numbers.
const shardSlack = 32

// ShardQuotas returns, for each shard, the most uploads that name it which a gateway may admit to a round.
// The gateway's three quotas still limit their sum.
//
// Those quotas are divided twice: among its home shards, and evenly among all shards. The second part is
// for the clients of other gateways that have failed. So wherever a flood is aimed, a shard gets at most twice its
// even part of MaxUploads, which two of its logs can hold (LogLimit).
func (n *Network) ShardQuotas(round uint64, gateway int) []int {
	e := n.At(round)
	shards := e.Positions[0].Shards
	units := make([]int, shards)
	for _, shard := range e.Homes().units[gateway] {
		units[shard]++
	}

	all := 2*e.GatewayQuota() + n.ConnectionQuota(round, gateway)
	quotas := make([]int, shards)
	for shard := range quotas {
		quotas[shard] = min(all, (3*e.GatewayQuota()*units[shard]+all)/shards+shardSlack)
	}
	return quotas
}

package netconf

import (
	"slices"
	"strings"
)

// Homes says which shards of position 1 each gateway has its clients name. Those are its home shards.
//
// It is a greedy solution of the transportation problem: each serving gateway supplies as many
// units as there are shards, and each shard takes as many as there are gateways. So the shards are even
// if the gateways are. Units stay on their machine if they can, and otherwise in their zone. With a gateway and a
// worker on each machine, a gateway has one home shard. In any layout, there are fewer pairs than gateways and shards.
type Homes struct {
	Edition *Edition
	serving []ID
	units   map[int][]uint16 // by a gateway's index: the shard of each of its units
}

// Homes takes time in proportion to gateways times shards, so callers keep the result.
func (e *Edition) Homes() *Homes {
	h := &Homes{Edition: e, serving: e.Serving(1, Gateway), units: map[int][]uint16{}}
	workers := e.Serving(1, Worker)
	owners := make([]place, e.Positions[0].Shards) // as in Pairs
	for shard := range owners {
		owners[shard] = e.place(workers[shard%len(workers)])
	}

	room := slices.Repeat([]int{len(h.serving)}, len(owners))
	for limit := range elsewhere + 1 {
		for _, id := range h.serving {
			gateway := e.place(id)
			for shard, owner := range owners {
				if n := min(room[shard], len(owners)-len(h.units[id.Index])); n > 0 && gateway.distance(owner) <= limit {
					h.units[id.Index] = append(h.units[id.Index], slices.Repeat([]uint16{uint16(shard)}, n)...)
					room[shard] -= n
				}
			}
		}
	}
	return h
}

// Pick returns the shard that a gateway has a client name, given a uniformly random number.
//
// absent lists the gateways that lack their clients. The others have taken those over, and so each names an absent gateway's
// home shards for an equal part of its clients. An absent or drained gateway names all shards, so that they stay even however many clients it has.
func (h *Homes) Pick(gateway int, absent []int, random uint64) uint16 {
	other := h.serving[uint32(random)%uint32(len(h.serving))].Index
	if h.units[gateway] == nil || slices.Contains(absent, gateway) || slices.Contains(absent, other) {
		gateway = other
	}
	units := h.units[gateway]
	return units[(random>>32)%uint64(len(units))]
}

// Of lists a gateway's home shards.
func (h *Homes) Of(gateway int) []uint16 { return slices.Compact(slices.Clone(h.units[gateway])) }

// Nearest sorts some workers of position 1 by their distance from a gateway: its machine first, then its zone.
func (e *Edition) Nearest(gateway ID, workers []ID) []ID {
	from := e.place(gateway)
	sorted := slices.Clone(workers)
	slices.SortStableFunc(sorted, func(a, b ID) int { return from.distance(e.place(a)) - from.distance(e.place(b)) })
	return sorted
}

// WorkerBeside returns the serving worker that shares a gateway's machine, if one does.
func (e *Edition) WorkerBeside(gateway ID) (ID, bool) {
	worker := e.Nearest(gateway, e.Serving(1, Worker))[0]
	return worker, e.place(gateway).distance(e.place(worker)) <= sameHost
}

// BackupGateway is where the clients of a gateway send their hedged claims. It is in another zone if there is
// one, and a greater nth gives another choice. With a gateway and a worker on each machine, the first
// choice is beside the second copy of their replies. If clients chose at random, every gateway would call every shard.
func (n *Network) BackupGateway(e *Edition, gateway, nth int) int {
	ring := n.gateways.Load()
	if ring == nil || ring.edition != e {
		serving := e.Serving(1, Gateway)
		ring = &gatewayRing{e, serving, e.newZoneRing(serving)}
		n.gateways.Store(ring)
	}

	id := ID{1, Gateway, gateway}
	if !slices.Contains(ring.serving, id) {
		return ring.serving[(gateway+nth)%len(ring.serving)].Index
	}
	return ring.backup(id, nth).Index
}

// A gatewayRing is kept for the edition that was last asked about. A load generator's clients all ask within a
// second, and making a ring for each would cost more than their uploads do.
type gatewayRing struct {
	edition *Edition
	serving []ID
	zoneRing
}

// A place is where the edition says that a node is. All of it is empty for a node that is not listed.
type place struct {
	host, zone string
	index      int
}

// The distances between places.
const (
	twin = iota // the same host and index; a test network has all its nodes on one host
	sameHost
	sameZone
	elsewhere
)

func (e *Edition) place(id ID) place {
	nodes := e.Nodes(id.Position, id.Role)
	if id.Index < 0 || id.Index >= len(nodes) {
		return place{}
	}
	address := nodes[id.Index].Address
	host := address[:max(strings.LastIndexByte(address, ':'), 0)]
	return place{host, nodes[id.Index].Zone, id.Index}
}

func (p place) distance(q place) int {
	switch {
	case p.zone != q.zone && p.zone != "" && q.zone != "":
		return elsewhere
	case p.host == q.host && p.index == q.index:
		return twin
	case p.host == q.host:
		return sameHost
	case p.zone == q.zone && p.zone != "":
		return sameZone
	}
	return elsewhere
}

package fault

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// byLeader lists the victims that, without an index, depend on which replica leads the ledger.
var byLeader = []workload.Who{workload.Leader, workload.Minority, workload.Majority, workload.Machine, workload.Zone}

// choose selects a fault's victims. used is each worker's processor time one period
// ago.
func (b *Injector) choose(ctx context.Context, f workload.Fault, used map[netconf.ID]time.Duration) ([]*victim, error) {
	c := b.cluster
	p := f.Position[0]
	nodes := c.Position(p)
	index := 0
	if f.Index != nil {
		index = *f.Index
	}
	machine, zone := index, index
	if f.Index == nil && slices.Contains(byLeader, f.Who) {
		var led bool
		if index, led = c.Leader(ctx, p); !led && f.Who == workload.Leader {
			return nil, errors.New("the ledger had no leader")
		}
		leader := c.Node(netconf.ID{Position: p, Role: netconf.Replica, Index: index})
		machine, zone = leader.Machine, leader.Zone
	}

	keep := func(role netconf.Role, indexes ...int) {
		nodes = slices.DeleteFunc(nodes, func(n *cluster.Node) bool {
			return n.ID.Role != role || (len(indexes) > 0 && !slices.Contains(indexes, n.ID.Index))
		})
	}
	most := func(role netconf.Role, size func(*cluster.Node) int64) {
		keep(role)
		sizes := map[*cluster.Node]int64{}
		for _, n := range nodes {
			sizes[n] = size(n)
		}
		slices.SortStableFunc(nodes, func(a, b *cluster.Node) int { return cmp.Compare(sizes[b], sizes[a]) })
		nodes = nodes[:min(1, len(nodes))]
	}

	replicas := c.Net.Replicas(p)
	switch follower := (index + 1) % replicas; f.Who {
	case workload.Machine:
		nodes = c.Machine(p, machine)
	case workload.Zone:
		nodes = c.Zone(p, zone)
	case workload.Replica, workload.Worker, workload.Gateway:
		keep(netconf.Role(f.Who), index)
	case workload.Leader:
		keep(netconf.Replica, index)
	case workload.Minority:
		keep(netconf.Replica, follower)
	case workload.Majority:
		var majority []int
		for k := range netconf.Majority(replicas) {
			majority = append(majority, (index+k)%replicas)
		}
		keep(netconf.Replica, majority...)
	case workload.BusiestWorker:
		most(netconf.Worker, func(n *cluster.Node) int64 { return int64(n.Usage().CPU - used[n.ID]) })
	case workload.FullestGateway:
		most(netconf.Gateway, func(n *cluster.Node) int64 { return int64(n.Files()) })
	}

	var victims []*victim
	for _, n := range c.Position(p) {
		if slices.ContainsFunc(nodes, func(m *cluster.Node) bool {
			return m == n || (f.Whole && m.Machine == n.Machine)
		}) {
			victims = append(victims, b.victims[n.ID])
		}
	}
	if len(victims) == 0 {
		return nil, errors.New("the run has no such process")
	}
	return victims, nil
}

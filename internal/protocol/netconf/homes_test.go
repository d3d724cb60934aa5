package netconf_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// machines returns nodes on the given machines, which take turns among three zones.
func machines(port int, numbers ...int) (nodes []netconf.Node) {
	for _, k := range numbers {
		nodes = append(nodes, netconf.Node{Address: fmt.Sprintf("machine%d:%d", k, port), Zone: fmt.Sprint("zone", k%3)})
	}
	return nodes
}

func upTo(n int) (numbers []int) {
	for k := range n {
		numbers = append(numbers, k)
	}
	return numbers
}

func layout(gateways, workers []int, shards int) *netconf.Edition {
	e := nt.Zoned(strings.Repeat(".", len(workers)), shards)
	e.Positions[0].Gateways = machines(443, gateways...)
	e.Positions[0].Workers = machines(7000, workers...)
	return e
}

// named counts how often a gateway names each shard, over every choice that Pick has.
func named(h *netconf.Homes, gateway int, absent []int) []int {
	shards := h.Edition.Positions[0].Shards
	counts := make([]int, shards)
	for other := range uint64(len(h.Edition.Serving(1, netconf.Gateway))) {
		for unit := range uint64(shards) {
			counts[h.Pick(gateway, absent, unit<<32|other)]++
		}
	}
	return counts
}

func TestAGatewayNamesOnlyTheShardOnItsMachine(t *testing.T) {
	const n = 30
	backwards := upTo(n)
	slices.Reverse(backwards)
	for _, gateways := range [][]int{upTo(n), backwards} {
		homes := layout(gateways, upTo(n), n).Homes()
		for gateway, machine := range gateways {
			if counts := named(homes, gateway, nil); counts[machine] != n*n {
				t.Errorf("the gateway on machine %d names the shards %v", machine, homes.Of(gateway))
			}
		}
	}
}

// Promise: in any layout the shards are even, and the calls do not grow as the square of the machines.
func TestShardsAreEvenInAnyLayoutWhicheverGatewaysAreAbsent(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		some := rapid.SliceOfNDistinct(rapid.IntRange(0, 20), 2, 12, rapid.ID)
		gateways := some.Draw(t, "gateways")
		e := layout(gateways, some.Draw(t, "workers"), rapid.IntRange(1, 25).Draw(t, "shards"))
		absent := rapid.SliceOfNDistinct(rapid.IntRange(0, len(gateways)-1), 0, len(gateways)-1, rapid.ID).Draw(t, "absent")

		homes, pairs := e.Homes(), 0
		total := make([]int, e.Positions[0].Shards)
		for gateway := range gateways {
			pairs += len(homes.Of(gateway))
			for shard, count := range named(homes, gateway, absent) {
				if !slices.Contains(absent, gateway) {
					total[shard] += count
				}
			}
		}
		if slices.Min(total) != slices.Max(total) || pairs >= len(gateways)+len(total) {
			t.Fatalf("the shards are named %v times, by %d pairs", total, pairs)
		}
	})
}

func TestHedgedClaimsGoToAnotherZoneAndToTheSecondCopy(t *testing.T) {
	e := layout(upTo(30), upTo(30), 30)
	var n netconf.Network
	for gateway, pair := range e.Pairs(1, 30, nil) {
		if got := n.BackupGateway(e, gateway, 0); got != pair[1].Index || got%3 == gateway%3 || n.BackupGateway(e, gateway, 1) == got {
			t.Errorf("gateway %d has the backup %d, and its replies are on %v", gateway, got, pair)
		}
		if nearest := e.Nearest(netconf.ID{Position: 1, Role: netconf.Gateway, Index: pair[1].Index}, pair[:]); nearest[0] != pair[1] {
			t.Errorf("that backup reads from %v", nearest)
		}
	}
}

func TestTheRingOfGatewaysIsMadeOnceForEachEdition(t *testing.T) {
	var n netconf.Network
	large := layout(upTo(30), upTo(30), 30)
	if allocations := testing.AllocsPerRun(10, func() { n.BackupGateway(large, 29, 0) }); allocations > 0 {
		t.Errorf("asking again made %v allocations", allocations)
	}

	small := layout(upTo(3), upTo(3), 3)
	for gateway := range 30 {
		if backup := n.BackupGateway(small, gateway, 0); backup >= 3 {
			t.Errorf("gateway %d has the backup %d, from the other edition", gateway, backup)
		}
	}
}

// Promises P37 and P38: no flood fills a shard's logs. And with half the gateways silent, the others
// have room for the capacity, with half as much again for chance, whichever shards their new clients name.
func TestShardQuotasFitTwoLogsAndCarryHalfTheGatewaysClients(t *testing.T) {
	effort.SkipUnlessFull(t)
	const from = 20
	property.Check(t, func(t *rapid.T) {
		capacity := rapid.SampledFrom([]int{48, 5000, 10_000_000}).Draw(t, "capacity")
		gateways := rapid.IntRange(1, 40).Draw(t, "gateways")
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Capacity = capacity
			d.Positions[0].Gateways = machines(443, upTo(gateways)...)
			d.Positions[0].Workers = machines(7000, upTo(rapid.IntRange(3, 40).Draw(t, "workers"))...)
			d.Positions[0].Shards = rapid.IntRange(1, 60).Draw(t, "shards")
		})
		next := n.Newest().Next(from, time.Now())
		next.Positions[0].Gateways = machines(443, upTo(gateways+rapid.IntRange(1, 40).Draw(t, "added"))...)
		next.Positions[0].Gateways[0].Drained = rapid.Bool().Draw(t, "drained")
		nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))

		for _, round := range []uint64{1, from, from + netconf.SettleRounds} {
			e := n.At(round)
			sums := make([]int, e.Positions[0].Shards)
			for gateway := range e.Nodes(1, netconf.Gateway) {
				for shard, quota := range n.ShardQuotas(round, gateway) {
					sums[shard] += quota
				}
			}
			if slices.Max(sums) > 2*e.LogLimit() {
				t.Fatalf("in round %d a shard may get %d onions, and a log holds %d", round, slices.Max(sums), e.LogLimit())
			}
		}

		homes, silent := n.At(1).Homes(), upTo(gateways/2)
		last := gateways - 1
		quotas := n.ShardQuotas(1, last)
		for shard, count := range named(homes, last, silent) {
			clients := capacity / (gateways - len(silent)) * count / (gateways * len(quotas))
			if quotas[shard] < clients*3/2 {
				t.Fatalf("%d clients name shard %d, whose quota is %d", clients, shard, quotas[shard])
			}
		}
	})
}

package netconf_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func most(counts map[netconf.ID]int) int { return slices.Max(slices.Collect(maps.Values(counts))) }

func outside(e *netconf.Edition, ids []netconf.ID, zone string) []netconf.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id netconf.ID) bool { return e.Zone(id) == zone })
}

// Whoever controls the links chooses the list, and a corrupt position can invent its own.
func TestOrdersAreSoundForAnyZonesAndAnyList(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		e := nt.Zoned(rapid.StringMatching("[abcd.]{2,16}").Draw(t, "zones"), rapid.IntRange(1, 40).Draw(t, "shards"))
		serving := e.Serving(3, netconf.Worker)
		var list, working []netconf.ID
		for _, index := range rapid.SliceOfN(rapid.IntRange(-1, 17), 0, 40).Draw(t, "list") {
			list = append(list, netconf.ID{Position: 3, Role: netconf.Worker, Index: index})
		}
		zones := map[string]bool{}
		for _, id := range serving {
			if slices.Contains(list, id) {
				working = append(working, id)
				zones[e.Zone(id)] = true
			}
		}

		firsts := map[netconf.ID]int{}
		orders := e.Orders(3, list)
		for piece, order := range orders {
			sorted := slices.SortedFunc(slices.Values(order), func(a, b netconf.ID) int { return a.Index - b.Index })
			if !slices.Equal(sorted, serving) || len(order.Allowed()) != min(len(serving), 5) {
				t.Fatalf("piece %d has the order %v, and allows %v", piece, order, order.Allowed())
			}
			if owner := serving[piece%len(serving)]; slices.Contains(working, owner) && order[0] != owner {
				t.Fatalf("piece %d moved from a worker that is working", piece)
			}

			seen := map[string]bool{}
			for k, id := range order[:len(working)] {
				if !slices.Contains(working, id) || (k < len(zones) && seen[e.Zone(id)]) {
					t.Fatalf("%v comes too early in %v", id, order)
				}
				seen[e.Zone(id)] = true
			}
			firsts[order[0]]++
		}
		if len(working) > 0 && most(firsts) > (len(orders)+len(working)-1)/len(working) {
			t.Fatalf("the first choices are uneven: %v", firsts)
		}
	})
}

// The list still has the zone, so its pieces go to their backup workers.
// If the zones differ in size, some worker's load may double, but no more.
func TestALostZonesWorkIsSpreadEvenly(t *testing.T) {
	const unequal = "abcabcabca"
	for _, zones := range []string{"aaabbbccc", "abcabcabc", "ababccabc", "aaaaaaaaaabbbbbbbbbbcccccccccc", unequal, "aabbccdd", "......."} {
		for each := 1; each <= 4; each++ {
			e := nt.Zoned(zones, each*len(zones))
			serving := e.Serving(2, netconf.Worker)
			orders := e.Orders(2, serving)
			name := fmt.Sprintf("zones %s, %d shards each", zones, each)

			backups := map[netconf.ID]int{}
			for _, order := range orders {
				backups[order[1]]++
			}
			if most(backups) != each {
				t.Errorf("%s: one worker backs up %d shards", name, most(backups))
			}

			for _, lost := range serving {
				load := map[netconf.ID]int{}
				for _, order := range orders {
					load[outside(e, order, e.Zone(lost))[0]]++
				}
				left := len(outside(e, serving, e.Zone(lost)))
				limit := (len(orders) + left - 1) / left
				if zones == unequal {
					limit = 2 * each
				}
				if most(load) > limit {
					t.Errorf("%s: without the zone of %v one worker has %d shards, want %d", name, lost, most(load), limit)
				}
			}
		}
	}
}

func BenchmarkOrders(b *testing.B) {
	for _, n := range []int{30, 300} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			e := nt.Zoned(strings.Repeat("abc", n/3), n)
			for b.Loop() {
				e.Orders(2, e.Serving(2, netconf.Worker))
			}
		})
	}
}

// Each new pair of a worker and its backup worker opens connections to both neighbouring positions.
func TestAWorkerKeepsItsBackupWhileThatWorks(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		e := nt.Zoned(rapid.StringMatching("[abc]{4,30}").Draw(t, "zones"), 1)
		serving := e.Serving(3, netconf.Worker)
		working := rapid.SliceOfNDistinct(rapid.SampledFrom(serving), 2, len(serving), rapid.ID).Draw(t, "working")

		now := e.Pairs(3, len(serving), working)
		for piece, usual := range e.Pairs(3, len(serving), nil) {
			if slices.Contains(working, usual[0]) && slices.Contains(working, usual[1]) && now[piece] != usual {
				t.Fatalf("piece %d has moved from %v to %v", piece, usual, now[piece])
			}
		}
	})
}

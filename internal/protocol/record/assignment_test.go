package record_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// A log needs both of its workers. So a shard's logs outlast one failed worker of at least
// three, and two of at least six, whichever backup the shard has.
func TestAShardsLogsShareAsFewWorkersAsPossible(t *testing.T) {
	for n := 3; n <= 12; n++ {
		workers := make([]record.IntakeReplica, n)
		for k := range workers {
			workers[k].Worker = k
		}
		e := nt.Zoned(strings.Repeat(".", n), n*n)
		orders := e.Orders(1, nil)
		a, err := record.NewAssignment(e, workers)
		if err != nil {
			t.Fatal(err)
		}

		limit := 2
		if n >= 2*netconf.LogsPerShard {
			limit = 1
		}
		for shard := range a.Shards() {
			logs := a.AllLogsOf(shard, nil)
			if want := orders[shard][:2]; !slices.Equal(record.IDs(logs[0].IntakeReplicas[:]), want) {
				t.Errorf("with %d workers, the first log of shard %d is at %v, want %v", n, shard, logs[0].IntakeReplicas, want)
			}

			held := map[int]int{}
			for _, log := range logs {
				for _, holder := range log.IntakeReplicas {
					held[holder.Worker]++
					if held[holder.Worker] > limit {
						t.Fatalf("with %d workers, one holds over %d of the logs of shard %d: %v", n, limit, shard, logs)
					}
				}
			}
		}
	}
}

// Promise: accepted means synced in two zones, and a shard still accepts uploads after any zone is lost.
func TestLogsAreInTwoZonesAndOneOutlastsAnyZone(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		e := nt.Zoned(rapid.StringMatching("[abcd.]{2,16}").Draw(t, "zones"), rapid.IntRange(1, 40).Draw(t, "shards"))
		var live []record.IntakeReplica
		zones := map[string]bool{}
		for _, id := range e.Serving(1, netconf.Worker) {
			if rapid.IntRange(0, 3).Draw(t, "is down if 3") < 3 {
				live = append(live, record.IntakeReplica{Worker: id.Index, Boot: 7})
				zones[e.Zone(id)] = true
			}
		}

		a, err := record.NewAssignment(e, live)
		reserve, reserveErr := record.NewReserve(e, live)
		for _, err := range []error{err, reserveErr} {
			if errors.Is(err, record.ErrOneZone) != (len(zones) < 2) {
				t.Fatalf("with %d zones: %v", len(zones), err)
			}
		}

		for shard := range a.Shards() {
			uses := map[string]int{}
			for k, log := range a.AllLogsOf(shard, reserve) {
				ids := record.IDs(log.IntakeReplicas[:])
				if e.Zone(ids[0]) == e.Zone(ids[1]) || !slices.Contains(live, log.IntakeReplicas[0]) || !slices.Contains(live, log.IntakeReplicas[1]) {
					t.Fatalf("log %d is on %v", log.Number, ids)
				}
				if k < netconf.LogsPerShard {
					uses[e.Zone(ids[0])]++
					uses[e.Zone(ids[1])]++
				}
			}
			for zone, logs := range uses {
				if len(zones) > 2 && logs == netconf.LogsPerShard {
					t.Fatalf("every log of shard %d needs zone %s", shard, zone)
				}
			}
		}
	})
}

func TestTheShardsOfHeadsThatAreNotWorkingGoToTheIdlestWorkers(t *testing.T) {
	workers := make([]record.IntakeReplica, 9)
	for k := range workers {
		workers[k].Worker = k
	}
	e := nt.Zoned("abcabcabc", 8)
	a := nt.Must(record.NewAssignment(e, workers))
	for _, c := range []struct{ working, want []int }{
		{[]int{0, 1, 2, 3, 4, 5, 6, 7, 8}, []int{0, 1, 2, 3, 4, 5, 6, 7}},
		{[]int{0, 1, 2, 4, 5, 6, 7, 8}, []int{0, 1, 2, 8, 4, 5, 6, 7}},
		{[]int{0, 2, 3, 5, 6, 8}, []int{0, 8, 2, 3, 5, 5, 6, 8}}, // after the spare, each goes to its tail
	} {
		var got []int
		for _, order := range a.Orders(e, record.Workers(c.working...)) {
			got = append(got, order[0].Index)
			if !e.SpansZones(order[:2]) {
				t.Errorf("with the workers %v, an order begins with %v", c.working, order[:2])
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("with the workers %v, the shards go to %v, want %v", c.working, got, c.want)
		}
	}
}

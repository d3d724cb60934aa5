package trace

import (
	"reflect"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/health"
)

func worker(index int) netconf.ID { return netconf.ID{Position: 2, Role: netconf.Worker, Index: index} }

func TestATraceNamesTheSlowestNode(t *testing.T) {
	var c Collector
	report := func(index int, received, replied float64, backupFor ...netconf.ID) {
		moments := map[health.Moment]float64{health.Received: received, health.Replied: replied, "keys": -40}
		c.Add(worker(index), health.Round{Number: 7, Moments: moments, BackupFor: backupFor})
	}
	report(0, 0.6, 3, worker(1))
	report(1, 2.5, 3)
	report(2, 0.5, 2.9)
	report(0, 9, 9, worker(1)) // after a restart

	step := func(name health.Moment, first, median, last float64, slowest *netconf.ID) Step {
		return Step{2, netconf.Worker, name, 3, first, median, last, slowest}
	}
	want := Round{
		Steps:    []Step{step("keys", -40, -40, -40, nil), step(health.Received, 0.5, 0.6, 2.5, new(worker(1))), step(health.Replied, 2.9, 3, 3, nil)},
		StandIns: []StandIn{{worker(0), worker(1)}},
	}
	if got := c.Round(7); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}

	_, table, _ := strings.Cut(Table(map[int]Round{1: c.Round(7), 2: c.Round(8)}), "\n")
	const wantTable = "round 1 2 p2 worker received 0.6 2.5 #1 - p2 worker replied 3.0 3.0 - shards with a stand-in 1 0"
	if got := strings.Join(strings.Fields(table), " "); got != wantTable {
		t.Errorf("got the table\n%s", table)
	}
}

package trace

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/counters"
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
		return Step{2, netconf.Worker, name, 3, first, median, last, last, slowest}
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

func TestAPhaseShowsItsWorkingMachinesAndTheLastOne(t *testing.T) {
	deadline := time.Unix(1e9, 0)
	var c Collector
	for index := range 11 {
		var busy counters.Sample // for 10 s, on one core
		busy.At = deadline.Add(10 * time.Second)
		busy.Counts[counters.User] = 10_000
		busy.Counts[counters.KilobytesIn] = 10_000
		moments := map[health.Moment]float64{health.Received: 1, health.Scattered: 2}
		switch index {
		case 9:
			busy.Counts[counters.User], busy.Counts[counters.Stolen] = 5000, 5000
			moments[health.Scattered] = 4
		case 10: // a spare
			busy.Counts[counters.User], busy.Counts[counters.Idle] = 0, 10_000
			moments = nil
		}
		c.Add(worker(index), health.Round{Number: 7, Moments: moments})
		c.AddMachine([]netconf.ID{worker(index)}, counters.Series{{At: deadline}, busy})
	}

	all := Use{Of: "p2", User: 95, Stolen: 5, MbitIn: 8}
	want := []Phase{
		{"p1 to p2", 0, 1, 1, 1, nil, []Use{all}},
		{"p2 peels", 1, 2, 2, 4, new(worker(9)), []Use{all, {Of: "last", User: 50, Stolen: 50, MbitIn: 8}}},
		{"to the clients", 2, 5, 6, 0, nil, nil},
	}
	got := c.Phases(7, deadline, Replies{5, 6, math.Inf(1)})
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	table := strings.Join(strings.Fields(PhaseTable(got)), " ")
	if !strings.Contains(table, "p2 peels 2.0 2.0 4.0 #9 p2 95 0 0 5") || !strings.HasSuffix(table, "5.0 6.0 never") {
		t.Errorf("got the table\n%s", PhaseTable(got))
	}
}

package sizing

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// The figures on the right are those of docs/performance.md.
func TestPlansAgreeWithTheRuns(t *testing.T) {
	five, _ := For(5_000_000, 300_000)
	if got := five.Steady[0]; got.Machines*(zones-1)/zones != 30 {
		t.Errorf("5,000,000 clients needed all of 30 machines on busy hosts, and the plan has %+v", got)
	}
	if got := five.Steady[2]; got.Machines != 30 || got.Spares != 2 {
		t.Errorf("position 3 carried them through a lost zone of 30 machines, and the plan has %+v", got)
	}
	one, _ := For(1_000_000, 300_000)
	if got := one.Steady[0]; got.Machines <= 6 {
		t.Errorf("1,000,000 clients took over 15 s through a lost zone of six machines, and the plan has %+v", got)
	}
	if got := five.ShortVisits[1]; got.TableServers != 18 || got.TablesShare {
		t.Errorf("25,000 arrivals a second need 11 table servers outside any one zone, and the plan has %+v", got)
	}

	two, _ := For(2_000_000, 300_000)
	if got := (two.between(1) + two.between(2)) / 1e6; math.Abs(got-1500) > 75 {
		t.Errorf("2,000,000 clients moved 1,500 MB between the positions, and the plan has %.0f", got)
	}
}

func TestADraftThatFollowsAPlanGetsNoWarning(t *testing.T) {
	for _, clients := range []int{1, 10_000, 750_001, 2_000_000, 3_333_333, MaxClients} {
		plan, err := For(clients, 300_000)
		if err != nil {
			t.Fatal(err)
		}
		for i, position := range plan.Steady {
			draft := func(machines int) netconf.Configuration {
				var d netconf.Configuration
				d.Period, d.Noise, d.Capacity = Period, plan.Noise, plan.Capacity
				d.Positions = make([]netconf.Position, len(plan.Steady))
				for k := range machines {
					d.Positions[i].Workers = append(d.Positions[i].Workers, netconf.Node{Address: fmt.Sprintf("m%d:7000", k), Zone: fmt.Sprint(k % zones)})
				}
				return d
			}
			if err := Shortfall(draft(position.Machines), i+1); err != nil {
				t.Errorf("%d clients: %v", clients, err)
			}
			if position.Machines > minMachines && Shortfall(draft(position.Machines-zones), i+1) == nil {
				t.Errorf("%d clients: position %d could do with a machine less in each zone", clients, i+1)
			}
		}
	}
}

func TestSizesThatWereNeverRunAreRefused(t *testing.T) {
	for _, c := range [][2]int{{0, 300_000}, {-1, 300_000}, {MaxClients + 1, 300_000}, {1000, -1}} {
		if _, err := For(c[0], c[1]); err == nil {
			t.Errorf("%d clients with %d noise got a plan", c[0], c[1])
		}
	}
}

func TestMoreNoiseTakesMoreMachinesInEveryPosition(t *testing.T) {
	usual, _ := For(2_000_000, 300_000)
	noisy, err := For(2_000_000, 1_000_000)
	for i := range usual.Steady {
		if err != nil || noisy.Steady[i].Machines <= usual.Steady[i].Machines {
			t.Errorf("%+v with more noise, and %+v without: %v", noisy.Steady[i], usual.Steady[i], err)
		}
	}
}

func TestAPlanSaysIfItsSizeWasNeverRun(t *testing.T) {
	for clients, want := range map[int]bool{2_000_000: false, 5_000_000: true} {
		if plan, _ := For(clients, 300_000); strings.Contains(plan.String(), "test this size") != want {
			t.Error(plan)
		}
	}
}

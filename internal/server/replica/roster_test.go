package replica

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Each letter is a worker that is working (w), is silent (s), is an outlier (o) or has another format (f).
// Their zones follow, if they have any.
func TestTheRosterLeavesOutAtMostHalfOrOneZone(t *testing.T) {
	for name, want := range map[string]record.Working{
		"www":         {0, 1, 2},
		"wsw":         {0, 2},
		"wosw":        {0, 3},
		"wso":         {0, 1, 2},
		"sssww aaabc": {3, 4},
		"sssww aabbc": {0, 1, 2, 3, 4},
		"fwfwf":       {1, 3},
		"ffwsso":      {2, 3, 4, 5},
	} {
		states, zones, _ := strings.Cut(name, " ")
		var workers []netconf.ID
		var errs []error
		var news api.Bulletin
		for index, state := range states {
			workers = append(workers, record.Workers(index)...)
			errs = append(errs, map[rune]error{'s': context.DeadlineExceeded, 'f': rpc.ErrConflict}[state])
			news = append(news, map[rune]byte{'o': api.CannotMix}[state])
		}
		if got := chooseRoster(nt.Zoned(zones, 1), workers, errs, news); !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}

// Each step gives five workers' results of one test: passing (p), failing (f) or undecided (u). A capital marks an outlier.
func TestOnlyAMinorityThatFailsATestIsEjected(t *testing.T) {
	workers := []*monitored{{}, {}, {}, {}, {}}
	for _, step := range []string{"ppppp", "fuupp", "Fuppp", "Ffuuu", "FFppp", "fffpp", "fuuuu", "uuuuu"} {
		for k, result := range step {
			workers[k].vitals[api.TimerTest] = map[rune]byte{'p': api.Passing, 'f': api.Failing, 'F': api.Failing}[result]
		}
		findOutliers(workers)
		for k, result := range step {
			if ejected := workers[k].fault(1) == api.CannotWork; ejected != (result == 'F') {
				t.Errorf("%s: worker %d is ejected: %v", step, k, ejected)
			}
		}
	}
}

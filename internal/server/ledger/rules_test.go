package ledger

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

var extraBounds = flag.String("bounds", "", "for TestTheRulesLoseNoRecord: the last term, and the most entries, campaigns, lost disks and cold starts")

// searchSizes picks the bounds for this run. A search has one goroutine, so the race detector would only slow a large one down.
func searchSizes(quick []bounds, full ...bounds) []bounds {
	if effort.Racing {
		return quick
	}
	return effort.Pick(quick, append(quick, full...))
}

// Promise: no history within the fault model loses a committed record. Each cold start is also tried with
// more silent replicas than it may do without.
func TestTheRulesLoseNoRecord(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	sizes := searchSizes([]bounds{{3, 1, 1, 1, 1}}, bounds{3, 0, 2, 1, 2}, bounds{3, 1, 1, 2, 2}, bounds{3, 2, 2, 2, 0}, bounds{4, 1, 2, 1, 1})
	if *extraBounds != "" {
		var b bounds
		_, err := fmt.Sscan(*extraBounds, &b.lastTerm, &b.entries, &b.campaigns, &b.losses, &b.coldStarts)
		check(t, err)
		sizes = []bounds{b}
	}

	// A lost zone and an old disk together need longer histories.
	bothLosses := map[string][]bounds{
		"three":        searchSizes([]bounds{{3, 1, 1, 2, 1}}, bounds{3, 2, 1, 2, 1}, bounds{3, 2, 2, 3, 1}),
		"own zones":    searchSizes(nil, bounds{3, 2, 1, 2, 1}),
		"shared zones": searchSizes(nil, bounds{3, 1, 1, 3, 1}),
	}
	for name, m := range map[string]model{
		"three":                     {replicas: 3, silent: 1, ownZones: true, empty: 1, old: 1},
		"three, vouched":            {replicas: 3, silent: 1, vouched: true, empty: 1},
		"own zones":                 {replicas: 5, silent: 2, ownZones: true, empty: 1, old: 1},
		"shared zones":              {replicas: 5, silent: 1, empty: 2, old: 1},
		"shared zones, rolled back": {replicas: 5, silent: 1, old: 2},
		"vouched":                   {replicas: 5, silent: 1, vouched: true, empty: 2},
	} {
		all := sizes
		if *extraBounds == "" {
			all = slices.Concat(sizes, bothLosses[name])
		}
		for _, m.bounds = range all {
			t.Run(fmt.Sprint(name, m.bounds), func(t *testing.T) {
				states, flaw, history := m.search("")
				if flaw != "" {
					t.Errorf("%s:\n%s", flaw, strings.Join(history, "\n"))
				}
				t.Logf("%d states", states)
			})
		}
	}
}

// The model must be able to fail. TestTheRulesLoseNoRecord searches within each of these bounds too.
func TestTheModelFindsTheFlawInWeakerRules(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for _, test := range []struct {
		name, flaw string
		model      model
		sizes      []bounds
	}{
		{"two of three", lostRecord, model{replicas: 3, silent: 1, old: 1, vouched: true, silentIsEmpty: true}, []bounds{{3, 1, 1, 1, 1}}},
		{"three of five", lostRecord, model{replicas: 5, silent: 2, old: 1, vouched: true, silentIsEmpty: true}, searchSizes(nil, bounds{3, 1, 1, 1, 1})},
		{"four of five with a zone's two old disks", lostRecord, model{replicas: 5, silent: 1, ownZones: true, old: 2}, searchSizes(nil, bounds{3, 1, 1, 2, 1})},
		{"three on the operator's false word", lostRecord, model{replicas: 3, vouched: true, empty: 1, old: 1}, []bounds{{3, 1, 1, 2, 1}}},
		{"the third votes at once", lostRecord, model{replicas: 5, silent: 1, ownZones: true, old: 1, startersVote: true}, searchSizes(nil, bounds{3, 1, 1, 2, 2})},
		{"an earlier start still counts", ledTwice, model{replicas: 5, silent: 1, ownZones: true, old: 1, staysNamed: true}, searchSizes(nil, bounds{3, 0, 2, 1, 2})},
		{"the fifth is not deposed", expectsMore, model{replicas: 5, silent: 1, ownZones: true, old: 1, sameTerm: true}, []bounds{{3, 1, 1, 1, 1}}},
		{"the fourth votes at once", lostRecord, model{replicas: 5, silent: 1, ownZones: true, old: 1, votesAtOnce: true}, searchSizes(nil, bounds{4, 1, 2, 1, 1})},
		{"an admitted replica votes at once", lostRecord, model{replicas: 5, old: 1, votesAtOnce: true}, searchSizes(nil, bounds{3, 2, 2, 2, 0})},
	} {
		for _, test.model.bounds = range test.sizes {
			t.Run(test.name, func(t *testing.T) {
				states, flaw, history := test.model.search(test.flaw)
				if flaw == "" {
					t.Errorf("none of %d states shows that %s", states, test.flaw)
				}
				t.Logf("after %d states, %s:\n%s", states, flaw, strings.Join(history, "\n"))
			})
		}
	}
}

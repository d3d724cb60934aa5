package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// CallCounts holds the calls between servers in a mean round, by endpoint.
type CallCounts map[string]int64

func callsPerRound(total map[string]int64, rounds int) CallCounts {
	counts := CallCounts{}
	for endpoint, calls := range total {
		if mean := calls / int64(rounds); mean > 0 {
			counts[endpoint] = mean
		}
	}
	return counts
}

// String lists the busiest endpoints.
func (c CallCounts) String() string {
	const shown = 8
	endpoints := slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Or(cmp.Compare(c[b], c[a]), cmp.Compare(a, b)) })

	var parts []string
	for _, endpoint := range endpoints[:min(len(endpoints), shown)] {
		parts = append(parts, fmt.Sprintf("%d /%s", c[endpoint], endpoint))
	}
	return strings.Join(parts, ", ")
}

// DialCounts holds the dials that workers and replicas began in a mean round, by reason. It counts failed ones too.
// Raft's are left out, and so are the gateways', which show only as handshakes.
type DialCounts map[string]float64

func dialsPerRound(total map[string]int64, rounds int) DialCounts {
	counts := DialCounts{}
	for reason, dials := range total {
		counts[reason] = float64(dials) / float64(rounds)
	}
	return counts
}

func (c DialCounts) String() string {
	return fmt.Sprintf("%.1f for a first use, %.1f after a close, %.1f after silence", c["first_use"], c["after_close"], c["after_silence"])
}

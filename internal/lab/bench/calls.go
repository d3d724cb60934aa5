package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/server/api"
)

// CallCounts holds the calls between servers in a mean round, by endpoint.
type CallCounts map[string]int64

func callsPerRound(traffic api.Traffic, rounds int) CallCounts {
	counts := CallCounts{}
	for endpoint, calls := range traffic.ByEndpoint {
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

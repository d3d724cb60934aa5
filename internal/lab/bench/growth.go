package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A RoleFootprints is the total memory, disk and open files of the servers of each role.
type RoleFootprints map[netconf.Role]cluster.Footprint

// Growth shows whether the servers hold more as the rounds pass.
type Growth struct {
	// Early and Late are the medians over the first and the last fifth of the rounds.
	Early   RoleFootprints   `json:"early"`
	Late    RoleFootprints   `json:"late"`
	ByRound []RoleFootprints `json:"by_round"`
}

// followGrowth looks at the same point of each round, when the servers are least busy.
func followGrowth(ctx context.Context, c *cluster.Cluster, first, last uint64) (*Growth, error) {
	var all []RoleFootprints
	for round := first; round <= last; round++ {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Until(c.Net.Prepare(round)) - c.Net.Period/20):
		}
		all = append(all, c.Footprints())
	}
	fifth := max(1, len(all)/5)
	return &Growth{median(all[:fifth]), median(all[len(all)-fifth:]), all}, nil
}

func median(samples []RoleFootprints) RoleFootprints {
	middle := func(values []int64) int64 { slices.Sort(values); return values[len(values)/2] }
	h := RoleFootprints{}
	for role := range samples[0] {
		var memory, disk, files []int64
		for _, s := range samples {
			memory, disk, files = append(memory, s[role].Memory), append(disk, s[role].Disk), append(files, s[role].Files)
		}
		h[role] = cluster.Footprint{Memory: middle(memory), Disk: middle(disk), Files: middle(files)}
	}
	return h
}

// lines says nothing of a run that ends while the servers still hold every round in memory.
func (g *Growth) lines() string {
	if g == nil || len(g.ByRound) <= netconf.RecentRounds {
		return ""
	}
	var s strings.Builder
	for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway} {
		if early, ok := g.Early[role]; ok {
			late := g.Late[role]
			fmt.Fprintf(&s, "%-11s from early to late: memory %.0f to %.0f MB, disk %.1f to %.1f MB, %d to %d open files\n", role+"s",
				float64(early.Memory)/1e6, float64(late.Memory)/1e6, float64(early.Disk)/1e6, float64(late.Disk)/1e6, early.Files, late.Files)
		}
	}
	return s.String()
}

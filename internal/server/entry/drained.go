package entry

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// unneededWorkers returns the drained workers that no kept round's outcome names. The repair loop has
// the rounds in queue, and has not come to those from next on.
func (s *store) unneededWorkers(queue []repair, next uint64) []netconf.ID {
	outcomes := s.rechecks.outcomes()
	for _, r := range queue {
		if r.ended == nil {
			next = min(next, r.round)
		} else {
			outcomes = append(outcomes, r.ended)
		}
	}

	return slices.DeleteFunc(s.Net.All(1, netconf.Worker), func(id netconf.ID) bool {
		serves := func(e *netconf.Edition) bool { return slices.Contains(e.Serving(1, netconf.Worker), id) }
		names := func(ended *record.Ended) bool {
			return slices.ContainsFunc(ended.ReplyReplicas, func(named [2]int) bool { return slices.Contains(named[:], id.Index) })
		}
		return slices.ContainsFunc(s.Net.Since(next), serves) || slices.ContainsFunc(outcomes, names)
	})
}

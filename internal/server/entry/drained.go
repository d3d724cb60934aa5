package entry

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// unneededWorkers returns the drained workers that no kept round's outcome names. The repair loop has
// the rounds in queue, and has not come to those from next on.
func (s *store) unneededWorkers(queue []repair, next uint64) []netconf.ID {
	var outcomes []*record.Ended
	for _, r := range append(s.rechecks.outcomes(), queue...) {
		if r.ended == nil {
			next = min(next, r.round)
		} else {
			outcomes = append(outcomes, r.ended)
		}
	}

	return slices.DeleteFunc(s.Net.All(1, netconf.Worker), func(id netconf.ID) bool {
		names := func(ended *record.Ended) bool {
			return slices.ContainsFunc(ended.ReplyReplicas, func(named [2]int) bool { return slices.Contains(named[:], id.Index) })
		}
		return record.ServesSince(s.Net, next, id) || slices.ContainsFunc(outcomes, names)
	})
}

// isSource reports whether the report of a loss may have to wait for this worker's answer (record.Sources), whether or
// not it has a copy. Its arguments are those of unneededWorkers.
func (s *store) isSource(queue []repair, next uint64) bool {
	asksSelf := func(r repair) bool {
		mayHaveFiles := r.ended == nil || r.ended.Committed
		return mayHaveFiles && record.MayHaveSucceeded(s.Net, r.round, s.Self)
	}
	return record.ServesSince(s.Net, next, s.Self) || slices.ContainsFunc(append(s.rechecks.outcomes(), queue...), asksSelf)
}

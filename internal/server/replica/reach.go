package replica

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A worker may answer the replicas and not the gateways, as behind a wrong firewall rule. So half a period
// before each round's intake logs are assigned, every gateway reports which workers answer its pings
// (relay.ReportReached). The reports are kept in memory, and have three uses:
//
//   - A commit does not count for replies that no gateway can fetch (pauses.go).
//   - A worker that no gateway reaches gets no intake log, and so no more replies to store.
//   - The status report names the broken links.

// maxBrokenLinks is the most that a status report names.
const maxBrokenLinks = 100

// reachState is safe for concurrent use.
type reachState struct {
	mu     sync.Mutex
	rounds map[uint64]*roundReach
}

type roundReach struct {
	reports map[netconf.ID][]byte // by gateway; each is a body of api.Reached
	heard   servable              // the workers' answers to this replica, after those reports
}

// says reports whether a gateway's report has the given verdict on a worker.
func (r *roundReach) says(gateway netconf.ID, worker int, verdict byte) bool {
	return r != nil && worker < len(r.reports[gateway]) && r.reports[gateway][worker] == verdict
}

func (r *roundReach) answered(worker int) bool {
	return r != nil && r.heard.has(worker)
}

// update calls f with a round's state, and forgets the rounds that are long before the open one.
func (s *reachState) update(round, open uint64, f func(*roundReach)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rounds == nil {
		s.rounds = map[uint64]*roundReach{}
	}
	if s.rounds[round] == nil {
		s.rounds[round] = &roundReach{reports: map[netconf.ID][]byte{}}
	}
	f(s.rounds[round])
	maps.DeleteFunc(s.rounds, func(old uint64, _ *roundReach) bool { return old+2 < open })
}

// serveReached takes a gateway's report.
func (r *Replica) serveReached(_ context.Context, req rpc.Request, round uint64) ([]byte, error) {
	r.reach.update(round, r.Net.RoundAt(r.clock.Now()), func(known *roundReach) { known.reports[req.From] = slices.Clone(req.Body) })
	return nil, nil
}

// reachedByGateway reports whether a gateway that clients are sent to has reached a worker, for this
// round or the next. It is false if there are no reports, which can only make replies last longer.
func (r round) reachedByGateway(worker int) bool {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(r.Net.At(r.number).Serving(1, netconf.Gateway), func(gateway netconf.ID) bool {
		return s.rounds[r.number].says(gateway, worker, api.WorkerAnswered) || s.rounds[r.number+1].says(gateway, worker, api.WorkerAnswered)
	})
}

// isBroken reports whether a gateway's pings of a worker failed for this round and the one before, although the
// worker answered this replica in between. So it was not merely down. The lock must be held.
func (s *reachState) isBroken(round uint64, gateway netconf.ID, worker int) bool {
	before := s.rounds[round-1]
	return before.says(gateway, worker, api.WorkerSilent) && before.answered(worker) && s.rounds[round].says(gateway, worker, api.WorkerSilent)
}

// withoutUnreached leaves out the workers whose links to all the gateways that have reported are broken. An
// intake log needs two workers, and it is enough if gateways reach one of them.
func (r round) withoutUnreached(live []record.IntakeReplica) []record.IntakeReplica {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	reporters := slices.DeleteFunc(r.Net.At(r.number).Serving(1, netconf.Gateway), func(gateway netconf.ID) bool {
		return s.rounds[r.number] == nil || s.rounds[r.number].reports[gateway] == nil
	})

	var reached, unreached []record.IntakeReplica
	for _, w := range live {
		if slices.ContainsFunc(reporters, func(gateway netconf.ID) bool { return !s.isBroken(r.number, gateway, w.Worker) }) {
			reached = append(reached, w)
		} else {
			unreached = append(unreached, w)
		}
	}

	switch len(reached) {
	case 0:
		return live
	case 1:
		return append(reached, unreached[0])
	default:
		return reached
	}
}

// reportBrokenLinks is a source of the status report.
func (r *Replica) reportBrokenLinks(report *health.Report) {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	workers := r.Net.All(1, netconf.Worker)
	for _, gateway := range r.Net.All(1, netconf.Gateway) {
		for _, worker := range workers {
			broken := s.isBroken(report.Open, gateway, worker.Index) && s.rounds[report.Open].answered(worker.Index)
			if broken && len(report.BrokenLinks) < maxBrokenLinks {
				report.BrokenLinks = append(report.BrokenLinks, [2]netconf.ID{gateway, worker})
			}
		}
	}
}

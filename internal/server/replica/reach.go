package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A worker may answer the replicas and not the gateways, as behind a wrong firewall rule. So half a period
// before each round's intake logs are assigned, every gateway reports which workers answer its pings
// (relay.ReportReached). The reports are kept in memory, and are only hints. A worker that no gateway reaches
// gets no intake log, and so no more replies to store, and the status report names the broken links.

// maxBrokenLinks is the most that a status report names.
const maxBrokenLinks = 100

// longestSearch is how many gateways a client can be expected to try in vain for a reply. The slowest try about
// one in each period.
const longestSearch = 8

// reachState is safe for concurrent use.
type reachState struct {
	mu     sync.Mutex
	rounds map[uint64]*roundReach
	polled map[netconf.ID]time.Time // when each gateway last polled this replica
}

type roundReach struct {
	reports map[netconf.ID][]byte // by gateway; each is a body of api.Reached
	heard   []int                 // the workers that answered this replica, after those reports
}

// says reports whether a gateway's report has the given verdict on a worker.
func (r *roundReach) says(gateway netconf.ID, worker int, verdict byte) bool {
	return r != nil && worker < len(r.reports[gateway]) && r.reports[gateway][worker] == verdict
}

func (r *roundReach) reachesAny(gateway netconf.ID) bool {
	return slices.Contains(r.reports[gateway], api.WorkerAnswered) || slices.Contains(r.reports[gateway], api.WorkerAnsweredIdle)
}

func (r *roundReach) answered(worker int) bool {
	return r != nil && slices.Contains(r.heard, worker)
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

// noteHeard notes which workers answer this replica, once the gateways' reports for the round are due.
func (r round) noteHeard(ctx context.Context) {
	if r.clock.SleepUntil(ctx, r.Net.Assign(r.number)) != nil {
		return
	}

	var heard []int
	news := r.monitor.news()
	for _, id := range r.Net.All(1, netconf.Worker) {
		if news.On(id) != api.NoNews && !r.Client.Finding(id).Suspected {
			heard = append(heard, id.Index)
		}
	}
	r.reach.update(r.number, r.Net.RoundAt(r.clock.Now()), func(known *roundReach) { known.heard = heard })
}

// reporters lists the gateways that clients are sent to, and that have reported for a round. The lock must be held.
func (r *Replica) reporters(round uint64) []netconf.ID {
	known := r.reach.rounds[round]
	return slices.DeleteFunc(r.Net.At(round).Serving(1, netconf.Gateway), func(gateway netconf.ID) bool {
		return known == nil || known.reports[gateway] == nil
	})
}

// notePoll notes that a gateway is running.
func (s *reachState) notePoll(gateway netconf.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.polled == nil {
		s.polled = map[netconf.ID]time.Time{}
	}
	s.polled[gateway] = time.Now()
}

// absentGateways lists those that report no uploads, or are silent, unless all are. A gateway that
// polls and does not report is overloaded, and so has clients.
func (r round) absentGateways() (absent []int) {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	reporters := r.reporters(r.number)
	serving := r.Net.At(r.number).Serving(1, netconf.Gateway)
	for _, gateway := range serving {
		hasClients := time.Since(s.polled[gateway]) < r.Net.Period
		if slices.Contains(reporters, gateway) {
			hasClients = slices.Contains(s.rounds[r.number].reports[gateway], api.WorkerAnswered)
		}
		if !hasClients {
			absent = append(absent, gateway.Index)
		}
	}
	if len(absent) == len(serving) {
		return nil
	}
	return absent
}

// unheardGateways lists those that have stopped polling.
func (r round) unheardGateways() (unheard []int) {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, gateway := range r.Net.At(r.number).Serving(1, netconf.Gateway) {
		if time.Since(s.polled[gateway]) > max(r.Net.Period/6, 8*r.Net.GatewaySyncInterval()) {
			unheard = append(unheard, gateway.Index)
		}
	}
	return unheard
}

// silentGateways is unheardGateways, if too few are left for the capacity.
func (r round) silentGateways() []int {
	silent := r.unheardGateways()
	edition := r.Net.At(r.number)
	if left := len(edition.Serving(1, netconf.Gateway)) - len(silent); left == 0 || left >= edition.Positions[0].GatewaysNeeded() {
		return nil
	}
	return silent
}

// isUnreached reports whether some gateways' links to a worker are all broken, or so many of them that clients
// may not find a good one. The link of a gateway that has no uploads is of no use to them. The lock must be held.
func (s *reachState) isUnreached(round uint64, gateways []netconf.ID, worker int) bool {
	known := s.rounds[round]
	var answered, idle, broken, misleading int
	for _, gateway := range gateways {
		switch {
		case known.says(gateway, worker, api.WorkerAnswered):
			answered++
		case known.says(gateway, worker, api.WorkerAnsweredIdle):
			idle++
		case s.isBroken(round, gateway, worker):
			broken++
			if known.reachesAny(gateway) { // one that reaches no worker sends its clients away
				misleading++
			}
		}
	}
	return (broken > 0 && idle+broken == len(gateways)) || misleading > max(longestSearch, answered)
}

// isBroken reports whether a gateway's pings of a worker failed for this round and the one before, although the
// worker answered this replica in between. So it was not merely down. The lock must be held.
func (s *reachState) isBroken(round uint64, gateway netconf.ID, worker int) bool {
	before := s.rounds[round-1]
	return before.says(gateway, worker, api.WorkerSilent) && before.answered(worker) && s.rounds[round].says(gateway, worker, api.WorkerSilent)
}

// yieldIfUninformed waits a moment if no gateway has reported to this replica for the round. The gateways may miss
// only this one, and a replica that has their reports then logs its choice of workers first.
func (r round) yieldIfUninformed(ctx context.Context) {
	r.reach.mu.Lock()
	informed := len(r.reporters(r.number)) > 0
	r.reach.mu.Unlock()
	if !informed && r.clock.Now().Before(r.Net.Opens(r.number)) {
		sleep.For(ctx, r.Net.PlanStagger())
	}
}

// withoutUnreached leaves out the workers whose links to the gateways are broken.
// An intake log needs two zones, and it is enough if gateways reach one of them.
func (r round) withoutUnreached(live []record.IntakeReplica) []record.IntakeReplica {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	reporters := r.reporters(r.number)
	reached := slices.DeleteFunc(slices.Clone(live), func(w record.IntakeReplica) bool { return s.isUnreached(r.number, reporters, w.Worker) })
	return inTwoZones(record.Zoning(r.Net, r.number), reached, live)
}

// reportBrokenLinks is a source of the status report.
func (r *Replica) reportBrokenLinks(report *health.Report) {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	workers := r.Net.All(1, netconf.Worker)
	for _, gateway := range r.Net.All(1, netconf.Gateway) {
		if r.Self.Position == 1 && time.Since(s.polled[gateway]) > health.UnheardAfter {
			report.Unheard = append(report.Unheard, gateway)
		}
		for _, worker := range workers {
			broken := s.isBroken(report.Open, gateway, worker.Index) && s.rounds[report.Open].answered(worker.Index)
			if broken && len(report.BrokenLinks) < maxBrokenLinks {
				report.BrokenLinks = append(report.BrokenLinks, [2]netconf.ID{gateway, worker})
			}
		}
	}
}

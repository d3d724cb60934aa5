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
//
// The gateways may miss one replica too, and any replica may write a record. So the replicas pass on what they hear.
//
// It is no use that a gateway reaches a worker if no client reaches that gateway. So the word of one that has had
// no upload lately counts only if all the gateways say the same. And one that is too busy to give every client
// a handshake says so. Its word counts only once a round's replies have been kept for twice as long as usual.

// maxBrokenLinks is the most that a status report names.
const maxBrokenLinks = 100

// longestSearch is how many gateways a client can be expected to try in vain for a reply. The slowest try about
// one in each period, so this leaves most of netconf.Retention to spare.
const longestSearch = netconf.Retention / 3

// reachState is safe for concurrent use.
type reachState struct {
	mu     sync.Mutex
	rounds map[uint64]*roundReach
}

type roundReach struct {
	reports map[netconf.ID][]byte // by gateway; each is a body of api.Reached
	heard   servable              // the workers' answers to this replica, after those reports
	shared  [][]byte              // the other replicas' answers of api.Reach, except empty ones
}

// says reports whether a gateway's report has the given verdict on a worker.
func (r *roundReach) says(gateway netconf.ID, worker int, verdict byte) bool {
	return r != nil && worker < len(r.reports[gateway]) && r.reports[gateway][worker] == verdict
}

func (r *roundReach) reachesAny(gateway netconf.ID) bool {
	return slices.Contains(r.reports[gateway], api.WorkerAnswered) || slices.Contains(r.reports[gateway], api.WorkerAnsweredIdle)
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

// serveReach sums up the reports that this replica has had from the gateways themselves.
func (r *Replica) serveReach(_ context.Context, _ rpc.Request, number uint64) ([]byte, error) {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	reporters := r.reporters(number)
	if len(reporters) == 0 {
		return nil, nil
	}

	workers := r.Net.All(1, netconf.Worker)
	summary := make([]byte, workers[len(workers)-1].Index+1)
	for worker := range summary {
		summary[worker] = s.verdict(number, reporters, worker)
	}
	return summary, nil
}

// askReach asks the other replicas for their summaries, once this round's reports are due.
func (r round) askReach(ctx context.Context) {
	if r.clock.SleepUntil(ctx, r.Net.Opens(r.number)) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.Net.AssignTimeout())
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(r.Net.All(1, netconf.Replica)), func(id netconf.ID) bool { return id == r.Self })
	bodies, errs := r.Client.BroadcastAll(ctx, api.Reach.Call(r.number, nil).Each(others))

	var shared [][]byte
	for i, summary := range bodies {
		if errs[i] == nil && len(summary) > 0 {
			shared = append(shared, summary)
		}
	}
	r.reach.update(r.number, r.Net.RoundAt(r.clock.Now()), func(known *roundReach) { known.shared = shared })
}

// reporters lists the gateways that clients are sent to, and that have reported for a round. The lock must be held.
func (r *Replica) reporters(round uint64) []netconf.ID {
	known := r.reach.rounds[round]
	return slices.DeleteFunc(r.Net.At(round).Serving(1, netconf.Gateway), func(gateway netconf.ID) bool {
		return known == nil || known.reports[gateway] == nil
	})
}

// sharedVerdicts returns what each of the other replicas' summaries says of a worker. The lock must be held.
func (s *reachState) sharedVerdicts(round uint64, worker int) (verdicts []byte) {
	if known := s.rounds[round]; known != nil {
		for _, summary := range known.shared {
			if worker < len(summary) {
				verdicts = append(verdicts, summary[worker])
			}
		}
	}
	return verdicts
}

// reachedByGateway reports whether a gateway that clients are sent to has reached a worker, for this
// round or the next. It is true if no replica has a report. Otherwise every round would get a pause,
// new ones too, and they would crowd out those that wait for a worker.
func (r round) reachedByGateway(worker int) bool {
	reported := false
	for _, round := range []uint64{r.number, r.number + 1} {
		verdicts := r.verdicts(round, worker)
		if slices.Contains(verdicts, api.WorkerAnswered) || allAre(verdicts, api.WorkerAnsweredIdle) {
			return true
		}
		reported = reported || len(verdicts) > 0
	}
	return !reported
}

// mayBeReached returns, by a worker's index, whether it is reachedByGateway or only the gateways' load is in the way.
// That is so if it answers a gateway that is short of handshakes. It is also so if nothing is known of any worker,
// since a round that has onions then shows that the pings were merely too slow.
func (r round) mayBeReached() map[int]bool {
	workers := r.Net.All(1, netconf.Worker)
	verdicts := map[int][]byte{}
	nothingKnown := true
	for _, id := range workers {
		verdicts[id.Index] = slices.Concat(r.verdicts(r.number, id.Index), r.verdicts(r.number+1, id.Index))
		nothingKnown = nothingKnown && allAre(verdicts[id.Index], api.WorkerUnknown)
	}

	reached := map[int]bool{}
	for worker, said := range verdicts {
		reached[worker] = nothingKnown || slices.Contains(said, api.WorkerAnsweredBusy) || r.reachedByGateway(worker)
	}
	return reached
}

// verdicts returns the verdict on a worker of each replica that has had reports for a round, this one included.
func (r *Replica) verdicts(round uint64, worker int) []byte {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	verdicts := s.sharedVerdicts(round, worker)
	if reporters := r.reporters(round); len(reporters) > 0 {
		verdicts = append(verdicts, s.verdict(round, reporters, worker))
	}
	return verdicts
}

// verdict sums up some gateways' reports on a worker. It is api.WorkerSilent if all their links to it are
// broken, except those of idle gateways, or so many that clients may not find a good one. The lock must be held.
func (s *reachState) verdict(round uint64, gateways []netconf.ID, worker int) byte {
	known := s.rounds[round]
	var answered, idle, busy, broken, misleading int
	for _, gateway := range gateways {
		switch {
		case known.says(gateway, worker, api.WorkerAnswered):
			answered++
		case known.says(gateway, worker, api.WorkerAnsweredIdle):
			idle++
		case known.says(gateway, worker, api.WorkerAnsweredBusy):
			busy++
		case s.isBroken(round, gateway, worker):
			broken++
			if known.reachesAny(gateway) { // one that reaches no worker sends its clients away
				misleading++
			}
		}
	}

	switch {
	case misleading > max(longestSearch, answered+idle):
		return api.WorkerSilent
	case answered > 0:
		return api.WorkerAnswered
	case busy > 0:
		return api.WorkerAnsweredBusy
	case idle == len(gateways):
		return api.WorkerAnsweredIdle
	case idle+broken == len(gateways):
		return api.WorkerSilent
	default:
		return api.WorkerUnknown
	}
}

// allAre reports whether there are verdicts, and none but the given one.
func allAre(verdicts []byte, want byte) bool {
	return len(verdicts) > 0 && !slices.ContainsFunc(verdicts, func(verdict byte) bool { return verdict != want })
}

// isBroken reports whether a gateway's pings of a worker failed for this round and the one before, although the
// worker answered this replica in between. So it was not merely down. The lock must be held.
func (s *reachState) isBroken(round uint64, gateway netconf.ID, worker int) bool {
	before := s.rounds[round-1]
	return before.says(gateway, worker, api.WorkerSilent) && before.answered(worker) && s.rounds[round].says(gateway, worker, api.WorkerSilent)
}

// withoutUnreached leaves out the workers whose verdict is that their links to the gateways are
// broken. An intake log needs two workers, and it is enough if gateways reach one of them.
func (r round) withoutUnreached(live []record.IntakeReplica) []record.IntakeReplica {
	s := &r.reach
	s.mu.Lock()
	defer s.mu.Unlock()
	reporters := r.reporters(r.number)

	var reached, unreached []record.IntakeReplica
	for _, w := range live {
		broken := s.verdict(r.number, reporters, w.Worker) == api.WorkerSilent
		if len(reporters) == 0 { // this round's summaries come too late
			broken = allAre(s.sharedVerdicts(r.number-1, w.Worker), api.WorkerSilent)
		}
		if !broken {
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

package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// intakeState is what a replica of position 1 has heard about intake. None of it is logged.
type intakeState struct {
	mu           sync.Mutex
	stuck        uint64 // the latest round in which a gateway found a shard that accepts nothing
	reserved     uint64 // the latest round that has reserve logs
	room         uint64 // the latest round whose full disks were found to have room
	uploads      int    // how many onions the last input record counted
	leftOut      uint64 // uploads that gateways admitted in time, but that missed their rounds
	leftOutRound uint64 // the latest such round
}

func (s *intakeState) report(r *health.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r.Uploads = s.uploads
	r.LeftOut = s.leftOut
	r.LeftOutRound = s.leftOutRound
}

func (s *intakeState) serveLeftOut(_ context.Context, req rpc.Request, round uint64) ([]byte, error) {
	if len(req.Body) != 4 {
		return nil, rpc.ErrBadRequest
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leftOut += uint64(binary.BigEndian.Uint32(req.Body))
	s.leftOutRound = max(s.leftOutRound, round)
	return nil, nil
}

// describe tells a gateway what has changed since the open round's intake record.
func (s *intakeState) describe(answer *api.PollAnswer, open uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reserved == open {
		answer.Reserved = open
	}
	if s.room == open {
		answer.RoomIn = open
	}
}

func (s *intakeState) isStuck(round uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stuck == round
}

// serveReassignment returns the reassignment record. A gateway asks for it only when a shard accepts
// nothing, so its request also makes this replica propose reserve logs.
func (r *Replica) serveReassignment(ctx context.Context, req rpc.Request, round uint64) ([]byte, error) {
	if req.From.Role == netconf.Gateway && round == r.Net.RoundAt(r.clock.Now()) {
		r.intake.mu.Lock()
		r.intake.stuck = round
		r.intake.mu.Unlock()
	}
	return r.Ledger.Wait(ctx, round, string(record.Reassignment))
}

// writableWorkers returns those of some workers that answer now and can write to their disks, and the indexes
// of those among them whose disks are full. It fails if there are not enough.
func (r round) writableWorkers(ctx context.Context, workers []netconf.ID, enough int) (live []record.IntakeReplica, full []int, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.Net.AssignTimeout())
	defer cancel()
	boots, _ := r.Client.BroadcastAll(ctx, api.Boot.Call(api.None{}, nil).Each(workers))

	for i, boot := range boots {
		if len(boot) != api.Boot.MaxAnswer {
			continue
		}
		worker := workers[i].Index
		live = append(live, record.IntakeReplica{Worker: worker, Boot: binary.BigEndian.Uint64(boot)})
		if boot[8] == api.BootDiskFull {
			full = append(full, worker)
		}
	}
	if len(live) < enough {
		return nil, nil, fmt.Errorf("fewer than %d workers can hold uploads", enough)
	}
	return live, full, nil
}

// withoutMinority leaves out some workers, such as those that cannot work, but only if they are a minority.
// So a log's two workers always remain, and an overload is not moved onto a few machines.
func withoutMinority(live []record.IntakeReplica, some []int) []record.IntakeReplica {
	others := slices.DeleteFunc(slices.Clone(live), func(w record.IntakeReplica) bool { return slices.Contains(some, w.Worker) })
	if 2*len(others) <= len(live) {
		return live
	}
	return others
}

// inTwoZones returns the preferred workers, or all the live ones if none is preferred. If the preferred
// workers are all in one zone, it adds up to as many from other zones, to hold the second copies.
func inTwoZones(e *netconf.Edition, preferred, live []record.IntakeReplica) []record.IntakeReplica {
	ids := record.IDs(preferred)
	switch {
	case len(ids) == 0:
		return live
	case e.SpansZones(ids):
		return preferred
	}

	others := slices.DeleteFunc(slices.Clone(live), func(w record.IntakeReplica) bool { return e.Zone(record.Workers(w.Worker)[0]) == e.Zone(ids[0]) })
	return slices.Concat(preferred, others[:min(len(others), len(preferred))])
}

// assign gives each intake log to two workers.
func (r round) assign(ctx context.Context) (record.Assignment, error) {
	if err := r.clock.SleepUntil(ctx, r.Net.Assign(r.number)); err != nil {
		return record.Assignment{}, err
	}
	edition := record.Zoning(r.Net, r.number)
	workers := edition.Serving(1, netconf.Worker)
	live, full, err := r.writableWorkers(ctx, workers, 2)
	probed := r.verdict(ctx)
	if err != nil {
		return record.Assignment{}, err
	}
	preferred := withoutMinority(withoutMinority(r.withoutUnreached(live), full), r.monitor.unable())
	preferred = withoutMinority(preferred, tooSlow(probed.ratings, record.IDs(preferred), edition.Positions[0].Shards))
	assignment, err := record.NewAssignment(edition, inTwoZones(edition, preferred, live))
	assignment.Absent = r.absentGateways()
	assignment.Silent = r.silentGateways()
	assignment.Slow = slowGateways(edition, probed.shunned, slices.Concat(assignment.Absent, r.unheardGateways()))
	assignment.DisksFull = slices.ContainsFunc(assignment.Logs, func(pair [2]record.IntakeReplica) bool {
		return slices.Contains(full, pair[0].Worker) || slices.Contains(full, pair[1].Worker)
	})
	return assignment, err
}

// awaitRoom ends the refusals of a round whose disks were full when its logs were assigned, once all those workers have room.
func (r round) awaitRoom(ctx context.Context, assignment record.Assignment) {
	ctx, cancel := r.clock.Until(ctx, r.Net.Deadline(r.number))
	defer cancel()
	var workers []netconf.ID
	for _, pair := range assignment.Logs {
		workers = append(workers, record.IDs(pair[:])...)
	}
	slices.SortFunc(workers, func(a, b netconf.ID) int { return a.Index - b.Index })
	workers = slices.Compact(workers)

	for more := r.clock.SleepUntil(ctx, r.Net.Opens(r.number)) == nil; more; more = sleep.For(ctx, 2*r.Net.GatewaySyncInterval()) {
		if _, full, err := r.writableWorkers(ctx, workers, len(workers)); err == nil && len(full) == 0 {
			r.intake.mu.Lock()
			r.intake.room = r.number
			r.intake.mu.Unlock()
			return
		}
	}
}

// reassign chooses reserve logs if a gateway asks for them in time, or if a shard has lost all its logs, and otherwise
// none. After a restart it waits for most of the workers, so that the first two do not get the whole round.
// The reserve is the last resort, so ejected workers are not left out of it.
func (r round) reassign(ctx context.Context, assignment record.Assignment) (record.Reserve, error) {
	assigned := map[int]bool{}
	for _, pair := range assignment.Logs {
		assigned[pair[0].Worker] = true
	}

	waiting, cancel := r.clock.Until(ctx, r.Net.LastReassign(r.number))
	defer cancel()
	for sleep.For(waiting, r.Net.HedgeDelay()) {
		if !r.intake.isStuck(r.number) && !r.hasDeadShard(assignment) {
			continue
		}

		// The deadline may be near, so no time is spent on workers that are known to be silent.
		workers := slices.DeleteFunc(r.Net.At(r.number).Serving(1, netconf.Worker), func(id netconf.ID) bool { return r.Client.Finding(id).Suspected })
		if live, _, err := r.writableWorkers(waiting, workers, max(2, len(assigned)/2+1)); err == nil {
			return record.NewReserve(record.Zoning(r.Net, r.number), r.withoutUnreached(live))
		}
	}
	return record.Reserve{}, ctx.Err()
}

// hasDeadShard reports whether each log of some shard has a silent worker, near the deadline. A gateway finds that
// out only over a second after its first batch for the shard, which may be too late. Earlier there is
// time for that, and the one reserve is not spent on workers that may return.
func (r round) hasDeadShard(assignment record.Assignment) bool {
	if r.clock.Now().Before(r.Net.Assign(r.number + 1)) {
		return false
	}
	isSilent := func(id netconf.ID) bool { return r.Client.Finding(id).Suspected }
	isAlive := func(log record.Log) bool { return !slices.ContainsFunc(record.IDs(log.IntakeReplicas[:]), isSilent) }
	for shard := range assignment.Shards() {
		if !slices.ContainsFunc(assignment.AllLogsOf(shard, nil), isAlive) {
			return true
		}
	}
	return false
}

// closeIntake logs the early record and the reassignment, and then the input. So no log can accept an onion
// without being frozen and counted.
func (r round) closeIntake(ctx context.Context, assignment record.Assignment) {
	var wg sync.WaitGroup
	defer wg.Wait()
	if assignment.DisksFull {
		wg.Go(func() { r.awaitRoom(ctx, assignment) })
	}
	wg.Go(func() {
		decide(ctx, r, record.Early, func(ctx context.Context) (mix.Manifest, error) { return r.cutEarly(ctx, assignment) })
	})

	reserve, err := decide(ctx, r, record.Reassignment, func(ctx context.Context) (record.Reserve, error) { return r.reassign(ctx, assignment) })
	if err != nil {
		return
	}
	if len(reserve) > 0 {
		r.intake.mu.Lock()
		r.intake.reserved = r.number
		r.intake.mu.Unlock()
	}

	input, err := decide(ctx, r, record.Input, func(ctx context.Context) (mix.Input, error) { return r.freeze(ctx, assignment, reserve) })
	if err != nil {
		return
	}

	r.intake.mu.Lock()
	defer r.intake.mu.Unlock()
	r.intake.uploads = countUploads(input)
}

// countUploads counts no onion twice. A log holds each only once, but a batch that one log is slow
// to confirm goes to the shard's next log too. So only each shard's longest log counts.
func countUploads(input mix.Input) (uploads int) {
	for _, logs := range input.Shards {
		longest := 0
		for _, log := range logs {
			longest = max(longest, log.Len)
		}
		uploads += longest
	}
	return uploads
}

package replica

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// If both workers that store an intake log have restarted, the freeze takes the longer copy. That is right
// if at most one of the two disks is old, which is the fault model. Two old disks look just like a
// log that never grew, so the evidence has to come from elsewhere: gateways report the lengths at
// which they were told "accepted". A copy that is shorter than that has lost accepted onions, and
// the round must abort.
//
// The check is best effort. Reports are kept in memory, and no round waits for a missing one.
// They are used only after both workers have restarted, so a gateway that lies cannot abort
// any other round.

// reportGrace is how long after the last freeze the gateways' reports are waited for.
const reportGrace = 300 * time.Millisecond

var errRolledBack = errors.New("both copies of an intake log lack onions that were accepted")

// reportedLengths is the greatest length that any gateway has reported, by round and log.
type reportedLengths struct {
	mu     sync.Mutex
	rounds map[uint64][]int
	warned uint64 // the last round for which a rollback was logged
}

// serveAccepted takes a gateway's report.
func (r *Replica) serveAccepted(_ context.Context, req rpc.Request, round uint64) ([]byte, error) {
	var lengths []int
	if json.Unmarshal(req.Body, &lengths) != nil {
		return nil, rpc.ErrBadRequest
	}

	reported := &r.reported
	reported.mu.Lock()
	defer reported.mu.Unlock()
	for log, known := range reported.rounds[round] {
		if log == len(lengths) {
			lengths = append(lengths, 0)
		}
		lengths[log] = max(lengths[log], known)
	}
	reported.rounds[round] = lengths

	now := r.clock.Now()
	maps.DeleteFunc(reported.rounds, func(old uint64, _ []int) bool { return now.After(r.Net.Cutoff(old)) })
	return nil, nil
}

// checkRollback returns an error if the copy that was chosen for a log, of the given length,
// is known to lack accepted onions.
func (r round) checkRollback(ctx context.Context, log int, copies [2]intake.Frozen, length int) error {
	if copies[0].State == intake.Whole || copies[1].State == intake.Whole {
		return nil
	}
	// Give the gateways' reports time to arrive.
	if err := r.clock.SleepUntil(ctx, r.Net.LastFreeze(r.number).Add(reportGrace)); err != nil {
		return err
	}

	reported := &r.reported
	reported.mu.Lock()
	defer reported.mu.Unlock()
	lengths := reported.rounds[r.number]
	if log >= len(lengths) || lengths[log] <= length {
		return nil
	}

	if reported.warned != r.number {
		reported.warned = r.number
		r.Log.Error("two workers' disks were rolled back, so the round will abort; never restore several machines at once",
			"round", r.number, "log", log, "accepted", lengths[log], "left", length)
	}
	return errRolledBack
}

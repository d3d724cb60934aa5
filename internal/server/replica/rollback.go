package replica

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// If both workers that store an intake log have restarted, the freeze takes the longer copy. Two old
// or damaged disks look just like a log that never grew, so something that did not restart must vouch
// for that copy. Each gateway that has run since intake opened reports the greatest lengths at which
// it was told "accepted" (relay/accepted.go). The copy is used only if every gateway has reported, and
// none has reported more. Otherwise the round aborts, because an accepted onion outranks a round.
//
// Reports are kept in memory. They are used only after both workers have restarted, so a gateway that
// lies or is down cannot abort any other round.

const (
	// reportGrace is how long a report may take to arrive.
	reportGrace = 300 * time.Millisecond
	// reportCheckInterval is how often a freeze that needs the reports looks for them.
	reportCheckInterval = 100 * time.Millisecond
)

var (
	errRolledBack = errors.New("both copies of an intake log lack onions that were accepted")
	errUnvouched  = errors.New("both workers of an intake log have restarted, and a gateway has not reported its length")
)

// reportedLengths is what the gateways have reported, by round.
type reportedLengths struct {
	mu     sync.Mutex
	rounds map[uint64]roundReports
	warned uint64 // the last round for which the reason to abort was logged
}

type roundReports struct {
	from    map[netconf.ID]bool
	lengths []int // the greatest, by log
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
	reports := reported.rounds[round]
	for log, known := range reports.lengths {
		if log == len(lengths) {
			lengths = append(lengths, 0)
		}
		lengths[log] = max(lengths[log], known)
	}
	if reports.from == nil {
		reports.from = map[netconf.ID]bool{}
	}
	reports.from[req.From] = true
	reports.lengths = lengths
	reported.rounds[round] = reports

	now := r.clock.Now()
	maps.DeleteFunc(reported.rounds, func(old uint64, _ roundReports) bool { return now.After(r.Net.Cutoff(old)) })
	return nil, nil
}

// checkRollback returns an error unless the copy that was chosen for a log, of the given length,
// is known to hold every accepted onion.
func (r round) checkRollback(ctx context.Context, log int, copies [2]intake.Frozen, length int) error {
	if copies[0].State == intake.Whole || copies[1].State == intake.Whole {
		return nil
	}

	accepted, complete := r.reportedLength(log)
	for !complete && r.clock.Now().Before(r.Net.SubmitEnds(r.number).Add(reportGrace)) {
		if !sleep.For(ctx, reportCheckInterval) {
			return ctx.Err()
		}
		accepted, complete = r.reportedLength(log)
	}

	switch {
	case accepted > length:
		if r.firstWarning() {
			r.Log.Error("two workers' disks were rolled back, so the round will abort; never restore several machines at once",
				"round", r.number, "log", log, "accepted", accepted, "left", length)
		}
		return errRolledBack
	case !complete:
		if r.firstWarning() {
			r.Log.Warn("two workers have restarted, and not every gateway can vouch for their uploads, so the round will probably abort", "round", r.number)
		}
		return errUnvouched
	default:
		return nil
	}
}

// reportedLength returns the greatest length that was reported for a log, and whether every gateway has reported.
func (r round) reportedLength(log int) (length int, complete bool) {
	r.reported.mu.Lock()
	defer r.reported.mu.Unlock()
	reports := r.reported.rounds[r.number]
	if log < len(reports.lengths) {
		length = reports.lengths[log]
	}
	return length, !slices.ContainsFunc(r.Net.All(1, netconf.Gateway), func(id netconf.ID) bool { return !reports.from[id] })
}

func (r round) firstWarning() bool {
	r.reported.mu.Lock()
	defer r.reported.mu.Unlock()
	first := r.reported.warned != r.number
	r.reported.warned = r.number
	return first
}

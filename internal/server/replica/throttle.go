package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// An overloaded network lets only a share of its clients into each round (gateway/load.go). Each replica of position 1
// works that share out, and a gateway follows the majority. It is a hint, so it is not logged. It is the lower of two:
//
//   - the median of what the gateways say that they can carry. One slow or stolen gateway does not count,
//     and its clients go to the others;
//   - what the workers of all positions can mix in time, judged by when rounds commit.
//
// Faults make rounds late too, and so do floods, and neither may silence the clients. So a round in which a position was down
// does not count (outage.go). The second falls only after several late rounds in a row, each with enough uploads to be the cause.
// And it never falls below the part of the network's capacity that would have been in time. If the workers are fast enough
// for the capacity, that is all of it.
//
// Full links keep most uploads out of the input, so few uploads prove nothing while most gateways report congestion
// (gateway/congestion.go). The first round that aborts then lowers the share at once.

const (
	// These are parts of the period after the deadline. A round that has not committed by 5/6 counts as 1.
	wantedLatency = 0.6
	lateLatency   = 0.7
	// narrowLatency replaces wantedLatency on full links, which a round must leave before the next one's uploads begin.
	narrowLatency = 0.45

	// Once congestion has ended, the share grows by at least calmGrowth in each round, since rounds may be slow for another
	// reason. Each round in a row that misses narrowLatency without congestion makes that likelier, and adds slowGrowth.
	calmGrowth = 0.05
	slowGrowth = 0.1

	// lateRounds must be late before the share first falls. A new share takes two rounds to act.
	lateRounds = 3
	// fewUploads is the uploads for each shard and second of the period that any worker mixes with ease.
	fewUploads = 2000
	// firstCutLimit is the least part of the clients that one aborted round leaves in, since a fault may have caused it.
	firstCutLimit = 1.0 / 8
)

// A throttle is safe for concurrent use. Its zero value lets everybody in.
type throttle struct {
	mu       sync.Mutex
	gateways map[netconf.ID]reportedLoad
	first    time.Time                   // when the first report came
	shed     float64                     // the part of the clients that the workers cannot take
	recent   [ticket.BlockRounds]float64 // the part that was shed for any reason in each of the last rounds, the latest first
	late     int                         // rounds in a row
	narrow   bool                        // the shedding began with congestion
	slow     int                         // rounds in a row that count for slowGrowth
}

type reportedLoad struct {
	share    uint8
	received time.Time
}

func (t *throttle) serveLoad(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	if len(req.Body) != 1 {
		return nil, rpc.ErrBadRequest
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gateways == nil {
		t.gateways = map[netconf.ID]reportedLoad{}
		t.first = time.Now()
	}
	t.gateways[req.From] = reportedLoad{req.Body[0], time.Now()}
	return nil, nil
}

// share is as in wire.Answer.
func (t *throttle) share(period time.Duration) uint8 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return min(uint8((1-t.shed)*wire.Everybody), t.gatewaysShare(period))
}

// congested reports whether most gateways say so.
func (t *throttle) congested(period time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.gatewaysShare(period) == api.Congested
}

// gatewaysShare is the median of the recent reports. The caller holds t.mu.
func (t *throttle) gatewaysShare(period time.Duration) uint8 {
	var reported []uint8
	for _, load := range t.gateways {
		if time.Since(load.received) < api.LoadPeriods*period {
			reported = append(reported, load.share)
		}
	}
	// A lone report counts only once the other gateways have had time to send theirs.
	if len(reported) > 1 || (len(reported) == 1 && time.Since(t.first) >= api.LoadPeriods*period) {
		slices.Sort(reported)
		return reported[len(reported)/2]
	}
	return wire.Everybody
}

// noteRound takes a round's uploads and its latency, as a part of the period.
func (t *throttle) noteRound(e *netconf.Edition, uploads int, latency float64) {
	share := t.share(e.Period)
	t.mu.Lock()
	defer t.mu.Unlock()
	present := 1 - slices.Max(t.recent[:]) // a silent client hears of a higher share only within so many rounds
	copy(t.recent[1:], t.recent[:])
	t.recent[0] = 1 - float64(share)/wire.Everybody

	wanted := wantedLatency
	if t.narrow {
		wanted = narrowLatency
	}
	inTime := wanted / max(latency, 0.01) // the part of these uploads that would have been
	floor := float64(uploads) * inTime / float64(e.Capacity)
	few := float64(uploads) < fewUploads*e.Period.Seconds()*float64(e.Positions[0].Shards)
	congested := t.gatewaysShare(e.Period) == api.Congested
	carried := 1 - t.shed

	switch {
	case latency <= lateLatency:
		t.late = 0
		if t.narrow {
			t.late = lateRounds - 1 // one late round makes the next one later
		}
		carried = max(carried, max(present, 1.0/wire.Everybody)*inTime, floor)
	case congested && latency >= 1 && t.shed == 0:
		t.late = lateRounds - 2
		t.narrow = true
		carried = max(floor, firstCutLimit)
	case few && !congested:
		t.late = 0
	case t.late+1 < lateRounds:
		t.late++
	default:
		t.late = lateRounds - 2
		carried = max(min(carried, present*inTime), floor)
	}

	calm := t.narrow && !congested && (few || latency < wantedLatency)
	t.slow++
	if !calm || latency <= narrowLatency {
		t.slow = 0
	}
	if calm {
		carried = max(carried, max(1-t.shed, 1.0/wire.Everybody)*(1+calmGrowth+slowGrowth*float64(t.slow)))
	}
	t.shed = 1 - min(carried, 1)
	t.narrow = t.narrow && t.shed > 0
}

var errOutage = errors.New("a position is down")

// timeRound tells the throttle how long a round took. It runs from the round's deadline to its cutoff.
func (r *Replica) timeRound(ctx context.Context, round uint64) {
	latency := func() float64 { return r.clock.Now().Sub(r.Net.Deadline(round)).Seconds() / r.Net.Period.Seconds() }
	if latency() > wantedLatency/2 {
		return // this replica has only just started, or was paused
	}

	// The waits end with an outage, and the check ends with the waits.
	ctx, cancel := context.WithCancelCause(ctx)
	var checking sync.WaitGroup
	defer checking.Wait()
	defer cancel(nil)
	checking.Go(func() {
		if r.findOutage(ctx, round) {
			cancel(errOutage)
		}
	})

	input, err := wait(ctx, r, record.Input, round)
	if err != nil {
		return // the ledger may have stalled, or another position may have given no keys
	}
	uploads := 0
	for shard := range input.Shards {
		uploads += input.Source(shard).Len
	}

	if ended, err := wait(ctx, r, record.Outcome, round); err == nil && ended.Committed {
		r.throttle.noteRound(r.Net.At(round), uploads, latency())
	} else if latency() > lateLatency && context.Cause(ctx) != errOutage {
		r.throttle.noteRound(r.Net.At(round), uploads, 1)
	}
}

package replica

import (
	"context"
	"maps"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
)

// A replica fetches the results of each probe, has them rated (slow.go), and uses the ratings twice:
//
//	for the next roster          a slow worker gets no piece and no reply table
//	for the next intake record   a slow worker gets no log, and its machine's gateway may lose its clients (steering.go)

// probeState is safe for concurrent use.
type probeState struct {
	mu      sync.Mutex
	byRound map[uint64]*ratedProbe
}

// A ratedProbe does not change once done is closed.
type ratedProbe struct {
	done chan struct{}
	verdict
}

// of returns a round's entry, and forgets those that are too old to be asked for.
func (s *probeState) of(round uint64) *ratedProbe {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byRound == nil {
		s.byRound = map[uint64]*ratedProbe{}
	}
	if s.byRound[round] == nil {
		s.byRound[round] = &ratedProbe{done: make(chan struct{})}
	}
	maps.DeleteFunc(s.byRound, func(old uint64, _ *ratedProbe) bool { return old+netconf.RecentRounds < round })
	return s.byRound[round]
}

// before returns the verdicts of the recent rounds before one, the latest first. One that is lacking is the zero verdict.
func (s *probeState) before(round uint64) []verdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	earlier := make([]verdict, netconf.RecentRounds)
	for number, p := range s.byRound {
		select {
		case <-p.done:
			if age := round - 1 - number; age < uint64(len(earlier)) {
				earlier[age] = p.verdict
			}
		default:
		}
	}
	return earlier
}

// rateWorkers asks all the round's serving workers for the results of their probes, and rates those that answer.
func (r round) rateWorkers(ctx context.Context) {
	if r.clock.SleepUntil(ctx, r.Net.Assign(r.number)) != nil {
		return
	}
	edition := r.Net.At(r.number)
	workers := edition.Serving(r.Self.Position, netconf.Worker)
	calling, cancel := context.WithTimeout(ctx, r.Net.AssignTimeout())
	defer cancel()
	answers, _ := r.Client.BroadcastAll(calling, api.Probed.Call(r.number, nil).Each(workers))

	speeds := make([]api.Speed, len(answers))
	for k, answer := range answers {
		speeds[k] = api.DecodeSpeed(answer)
	}
	earlier := r.probes.before(r.number)
	v := rateSpeeds(r.Net.Period, workers, speeds, earlier)
	v.leftOut = tooSlow(v.ratings, ratedWorkers(v.ratings), edition.Positions[r.Self.Position-1].Shards)
	v.shunned = shunnedMachines(v, earlier)
	r.monitor.noteShardFetch(v.fetch)

	p := r.probes.of(r.number)
	p.verdict = v
	close(p.done)
}

// verdict waits for rateWorkers. The result must not be changed.
func (r round) verdict(ctx context.Context) verdict {
	p := r.probes.of(r.number)
	select {
	case <-p.done:
		return p.verdict
	case <-ctx.Done():
		return verdict{}
	}
}

// reportRatings puts them in the status report.
func (r round) reportRatings(ratings []rating) {
	var speeds []health.Speed
	var slow []netconf.ID
	for _, rated := range ratings {
		speeds = append(speeds, health.NewSpeed(rated.worker, rated.cores, rated.link))
		if rated.slow {
			slow = append(slow, rated.worker)
		}
	}
	r.Recorder.RecordSpeeds(r.number, speeds, slow)
}

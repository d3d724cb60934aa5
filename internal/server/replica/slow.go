package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
)

// A round is as slow as its slowest worker. So the workers time their cores and links before each round
// (worker/probe.go), and the pure functions in this file decide which of them get no work.
//
// A wrong guess costs little. A worker that is left out is still asked last, and is measured again for the next
// round. It is left out either in favour of a spare, or at the price of one dead worker, which rounds are sized to bear.

const (
	// A worker is slow if it takes slowRatio times as long as the median, and at least minExcess longer.
	slowRatio = 1.5
	minExcess = 100 * time.Millisecond

	// Without a spare, another worker gets two shares and so takes twice as long. That pays only for one
	// that takes cripplingRatio times as long, and at least minCrippling.
	cripplingRatio = 3
	minCrippling   = time.Second

	// Unless there is a spare, a worker that is merely slow gives way only to so many others. Among fewer,
	// one hiccup moves the median, and the rest have no room for another failure.
	minHeirs = 4
)

// times is how long a worker would take for one shard. A time that is not known is zero.
type times struct{ cores, link time.Duration }

// excess is by how much the times that are over ratio times the usual ones exceed those.
func (t times) excess(usual times, ratio float64) time.Duration {
	over := func(d, usual time.Duration) time.Duration {
		if float64(d) <= ratio*float64(usual) {
			return 0
		}
		return d - usual
	}
	return over(t.cores, usual.cores) + over(t.link, usual.link)
}

// A rating is the verdict on one worker.
type rating struct {
	times
	worker    netconf.ID
	slow      bool
	crippling bool // it is so slow that rounds may abort
}

// rateSpeeds takes the result of each serving worker's probe, and rates those that have one, the slowest first.
//
// A slow worker slows its peers' transfers too. So once it has been found, the others are rated without those.
func rateSpeeds(period time.Duration, serving []netconf.ID, speeds []api.Speed) (ratings []rating) {
	speeds = slices.Clone(speeds)
	all := timesOf(speeds)
	usual := usualOf(all)

	for {
		worst := slices.MaxFunc(all, func(a, b times) int { return cmp.Compare(a.excess(usual, slowRatio), b.excess(usual, slowRatio)) })
		if worst.excess(usual, slowRatio) < max(minExcess, period/100) {
			break
		}
		k := slices.Index(all, worst)
		crippling := worst.excess(usual, cripplingRatio) >= max(minCrippling, period/15)
		ratings = append(ratings, rating{times: worst, worker: serving[k], slow: true, crippling: crippling})
		speeds[k] = api.Speed{}
		all = timesOf(speeds)
	}

	for k, t := range all {
		if t != (times{}) {
			ratings = append(ratings, rating{times: t, worker: serving[k]})
		}
	}
	return ratings
}

// timesOf ignores the workers that have no result, and the transfers from them. A transfer is as slow as its slower end,
// so a link's time in each direction is that of its best transfer. Its time in all is the mean of the two.
func timesOf(speeds []api.Speed) []times {
	in := make([]time.Duration, len(speeds))
	out := make([]time.Duration, len(speeds))
	for k, s := range speeds {
		for nth, took := range s.Fetch {
			if peer := api.ProbedPeer(k, nth, len(speeds)); speeds[peer] != (api.Speed{}) {
				in[k] = api.Faster(in[k], took)
				out[peer] = api.Faster(out[peer], took)
			}
		}
	}

	all := make([]times, len(speeds))
	for k, s := range speeds {
		all[k] = times{cores: s.Cores, link: (cmp.Or(in[k], out[k]) + cmp.Or(out[k], in[k])) / 2}
	}
	return all
}

func usualOf(all []times) times {
	return times{
		cores: medianOf(all, func(t times) time.Duration { return t.cores }),
		link:  medianOf(all, func(t times) time.Duration { return t.link }),
	}
}

// medianOf returns the upper median of the known times. So fewer than half of the workers exceed it.
func medianOf(all []times, which func(times) time.Duration) time.Duration {
	var known []time.Duration
	for _, t := range all {
		if which(t) > 0 {
			known = append(known, which(t))
		}
	}
	if len(known) == 0 {
		return 0
	}
	slices.Sort(known)
	return known[len(known)/2]
}

// tooSlow returns the indexes of the workers that should get none of some pieces, among those that could. A slow worker is
// left out if no other then has more pieces than the busiest had, or if it is crippling. Over half always remain.
func tooSlow(ratings []rating, able []netconf.ID, pieces int) (workers []int) {
	busiest := func(workers int) int { return (pieces + workers - 1) / workers }
	for _, r := range ratings {
		left := len(able) - len(workers) - 1
		if !r.slow || 2*left <= len(able) {
			break
		}
		othersHaveRoom := left >= min(pieces, minHeirs) && busiest(left) == busiest(left+1)
		if slices.Contains(able, r.worker) && (r.crippling || othersHaveRoom) {
			workers = append(workers, r.worker.Index)
		}
	}
	return workers
}

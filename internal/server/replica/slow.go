package replica

import (
	"cmp"
	"math"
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
	// A worker is slow only if it takes at least minExcess longer than usual, and crippling only with minCrippling.
	minExcess    = 100 * time.Millisecond
	minCrippling = time.Second

	// A fetch that takes hungRatio times as long as usual has hung.
	hungRatio = 6

	// Unless there is a spare, a worker that is merely slow gives way only to so many others. Among fewer,
	// one hiccup moves the median, and the rest have no room for another failure.
	minHeirs = 4

	// In a shorter period, a part of the probe can be lost in one hiccup of a busy host, and its estimate
	// is then many times too long. So two probes in a row must agree before any work moves.
	steadyPeriod = 8 * time.Second
)

// A yardstick says how long a worker may take before it is slow, and before it is crippling. Without a spare, another
// worker gets two shares and so takes twice as long. That pays only for one that is crippling.
type yardstick struct {
	usual           times
	slow, crippling ratios
}

// ratios are multiples of the usual times.
type ratios struct{ cores, link float64 }

// yardstickOf returns the one for a worker, given the medians of the present probe, and the earlier verdicts.
//
// In position 1 the probe runs beside the clients' traffic. A link's time allows for that, but the cores' time cannot.
//   - That spreads the times of equal cores, and a slow machine's much more. So the ratios are higher.
//   - In an overload the times show only where the traffic is, and to take machines away would deepen it. So none is added.
//   - It flatters a machine whose work has been taken away, which would get it back in every second round.
//     So that one is compared with the others in their less busy rounds, until it is about as fast as they were.
func yardstickOf(worker netconf.ID, period time.Duration, now verdict, earlier []verdict) yardstick {
	switch {
	case worker.Position != 1:
		return yardstick{now.usual, ratios{1.5, 1.5}, ratios{3, 3}}
	case wasLeftOut(worker, earlier):
		medians := []times{now.usual}
		for _, v := range earlier {
			medians = append(medians, v.usual)
		}
		return yardstick{quantiles(medians, 3), ratios{1.3, 1.3}, ratios{2.5, 2.5}}
	case now.usual.cores+now.fetch > period/5:
		never := ratios{math.MaxInt32, math.MaxInt32}
		return yardstick{now.usual, never, never}
	}
	return yardstick{now.usual, ratios{2.5, 1.5}, ratios{6, 3}}
}

// times is how long a worker would take for one shard. A time that is not known is zero.
type times struct{ cores, link time.Duration }

// excess is by how much the times that are over their limits exceed the usual ones.
func (t times) excess(usual times, limits ratios) time.Duration {
	over := func(d, usual time.Duration, ratio float64) time.Duration {
		if float64(d) <= ratio*float64(usual) {
			return 0
		}
		return d - usual
	}
	return over(t.cores, usual.cores, limits.cores) + over(t.link, usual.link, limits.link)
}

// A rating is of one worker.
type rating struct {
	times
	worker    netconf.ID
	slow      bool
	crippling bool // it is so slow that rounds may abort
	doubtful  bool // it moves no work; see markDoubtful
	old       bool // see carriedOver

	// lag is its excess by this probe alone, whatever earlier ones found. plain says that one probe is enough to show that.
	lag   time.Duration
	plain bool
}

// A verdict is what follows from one probe.
type verdict struct {
	ratings []rating // in the order in which their workers give way
	usual   times
	fetch   time.Duration // the usual time for a shard, beside the links' other traffic
	choked  []int         // see chokedWorker
	leftOut []int         // the workers that get no work, if all that were rated stay up
	shunned []int         // see shunnedMachines
}

// rateSpeeds takes the result of each serving worker's probe, and rates those that have one. earlier has the verdicts
// of the recent rounds, the latest first.
//
// A slow worker slows its peers' transfers too. So once it has been found, the others are rated without those.
func rateSpeeds(period time.Duration, serving []netconf.ID, speeds []api.Speed, earlier []verdict) verdict {
	speeds = slices.Clone(speeds)
	v := verdict{fetch: usualOf(timesOf(speeds)).link}
	v.choked = chokedWorker(period, serving, speeds, v.fetch, earlier)
	for k := range speeds {
		speeds[k].Fetch = speeds[k].Alone
	}
	all := timesOf(speeds)
	v.usual = usualOf(all)
	unanswered := carriedOver(serving, speeds, earlier)

	var crippling, slow []rating
	for {
		excesses := make([]time.Duration, len(all))
		for k, t := range all {
			y := yardstickOf(serving[k], period, v, earlier)
			if excess := t.excess(y.usual, y.slow); excess >= leastExcess(serving[k], period, earlier) {
				excesses[k] = excess
			}
		}
		k := slices.Index(excesses, slices.Max(excesses))
		if excesses[k] == 0 {
			break
		}

		y := yardstickOf(serving[k], period, v, earlier)
		r := rating{times: all[k], worker: serving[k], slow: true}
		r.crippling = r.excess(y.usual, y.crippling) >= max(minCrippling, period/20)
		r.lag, r.plain = lagOf(r.times, yardstickOf(serving[k], period, v, nil), period)
		if r.crippling {
			crippling = append(crippling, r)
		} else {
			slow = append(slow, r)
		}
		speeds[k] = api.Speed{}
		all = timesOf(speeds)
	}

	ratings := slices.Concat(unanswered, crippling, slow)
	markDoubtful(ratings, period, earlier)
	for k, t := range all {
		if t != (times{}) {
			ratings = append(ratings, rating{times: t, worker: serving[k]})
		}
	}
	v.ratings = ratings
	return v
}

// leastExcess is how much longer than usual a slow worker takes at least. It is less for one that
// is left out already, so that a worker near the limit does not get work in every second round.
func leastExcess(worker netconf.ID, period time.Duration, earlier []verdict) time.Duration {
	if wasLeftOut(worker, earlier) {
		return max(minExcess, period/200)
	}
	return max(minExcess, period/100)
}

// carriedOver returns the last ratings of the workers that were left out, and have no result now. Such a worker's
// link may be too full for an answer. A rating is carried over only once, since its worker may have died.
func carriedOver(serving []netconf.ID, speeds []api.Speed, earlier []verdict) (ratings []rating) {
	if len(earlier) == 0 {
		return nil
	}
	for _, r := range earlier[0].ratings {
		k := slices.Index(serving, r.worker)
		if k >= 0 && speeds[k] == (api.Speed{}) && !r.old && wasLeftOut(r.worker, earlier) {
			r.old = true
			ratings = append(ratings, r)
		}
	}
	return ratings
}

// chokedWorker returns the index of the only worker that has fallen silent since the last probe, if the fetches from it hung and shards
// are large. Its link may be too full for an answer. It gets no work in any case, but its gateway must lose its clients too.
// That costs nothing if the machine is dead. Several silent workers are more likely a lost zone.
func chokedWorker(period time.Duration, serving []netconf.ID, speeds []api.Speed, usual time.Duration, earlier []verdict) (silent []int) {
	if len(earlier) == 0 || usual < max(minExcess, period/100) {
		return nil
	}
	from := make([]time.Duration, len(speeds))
	for k, s := range speeds {
		for nth, took := range s.Fetch {
			peer := api.ProbedPeer(k, nth, len(speeds))
			from[peer] = api.Faster(from[peer], took)
		}
	}

	rated := ratedWorkers(earlier[0].ratings)
	for k, worker := range serving {
		if speeds[k] == (api.Speed{}) && from[k] > hungRatio*usual && slices.Contains(rated, worker) {
			silent = append(silent, worker.Index)
		}
	}
	if len(silent) > 1 {
		return nil
	}
	return silent
}

// markDoubtful marks the slow workers whose work moves only if the next probe agrees. In position 1, those are all but one: a very
// slow machine makes its round late, and the late traffic then fills the links of the machines that stood in for it.
func markDoubtful(slow []rating, period time.Duration, earlier []verdict) {
	disturbed := slices.ContainsFunc(slow, func(r rating) bool { return r.crippling && wasLeftOut(r.worker, earlier) })
	for k, r := range slow {
		if !wasSlow(r.worker, earlier) {
			slow[k].doubtful = period < steadyPeriod || (disturbed && r.worker.Position == 1)
			disturbed = true
		}
	}
}

func wasLeftOut(worker netconf.ID, earlier []verdict) bool {
	return len(earlier) > 0 && slices.Contains(earlier[0].leftOut, worker.Index)
}

func wasSlow(worker netconf.ID, earlier []verdict) bool {
	return len(earlier) > 0 && slices.ContainsFunc(earlier[0].ratings, func(r rating) bool { return r.worker == worker && r.slow })
}

// timesOf ignores the workers that have no result, and the transfers from them. A transfer is as slow as its slower end,
// so a link's time in each direction is that of its best transfer. Its time in all is a weighted mean of the two. Fetching counts
// more, since only the worker that fetches can allow for its link's other traffic.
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
		all[k] = times{cores: s.Cores, link: (3*cmp.Or(in[k], out[k]) + cmp.Or(out[k], in[k])) / 4}
	}
	return all
}

// usualOf returns the upper medians. So fewer than half of the workers exceed them.
func usualOf(all []times) times { return quantiles(all, 2) }

// quantiles returns the known times that are one part in so many of the way from the shortest to the longest.
func quantiles(all []times, parts int) times {
	return times{
		cores: quantileOf(all, parts, func(t times) time.Duration { return t.cores }),
		link:  quantileOf(all, parts, func(t times) time.Duration { return t.link }),
	}
}

func quantileOf(all []times, parts int, which func(times) time.Duration) time.Duration {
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
	return known[len(known)/parts]
}

func ratedWorkers(ratings []rating) (workers []netconf.ID) {
	for _, r := range ratings {
		workers = append(workers, r.worker)
	}
	return workers
}

// tooSlow returns the indexes of the workers that should get no work, among those that could. pieces counts each kind of work,
// such as shards and buckets. A slow worker is left out if no other then has more of any kind than the busiest had, or if it
// is crippling. Over half always remain.
func tooSlow(ratings []rating, able []netconf.ID, pieces ...int) (workers []int) {
	for _, r := range ratings {
		left := len(able) - len(workers) - 1
		if 2*left <= len(able) {
			break
		}
		othersHaveRoom := !slices.ContainsFunc(pieces, func(n int) bool { return !fits(n, left) })
		if r.slow && !r.doubtful && slices.Contains(able, r.worker) && (r.crippling || othersHaveRoom) {
			workers = append(workers, r.worker.Index)
		}
	}
	return workers
}

// fits reports whether some workers can do some pieces as soon as one more worker could.
func fits(pieces, workers int) bool {
	busiest := func(workers int) int { return (pieces + workers - 1) / workers }
	return workers >= min(pieces, minHeirs) && busiest(workers) == busiest(workers+1)
}

package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// The replicas monitor their position's workers for everybody. Each ping carries the replica's bulletin on
// all the workers, and its answer has the results of that worker's tests of itself (worker/vitals.go).
//
// A worker is not working if it is silent, or if it fails a test that most of the others pass. The second rule is
// outlier ejection, as in load balancers. When most workers fail a test, the cause is an overload or is in
// another position, and to compute their pieces twice would only make it worse.

const (
	// vitalsLife is how long a worker's vitals count after it sent them.
	vitalsLife = 3 * time.Second
	// bulletinLife lets the pings that leave together share one bulletin.
	bulletinLife = 20 * time.Millisecond

	// choiceLead is how long the workers are monitored before some are chosen. A test takes that long to fail.
	choiceLead = 4500 * time.Millisecond
	// startLead lets a bulletin with news reach them before they begin to wait for each other.
	startLead = 1500 * time.Millisecond
	// mixingLead is the time in which a worker that has just fallen silent is found.
	mixingLead = time.Second

	// surveyPause lengthens the failure detector's interval to a second, which is within rpc.FindingLife.
	surveyPause = 800 * time.Millisecond
	// lookInterval is how often a replica looks whether it can stop pinging.
	lookInterval = 100 * time.Millisecond
)

// A monitor is safe for concurrent use.
type monitor struct {
	net      *netconf.Network
	position int
	client   *rpc.Client

	mu       sync.Mutex
	workers  map[netconf.ID]*monitored
	bulletin api.Bulletin
	written  time.Time
	fetch    time.Duration // see shardFetch
}

// monitored is what a worker has last said of itself.
type monitored struct {
	vitals   api.Vitals
	received time.Time
	outlier  [len(api.Vitals{})]bool // by test
}

func newMonitor(cfg Config) *monitor {
	m := &monitor{net: cfg.Net, position: cfg.Self.Position, client: cfg.Client, workers: map[netconf.ID]*monitored{}}
	cfg.Client.PingWith(rpc.Group{Position: m.position, Role: netconf.Worker}, m.ping)
	return m
}

// surveyWorkers pings the round's workers between two times, and then for as long as other workers ping them.
// It does so once a second while all is well, and otherwise at the full rate.
func (r round) surveyWorkers(ctx context.Context, from, until time.Time) {
	if r.clock.SleepUntil(ctx, from) != nil {
		return
	}
	defer r.watchWorkers(ctx, r.Client.WatchUnlessVouched)()
	r.clock.SleepUntil(ctx, until)
	for r.monitor.anyIs(api.Pinged) && sleep.For(ctx, lookInterval) {
	}
}

// monitorMixing pings the round's workers at the full rate, from just before the deadline until nobody waits for any of them.
func (r round) monitorMixing(ctx context.Context) {
	if r.clock.SleepUntil(ctx, r.Net.Deadline(r.number).Add(-mixingLead)) != nil {
		return
	}
	defer r.watchWorkers(ctx, r.Client.Watch)()
	for pause := mixingLead; sleep.For(ctx, pause) && r.monitor.anyIs(api.Awaited); {
		pause = lookInterval
	}
}

func (r round) watchWorkers(ctx context.Context, watch func(context.Context, netconf.ID)) (stop func()) {
	var watches sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	for _, id := range r.Net.At(r.number).Serving(r.Self.Position, netconf.Worker) {
		watches.Go(func() { watch(ctx, id) })
	}
	return func() {
		cancel()
		watches.Wait()
	}
}

func (m *monitor) anyIs(vital int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.workers {
		if w.vitals[vital] == api.Passing && time.Since(w.received) < vitalsLife {
			return true
		}
	}
	return false
}

func (m *monitor) ping(id netconf.ID) rpc.Call {
	news := m.news()
	call := api.Check.Call(api.None{}, news).At(id)
	call.Check = func(answer []byte) error {
		if len(answer) != len(api.Vitals{}) {
			return errors.New("the answer is not a worker's vitals")
		}
		if slices.Max(news) < api.CannotMix && slices.Max(answer) <= api.Passing {
			m.client.Vouch(id, surveyPause)
		}

		m.mu.Lock()
		defer m.mu.Unlock()
		if m.workers[id] == nil {
			m.workers[id] = new(monitored)
		}
		m.workers[id].vitals = api.Vitals(answer)
		m.workers[id].received = time.Now()
		return nil
	}
	return call
}

// news returns this replica's bulletin, which must not be changed.
func (m *monitor) news() api.Bulletin {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.written) < bulletinLife {
		return m.bulletin
	}

	heard := map[netconf.ID]*monitored{}
	for id, w := range m.workers {
		if time.Since(w.received) < vitalsLife {
			heard[id] = w
		}
	}
	findOutliers(slices.Collect(maps.Values(heard)))

	ids := m.net.All(m.position, netconf.Worker)
	bulletin := make(api.Bulletin, ids[len(ids)-1].Index+1)
	for _, id := range ids {
		if finding := m.client.Finding(id); finding.Suspected {
			bulletin[id.Index] = api.CannotWork
		} else if w := heard[id]; w != nil {
			bulletin[id.Index] = max(api.RoundTripNews(finding.RoundTrip), w.fault(m.position))
		}
	}
	m.bulletin = bulletin[:min(len(bulletin), api.MaxBulletin)]
	m.written = time.Now()
	return m.bulletin
}

// findOutliers marks each worker that fails a test which over half of the others pass. It stays
// marked until it stops failing, or until over half of all the workers fail that test.
func findOutliers(workers []*monitored) {
	for test := range len(api.Vitals{}) {
		results := map[byte]int{}
		for _, w := range workers {
			results[w.vitals[test]]++
		}

		othersPass := 2*results[api.Passing] > len(workers)-1
		mostFail := 2*results[api.Failing] > len(workers)
		for _, w := range workers {
			w.outlier[test] = w.vitals[test] == api.Failing && !mostFail && (othersPass || w.outlier[test])
		}
	}
}

// fault returns the news of a worker that is an outlier, and otherwise api.NoNews.
func (w *monitored) fault(position int) byte {
	switch {
	case w.outlier[api.LedgerTest], w.outlier[api.TimerTest], w.outlier[position]:
		return api.CannotWork
	case slices.Contains(w.outlier[:], true):
		return api.CannotMix
	default:
		return api.NoNews
	}
}

// shardFetch is how long the median worker took to fetch a full shard in the latest probe, or zero if there has been none.
func (m *monitor) shardFetch() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.fetch
}

// noteShardFetch ignores zero.
func (m *monitor) noteShardFetch(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fetch = cmp.Or(d, m.fetch)
}

// unable lists the indexes of the workers that cannot work.
func (m *monitor) unable() (workers []int) {
	for index, news := range m.news() {
		if news == api.CannotWork {
			workers = append(workers, index)
		}
	}
	return workers
}

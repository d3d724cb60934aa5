package worker

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A worker can answer pings and yet finish no piece. A firewall may drop its own calls, a link may lose its
// large packets, or its machine may be thrashing. Callers cannot tell it from a worker that is waiting for its
// input. So while it is pinged, a worker tests its links and its timers, and gives the results to the replicas,
// which compare them with the other workers' (replica/monitor.go).
//
// The tests have a fixed size and pace, and involve no round. So their results do not depend on who talks.

const (
	testInterval = 750 * time.Millisecond
	// testsWantedFor is how long the tests go on after a ping.
	testsWantedFor = 2 * time.Second
	// idleAfter is three of the failure detector's intervals.
	idleAfter = 600 * time.Millisecond

	// A link's test calls one worker. If that has not answered after linkPatience, the fault may be its own,
	// so the test also calls morePeers others. The calls stay open for linkTimeout.
	linkPatience = 400 * time.Millisecond
	morePeers    = 3
	linkTimeout  = 5 * time.Second
	// The test fails after this long without an answer, from the worker's own position or from another. If a
	// whole position falls silent, the replicas know by then that the other workers no longer pass either.
	ownLinkLimit     = 1600 * time.Millisecond
	foreignLinkLimit = 2500 * time.Millisecond

	// The timers' test fails once lateTimers in a row have each fired over veryLate late. A single pause makes
	// only one of them late, and Go preempts the worker's own work after about 10 ms for a timer that is due.
	// The test passes again once none has been over slightlyLate late for punctualFor.
	timerLength  = 20 * time.Millisecond
	lateTimers   = 4
	veryLate     = 100 * time.Millisecond
	slightlyLate = 40 * time.Millisecond
	punctualFor  = 5 * time.Second
)

// selfTests is the state of a worker's tests of itself.
type selfTests struct {
	neighbours Neighbours

	mu      sync.Mutex
	pinged  time.Time // by a worker
	checked time.Time // by a replica
	awaited int       // open calls for pieces
	// ejected is whether the replicas' latest word was that this worker is not working.
	ejected bool
	links   map[int]*link // by position

	timersTested time.Time
	timerLate    time.Time // when one last fired slightly late
	timersFail   bool
}

// A link is what a worker knows of its calls to the workers of one position.
type link struct {
	peer     netconf.ID // the last that was the first to answer
	answered time.Time
	asking   time.Time // since when it has called without an answer, or zero
}

// sources lists the positions whose workers a position's workers fetch from. Position 1 fetches the board.
func sources(position int) []int {
	return [onion.Positions][]int{{1, 2, 3}, {1, 2, 3}, {2, 3}}[position-1]
}

func newSelfTests(self netconf.ID) *selfTests {
	t := &selfTests{neighbours: Neighbours{Self: self}, links: map[int]*link{}}
	for _, p := range sources(self.Position) {
		t.links[p] = new(link)
	}
	return t
}

func (t *selfTests) do(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f()
}

// noteAwaited counts a call for a piece until its context ends.
func (t *selfTests) noteAwaited(call context.Context) {
	t.do(func() { t.awaited++ })
	context.AfterFunc(call, func() { t.do(func() { t.awaited-- }) })
}

func result(passing, failing bool) byte {
	switch {
	case failing:
		return api.Failing
	case passing:
		return api.Passing
	default:
		return api.Undecided
	}
}

func (w *Worker) vitals() (v api.Vitals, ejected bool) {
	_, hasLedger := w.Clock.Contact()
	v[api.LedgerTest] = result(hasLedger, !hasLedger)

	t := w.tests
	t.mu.Lock()
	defer t.mu.Unlock()
	for position, l := range t.links {
		limit := foreignLinkLimit
		if position == w.Self.Position {
			limit = ownLinkLimit
		}
		v[position] = result(time.Since(l.answered) < testInterval+linkPatience, !l.asking.IsZero() && time.Since(l.asking) > limit)
		if v[position] == api.Undecided && !l.asking.IsZero() && time.Since(l.asking) > linkPatience {
			v[position] = api.Overdue
		}
	}
	// A test that is overdue is no pass. When an overload begins, the first worker to fail would otherwise seem to be alone.
	v[api.TimerTest] = result(time.Since(t.timersTested) < testInterval+slightlyLate && time.Since(t.timerLate) > punctualFor, t.timersFail)
	v[api.Awaited] = result(t.awaited > 0, false)
	v[api.Pinged] = result(time.Since(t.pinged) < idleAfter, false)
	return v, t.ejected
}

// lacks says what this worker is short of, if that has made the replicas eject it. Otherwise it returns "".
func (w *Worker) lacks() string {
	v, ejected := w.vitals()
	fails := slices.Contains(v[:], api.Failing)
	switch {
	case !fails || !ejected:
		return ""
	case v[api.TimerTest] == api.Failing:
		return "more processor time"
	case v[api.LedgerTest] == api.Failing, v[w.Self.Position] == api.Failing:
		return "its links to its own position"
	default:
		return "its link to another position"
	}
}

// notePing is the worker's rpc.Mux.Impaired. Other positions get no bulletins, so an ejected worker tells them itself.
func (w *Worker) notePing() (ejected bool) {
	w.tests.do(func() { w.tests.pinged = time.Now() })
	return w.lacks() != ""
}

func (w *Worker) serveCheck(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	w.tests.do(func() { w.tests.checked = time.Now() })
	w.bulletins.Add(req.From, req.Body)
	for index := range req.Body {
		id := netconf.ID{Position: w.Self.Position, Role: netconf.Worker, Index: index}
		switch news := w.bulletins.On(id); {
		case news == api.NoNews:
		case id == w.Self:
			w.tests.do(func() { w.tests.ejected = news >= api.CannotMix })
		default:
			w.Client.Adopt(id, api.FindingOf(news))
		}
	}

	v, _ := w.vitals()
	return v[:], nil
}

// CannotWork reports whether another worker of this position is silent, or has a fault that no other position can cause.
func (w *Worker) CannotWork(id netconf.ID) bool {
	return w.Client.Finding(id).Suspected || w.bulletins.On(id) == api.CannotWork
}

// serveLinkTest also passes on the replicas' word to a worker that has lost them.
func (w *Worker) serveLinkTest(ctx context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	answer, err := w.serveFiller(ctx, req, api.LinkTestSize)
	if err == nil && req.From.Position == w.Self.Position && w.bulletins.On(req.From) == api.CannotWork {
		answer = append([]byte{1}, answer[1:]...)
	}
	return answer, err
}

// testSelf runs until ctx ends. It tests while this worker is pinged, or is ejected.
func (w *Worker) testSelf(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	t := w.tests
	for lacked := ""; w.Sleep(ctx, testInterval-timerLength); {
		lacks := w.lacks()
		if lacks != "" && lacked == "" {
			w.Log.Warn("this worker cannot do its work, so its backup workers will; check its machine, its firewall and its links", "reason", "it needs "+lacks)
		}
		lacked = lacks

		var wanted bool
		t.do(func() { wanted = lacks != "" || min(time.Since(t.pinged), time.Since(t.checked)) < testsWantedFor })
		if !wanted {
			t.rest()
			continue
		}

		for position := range t.links {
			calls.Go(func() { w.testLink(ctx, position) })
		}
		w.testTimers(ctx)
	}
}

// rest forgets the failures, which will be out of date when the tests begin again.
func (t *selfTests) rest() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ejected = false
	t.timersFail = false
	for _, l := range t.links {
		l.asking = time.Time{}
	}
}

func (w *Worker) testLink(ctx context.Context, position int) {
	peers := slices.DeleteFunc(w.tests.neighbours.in(w.Net.Current(), position), func(id netconf.ID) bool { return id == w.Self })
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })

	t := w.tests
	l := t.links[position]
	t.do(func() {
		if k := slices.Index(peers, l.peer); k > 0 {
			peers[0], peers[k] = peers[k], peers[0]
		}
		if l.asking.IsZero() {
			l.asking = time.Now()
		}
	})

	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for k, peer := range peers[:min(len(peers), 1+morePeers)] {
		if k == 1 && !sleep.For(ctx, linkPatience) {
			return
		}
		calls.Go(func() {
			answer, err := w.Client.Do(ctx, api.LinkTest.Call(api.None{}, nil).At(peer))
			if position == w.Self.Position && len(answer) > 0 && w.bulletins.On(w.Self) == api.NoNews {
				t.do(func() { t.ejected = t.ejected || answer[0] == 1 })
			}
			if _, refused := errors.AsType[rpc.Status](err); err == nil || refused {
				t.do(func() { *l = link{peer: peer, answered: time.Now()} })
				cancel()
			}
		})
	}
}

// testTimers stops at the first timer that is not very late.
func (w *Worker) testTimers(ctx context.Context) {
	t := w.tests
	for k := 1; k <= lateTimers; k++ {
		due := time.Now().Add(timerLength)
		w.Sleep(ctx, timerLength)
		late := time.Since(due)

		t.do(func() {
			t.timersTested = time.Now()
			if late > slightlyLate {
				t.timerLate = t.timersTested
			}
			stillFails := t.timersFail && time.Since(t.timerLate) < punctualFor
			t.timersFail = stillFails || (late > veryLate && k == lateTimers)
		})
		if late <= veryLate {
			return
		}
	}
}

package worker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A worker may reach everyone in its own position, and not another position. So it also tests its link
// to each position that it fetches from. It is cut off from one if no worker there has answered for
// a few seconds, while another worker of its own position has just had an answer. So a position that is
// down or overloaded cuts nobody off, and the worker that reached it last is never cut off.
//
// A corrupt position can choose who fails this test. So the result does not make a worker impaired, which
// would also move its uploads and its other work. The worker only refuses the pieces that wait for that
// position, and their callers turn to its backup workers. That position can cause the same refusals
// anyway, by answering that it has other keys. The steps go on, so a wrong verdict loses no piece.
//
// Like the self-test, this involves no round and has a fixed size.

const (
	// cutOffAfter is longer than any ping's timeout and justReached together.
	cutOffAfter = 3 * time.Second
	justReached = selfTestInterval * 3 / 2
	// A test's calls are left open for linkTestTimeout. To cancel them sooner would close their
	// connections, and a position that is only slow would then have more handshakes to answer.
	linkTestTimeout = 5 * time.Second
)

var errCutOff = errors.New("this worker cannot reach the position that the piece comes from")

// A link is what a worker knows of its calls to another position. It is safe for concurrent use.
type link struct {
	position int
	pinged   chan struct{} // asks for a test

	mu      sync.Mutex
	reached time.Time
	cutOff  chan struct{} // closed while the worker is cut off
}

// newLinks returns a link to each position that the workers of one position fetch from.
func newLinks(own int) map[int]*link {
	links := map[int]*link{}
	for p := 1; p <= onion.Positions; p++ {
		fetchesBoard := own == 1 && p == onion.Positions
		if p == own-1 || p == own+1 || fetchesBoard {
			links[p] = &link{position: p, pinged: make(chan struct{}, 1), cutOff: make(chan struct{})}
		}
	}
	return links
}

func (l *link) noteReached() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reached = time.Now()
	if isClosed(l.cutOff) {
		l.cutOff = make(chan struct{})
	}
}

func (l *link) reachedWithin(d time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.reached) < d
}

// noteCutOff has no effect if the position has answered lately. It reports whether the verdict is new.
func (l *link) noteCutOff() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if isClosed(l.cutOff) || time.Since(l.reached) < cutOffAfter {
		return false
	}
	close(l.cutOff)
	return true
}

func (l *link) whenCutOff() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cutOff
}

// isCutOff reports whether this worker is cut off from any position.
func (w *Worker) isCutOff() bool {
	for _, l := range w.links {
		if isClosed(l.whenCutOff()) {
			return true
		}
	}
	return false
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// AwaitFetch waits until done is closed, by a step that fetches from another position. It fails
// if this worker is cut off from that position first.
func (w *Worker) AwaitFetch(ctx context.Context, position int, done <-chan struct{}) error {
	select {
	case <-done:
	case <-w.links[position].whenCutOff():
		if !isClosed(done) {
			return errCutOff
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

// testLink runs until ctx ends. It tests while this worker is pinged, or is cut off.
func (w *Worker) testLink(ctx context.Context, l *link) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		if !isClosed(l.whenCutOff()) {
			select {
			case <-l.pinged:
			case <-ctx.Done():
				return
			}
		}

		next := time.Now().Add(selfTestInterval)
		w.linkTest(ctx, l, &calls)
		sleep.For(ctx, time.Until(next))
	}
}

// linkTest calls one worker of the other position, and a few more if that one is silent. It returns at
// the first answer, or after linkTestTimeout. It adds the calls, which may outlast it, to a group.
func (w *Worker) linkTest(ctx context.Context, l *link, calls *sync.WaitGroup) {
	peers := w.Net.Current().Serving(l.position, netconf.Worker)
	first := w.Self.Index % len(peers)
	peers = slices.Concat(peers[first:], peers[:first])
	peers = peers[:min(len(peers), selfTestPeers)]

	testing, end := context.WithTimeout(ctx, linkTestTimeout)
	defer end()
	call := func(peer netconf.ID) {
		calls.Go(func() {
			calling, cancel := context.WithTimeout(ctx, linkTestTimeout)
			defer cancel()
			if _, err := w.Client.Do(calling, api.LinkTest.Call(api.None{}, nil).At(peer)); answered(err) {
				l.noteReached()
				end()
			}
		})
	}

	start := time.Now()
	call(peers[0])
	if !sleep.For(testing, selfTestInterval) {
		return
	}
	for _, peer := range peers[1:] {
		call(peer)
	}

	for wait := cutOffAfter - time.Since(start); sleep.For(testing, wait); wait = selfTestInterval {
		if !isClosed(l.whenCutOff()) && w.othersReach(ctx, l.position) && l.noteCutOff() {
			w.Log.Warn("this worker cannot reach another position, and others can, so its backup workers will; check its firewall and its links", "to", l.position)
		}
	}
}

// othersReach reports whether another worker of this position has just had an answer from the given
// position. It asks the first in the list, since those have pieces in every round, and so run their tests.
func (w *Worker) othersReach(ctx context.Context, position int) bool {
	others := slices.Clone(w.Net.Current().Serving(w.Self.Position, netconf.Worker))
	others = slices.DeleteFunc(others, func(id netconf.ID) bool { return id == w.Self })

	question := api.SelfTest.Call(api.None{}, nil)
	question.Check = func(answer []byte) error {
		if len(answer) <= position || answer[position] != 1 {
			return errors.New("it has had no answer either")
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, selfTestTimeout)
	defer cancel()
	_, err := w.Client.Broadcast(ctx, rpc.Broadcast{Calls: question.Each(others[:min(len(others), selfTestPeers)]), Once: true})
	return err == nil
}

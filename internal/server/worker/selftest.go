package worker

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A worker can answer pings and yet finish no piece: a firewall may drop its own calls, a link may lose
// its large packets, or it may have lost its replicas. Callers cannot tell it from a healthy worker that
// is waiting for its input, so the worker tests itself, and says in its answer to a ping that it is
// impaired. Callers then suspect it, and its backup workers take over as they do from a dead machine.
//
// The test fetches a few packets from other workers of the position. It involves no round, so its result
// does not depend on who talks. It runs only while somebody pings this worker, or the last test failed.

const (
	selfTestInterval = time.Second
	// selfTestTimeout is longer than any ping's. So an overload that fails the test has made the
	// worker suspected already, and the test adds no work to it.
	selfTestTimeout = 1500 * time.Millisecond
	// selfTestOverlap is how long the second test waits for a first one that has got no answer yet.
	selfTestOverlap = 400 * time.Millisecond
	// After a failure the test asks this many workers, since the fault may be the first one's.
	selfTestPeers = 4
)

// notePing is the worker's rpc.Mux.Impaired.
func (w *Worker) notePing() (impaired bool) {
	askForTest(w.pinged)
	askForTest(w.timers.pinged)
	for _, l := range w.links {
		askForTest(l.pinged)
	}
	return w.impaired.Load() || w.starved.Load()
}

func askForTest(pinged chan<- struct{}) {
	select {
	case pinged <- struct{}{}:
	default:
	}
}

func (w *Worker) serveSelfTest(context.Context, rpc.Request, api.None) ([]byte, error) {
	answer := make([]byte, api.SelfTestSize)
	if _, healthy := w.Clock.Contact(); healthy {
		answer[0] = 1
	}
	for position, l := range w.links {
		if l.reachedWithin(justReached) {
			answer[position] = 1
		}
	}
	askForTest(w.timers.pinged)
	if w.timers.punctual() {
		answer[punctualByte] = 1
	}
	return answer, nil
}

// testSelf runs until ctx ends. The worker is impaired while its last two tests have failed.
func (w *Worker) testSelf(ctx context.Context) {
	for failed := false; ctx.Err() == nil; {
		if !failed {
			select {
			case <-w.pinged:
			case <-ctx.Done():
				return
			}
		}

		next := time.Now().Add(selfTestInterval)
		var err error
		if failed {
			err = w.selfTest(ctx, selfTestPeers)
		} else {
			failed, err = w.firstTest(ctx)
		}
		impaired := failed && err != nil && ctx.Err() == nil
		if was := w.impaired.Swap(impaired); impaired && !was {
			w.Log.Warn("this worker cannot do its work, so its backup workers will; check its firewall and its links", "err", err)
		}
		failed = err != nil
		sleep.For(ctx, time.Until(next))
	}
}

// firstTest asks one worker. If that is slow to answer, it starts the second test meanwhile, and returns
// its result too. A round of a few seconds cannot wait for two timeouts in a row.
func (w *Worker) firstTest(ctx context.Context) (failedBefore bool, last error) {
	first := make(chan error, 1)
	go func() { first <- w.selfTest(ctx, 1) }()
	select {
	case err := <-first:
		return false, err
	case <-time.After(selfTestOverlap):
	}

	last = w.selfTest(ctx, selfTestPeers)
	return <-first != nil, last
}

// selfTest calls the workers that follow this one in the list. It fails if none answers, or if they reach
// a working ledger and this worker does not. In a stall, when none does, no worker could do better.
func (w *Worker) selfTest(ctx context.Context, count int) error {
	workers := w.Net.Current().Serving(w.Self.Position, netconf.Worker)
	at := slices.Index(workers, w.Self)
	if at < 0 {
		return nil // it is drained
	}
	peers := slices.Concat(workers[at+1:], workers[:at])
	peers = peers[:min(count, len(peers))]

	ctx, cancel := context.WithTimeout(ctx, selfTestTimeout)
	defer cancel()
	answers, errs := w.Client.BroadcastAll(ctx, api.SelfTest.Call(api.None{}, nil).Each(peers))

	if len(peers) > 0 && !slices.ContainsFunc(errs, answered) {
		return errs[0]
	}

	hasLedger := func(answer []byte) bool { return len(answer) > 0 && answer[0] == 1 }
	if _, healthy := w.Clock.Contact(); !healthy && slices.ContainsFunc(answers, hasLedger) {
		return errors.New("other workers reach the replicas, and this one does not")
	}
	return nil
}

// answered reports whether a call that ended with err reached its node.
func answered(err error) bool {
	_, refused := errors.AsType[rpc.Status](err)
	return err == nil || refused
}

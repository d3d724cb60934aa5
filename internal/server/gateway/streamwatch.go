package gateway

import (
	"runtime"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
)

// Go gives each goroutine that can run a turn, and each TLS connection has one. If a gateway that is short
// of processor time woke thousands of them, every step of its own calls to the position would wait for
// them all. Those calls would time out, and it would fetch no replies. So a busy gateway wakes a few
// connections at a time, and the other connections' input waits in the kernel.

const (
	// A busy gateway wakes as many connections as it can serve in passTime, and at least minPass.
	passTime = 50 * time.Millisecond
	minPass  = 8
)

// A streamWatch paces the poller of TLS connections, and tells the gateway when their input is standing, as
// a queueWatch does for a socket. It judges by the gateway's own delays, and by nothing that a client reports.
type streamWatch struct {
	gateway *Gateway
	// yield returns once the readers that were woken have had a turn.
	yield func()

	limit       int
	lastPass    time.Time // when it ended
	slow        bool      // it ended over longestGap after the one before
	behindSince time.Time // zero if it left no input waiting

	// These are the time and the gateway's counts at the start of the sample that is being taken.
	from  time.Time
	reads int64
	used  time.Duration
}

func newStreamWatch(g *Gateway) *streamWatch {
	return &streamWatch{gateway: g, yield: runtime.Gosched, limit: tcp.MaxPass, lastPass: time.Now()}
}

// pace is a tcp.Pace.
func (w *streamWatch) pace(woken int, more bool) int {
	g := w.gateway
	began := time.Now()
	if w.behindSince.IsZero() && woken > 0 {
		w.restart(began)
	}
	if woken > 0 {
		w.yield()
	}
	took := time.Since(began)

	behind := more || took >= behindAfter
	w.note(began, behind || g.turnstile.behind())
	if behind {
		g.giveWay()
	} else {
		g.pauseReading()
	}

	switch {
	case !g.overload.isBusy():
		w.limit = tcp.MaxPass
	case took > passTime:
		w.limit = max(int(time.Duration(woken)*passTime/took), minPass)
	case more:
		w.limit = min(w.limit+minPass, tcp.MaxPass)
	}
	return w.limit
}

// note takes a pass that has just ended.
func (w *streamWatch) note(began time.Time, behind bool) {
	g := w.gateway
	now := time.Now()
	wasSlow := w.slow
	w.slow = now.Sub(w.lastPass) > longestGap
	w.lastPass = now

	if !behind {
		w.behindSince = time.Time{}
		if !w.slow {
			g.overload.waited(0)
		}
		return
	}
	if w.behindSince.IsZero() {
		w.behindSince = began
		if w.from.Before(began) { // only the turnstile is behind, and the time since the last wake-up was idle
			w.restart(now)
		}
	}
	g.overload.waited(min(now.Sub(w.behindSince), lagLimit))

	switch passed := now.Sub(w.from); {
	case w.slow && !wasSlow: // it may have been paused, which says nothing about its rate
		w.restart(now)
	case passed >= sampleTime && began.After(w.behindSince):
		g.stood(passed, float64(w.allReads()-w.reads)/passed.Seconds(), g.coresSince(w.from, w.used))
		w.restart(now)
	}
}

func (w *streamWatch) restart(now time.Time) {
	w.from = now
	w.reads = w.allReads()
	w.used = w.gateway.processorTime()
}

func (w *streamWatch) allReads() int64 {
	o := w.gateway.overload
	return o.streamReads.Load() + o.datagrams.Load()
}

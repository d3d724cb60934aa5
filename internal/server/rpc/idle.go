package rpc

import (
	"sync"
	"time"
)

// maxIdleTimeouts is how many times idleTimeout a node that is starved waits for a silent peer.
const maxIdleTimeouts = 3

// An idleTimer calls a function after idleTimeout of silence. If the timer runs late, this node was
// paused or starved, and may have heartbeats or an answer that it has not read yet. To cancel the call
// would then cost a handshake and the work so far, so the peer gets another timeout.
type idleTimer struct {
	expire func()

	mu       sync.Mutex
	timer    *time.Timer
	due      time.Time
	timeouts int // that have passed in this silence
	stopped  bool
}

func newIdleTimer(expire func()) *idleTimer {
	t := &idleTimer{expire: expire, due: time.Now().Add(idleTimeout)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = time.AfterFunc(idleTimeout, func() { t.check(time.Now()) })
	return t
}

// reset ends the silence.
func (t *idleTimer) reset() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timeouts = 0
	t.restart()
}

func (t *idleTimer) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stopped = true
	t.timer.Stop()
}

func (t *idleTimer) check(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Before(t.due) {
		return // the silence ended while this function waited to run
	}

	t.timeouts++
	if now.Sub(t.due) > starvedAfter && t.timeouts < maxIdleTimeouts {
		t.restart()
		return
	}
	t.expire()
}

// The caller of restart holds t.mu.
func (t *idleTimer) restart() {
	if !t.stopped {
		t.due = time.Now().Add(idleTimeout)
		t.timer.Reset(idleTimeout)
	}
}

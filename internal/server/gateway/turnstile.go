package gateway

import (
	"runtime"
	"sync/atomic"
	"time"
)

// streamsPerBatch is how many requests pass the turnstile before the gateway gives way.
// It is more than a socket gets, since a TLS client that waits too long gives up its connection.
const streamsPerBatch = 2 * batchSize

// A turnstile is where TLS connections with a backlog wait, in order of arrival, with one request each.
// Such a connection never goes back to the poller (streamwatch.go), and hundreds of them would be ready to
// run at all times. On a starved gateway every connection has a backlog, and on a busy one those of a flood do.
// It is not for a busy gateway's other connections, whose uploads it would make late.
type turnstile struct {
	inside  chan struct{} // a semaphore
	passed  atomic.Int64
	waiting atomic.Int64
	lastLag atomic.Int64 // how long the latest request waited, as a time.Duration
}

func newTurnstile() *turnstile {
	return &turnstile{inside: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

// pass calls handle, which must not block, when its turn has come.
func (t *turnstile) pass(handle, giveWay func()) {
	arrived := time.Now()
	t.waiting.Add(1)
	t.inside <- struct{}{}
	defer func() { <-t.inside }()
	t.waiting.Add(-1)
	t.lastLag.Store(int64(time.Since(arrived)))

	handle()
	if t.passed.Add(1)%streamsPerBatch < int64(cap(t.inside)) { // or the others would go on meanwhile
		giveWay()
	}
}

// behind reports whether requests are waiting, and for long.
func (t *turnstile) behind() bool {
	return t.waiting.Load() > 0 && time.Duration(t.lastLag.Load()) >= behindAfter
}

package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http/httptrace"
	"sync"
	"syscall"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// A link that no call needs is opened again after a pause, which doubles with each attempt.
const (
	minReopenPause = 250 * time.Millisecond
	maxReopenPause = 4 * time.Second
)

// A link is one long-lived connection to a peer, and the ones that take its place. Any number of calls share
// it, and cancelling one leaves it open. It makes one handshake at a time, and only if its connection has
// closed or has fallen silent. So neither load nor lateness adds handshakes. It is safe for concurrent use.
type link struct {
	pool *pool
	to   netconf.ID

	mu       sync.Mutex
	current  *connection // nil, or perhaps closed
	dialing  *dialing    // nil unless a dial is under way
	failed   bool        // the last dial did
	pause    time.Duration
	reopenAt time.Time
}

// A dialing is a dial that calls wait for. Its other fields are set before done is closed.
type dialing struct {
	done chan struct{}
	conn *connection
	err  error
}

// send makes a call. A connection may have died while it was idle, so a call that fails together
// with an old connection, before its answer has begun, is sent once more.
func (l *link) send(ctx context.Context, call multiplex.Call) (status int, body []byte, err error) {
	for resent := false; ; resent = true {
		conn, wasOpen, err := l.await(ctx)
		if err != nil {
			return 0, nil, err
		}
		if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.GotConn != nil {
			trace.GotConn(httptrace.GotConnInfo{Reused: wasOpen})
		}

		status, body, err = conn.send(ctx, call)
		diedIdle := wasOpen && status == 0 && !conn.isOpen()
		if err == nil || ctx.Err() != nil || resent || !diedIdle {
			return status, body, err
		}
	}
}

// await returns the link's connection, and dials if there is none. The dial outlasts ctx, because
// the next call would otherwise have to begin again.
func (l *link) await(ctx context.Context) (_ *connection, wasOpen bool, _ error) {
	if ctx.Err() != nil {
		return nil, false, ctx.Err()
	}

	l.mu.Lock()
	if l.current.isOpen() {
		defer l.mu.Unlock()
		return l.current, true, nil
	}
	d := l.dial(context.Background())
	l.mu.Unlock()

	select {
	case <-d.done:
		return d.conn, false, d.err
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
}

// dial returns the dial that is under way, or else starts one. The caller holds l.mu.
func (l *link) dial(ctx context.Context) *dialing {
	if l.dialing != nil {
		return l.dialing
	}

	switch {
	case l.current == nil:
		l.pool.dials.first.Add(1)
	case l.current.isOpen():
		l.pool.dials.silent.Add(1)
	default:
		l.pool.dials.closed.Add(1)
	}
	d := &dialing{done: make(chan struct{})}
	l.dialing = d
	go func() {
		defer close(d.done)
		d.conn, d.err = l.pool.open(ctx, l.to, l.replace)

		l.mu.Lock()
		defer l.mu.Unlock()
		l.dialing = nil
		l.failed = d.err != nil && ctx.Err() == nil
		l.backOff()
		switch {
		case d.err != nil:
		case l.current.isOpen() && !l.current.isSilent(): // it has just recovered, and may be in mid-transfer
			d.conn.close()
			d.conn = l.current
		default:
			l.current.close() // its calls are sent again on the new one
			l.current = d.conn
		}
	}()
	return d
}

// backOff follows a successful dial too, since the peer may close each connection at once. The caller holds l.mu.
func (l *link) backOff() {
	if time.Since(l.reopenAt) > time.Minute {
		l.pause = 0
	}
	l.pause = min(max(2*l.pause, minReopenPause), maxReopenPause)
	l.reopenAt = time.Now().Add(l.pause/2 + rand.N(l.pause/2))
}

// isDown reports whether the link has no connection that answers, and has failed to open one.
func (l *link) isDown() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failed && (!l.current.isOpen() || l.current.isSilent())
}

func (l *link) isUp() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current.isOpen() && !l.current.isSilent()
}

func (l *link) dueToReopen() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.current.isOpen() && l.dialing == nil && !time.Now().Before(l.reopenAt)
}

// replace dials for as long as a connection is silent; recovered ends if it answers after all. The
// connection stays in use meanwhile. A peer that was only paused or overloaded answers on it before it can
// finish a handshake. But after a partition a new connection is quicker, since TCP has backed off on the old.
func (l *link) replace(recovered context.Context, silent *connection) {
	for recovered.Err() == nil && silent.isSilent() {
		l.mu.Lock()
		if l.current != silent {
			l.mu.Unlock()
			return
		}
		d := l.dial(recovered)
		l.mu.Unlock()

		<-d.done
		if errors.Is(d.err, syscall.ECONNREFUSED) {
			silent.close() // its process is gone, so its calls should turn to other nodes now
		}
		sleep.For(recovered, minReopenPause)
	}
}

func (l *link) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.current.close()
}

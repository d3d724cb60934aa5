package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

const (
	// A connection that delivers nothing for quietAfter since a call was sent gets a ping. After as
	// long again it counts as silent. This is longer than heartbeatInterval, so waiting causes no ping.
	quietAfter = 2 * time.Second

	// reconnectInterval is how soon a peer is found when it returns. TCP alone would take seconds.
	reconnectInterval = 500 * time.Millisecond

	// Each call lets the peer send its answer, and framingAllowance for headers and heartbeats. Anything more
	// is read at unaskedRate, in bytes a second, so that a corrupt peer's frames cannot keep a processor busy.
	framingAllowance = 4 << 10
	unaskedRate      = 64 << 10
)

// A connection is one connection to a peer. It is safe for concurrent use.
type connection struct {
	net.Conn // with TLS
	calls    *multiplex.Caller
	warmed   atomic.Bool // see Client.Warm

	allowance atomic.Int64 // bytes that the peer may still send at full speed

	expecting atomic.Bool // a call has been sent since the last bytes arrived
	watchdog  *time.Timer // runs check
	checking  atomic.Bool
	onSilence func(recovered context.Context, c *connection)
}

// open makes a new connection.
func (p *pool) open(ctx context.Context, to netconf.ID, onSilence func(context.Context, *connection)) (*connection, error) {
	began := time.Now()
	raw, err := connectPromptly(ctx, p.dialer, to)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket := multiplex.NewSocket(raw)
	secure, err := p.dialer.handshake(ctx, to, socket)
	if err != nil {
		return nil, err
	}

	p.lastDial.Store(int64(time.Since(began)))

	c := &connection{Conn: secure, onSilence: onSilence}
	c.allowance.Store(framingAllowance)
	c.watchdog = time.AfterFunc(quietAfter, c.check)
	c.calls = multiplex.NewCaller(c, socket, p.schedule.ClientIdleTimeout(), p.keeping.Load)
	return c, nil
}

// connectPromptly begins another attempt in each reconnectInterval, until one of them ends.
func connectPromptly(ctx context.Context, d dialer, to netconf.ID) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()

	type result struct {
		conn net.Conn
		err  error
	}
	first := make(chan result)
	attempt := func() {
		conn, err := d.connect(ctx, to)
		select {
		case first <- result{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}

	// The last interval ends together with ctx, and must not begin an attempt that has no time.
	for deadline, _ := ctx.Deadline(); ctx.Err() == nil && time.Now().Before(deadline); {
		go attempt()
		select {
		case r := <-first:
			return r.conn, r.err
		case <-time.After(reconnectInterval):
		case <-ctx.Done():
		}
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (c *connection) send(ctx context.Context, call multiplex.Call) (status int, body []byte, err error) {
	const frameHeaders = 1024 // are less than this fraction of an answer
	c.allowance.Add(int64(call.Limit) + int64(call.Limit/frameHeaders) + framingAllowance)
	if !c.expecting.Swap(true) {
		c.watchdog.Reset(quietAfter)
	}

	return c.calls.Call(ctx, call)
}

// Read is called only by c.calls, from one goroutine.
func (c *connection) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n == 0 {
		return 0, err
	}

	c.expecting.Store(false)
	unasked := -c.allowance.Add(int64(-n))
	if unasked > 0 {
		c.allowance.Add(unasked)
		time.Sleep(time.Duration(unasked) * time.Second / unaskedRate)
	}
	return n, err
}

// check finds out whether a quiet connection is silent. The quiet alone does not show that, because the
// calls may all have been cancelled.
func (c *connection) check() {
	if !c.expecting.Load() || !c.isOpen() {
		return
	}
	defer c.watchdog.Reset(quietAfter)
	if c.checking.Swap(true) {
		return
	}
	defer c.checking.Store(false)

	recovered, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		if c.ping(recovered) {
			cancel()
		}
	}()
	if sleep.For(recovered, quietAfter) {
		c.onSilence(recovered, c)
	}
}

// ping reports whether the peer answered.
func (c *connection) ping(ctx context.Context) bool {
	_, _, err := c.send(ctx, Call{Path: PingPath}.framed(false))
	return err == nil
}

// isSilent reports whether the connection is open, and has delivered nothing for at least quietAfter since a call was sent.
func (c *connection) isSilent() bool { return c.checking.Load() && c.expecting.Load() && c.isOpen() }

// isOpen reports whether the connection takes calls. It is false for nil.
func (c *connection) isOpen() bool { return c != nil && c.calls.Err() == nil }

// close does nothing to a connection that is not open. If its peer has only asked for a new one, its calls can finish.
func (c *connection) close() {
	if c.isOpen() {
		c.calls.Close()
	}
}

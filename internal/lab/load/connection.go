package load

import (
	"context"
	"net"
	"runtime/metrics"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// In an outage every client asks for a handshake, and a process has neither the files nor the
// processors for them all at once. So they queue, and their timeouts start when they leave the
// queue. They leave it while few goroutines wait for a processor. A limit on those in progress
// would let a slow link, or one silent gateway, hold up all the others.

// maxRunnable is how many goroutines for each processor may be waiting when handshakes start.
// Beyond that a loop starts only one in each pass.
const maxRunnable = 8

// runnable is how many goroutines are waiting for a processor.
func runnable() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// A connection is a client's TLS connection, or one on which it fetches the edition.
// One goroutine dials, and another reads; everything else belongs to the client's loop.
type connection struct {
	gateway int
	link    uint8
	timeout time.Duration // of the handshake
	inQueue time.Duration // see core.Machine.QueueTimeout
	client  *client
	cancel  context.CancelFunc // nil while it is in the queue
	conn    net.Conn           // nil until the handshake has finished
	fetch   bool
}

// current reports whether the client still has the connection.
func (t *connection) current() bool { return t.fetch || t.client.conns[t.link] == t }

// dial begins a connection. For a client that is pinned to a gateway, no other can be reached.
func (l *loop) dial(c *client, a core.Action, now time.Time) {
	if c.pin != 0 && a.Gateway != int(c.pin-1) {
		c.machine.Disconnected(now, a.Link)
		return
	}
	t := &connection{gateway: a.Gateway, link: a.Link, timeout: a.Until.Sub(now), inQueue: c.machine.QueueTimeout(), client: c}
	c.conns[a.Link] = t
	l.queueDial(t)
}

// queueDial gives a flood's dials a queue of their own, because a real client waits for
// an attacker's handshakes only at the gateway.
func (l *loop) queueDial(t *connection) {
	if int(t.client.number) < l.g.numbers.regular {
		l.dials = append(l.dials, t)
	} else {
		l.floodDials = append(l.floodDials, t)
	}
}

// startDials starts as many queued handshakes as the limits allow.
func (l *loop) startDials() {
	if len(l.dials)+len(l.floodDials) == 0 {
		return
	}

	room := max((maxRunnable*max(l.g.Builders, 1)-runnable())/len(l.pool.loops), 1)
	l.dials, room = l.startFrom(l.dials, room)
	l.floodDials, _ = l.startFrom(l.floodDials, room)
}

// startFrom starts at most room of a queue's handshakes, and returns what is left of both.
func (l *loop) startFrom(queue []*connection, room int) ([]*connection, int) {
	for len(queue) > 0 && room > 0 && l.connections < l.maxConnections {
		t := queue[0]
		queue = queue[1:]
		c := t.client
		if !t.current() {
			continue // the client no longer wants it
		}

		room--
		l.connections++
		if t.fetch {
			l.fetchEdition(t)
			continue
		}
		dial := l.g.dialTLS(int(c.number), l.source(c), c.account, wire.ALPN)
		brief := !c.tls
		var open context.Context
		open, t.cancel = context.WithCancel(l.ctx)
		l.pool.tasks.Go(func() { l.connect(open, t, dial, brief) })
	}
	return queue, room
}

// fetchEdition carries out a Fetch, but for the list of revoked gateways. A client fetches the first edition
// once in its run, so like its first handshake that is in no round's bytes. A visitor's is part of its arrival.
func (l *loop) fetchEdition(t *connection) {
	to := t.client.account
	if l.g.net.Newest().Edition == 1 && !l.arriving(t.client) {
		to = nil
	}
	dial := fetch.Plain(l.g.net, l.g.dialAs(int(t.client.number), l.source(t.client), to))
	l.pool.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(l.ctx, t.timeout)
		defer cancel()
		var edition int
		var leased bool
		if open := l.g.net.RoundAt(time.Now()); l.g.net.NeedsLeases(open) {
			edition, leased = fetch.EditionAndLeases(ctx, l.g.net, dial, t.gateway, open, open)
		} else {
			edition, _ = fetch.Edition(ctx, l.g.net, dial, t.gateway)
		}
		l.report(t, func(c *client, at time.Time) {
			c.machine.Leased(leased)
			c.machine.Fetched(at, edition, false)
		})
		l.post(func() { l.connections-- })
	})
}

// hangUp closes a link's connection, or cancels its dial.
func (l *loop) hangUp(c *client, link uint8) {
	if t := c.conns[link]; t != nil && t.cancel != nil {
		t.cancel()
	}
	c.conns[link] = nil
}

func (l *loop) hangUpAll(c *client) {
	for link := range uint8(core.Links) {
		l.hangUp(c, link)
	}
}

// write does not wait in practice, since a client sends far less than its socket's buffer holds.
func (l *loop) write(t *connection, framed []byte) {
	t.conn.SetWriteDeadline(time.Now().Add(time.Second))
	if _, err := t.conn.Write(framed); err != nil {
		t.cancel() // serve then reports that the connection has ended
	}
}

// endAs ends a client's established connection in a given way. The caller tells the machine.
func (l *loop) endAs(t *connection, how workload.CloseMode) {
	socketOf(t.conn).setCloseMode(l.ctx, how, workload.SilentPeriods*l.g.net.Period)
	if how == workload.Clean {
		t.conn.(*connlimit.Conn).CloseWrite()
	}
	l.hangUp(t.client, t.link)
}

// tell passes an event to the connection's client, unless that has hung up.
func (l *loop) tell(t *connection, at time.Time, event func(c *client, at time.Time)) {
	if c := t.client; t.current() {
		l.unpark(c)
		event(c, at)
		l.step(c)
	}
}

// report is tell for any goroutine.
func (l *loop) report(t *connection, event func(c *client, at time.Time)) {
	at := time.Now()
	l.post(func() { l.tell(t, at, event) })
}

// connect makes a connection, and leaves it to a new goroutine. The handshake has grown this one's
// stack to several times what reading needs.
func (l *loop) connect(ctx context.Context, t *connection, dial fetch.Dial, brief bool) {
	conn, err := fetch.Patiently(ctx, dial, t.gateway, t.timeout, t.inQueue, func() {
		l.report(t, func(c *client, at time.Time) { c.machine.Queued(at, t.link) })
	})

	l.pool.tasks.Go(func() {
		if err == nil {
			l.serve(ctx, t, conn, brief)
		}
		l.report(t, func(c *client, at time.Time) {
			c.conns[t.link] = nil
			c.machine.Disconnected(at, t.link)
		})
		l.post(func() { l.connections-- })
		t.cancel()
	})
}

// serve reads from a connection until it fails or ctx ends.
func (l *loop) serve(ctx context.Context, t *connection, conn net.Conn, brief bool) {
	raw := socketOf(conn)
	if brief {
		// It ends with a reset, or millions of closed connections would hold their ports for a minute.
		raw.tcp().SetLinger(0)
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()

	l.report(t, func(c *client, at time.Time) {
		t.conn = conn
		raw.charge(c.account) // another round may have begun since the dial
		c.machine.Connected(at, t.link)
		l.rejoined(c)
	})
	l.readMessages(t, conn)
}

// readMessages stamps each message, and leaves the rest of the work to the loop.
func (l *loop) readMessages(t *connection, conn net.Conn) {
	for {
		message, err := wire.ToClient().Read(conn)
		if err != nil {
			return
		}
		at := time.Now()
		l.post(func() { l.receiveOn(t, message, at) })
	}
}

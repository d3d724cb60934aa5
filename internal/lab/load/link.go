package load

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/proxy/netem"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

// The link between clients and gateways is emulated inside the generator, in both
// directions, since a proxy would double the sockets and the system calls.

// linkAt returns the link's conditions at a time. A round's conditions last from the
// start of its uploads until the start of the next round's, so they cover its replies.
func (g *generator) linkAt(t time.Time) workload.ClientsLink {
	round := g.net.RoundAt(t)
	if t.Before(g.at(round, g.traffic(round).Earliest())) {
		round--
	}
	return g.traffic(round).ClientsLink
}

// oneWay draws the delay of one packet or write.
func oneWay(link workload.ClientsLink) time.Duration { return link.Delay + rand.N(link.Jitter+1) }

// minOvertake is the least further delay of a reordered datagram.
const minOvertake = 10 * time.Millisecond

// transit decides what happens to a datagram. It returns the delay of each copy that arrives.
func transit(link workload.ClientsLink, buffer *[2]time.Duration) []time.Duration {
	delays := buffer[:0]
	if rand.Float64() < link.Loss {
		return delays
	}

	copies := 1
	if rand.Float64() < link.Duplicate {
		copies = 2
	}
	for range copies {
		delay := oneWay(link)
		if rand.Float64() < link.Reorder {
			delay += max(link.Delay, minOvertake)
		}
		delays = append(delays, delay)
	}
	return delays
}

// losesRoundTrip draws whether a datagram or its response is lost.
func losesRoundTrip(link workload.ClientsLink) bool {
	return min(rand.Float64(), rand.Float64()) < link.Loss
}

// longestDelay is the most that the link adds to a write, in any round.
func longestDelay(w workload.Workload) time.Duration {
	return time.Duration(w.Most(func(t workload.Traffic) float64 { return float64(t.ClientsLink.Delay + t.ClientsLink.Jitter) }))
}

// HandshakeDelay is the most that the link adds to a new client's wait for its ticket.
func HandshakeDelay(w workload.Workload) time.Duration {
	const crossings = 8 // TCP, TLS and the Greeting take six, and a question for keys two
	return crossings * longestDelay(w)
}

// ConnectTime is the least time over which the generators can start so many TLS clients. Each
// handshake holds an open file for as long as the link delays it.
func ConnectTime(w workload.Workload, clients, generators int) time.Duration {
	spareFiles := max(maxFiles*generators-w.Sockets(), 1)
	return HandshakeDelay(w) * time.Duration(clients) / time.Duration(spareFiles)
}

// delayDial adds the link's delay and jitter to TCP connections, if the workload has any.
func (g *generator) delayDial(dial netem.Dial) netem.Dial {
	if longestDelay(g.Workload) == 0 {
		return dial
	}

	delay := func() time.Duration { return oneWay(g.linkAt(time.Now())) }
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		sleep.For(ctx, delay()+delay()) // TCP's own handshake
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return newDelayedConn(conn, delay), nil
	}
}

// A delayedConn delays a connection's bytes in both directions, and keeps them in order.
// Close takes effect at once, and loses whatever is on its way.
type delayedConn struct {
	net.Conn
	delay    func() time.Duration
	incoming net.Conn // the end of a pipe, which supplies Read with deadlines
	outgoing delayLine
}

func newDelayedConn(conn net.Conn, delay func() time.Duration) *delayedConn {
	near, far := net.Pipe()
	c := &delayedConn{Conn: conn, delay: delay, incoming: near, outgoing: delayLine{to: conn}}
	go c.pump(&delayLine{to: far})
	return c
}

// pump notes when each read arrived, whether or not the application is reading.
func (c *delayedConn) pump(line *delayLine) {
	buffer := make([]byte, 2<<10)
	for {
		n, err := c.Conn.Read(buffer)
		if n > 0 {
			line.push(slices.Clone(buffer[:n]), c.delay())
		}
		if err != nil {
			line.push(nil, c.delay())
			return
		}
	}
}

func (c *delayedConn) Read(b []byte) (int, error) { return c.incoming.Read(b) }

func (c *delayedConn) Write(b []byte) (int, error) {
	if len(b) > 0 {
		c.outgoing.push(slices.Clone(b), c.delay())
	}
	return len(b), nil
}

func (c *delayedConn) Close() error {
	c.incoming.Close()
	return c.Conn.Close()
}

// Write never waits, so only reads have a deadline.
func (c *delayedConn) SetDeadline(t time.Time) error     { return c.incoming.SetReadDeadline(t) }
func (c *delayedConn) SetReadDeadline(t time.Time) error { return c.incoming.SetReadDeadline(t) }
func (c *delayedConn) SetWriteDeadline(time.Time) error  { return nil }

// A delayLine writes chunks to a connection in order, each when it is due. It has a
// goroutine only while it holds some.
type delayLine struct {
	to net.Conn

	mu     sync.Mutex
	chunks []delayedChunk
}

type delayedChunk struct {
	data []byte // nil closes the connection
	due  time.Time
}

func (l *delayLine) push(data []byte, delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chunks = append(l.chunks, delayedChunk{data, time.Now().Add(delay)})
	if len(l.chunks) == 1 {
		go l.drain()
	}
}

func (l *delayLine) drain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.chunks) > 0 {
		next := l.chunks[0]
		l.mu.Unlock()

		time.Sleep(time.Until(next.due))
		if next.data == nil {
			l.to.Close()
		} else {
			l.to.Write(next.data) // the reading side reports a broken connection
		}

		l.mu.Lock()
		l.chunks = l.chunks[1:]
	}
}

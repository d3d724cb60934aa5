package netem

import (
	"context"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A proxy would need two more open files for each client. So cuts between clients and
// gateways are applied at the clients' own sockets, by a Gate in each load process.
// The Gate polls a file that has one line for each stalled direction.

// GatePoll is how soon a Gate sees a change.
const GatePoll = 10 * time.Millisecond

// Publish writes the file that Gates follow. Calls must not overlap.
func (w *Emulator) Publish(n *netconf.Network, path string) error {
	var text strings.Builder
	for i, id := range n.All(1, netconf.Gateway) {
		if w.Stalled(netconf.ID{}, id) != nil {
			text.WriteString("to " + n.Newest().Positions[0].Gateways[i].Address + "\n")
		}
		if w.Stalled(id, netconf.ID{}) != nil {
			text.WriteString("from " + n.Newest().Positions[0].Gateways[i].Address + "\n")
		}
	}
	if err := os.WriteFile(path+".new", []byte(text.String()), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// A Gate cuts clients' connections. A client's close still crosses a cut. A nil Gate
// cuts nothing.
type Gate struct {
	mu      sync.RWMutex
	text    string
	changed chan struct{}
}

// Follow returns a Gate that obeys a file until ctx ends, or nil if path is empty.
func Follow(ctx context.Context, path string) *Gate {
	if path == "" {
		return nil
	}
	g := &Gate{changed: make(chan struct{})}
	go func() {
		for sleep.For(ctx, GatePoll) {
			if text, err := os.ReadFile(path); err == nil && string(text) != g.text {
				g.mu.Lock()
				close(g.changed)
				g.text = string(text)
				g.changed = make(chan struct{})
				g.mu.Unlock()
			}
		}
	}()
	return g
}

func (g *Gate) stalled(line string) <-chan struct{} {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if strings.Contains(g.text, line) {
		return g.changed
	}
	return nil
}

// Cut reports whether datagrams to a gateway, and from it, must be dropped.
func (g *Gate) Cut(address string) (to, from bool) {
	if g == nil {
		return false, false
	}
	return g.stalled("to "+address+"\n") != nil, g.stalled("from "+address+"\n") != nil
}

func (g *Gate) await(ctx context.Context, line string) error {
	for changed := g.stalled(line); changed != nil; changed = g.stalled(line) {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// A Dial is net.Dialer's DialContext.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Around puts the gate on every connection that dial makes.
func (g *Gate) Around(dial Dial) Dial {
	if g == nil {
		return dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		c := &gated{gate: g, to: "to " + address + "\n", from: "from " + address + "\n"}
		err := g.await(ctx, c.to)
		if err == nil {
			err = g.await(ctx, c.from)
		}
		if err == nil {
			c.Conn, err = dial(ctx, network, address)
		}
		if err != nil {
			return nil, err
		}
		c.open, c.close = context.WithCancel(context.Background())
		return c, nil
	}
}

// maxHeld is the send buffer of a connection that is cut.
const maxHeld = 64 << 10

type gated struct {
	net.Conn
	gate     *Gate
	to, from string
	open     context.Context
	close    context.CancelFunc

	mu     sync.Mutex
	readBy time.Time

	writing sync.Mutex
	held    []byte // written, and not yet sent
}

// TCP returns the socket beneath a connection that a Gate may have wrapped.
func TCP(conn net.Conn) *net.TCPConn {
	if c, ok := conn.(*gated); ok {
		conn = c.Conn
	}
	return conn.(*net.TCPConn)
}

func (c *gated) Close() error {
	c.close()
	return c.Conn.Close()
}

func (c *gated) SetDeadline(t time.Time) error {
	c.SetReadDeadline(t)
	return c.Conn.SetWriteDeadline(t)
}

func (c *gated) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readBy = t
	return c.Conn.SetReadDeadline(t)
}

// Read holds back errors too: a reset does not cross a cut.
func (c *gated) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.gate.stalled(c.from) == nil {
		return n, err
	}
	c.mu.Lock()
	ctx := c.open
	readBy := c.readBy
	c.mu.Unlock()
	if !readBy.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, readBy)
		defer cancel()
	}
	if c.gate.await(ctx, c.from) != nil {
		c.Close() // what was read is lost, so the stream cannot go on
		return 0, os.ErrDeadlineExceeded
	}
	return n, err
}

func (c *gated) Write(b []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	switch {
	case c.open.Err() != nil || (c.held == nil && c.gate.stalled(c.to) == nil):
		return c.Conn.Write(b)
	case len(c.held)+len(b) > maxHeld:
		return 0, os.ErrDeadlineExceeded
	case c.held == nil:
		go c.release()
	}
	c.held = append(c.held, b...)
	return len(b), nil
}

func (c *gated) release() {
	if c.gate.await(c.open, c.to) == nil {
		c.writing.Lock()
		defer c.writing.Unlock()
		c.Conn.SetWriteDeadline(time.Now().Add(time.Second))
		c.Conn.Write(c.held)
		c.held = nil
	}
}

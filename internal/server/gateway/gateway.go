// Package gateway holds clients' connections, and never sees a round secret.
//
// It takes one onion from each connection in each round, strictly before the deadline,
// and sends Accepted only once the onion is on two disks. Every upload that it passes on,
// and every claim, becomes a pending reply, which gets exactly one Outcome frame.
//
//	conn.read ─ uploads ─ batch ─ relay.Submit ─ Accepted
//	          └ pending replies ─ dispatcher (one for each round) ─ relay.Answer ─ Outcome
//
// Each connection has one goroutine that reads, and one that writes only while
// there is something to write, so no client can make another wait. Board readers use
// connections of their own (reader.go), and are served from a local copy (mirror.go).
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/connlimit"
	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/sleep"
)

// Config is everything that a gateway touches.
type Config struct {
	Net   *netconf.Network
	Relay *relay.Relay
	// TLS secures each connection. It is nil only where there is no network.
	TLS *tls.Config
	// MaxConns is the most connections at once; see slots for who then leaves.
	MaxConns int
	// Handshakes is the most that compute at once, so that a storm of them
	// leaves processors to the round.
	Handshakes int
	// Writes, if not zero, is the most a second to all clients together. Each
	// connection waits for one at a time, so none waits long for another.
	Writes   int
	Log      *slog.Logger
	Recorder *health.Recorder // may be nil
	// Self is this gateway's name, which decides the boards that it keeps the longest.
	Self netconf.ID
	// Disk holds the gateway's copies of the boards. If it is nil, readers are turned away.
	Disk durable.Folder
	// BoardRoom is the most bytes of boards to keep; boardstore.DefaultRoom if zero.
	BoardRoom int64
	// BoardRate is the most bytes a second to all readers together; defaultBoardRate if zero.
	BoardRate int
	// Stop, once closed, ends Serve at the next moment that costs no client its round.
	Stop <-chan struct{}
}

// A Gateway serves clients.
type Gateway struct {
	Config
	ctx        context.Context
	tasks      sync.WaitGroup
	searches   *rate.Limiter
	writes     *rate.Limiter
	handshakes chan struct{} // one for each handshake that is computing
	mirror     *mirror       // nil without a Disk
	readers    *readers

	// announcements is the open round's and later ones, as frames.
	announcements atomic.Pointer[[]announcement]
	history       atomic.Pointer[record.History] // never nil; see history.go
	unconfirmed   atomic.Int64                   // uploads that wait for a shard
	state         atomic.Uint32                  // the wire.State at the last tick

	securing sync.Once
	secure   *connlimit.Server // made from TLS at the first handshake

	packing sync.Mutex
	packed  description

	mu          sync.Mutex
	slots       slots[*conn]
	batches     map[uint64]*batch
	dispatchers map[uint64]*dispatcher
}

type announcement struct {
	round uint64
	frame []byte
}

// TLS is the configuration for clients' connections. It issues no tickets,
// which would link one connection of a client to the next.
func TLS(cert tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{cert},
		NextProtos: []string{wire.ALPN}, SessionTicketsDisabled: true,
	}
}

// Serve runs a gateway, and its relay, until ctx ends.
func Serve(ctx context.Context, cfg Config, l net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	g := &Gateway{Config: cfg, ctx: ctx, batches: map[uint64]*batch{}, dispatchers: map[uint64]*dispatcher{}}
	g.searches = rate.NewLimiter(searchesPerSecond, searchBurst)
	g.writes = rate.NewLimiter(rate.Inf, 0)
	if g.Writes > 0 {
		g.writes = rate.NewLimiter(rate.Limit(g.Writes), 1+g.Writes/200)
	}
	g.handshakes = make(chan struct{}, g.Handshakes)
	g.readers = newReaders(cfg.BoardRate)
	if g.Disk != nil {
		g.mirror = newMirror(g)
		g.tasks.Go(func() { g.mirror.run(ctx) })
	}
	g.slots.limit, g.slots.lapse = g.MaxConns, g.Net.Period*5/4
	g.announcements.Store(new([]announcement))
	g.history.Store(new(record.History))
	g.state.Store(uint32(wire.Slow))
	g.Recorder.SetServer(g.Relay.Now, g.report)
	context.AfterFunc(ctx, func() { l.Close() })
	g.tasks.Go(func() { g.Relay.Run(ctx) })
	g.tasks.Go(func() { g.Relay.EachRound(ctx, g.Net.Plan, g.follow) })
	g.tasks.Go(g.followHistory)
	g.tasks.Go(g.tick)
	g.tasks.Go(g.spread)
	g.tasks.Go(g.watchLinks)
	g.tasks.Go(func() {
		select {
		case <-g.Stop:
			g.awaitQuietMoment()
			cancel()
		case <-ctx.Done():
		}
	})

	err := g.accept(l)
	cancel()
	for _, c := range g.connections() {
		c.close()
	}
	g.tasks.Wait()
	return err
}

func (g *Gateway) accept(l net.Listener) error {
	for g.ctx.Err() == nil {
		raw, err := l.Accept()
		switch {
		case g.ctx.Err() != nil && err != nil:
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept clients: %w", err)
		case err != nil: // out of files, most likely
			g.Log.Warn("could not accept a client", "err", err)
			sleep.For(g.ctx, 100*time.Millisecond)
		default:
			g.admit(&conn{gateway: g, socket: raw, raw: raw})
		}
	}
	return nil
}

// admit waits in the handshakes' own queue, so connections are accepted no faster
// than they are answered. The rest of a storm stays with the kernel, which turns it
// away for next to nothing; taking it in would leave no processor to answer anyone.
func (g *Gateway) admit(c *conn) {
	c.slot.conn = c
	g.moveSlot(c, g.slots.arrive)
	g.handshakes <- struct{}{}
	g.tasks.Go(func() {
		<-g.handshakes // here, so that goroutines cannot pile up unstarted either
		if g.TLS != nil {
			secure, err := g.handshake(c.socket)
			if err != nil {
				g.drop(c)
				return
			}
			c.raw = secure
		}
		g.moveSlot(c, g.slots.establish)
		// A new goroutine, so that the handshake's large stack is not kept.
		g.tasks.Go(func() {
			defer g.drop(c)
			c.read()
		})
	})
}

// moveSlot takes a step of slots, and closes the connection that loses its slot, if any.
func (g *Gateway) moveSlot(c *conn, step func(*slot[*conn], time.Time) *slot[*conn]) {
	g.mu.Lock()
	out := step(&c.slot, time.Now())
	g.mu.Unlock()
	if out != nil {
		out.conn.close()
	}
}

func (g *Gateway) drop(c *conn) {
	c.close()
	g.mu.Lock()
	defer g.mu.Unlock()
	c.slot.leave()
}

func (g *Gateway) connections() []*conn {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.slots.all()
}

// follow fetches what a round's clients will need, before they need it.
func (g *Gateway) follow(ctx context.Context, round uint64) {
	a, err := g.Relay.Announcement(ctx, round)
	if err != nil {
		return
	}
	open := g.Net.RoundAt(g.Relay.Now())
	g.mu.Lock()
	list := append(slices.Clone(*g.announcements.Load()), announcement{round, wire.Append(nil, wire.Announce{Announcement: a})})
	list = slices.DeleteFunc(list, func(a announcement) bool { return a.round < open })
	slices.SortFunc(list, func(a, b announcement) int { return int(a.round - b.round) })
	g.announcements.Store(&list)
	g.mu.Unlock()
	if round == open { // it is late, and cannot wait for an outcome to carry it
		for _, c := range g.connections() {
			c.announce(open)
		}
	}
	g.Relay.Open(ctx, round)
	g.Relay.ReportAccepted(ctx, round)
}

// watchLinks sends clients away as soon as this gateway finds itself cut off. The
// next tick would be too late for them to have their replies in time.
func (g *Gateway) watchLinks() {
	for sleep.For(g.ctx, max(g.Net.Period/60, 200*time.Millisecond)) {
		now := g.Relay.Now()
		if now.After(g.Net.Overdue(g.Net.RoundAt(now)-1)) && g.Relay.State(g.ctx) == wire.CutOff {
			for _, c := range g.connections() {
				c.remind(now, wire.CutOff)
			}
		}
	}
}

// tick wakes ten times a period, and at each round's Overdue. It tells those
// who are owed an outcome that this gateway is alive, and gives the open round's
// keys to those whom no outcome has brought them.
func (g *Gateway) tick() {
	step := g.Net.Overdue(0).Sub(g.Net.Deadline(0)) / 2
	for {
		now := g.Relay.Now()
		opened := g.Net.Opens(g.Net.RoundAt(now))
		if !sleep.For(g.ctx, step-max(0, now.Sub(opened))%step) {
			return
		}
		state, now := g.Relay.State(g.ctx), g.Relay.Now()
		g.state.Store(uint32(state))
		for _, c := range g.connections() {
			c.answerOldClaims(g.Net.Oldest(now))
			c.remind(now, state)
			c.announce(g.Net.RoundAt(now))
		}
	}
}

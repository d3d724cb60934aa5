// Package readers plays the test bed's clients as readers of the table of waiting answers. Each read runs
// the messenger's own code, with its retries, and its cell is compared with what that contact should get.
//
// Clients read every four hours from a random phase, so their reads arrive as a Poisson process. Those are made
// in the measured rounds. The reads of a cold start are made in the warm-up, so that the two costs stay apart.
package readers

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/device/lookup"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

const (
	// maxReading is the most honest reads at once in one process. Each holds three sockets.
	maxReading = 1500
	// floodSources is how many addresses a flood comes from.
	floodSources = 16
	// lastReadTime is how long the last reads may take after the last round's period.
	lastReadTime = 10 * time.Second
)

type player struct {
	load.Spec
	net   *netconf.Network
	desks []netconf.Desk
	mu    sync.Mutex // guards the tallies
}

// Run plays one of several hosts' equal parts of the reads. It calls served, if that is set, once the table can be read.
func Run(ctx context.Context, spec load.Spec, n *netconf.Network, host, hosts int, served func()) (r Record) {
	w := spec.Workload
	if w.TableServers() == 0 {
		return r
	}
	p := &player{Spec: spec, net: n, desks: Desks(w)}
	part := func(total int) int { return (host+1)*total/hosts - host*total/hosts }
	until := func(t time.Time, play func(context.Context)) {
		ctx, cancel := context.WithDeadline(ctx, t)
		defer cancel()
		play(ctx)
	}
	begins, ends := n.Prepare(spec.Measured()), n.Prepare(spec.Last()+1)

	until(ends, p.awaitTable)
	sleep.For(ctx, time.Until(n.Prepare(spec.First)))
	if served != nil {
		served()
	}
	until(begins, func(ctx context.Context) { p.start(ctx, part(w.TableStarts()), &r.Cold) })

	sleep.For(ctx, time.Until(begins))
	var flooding sync.WaitGroup
	flooding.Go(func() { until(ends, func(ctx context.Context) { r.Flood = p.flood(ctx, part(w.Table.Flood)) }) })
	until(ends.Add(lastReadTime), func(ctx context.Context) { p.steady(ctx, part(w.TableReaders()), ends, &r.Steady) })
	flooding.Wait()
	return r
}

func nothing([]table.Head) (int, []byte) { return -1, nil }

func (p *player) awaitTable(ctx context.Context) {
	for p.client(rand.Uint32(), new(atomic.Int64)).Read(ctx, nothing).Err != nil && sleep.For(ctx, 200*time.Millisecond) {
	}
}

func (p *player) start(ctx context.Context, clients int, t *Tally) {
	var reads errgroup.Group
	reads.SetLimit(maxReading)
	t.Reads = clients
	for i := 0; i < clients && ctx.Err() == nil; i++ {
		reads.Go(func() error { p.read(ctx, t); return nil })
	}
	reads.Wait()
}

func (p *player) steady(ctx context.Context, clients int, ends time.Time, t *Tally) {
	if clients == 0 {
		return
	}
	var reads errgroup.Group
	reads.SetLimit(maxReading)
	mean := float64(table.TimetableOf(p.net).ReadInterval()) / float64(clients)
	for due := time.Now(); due.Before(ends); due = due.Add(time.Duration(rand.ExpFloat64() * mean)) {
		t.Reads++
		if sleep.For(ctx, time.Until(due)) {
			reads.Go(func() error { p.read(ctx, t); return nil })
		}
	}
	reads.Wait()
}

// flood returns how many of its reads were answered.
func (p *player) flood(ctx context.Context, clients int) int {
	var answered atomic.Int64
	var wg sync.WaitGroup
	for i := range clients {
		wg.Go(func() {
			c := p.client(uint32(i%floodSources), new(atomic.Int64))
			for ctx.Err() == nil {
				if c.Read(ctx, nothing).Err == nil {
					answered.Add(1)
				} else {
					sleep.For(ctx, 50*time.Millisecond)
				}
			}
		})
	}
	wg.Wait()
	return int(answered.Load())
}

// read plays one client until its read has succeeded. The first desks have far more readers than the last.
func (p *player) read(ctx context.Context, t *Tally) {
	desk := int(float64(len(p.desks)) * rand.Float64() * rand.Float64())
	contact := rand.IntN(table.Capacity(p.desks[desk].Rows))
	choose := func(heads []table.Head) (int, []byte) {
		return slices.IndexFunc(heads, func(h table.Head) bool { return h.Desk == table.Desk(p.desks[desk].Key) }), contactID(contact)
	}
	var want table.Cell
	writeCell(p.Workload.Seed, desk, contact, &want)

	ctx, done := context.WithCancel(ctx)
	defer done()
	began := time.Now()
	var bytes atomic.Int64
	p.client(rand.Uint32(), &bytes).Run(ctx, lookup.Hooks{Choose: choose, Got: func(r lookup.Result) {
		p.mu.Lock()
		defer p.mu.Unlock()
		switch {
		case ctx.Err() != nil:
			return
		case r.Err != nil:
			t.Failures++
			return
		case r.Cell == nil:
			t.NoBlock++
		case *r.Cell != want:
			t.Wrong++
		default:
			t.Checked++
			t.Bytes += bytes.Load()
			t.Slowest = max(t.Slowest, time.Since(began).Round(time.Millisecond).Seconds())
		}
		done()
	}})
}

// client returns a client with an address of its own, if this machine has many.
func (p *player) client(source uint32, bytes *atomic.Int64) *lookup.Client {
	dialer := net.Dialer{KeepAlive: -1}
	if p.Sources.IsValid() {
		address := p.Sources.Addr().As4()
		host := (source<<8 | 1) & (1<<(32-p.Sources.Bits()) - 1)
		binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])|host)
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4(address), 0))
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		bytes.Add(openAndClose * header)
		return &countedConn{Conn: conn, total: bytes}, nil
	}

	if p.Workload.UsesWebSocket(int(source >> 8)) {
		web := p.WebSocketDialer(p.net)
		web.Dial = dial
		return lookup.New(lookup.Config{Net: p.net, Dial: web.DialContext})
	}
	return lookup.New(lookup.Config{Net: p.net, Dial: dial})
}

// Loopback has large packets, so headers are computed as for Ethernet, with IPv4 and TCP timestamps.
const (
	header       = 52
	segment      = 1448
	openAndClose = 7 // packets
)

// A countedConn counts bytes both ways, with a header for each segment and an acknowledgement for every other one.
type countedConn struct {
	net.Conn
	total   *atomic.Int64
	writing bool
	flight  int // bytes since the direction last changed
}

func (c *countedConn) count(writing bool, n int) {
	packets := func(bytes int) int {
		segments := (bytes + segment - 1) / segment
		return segments + (segments+1)/2
	}
	if writing != c.writing {
		c.writing = writing
		c.flight = 0
	}
	c.total.Add(int64(n + header*(packets(c.flight+n)-packets(c.flight))))
	c.flight += n
}

func (c *countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.count(false, n)
	return n, err
}

func (c *countedConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.count(true, n)
	return n, err
}

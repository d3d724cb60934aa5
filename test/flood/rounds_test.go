//go:build cluster

package flood

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

const (
	period    = 10 * time.Second
	maxGrowth = 100 << 20
)

// An attack runs against one port until ctx ends, and returns how many attempts it made.
type attack func(ctx context.Context, c *cluster.Cluster, p port) int64

// Promise: under each attack on all four kinds of port at once, no node grows by more than
// 100 MB, a peer can still make a new connection, and a client's every round commits.
func TestFloodsCostNoRoundAndLittleMemory(t *testing.T) {
	if probe, err := dialFrom(t.Context(), attackerAddress(0), listen(t)); err != nil {
		t.Skip("this system has only one loopback address:", err)
	} else {
		probe.Close()
	}

	attacks := []struct {
		name string
		run  attack
	}{
		{"largest certificates", certificateVolleys(largest)},
		{"largest certificates that fit the handshake limit", certificateVolleys(forgery{uris: 1400})},
		{"valid certificates kept alive", keepCertificates},
		{"unfinished handshake messages", beginMessages},
		{"P-521 hellos", replayHello(tls.CurveP521, 500, 1)},
		{"ordinary hellos from many addresses", replayHello(tls.X25519MLKEM768, 1000, 1000)},
		{"ordinary hellos from the nodes' own address", replayHello(tls.X25519MLKEM768, 1000, 0)},
	}
	for _, a := range attacks {
		t.Run(a.name, func(t *testing.T) { withstand(t, a.run) })
	}
}

func listen(t *testing.T) string {
	l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	return l.Addr().String()
}

// withstand runs an attack from the middle of one round's intake until two rounds have ended.
func withstand(t *testing.T, run attack) {
	c := newNetwork(t, period)
	start(t, c)
	client := session.New(session.Config{Net: c.Net, Dial: session.TLS(c.Net, new(net.Dialer).DialContext), Gateway: 0})
	go client.Run(t.Context())

	first := c.Net.RoundAt(time.Now().Add(period / 2))
	time.Sleep(time.Until(c.Net.Opens(first).Add(period / 2)))
	before := map[netconf.ID]int64{}
	for _, n := range c.Nodes() {
		before[n.ID] = n.Usage().PeakRSS
	}

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for _, p := range ports(c) {
		stopPeer := startPeer(t, c, p)
		running.Go(func() {
			<-ctx.Done()
			stopPeer()
		})
	}
	for _, p := range ports(c) {
		running.Go(func() {
			victim := c.Node(p.node)
			cpu := victim.Usage().CPU
			began := time.Now()
			attempts := run(ctx, c, p)
			after := victim.Usage()
			t.Logf("%s: %d attempts, peak memory +%d MB, %.2f cores",
				p.name, attempts, (after.PeakRSS-before[p.node])>>20, (after.CPU-cpu).Seconds()/time.Since(began).Seconds())
		})
	}

	for round := first; round < first+2; round++ {
		if err := exchange(ctx, c.Net, client, round); err != nil {
			t.Errorf("round %d: %v", round, err)
		}
	}
	stop()
	running.Wait()

	for _, n := range c.Nodes() {
		if growth := n.Usage().PeakRSS - before[n.ID]; growth > maxGrowth {
			t.Errorf("%v grew by %d MB", n.ID, growth>>20)
		}
	}
}

func exchange(ctx context.Context, n *netconf.Network, client *session.Session, round uint64) error {
	ctx, cancel := context.WithDeadline(ctx, n.Deadline(round+1))
	defer cancel()
	time.Sleep(time.Until(n.Opens(round).Add(period * 6 / 10)))

	route, err := client.Route(ctx, round)
	if err != nil {
		return err
	}
	var core onion.Core
	rand.Read(core[:])
	shard := client.Shard(route)
	wrapped, keys, err := route.Wrap(&core, shard, rand.Reader)
	if err != nil {
		return err
	}

	outcome, err := client.Deliver(ctx, round, shard, &wrapped, &keys[0])
	if err == nil && outcome.Status != wire.Replied {
		return fmt.Errorf("the outcome is %v", outcome.Status)
	}
	return err
}

// nodeAddress is where all the nodes are.
var nodeAddress = net.IPv4(127, 0, 0, 1)

func attackerAddress(nth int) net.IP { return net.IPv4(127, 66, byte(nth/250), byte(nth%250+1)) }

// dialFrom returns a connection that is closed when ctx ends, at the latest.
func dialFrom(ctx context.Context, source net.IP, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn.(*net.TCPConn).SetLinger(0)
	return boundConn{conn, context.AfterFunc(ctx, func() { conn.Close() })}, nil
}

type boundConn struct {
	net.Conn
	unbind func() bool
}

func (c boundConn) Close() error {
	c.unbind()
	return c.Conn.Close()
}

// repeat keeps some sockets busy with one step each, on a new connection every time.
// The attacker uses the given number of source addresses. With zero, it shares the
// nodes' address.
func repeat(ctx context.Context, p port, sockets, addresses int, step func(net.Conn)) int64 {
	var attempts atomic.Int64
	var running sync.WaitGroup
	for i := range sockets {
		source := nodeAddress
		if addresses > 0 {
			source = attackerAddress(i % addresses)
		}
		running.Go(func() {
			for ctx.Err() == nil {
				if conn, err := dialFrom(ctx, source, p.address); err == nil {
					attempts.Add(1)
					step(conn)
					conn.Close()
				}
			}
		})
	}
	running.Wait()
	return attempts.Load()
}

// certificateVolleys needs no key of the network. Every five seconds, 500 connections
// send the end of their certificate at the same moment.
func certificateVolleys(f forgery) attack {
	return func(ctx context.Context, _ *cluster.Cluster, p port) int64 {
		config := attackConfig(f.certificate(nt.Must(netconf.NewAuthority(1, time.Now())), p.caller))
		return repeat(ctx, p, 500, 1, func(raw net.Conn) {
			conn := tls.Client(&volleyConn{Conn: raw}, config)
			if conn.Handshake() == nil {
				conn.Read(make([]byte, 1))
			}
		})
	}
}

// A volleyConn holds back the end of the client's second flight.
type volleyConn struct {
	net.Conn
	writes int
}

func (c *volleyConn) Write(b []byte) (int, error) {
	c.writes++
	if c.writes != 2 { // the first is the hello
		return c.Conn.Write(b)
	}

	const interval = 5 * time.Second
	cut := max(len(b)-1000, 0)
	c.Conn.Write(b[:cut])
	time.Sleep(time.Until(time.Now().Truncate(interval).Add(interval)))
	_, err := c.Conn.Write(b[cut:])
	return len(b), err
}

// hold opens connections one at a time, and keeps them until ctx ends.
func hold(ctx context.Context, p port, count int, step func(net.Conn)) (attempts int64) {
	for range count {
		if conn, err := dialFrom(ctx, attackerAddress(0), p.address); err == nil {
			attempts++
			step(conn)
		}
	}
	<-ctx.Done()
	return attempts
}

// keepCertificates is a corrupt position whose root signs the largest certificate.
func keepCertificates(ctx context.Context, c *cluster.Cluster, p port) int64 {
	config := attackConfig(forge(c, largest, p.caller))
	listed, _ := c.Net.Node(p.node)
	return hold(ctx, p, 200, func(raw net.Conn) {
		conn := tls.Client(raw, config)
		if !p.isGateway() && p.address != listed.Ledger {
			caller := multiplex.NewTransport(func(context.Context) (net.Conn, error) { return conn, nil })
			caller.RoundTrip(nt.Must(http.NewRequestWithContext(ctx, http.MethodGet, "/echo", nil)))
			return
		}
		fmt.Fprint(conn, "GET /echo HTTP/1.1\r\nHost: node\r\n\r\n")
		conn.Read(make([]byte, 1))
	})
}

func beginMessages(ctx context.Context, c *cluster.Cluster, p port) int64 {
	cert := forge(c, ordinary, p.caller)
	return hold(ctx, p, 2000, func(raw net.Conn) {
		if s, err := clientSession(raw, cert); err == nil {
			s.beginCertificate()
		}
	})
}

func replayHello(curve tls.CurveID, sockets, addresses int) attack {
	return func(ctx context.Context, _ *cluster.Cluster, p port) int64 {
		replayed := hello(curve)
		return repeat(ctx, p, sockets, addresses, func(conn net.Conn) {
			conn.Write(replayed)
			conn.Read(make([]byte, 1))
		})
	}
}

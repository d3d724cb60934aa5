package gateway_test

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// isServed reports whether a connection's upload is accepted.
func (c *connection) isServed(round uint64) bool {
	c.request(upload(round))
	return len(all[wire.Accepted](listen(c, time.Second))) == 1
}

// Idle connections from the clients' own address fill the gateway several times over.
func TestIdlePeersKeepNoClientOut(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		established := s.connect()
		established.isServed(1)
		for range 300 {
			s.connect()
		}

		newcomer := s.connect()
		for range 50 {
			s.connect()
		}
		if !newcomer.isServed(1) {
			f.Error("a newcomer was kept out")
		}
		listen(established, time.Until(f.net.Deadline(2).Add(-period/2)))
		if !established.isServed(2) {
			f.Error("a client that uploads lost its connection")
		}
	})
}

// One address takes every slot with connections that upload, and goes on making more.
func TestOneAddressCannotKeepTheSlots(t *testing.T) {
	withFixture(t, 1, 10_000, func(f *fixture) {
		s := f.start(0)
		attack := func() {
			for range 200 {
				c := s.connectFrom(0)
				c.request(upload(f.net.RoundAt(time.Now())))
				f.tasks.Go(func() { io.Copy(io.Discard, c.in) })
				synctest.Wait()
			}
		}
		attack()

		var newcomers []*connection
		for k := range 10 {
			newcomers = append(newcomers, s.connectFrom(1+k))
		}
		for round := uint64(1); round <= 3; round++ {
			f.sleepUntil(round, -period/2)
			attack()
			for k, c := range newcomers {
				if !c.isServed(round) {
					f.Fatalf("in round %d newcomer %d was kept out", round, k)
				}
			}
			f.sleepUntil(round, commitTime)
			for _, c := range newcomers {
				listen(c, 100*time.Millisecond) // a pipe has no buffer for the outcome
			}
		}
	})
}

func TestAnIdleConnectionLosesItsSlot(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		c := f.start(0).connect(upload(1))
		start := time.Now()
		listen(c, 10*period)
		if took := time.Since(start); took != 4*period {
			f.Errorf("it was closed after %v", took)
		}
	})
}

// withSlowHandshakes starts a gateway whose handshakes each take cost, and then fail.
func (f *fixture) withSlowHandshakes(turns int, cost time.Duration, reached func(name string)) *server {
	return f.start(0, func(cfg *gateway.Config) {
		cfg.Handshakes = turns
		cfg.MaxConns = 1000
		cfg.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(cost)
			reached(hello.ServerName)
			return nil, net.ErrClosed
		}}
	})
}

func (s *server) hello(number int, name string) net.Conn {
	conn := s.dial(number)
	s.tasks.Go(func() {
		tls.Client(conn, &tls.Config{ServerName: name, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
	})
	synctest.Wait()
	return conn
}

// In a storm, connections that say nothing or have given up delay nobody.
func TestOnlyLiveHandshakesTakeATurn(t *testing.T) {
	const turns, live, cost = 2, 100, 10 * time.Millisecond
	withFixture(t, 1, 1000, func(f *fixture) {
		var answered, wasted atomic.Int64
		s := f.withSlowHandshakes(turns, cost, func(name string) {
			if name == "live" {
				answered.Add(1)
			} else {
				wasted.Add(1)
			}
		})
		for k := range live {
			s.hello(0, "live")
			s.dial(0)
			if k >= turns {
				s.hello(0, "gone").Close()
			}
		}

		time.Sleep(live/turns*cost - cost/2)
		early := answered.Load()
		time.Sleep(cost)
		if early != live-turns || answered.Load() != live || wasted.Load() > 0 {
			f.Errorf("%d and then %d handshakes were answered, and %d wasted", early, answered.Load(), wasted.Load())
		}
	})
}

func TestOneAddressDelaysAHandshakeByOneTurn(t *testing.T) {
	const cost = 10 * time.Millisecond
	withFixture(t, 1, 1000, func(f *fixture) {
		var answered atomic.Bool
		s := f.withSlowHandshakes(1, cost, func(name string) { answered.CompareAndSwap(false, name == "honest") })
		for range 200 {
			s.hello(0, "flood")
		}
		s.hello(1, "honest")

		time.Sleep(3*cost + time.Millisecond)
		if !answered.Load() {
			f.Error("it waited behind the flood")
		}
	})
}

// One address uploads on every slot first, as it could after a restart. Then come as many
// clients as the gateway has room for, each from another prefix.
func TestOneAddressCannotKeepTheProtectedSlots(t *testing.T) {
	withFixture(t, 1, 10_000, func(f *fixture) {
		s := f.start(0)
		for range 100 {
			c := s.connect(upload(1))
			f.tasks.Go(func() { io.Copy(io.Discard, c.in) })
			synctest.Wait()
		}

		var clients []*connection
		for k := range 70 {
			c := s.connectFrom(1 + k)
			c.request(upload(1))
			listen(c, 50*time.Millisecond)
			clients = append(clients, c)
		}
		connected := 0
		for _, c := range clients {
			listen(c, time.Millisecond)
			c.request(wire.Poll{})
			connected += min(1, len(all[wire.Ticket](listen(c, 50*time.Millisecond))))
		}
		if connected != len(clients) {
			f.Errorf("%d of %d clients kept their connections", connected, len(clients))
		}
	})
}

// Clients hold three quarters of the slots, all from one prefix. Idle connections come from there,
// and from many others.
func TestIdlePeersDisplaceNoClientOfACrowdedPrefix(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		var clients []*connection
		for range 75 {
			clients = append(clients, s.connect(upload(1)))
		}
		time.Sleep(time.Second)
		for k := range 600 {
			s.connectFrom(k % 2 * k)
		}

		for k, c := range clients {
			if len(all[wire.Accepted](listen(c, time.Millisecond))) != 1 {
				f.Fatalf("client %d lost its connection", k)
			}
		}
	})
}

func TestAGatewayThatStopsWaitsForNoHandshake(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.withSlowHandshakes(1, 0, func(string) {})
		silent := s.dial(0)
		synctest.Wait()
		s.kill()

		silent.SetReadDeadline(time.Now().Add(time.Millisecond))
		if _, err := silent.Read(make([]byte, 1)); err != io.EOF {
			f.Errorf("reading from the connection gave %v", err)
		}
	})
}

// A client that has come from another gateway uploads nothing until the next round.
func TestNewcomersDisplaceNoClientThatWaitsForAnOutcome(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		waiting := s.connect(wire.Claim{Round: 1})
		listen(waiting, time.Second)
		for range 300 {
			s.connect()
		}

		if len(all[wire.Outcome](listen(waiting, time.Until(f.net.Deadline(2))))) != 1 {
			f.Error("it got no outcome")
		}
	})
}

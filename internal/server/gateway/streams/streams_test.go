package streams

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const (
	period = 30 * time.Second
	slots  = 100
)

// A fixture is a Server whose connections are in memory. A connection's state counts its messages.
type fixture struct {
	*Server[int]
	*testing.T
	arriving chan net.Conn
	ctx      context.Context
	stop     func()
}

func withFixture(t *testing.T, change func(*Config), test func(*fixture)) {
	bubble.Test(t, func(t *testing.T) {
		cfg := Config{Period: period, MaxConns: slots, Handshakes: 1, Log: slog.New(slog.DiscardHandler)}
		if change != nil {
			change(&cfg)
		}
		f := &fixture{Server: New[int](cfg), T: t, arriving: make(chan net.Conn)}
		f.ctx, f.stop = context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() { f.Serve(f.ctx, listener{f}) })
		defer time.Sleep(period) // for the peers to end
		defer serving.Wait()
		defer f.stop()
		test(f)
	})
}

type listener struct{ *fixture }

func (l listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.arriving:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (listener) Close() error   { return nil }
func (listener) Addr() net.Addr { return nil }

type addressed struct {
	net.Conn
	from netip.Addr
}

func (c addressed) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.from, 1))
}

// dial connects from a prefix of the given number.
func (f *fixture) dial(prefix int) net.Conn {
	near, far := net.Pipe()
	f.arriving <- addressed{far, netip.AddrFrom4([4]byte{10, byte(prefix >> 8), byte(prefix), 1})}
	synctest.Wait()
	return near
}

func filled(size int, b byte) []byte { return bytes.Repeat([]byte{b}, size) }

func framedRequests(count int, b byte) []byte {
	return bytes.Repeat(wire.AppendFramed(nil, filled(wire.ShortSize, b)), count)
}

// echo answers each message with an outcome that repeats its first byte, until ctx ends. Like a gateway,
// it protects a connection that has sent more than a Greeting.
func echo(ctx context.Context, s *Server[int]) {
	outcome := make([]byte, wire.OutcomeSize)
	for batch, _ := s.Read(ctx); batch != nil; batch, _ = s.Read(ctx) {
		for _, m := range batch {
			if len(m.Bytes) != wire.GreetingSize {
				s.Protect(m.Conn)
			}
			outcome[0] = m.Bytes[0]
			s.Write(m.Conn, outcome)
		}
	}
}

func (f *fixture) echo() { go echo(f.ctx, f.Server) }

// answers reports whether a message is answered.
func answers(c net.Conn, message []byte) bool {
	c.SetDeadline(time.Now().Add(time.Minute))
	c.Write(wire.AppendFramed(nil, message))
	answer, err := wire.ToClient().Read(c)
	return err == nil && answer[0] == message[0]
}

func isServed(c net.Conn) bool { return answers(c, filled(wire.LongSize, 7)) }

// idle makes a connection that has only greeted.
func (f *fixture) idle(prefix int) net.Conn {
	c := f.dial(prefix)
	answers(c, wire.Greeting(1))
	return c
}

// client makes a connection that has uploaded.
func (f *fixture) client(prefix int) net.Conn {
	c := f.dial(prefix)
	isServed(c)
	return c
}

func TestMessagesArriveWholeAndInOrderHoweverTheyAreCut(t *testing.T) {
	want := [][]byte{wire.Greeting(1), filled(wire.LongSize, 2), filled(wire.ShortSize, 3), wire.Greeting(4)}
	var all []byte
	for _, message := range want {
		all = wire.AppendFramed(all, message)
	}
	for _, size := range []int{1, 2, 7, 100, maxFramed, maxFramed + 1, len(all)} {
		withFixture(t, nil, func(f *fixture) {
			c := f.dial(1)
			go func() {
				for piece := range slices.Chunk(all, size) {
					c.Write(piece)
					time.Sleep(time.Millisecond)
				}
			}()
			for got := 0; got < len(want); {
				batch, _ := f.Read(f.ctx)
				for _, m := range batch {
					if !bytes.Equal(m.Bytes, want[got]) || *m.State != got || m.Conn == 0 {
						f.Fatalf("in pieces of %d, message %d is %v", size, got, m)
					}
					*m.State++
					got++
				}
			}
		})
	}
}

func TestAConnectionThatBreaksALimitIsClosed(t *testing.T) {
	for name, c := range map[string]struct {
		sent     []byte
		piece    int
		answered int
	}{
		"a wrong length":    {append(framedRequests(1, 1), 0, 5), 1, 1},
		"too many messages": {framedRequests(maxMessages+1, 1), wire.PrefixSize + wire.ShortSize, maxMessages},
		"too many pieces":   {framedRequests(maxMessages, 1), 1, maxPieces / 2 / (wire.PrefixSize + wire.ShortSize)},
	} {
		withFixture(t, nil, func(f *fixture) {
			f.echo()
			conn := f.dial(1)
			go func() {
				for piece := range slices.Chunk(c.sent, c.piece) {
					conn.Write(piece)
					time.Sleep(time.Millisecond)
				}
			}()
			began := time.Now()
			got, _ := io.ReadAll(conn)
			if count := len(got) / (wire.PrefixSize + wire.OutcomeSize); count != c.answered || time.Since(began) > time.Second || f.Len() > 0 {
				f.Errorf("%s: it was closed after %d answers and %v", name, count, time.Since(began))
			}
		})
	}
}

func TestTheLimitOfMessagesIsForEachPeriod(t *testing.T) {
	withFixture(t, nil, func(f *fixture) {
		f.echo()
		c := f.client(1)
		time.Sleep(time.Second)
		for k := range 3 * maxMessages {
			if k%maxMessages == 0 {
				time.Sleep(period)
			}
			if !isServed(c) {
				f.Fatalf("message %d got no answer", k)
			}
		}
	})
}

// Parts of a message keep no connection open.
func TestAnIdleConnectionLosesItsSlot(t *testing.T) {
	withFixture(t, nil, func(f *fixture) {
		f.echo()
		time.Sleep(period - time.Second)
		c := f.client(1)
		c.SetDeadline(time.Time{})
		began := time.Now()
		time.AfterFunc(2*period, func() { c.Write([]byte{0}) })
		if io.ReadAll(c); time.Since(began) != 4*period+time.Second {
			f.Errorf("it was closed after %v", time.Since(began))
		}

		began = time.Now()
		if io.ReadAll(f.dial(1)); time.Since(began) != period+handshakeTimeout {
			f.Errorf("one that sent nothing was closed after %v", time.Since(began))
		}
	})
}

// Promise: a client that does not read delays nobody. Writes come from many goroutines.
func TestOnlyAClientThatStopsReadingIsClosed(t *testing.T) {
	withFixture(t, nil, func(f *fixture) {
		const writers, each = 8, 100
		f.echo()
		deaf, hearing := f.client(1), f.client(2)
		began := time.Now()
		for w := range writers {
			go func() {
				for range each {
					f.Write(1, filled(wire.AnswerSize, byte(w)))
					f.Write(2, filled(wire.AnswerSize, byte(w)))
					time.Sleep(time.Millisecond)
				}
			}()
		}

		for k := range writers * each {
			if m, err := wire.ToClient().Read(hearing); err != nil || !bytes.Equal(m, filled(wire.AnswerSize, m[0])) {
				f.Fatalf("message %d is %v, with the error %v", k, m, err)
			}
		}
		if time.Since(began) > each*time.Millisecond || isServed(deaf) || !isServed(hearing) {
			f.Errorf("after %v, %d connections are open", time.Since(began), f.Len())
		}
	})
}

// Promise: no connection can stall the others. A flood has sent all that it may on each of its connections.
func TestABacklogDelaysAClientByOneMessageOfEachConnection(t *testing.T) {
	const flood = slots - 1
	for _, alreadyRead := range []int{0, 20 * flood} {
		withFixture(t, nil, func(f *fixture) {
			honest := f.dial(1)
			for range flood {
				go f.dial(1).Write(framedRequests(maxMessages, 1))
			}
			for read := 0; read < alreadyRead; {
				synctest.Wait()
				batch, _ := f.Read(f.ctx)
				read += len(batch)
			}
			synctest.Wait()
			honest.Write(framedRequests(1, 2))

			limit := flood * secondQueueShare / (secondQueueShare - 1)
			if alreadyRead > 0 {
				limit = 1
			}
			for before := 0; ; {
				synctest.Wait()
				batch, more := f.Read(f.ctx)
				at := slices.IndexFunc(batch, func(m Message[int]) bool { return m.Bytes[0] == 2 })
				if at < 0 {
					before += len(batch)
					continue
				}
				if before+at > limit+1 || !more {
					f.Errorf("after %d of the flood's messages, it waited for %d more", alreadyRead, before+at)
				}
				break
			}
		})
	}
}

// Promise: lateness goes by the time of arrival.
func TestAMessageAgesWhileItWaits(t *testing.T) {
	withFixture(t, nil, func(f *fixture) {
		f.dial(1).Write(framedRequests(1, 1))
		time.Sleep(time.Second)
		lag := f.Lag()
		batch, more := f.Read(f.ctx)
		if age := f.Age(batch[0].Conn); age != time.Second || lag != time.Second || more || f.Lag() != 0 {
			f.Errorf("its age is %v, and the lag was %v and is %v", age, lag, f.Lag())
		}
	})
}

func allServed(t *testing.T, who string, clients ...net.Conn) {
	t.Helper()
	for k, c := range clients {
		if !isServed(c) {
			t.Fatalf("%s %d was not served", who, k)
		}
	}
}

// Clients hold three quarters of the slots, all from one prefix. Idle connections come from there, and
// from many others, and fill the gateway several times over.
func TestIdlePeersDisplaceNoClientAndKeepNoneOut(t *testing.T) {
	withFixture(t, nil, func(f *fixture) {
		f.echo()
		var clients []net.Conn
		for range slots * 3 / 4 {
			clients = append(clients, f.client(0))
		}
		for k := range 600 {
			f.idle(k % 2 * k)
		}
		allServed(f.T, "client", clients...)
	})
	withFixture(t, nil, func(f *fixture) {
		f.echo()
		for range 300 {
			f.idle(0)
		}
		newcomer := f.idle(0)
		for range 50 {
			f.idle(0)
		}
		allServed(f.T, "newcomer", newcomer)
	})
}

// One address uploads on every slot first, as it could after a restart, and goes on making connections.
func TestOneAddressCannotKeepTheSlots(t *testing.T) {
	withFixture(t, nil, func(f *fixture) {
		f.echo()
		attack := func() {
			for range 2 * slots {
				f.client(0)
			}
		}
		attack()
		var clients []net.Conn
		for k := range 70 {
			clients = append(clients, f.idle(1+k))
			allServed(f.T, "newcomer", clients[k])
		}
		attack()
		allServed(f.T, "client", clients...)
	})
}

// slowHandshakes makes each handshake take cost, and then fail.
func slowHandshakes(turns int, cost time.Duration, reached func(name string)) func(*Config) {
	return func(cfg *Config) {
		cfg.Handshakes = turns
		cfg.MaxConns = 1000
		cfg.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(cost)
			reached(hello.ServerName)
			return nil, net.ErrClosed
		}}
	}
}

func (f *fixture) hello(prefix int, name string) net.Conn {
	conn := f.dial(prefix)
	go tls.Client(conn, &tls.Config{ServerName: name, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
	synctest.Wait()
	return conn
}

// In a storm, connections that say nothing or have given up delay nobody.
func TestOnlyLiveHandshakesTakeATurn(t *testing.T) {
	const turns, live, cost = 2, 100, 10 * time.Millisecond
	var answered, wasted atomic.Int64
	count := func(name string) {
		if name == "live" {
			answered.Add(1)
		} else {
			wasted.Add(1)
		}
	}
	withFixture(t, slowHandshakes(turns, cost, count), func(f *fixture) {
		for k := range live {
			f.hello(0, "live")
			f.dial(0)
			if k >= turns {
				f.hello(0, "gone").Close()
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
	var answered atomic.Bool
	withFixture(t, slowHandshakes(1, cost, func(name string) { answered.CompareAndSwap(false, name == "honest") }), func(f *fixture) {
		for range 200 {
			f.hello(0, "flood")
		}
		f.hello(1, "honest")

		time.Sleep(3*cost + time.Millisecond)
		if !answered.Load() {
			f.Error("it waited behind the flood")
		}
	})
}

func TestAServerThatStopsWaitsForNoHandshake(t *testing.T) {
	withFixture(t, slowHandshakes(1, 0, func(string) {}), func(f *fixture) {
		silent, begun := f.dial(0), f.dial(0)
		begun.Write([]byte{22})
		began := time.Now()
		f.stop()
		if io.ReadAll(io.MultiReader(silent, begun)); time.Since(began) > 0 {
			f.Errorf("they were closed after %v", time.Since(began))
		}
	})
}

// certified returns both sides' configurations for a gateway. They are made in the caller's own time.
func certified() (server, client *tls.Config) {
	id := netconf.ID{Position: 1, Role: netconf.Gateway}
	n, founders := nt.Found()
	client = n.DialTLS(id)
	client.NextProtos = []string{wire.ALPN}
	return TLS(nt.Must(nt.Issue(founders.Authorities[0], id, time.Now(), time.Hour))), client
}

// While datagrams wait, a storm of handshakes gets an eighth of the time. Each one that is begun also
// ends, without waiting behind the other hellos, and a desk waits for none of them.
func TestHandshakesGiveWayButNeverStop(t *testing.T) {
	const storm, cost = 40, 10 * time.Millisecond
	var client *tls.Config
	var behind atomic.Bool
	behind.Store(true)
	withFixture(t, func(cfg *Config) {
		cfg.TLS, client = certified()
		cfg.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(cost)
			return nil, nil
		}
		cfg.Behind = behind.Load
		cfg.Files = func(_ context.Context, conn net.Conn) { go io.Copy(conn, conn) }
	}, func(f *fixture) {
		f.echo()
		for k := range storm {
			go connlimit.Client(f.ctx, f.dial(k), client)
			synctest.Wait()
		}
		began := time.Now()
		desk := f.dial(1)
		defer desk.Close()
		go desk.Write([]byte("GET"))
		if _, err := io.ReadFull(desk, make([]byte, 3)); err != nil || time.Since(began) > 0 {
			f.Errorf("a desk waited for %v: %v", time.Since(began), err)
		}

		time.Sleep(10*8*cost - cost)
		if f.Len() != 10 {
			f.Errorf("in the time for 80 handshakes, %d were made", f.Len())
		}
		behind.Store(false)
		time.Sleep((storm - 10 + 2) * cost)
		if f.Len() != storm {
			f.Errorf("once the gateway had caught up, %d were made", f.Len())
		}
	})
}

// withSockets runs a server with TLS on loopback, and gives the test a way to make handshakes with it.
func withSockets(t testing.TB, cfg Config, test func(s *Server[int], connect func(protocol string) (net.Conn, error))) {
	server, client := certified()
	cfg.TLS = server
	cfg.Period = time.Minute
	cfg.MaxConns = 20_000
	cfg.Handshakes = 2
	s := New[int](cfg)
	l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))

	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { s.Serve(ctx, l) })
	tasks.Go(func() { echo(ctx, s) })

	test(s, func(protocol string) (net.Conn, error) {
		raw := nt.Must(net.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { raw.Close() })
		config := client.Clone()
		config.NextProtos = []string{protocol}
		return connlimit.Client(ctx, raw, config)
	})
}

func TestAnIdleConnectionHasNoGoroutine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems have no poller")
	}
	withSockets(t, Config{}, func(s *Server[int], connect func(string) (net.Conn, error)) {
		wantNoGoroutines(t, s, func() net.Conn { return nt.Must(connect(wire.ALPN)) })
	})
}

func wantNoGoroutines(t *testing.T, s *Server[int], connect func() net.Conn) {
	const clients = 100
	before := runtime.NumGoroutine()
	var all []net.Conn
	for range clients {
		all = append(all, connect())
	}
	for _, c := range all {
		c.Write(framedRequests(3, 1))
	}
	for _, c := range all {
		nt.Must(io.CopyN(io.Discard, c, 3*(wire.PrefixSize+wire.OutcomeSize)))
	}
	if more := runtime.NumGoroutine() - before; more > clients/4 || s.Len() != clients {
		t.Errorf("%d connections have %d goroutines", s.Len(), more)
	}
}

func TestTheProtocolDecidesWhatAConnectionIsFor(t *testing.T) {
	files := func(_ context.Context, conn net.Conn) { conn.Write([]byte("files")) }
	withSockets(t, Config{Files: files}, func(_ *Server[int], connect func(string) (net.Conn, error)) {
		allServed(t, "client", nt.Must(connect(wire.ALPN)))

		got := make([]byte, 5)
		if _, err := io.ReadFull(nt.Must(connect(wire.FilesALPN)), got); string(got) != "files" {
			t.Errorf("a reader got %q and the error %v", got, err)
		}
		// A program of version 6 turns this alert into advice to upgrade.
		if _, err := connect("deaddrop/6"); !connlimit.RefusedProtocol(err) {
			t.Errorf("a client of version 6 got the error %v", err)
		}
	})
}

// In the second queue, each connection's latest message would wait for several rounds of turns, and so be stale too.
func TestAnOverloadedServerReadsAClientsMessagesTogetherAndNotAFloods(t *testing.T) {
	withFixture(t, func(cfg *Config) { cfg.Overloaded = func() bool { return true } }, func(f *fixture) {
		counts := []int{maxMessages - 1, 3, 3}
		for k, count := range counts {
			go f.dial(k).Write(framedRequests(count, byte(k)))
			synctest.Wait()
		}

		var order []byte
		for len(order) < counts[0]+6 {
			batch, _ := f.Read(f.ctx)
			for _, m := range batch {
				order = append(order, m.Bytes[0])
			}
			synctest.Wait()
		}
		if at := bytes.Index(order, []byte{1, 1, 1, 2, 2, 2}); at < 0 || at > usualPieces+4 {
			f.Errorf("the messages came from the connections %v", order)
		}
	})
}

package eventloop

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/connlimit"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// patience is how long a test waits for something that should happen at once.
const patience = 30 * time.Second

type transport struct {
	name     string
	tcp, tls bool
}

var (
	plainTCP   = transport{name: "tcp", tcp: true}
	secureTCP  = transport{name: "tcp-tls", tcp: true, tls: true}
	plainPipe  = transport{name: "pipe"}
	securePipe = transport{name: "pipe-tls", tls: true}
)

// A fixture is a loop and a way to connect to it.
type fixture struct {
	*testing.T
	transport
	loop *Loop
}

func newFixture(t *testing.T, tr transport, config Config) *fixture {
	f := &fixture{T: t, transport: tr, loop: New(config)}
	t.Cleanup(f.loop.Close)
	return f
}

func onEveryTransport(t *testing.T, config Config, test func(*fixture)) {
	for _, tr := range []transport{plainTCP, secureTCP, plainPipe, securePipe} {
		t.Run(tr.name, func(t *testing.T) { test(newFixture(t, tr, config)) })
	}
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// sockets have small buffers, so that writes to the client block early.
func (f *fixture) sockets() (server, client net.Conn) {
	if !f.tcp {
		return net.Pipe()
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	defer listener.Close()

	client, err = net.Dial("tcp", listener.Addr().String())
	f.check(err)
	server, err = listener.Accept()
	f.check(err)
	f.check(client.(*net.TCPConn).SetReadBuffer(64 << 10))
	f.check(server.(*net.TCPConn).SetWriteBuffer(16 << 10))
	return server, client
}

// A session is one connection, seen from both ends. It is also the server's handler.
type session struct {
	conn    *Conn
	stream  net.Conn
	client  net.Conn
	wire    *tap // below the client's TLS
	receive func(s *session, data []byte, age time.Duration)
	closed  chan error

	inHandler atomic.Bool
}

func (s *session) Receive(data []byte, age time.Duration) {
	s.inHandler.Store(true)
	defer s.inHandler.Store(false)
	s.receive(s, data, age)
}

func (s *session) Closed(reason error) {
	if s.inHandler.Load() {
		panic("Closed was called during Receive")
	}
	s.closed <- reason
	close(s.closed) // a second call panics
}

func echo(s *session, data []byte, _ time.Duration) { s.conn.Send(data) }
func ignore(*session, []byte, time.Duration)        {}

// A tap diverts writes to held, if that is not nil.
type tap struct {
	net.Conn
	held *bytes.Buffer
}

func (t *tap) Write(b []byte) (int, error) {
	if t.held != nil {
		return t.held.Write(b)
	}
	return t.Conn.Write(b)
}

// seal returns what the client would put on the wire for b.
func (s *session) seal(b []byte) []byte {
	s.wire.held = new(bytes.Buffer)
	s.client.Write(b)
	sealed := s.wire.held.Bytes()
	s.wire.held = nil
	return sealed
}

func (f *fixture) handshake(receive func(*session, []byte, time.Duration)) *session {
	server, client := f.sockets()
	f.Cleanup(func() { client.Close() })
	client.SetDeadline(time.Now().Add(patience))

	s := &session{conn: f.loop.Wrap(server), wire: &tap{Conn: client}, receive: receive, closed: make(chan error, 1)}
	s.stream = s.conn.Socket()
	s.client = s.wire
	if !f.tls {
		return s
	}

	public, private, err := ed25519.GenerateKey(nil)
	f.check(err)
	template := &x509.Certificate{DNSNames: []string{"gateway"}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	f.check(err)
	cert, err := x509.ParseCertificate(der)
	f.check(err)
	roots := x509.NewCertPool()
	roots.AddCert(cert)

	dialed := make(chan error)
	go func() {
		var err error
		s.client, err = connlimit.Client(context.Background(), s.wire, &tls.Config{RootCAs: roots, ServerName: "gateway"})
		dialed <- err
	}()
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
	s.stream, err = connlimit.NewPublicServer(config).Handshake(s.conn.Socket())
	f.check(errors.Join(err, <-dialed))
	return s
}

func (f *fixture) connect(receive func(*session, []byte, time.Duration)) *session {
	s := f.handshake(receive)
	s.conn.Start(s.stream, s)
	return s
}

func (f *fixture) write(w io.Writer, b []byte) {
	f.Helper()
	_, err := w.Write(b)
	f.check(err)
}

func (f *fixture) expect(r io.Reader, want []byte) {
	f.Helper()
	got := make([]byte, len(want))
	_, err := io.ReadFull(r, got)
	f.check(err)
	if !bytes.Equal(got, want) {
		f.Fatal("read other bytes than were sent")
	}
}

func await[T any](f *fixture, c <-chan T) (v T) {
	f.Helper()
	select {
	case v = <-c:
	case <-time.After(patience):
		f.Fatal("timed out")
	}
	return v
}

func (f *fixture) expectClosed(s *session, want error) {
	f.Helper()
	if got := await(f, s.closed); !errors.Is(got, want) {
		f.Fatalf("closed with %v, want %v", got, want)
	}
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func TestEchoAndHangUp(t *testing.T) {
	onEveryTransport(t, Config{BatchDelay: time.Millisecond}, func(f *fixture) {
		s := f.connect(echo)
		for _, size := range []int{1, 267, 4095, 4096, 4097, 12_000} {
			message := random(size)
			f.write(s.client, message)
			f.expect(s.client, message)
		}
		s.wire.Close()
		f.expectClosed(s, io.EOF)
	})
}

func TestRecordArrivesAByteAtATime(t *testing.T) {
	onEveryTransport(t, Config{}, func(f *fixture) {
		s := f.connect(echo)
		message := random(100)
		for _, b := range s.seal(message) {
			f.write(s.wire, []byte{b})
			f.loop.Sync()
		}
		f.expect(s.client, message)
	})
}

func TestStartDeliversWhatTheStreamHasReadAhead(t *testing.T) {
	onEveryTransport(t, Config{}, func(f *fixture) {
		s := f.handshake(echo)
		s.conn.Send([]byte("hello "))
		s.conn.Start(&detachedConn{Conn: s.stream, unread: []byte("early")}, s)
		f.expect(s.client, []byte("hello early"))
	})
}

func TestForgedRecordClosesTheConnection(t *testing.T) {
	f := newFixture(t, secureTCP, Config{})
	s := f.connect(func(*session, []byte, time.Duration) { t.Error("a forged record was delivered") })
	record := s.seal(random(100))
	record[50] ^= 1
	f.write(s.wire, record)
	if await(f, s.closed) == nil {
		t.Fatal("no reason was given")
	}
}

func TestCloseAfterFlushWritesEverythingInOrder(t *testing.T) {
	onEveryTransport(t, Config{}, func(f *fixture) {
		s := f.connect(ignore)
		before, shared, after := random(500), random(260<<10), random(500)
		want := bytes.Join([][]byte{before, shared, after}, nil)

		s.conn.Send(before)
		s.conn.SendShared(shared)
		s.conn.Send(after)
		clear(after) // Send must have copied it
		s.conn.CloseAfterFlush()
		s.conn.Send([]byte("dropped"))

		f.expect(s.client, want)
		if n, err := s.client.Read(make([]byte, 1)); n != 0 || err != io.EOF {
			f.Fatalf("read %d more bytes, and %v", n, err)
		}
		f.expectClosed(s, net.ErrClosed)
	})
}

func TestConcurrentSendsStayWhole(t *testing.T) {
	onEveryTransport(t, Config{}, func(f *fixture) {
		const senders, each, size = 8, 20, 100
		s := f.connect(ignore)
		for sender := range senders {
			go func() {
				for i := range each {
					s.conn.Send(bytes.Repeat([]byte{byte(sender), byte(i)}, size/2))
				}
			}()
		}

		var next [senders]byte
		for range senders * each {
			message := make([]byte, size)
			_, err := io.ReadFull(s.client, message)
			f.check(err)
			sender := message[0]
			if !bytes.Equal(message, bytes.Repeat([]byte{sender, next[sender]}, size/2)) {
				f.Fatal("a message was split or reordered")
			}
			next[sender]++
		}
	})
}

func TestFullQueueClosesTheConnection(t *testing.T) {
	onEveryTransport(t, Config{WriteTimeout: time.Hour}, func(f *fixture) {
		private, shared := f.connect(ignore), f.connect(ignore)
		message := random(1000)
		for range 4000 {
			private.conn.Send(message)
			shared.conn.SendShared(message)
		}
		f.expectClosed(private, ErrQueueFull)
		f.expectClosed(shared, ErrQueueFull)
	})
}

func TestPeerThatDoesNotReadTimesOut(t *testing.T) {
	onEveryTransport(t, Config{WriteTimeout: 200 * time.Millisecond}, func(f *fixture) {
		s := f.connect(ignore)
		s.conn.SendShared(random(MaxShared))
		s.conn.CloseAfterFlush()
		f.expectClosed(s, ErrWriteTimeout)
	})
}

func TestSlowPeerThatKeepsReadingIsKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFixture(t, securePipe, Config{})
		s := f.connect(ignore)
		s.client.SetDeadline(time.Time{})
		shared := random(10 * chunkSize)
		s.conn.SendShared(shared)
		for ; len(shared) > chunkSize; shared = shared[chunkSize:] {
			time.Sleep(9 * time.Second)
			f.expect(s.client, shared[:chunkSize])
		}

		stopped := time.Now()
		f.expectClosed(s, ErrWriteTimeout)
		if waited := time.Since(stopped); waited != 10*time.Second {
			t.Fatalf("closed after %v", waited)
		}
	})
}

func TestDeadline(t *testing.T) {
	onEveryTransport(t, Config{}, func(f *fixture) {
		f.Parallel()
		expiring, cleared := f.connect(ignore), f.connect(echo)
		cleared.conn.SetDeadline(time.Now().Add(time.Second))
		cleared.conn.SetDeadline(time.Time{})
		expiring.conn.SetDeadline(time.Now().Add(time.Second))

		f.expectClosed(expiring, os.ErrDeadlineExceeded)
		f.write(cleared.client, []byte("alive"))
		f.expect(cleared.client, []byte("alive"))
	})
}

func TestDetachLosesNoBytesInEitherDirection(t *testing.T) {
	onEveryTransport(t, Config{}, func(f *fixture) {
		shared, request := random(MaxShared), random(20_000)
		detached := make(chan net.Conn, 1)
		s := f.connect(func(s *session, data []byte, _ time.Duration) {
			s.conn.SendShared(shared)
			stream, raw, err := s.conn.Detach(data[1:])
			if _, isTCP := raw.(*net.TCPConn); err != nil || isTCP != f.tcp {
				f.Errorf("Detach returned a %T and %v", raw, err)
			}
			s.conn.Send([]byte("dropped"))
			detached <- stream
		})
		go s.client.Write(request)

		stream := await(f, detached)
		f.loop.Close()
		f.expect(stream, request[1:])
		go stream.Write([]byte("last"))
		f.expect(s.client, append(bytes.Clone(shared), "last"...))

		stream.SetReadDeadline(time.Now())
		if _, err := stream.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			f.Fatal("read past a deadline:", err)
		}
		stream.Close()
		if _, err := s.client.Read(make([]byte, 1)); err != io.EOF || len(s.closed) > 0 {
			f.Fatalf("the client read %v, and the handler was called %d times", err, len(s.closed))
		}
	})
}

func TestClosedIsCalledOnceWhoeverCloses(t *testing.T) {
	onEveryTransport(t, Config{}, func(f *fixture) {
		var racing sync.WaitGroup
		var sessions []*session
		for i := range 40 {
			s := f.connect(func(s *session, data []byte, _ time.Duration) {
				s.conn.Send(data)
				if stream, _, err := detachIf(i%4 == 0, s.conn); err == nil {
					stream.Close()
					s.closed <- net.ErrClosed
				}
				s.conn.Close()
			})
			sessions = append(sessions, s)
			racing.Go(func() { s.client.Write([]byte("x")); s.wire.Close() })
			racing.Go(func() { s.conn.Send([]byte("y")); s.conn.CloseAfterFlush() })
		}
		f.loop.Close()
		racing.Wait()

		for _, s := range sessions {
			if len(s.closed) != 1 {
				f.Fatal("Loop.Close returned before a handler was told")
			}
		}
		f.expectClosed(f.connect(ignore), net.ErrClosed)
	})
}

func detachIf(condition bool, c *Conn) (stream, raw net.Conn, err error) {
	if !condition {
		return nil, nil, errors.ErrUnsupported
	}
	return c.Detach(nil)
}

func TestCloseInterruptsAHandshake(t *testing.T) {
	onEveryTransport(t, Config{}, func(f *fixture) {
		s := f.handshake(ignore)
		go s.conn.Close()
		if _, err := s.stream.Read(make([]byte, 1)); err == nil {
			f.Fatal("read from a closed connection")
		}
		s.conn.Start(s.stream, s)
		f.expectClosed(s, net.ErrClosed)
	})
}

func TestFloodDoesNotStarveOthers(t *testing.T) {
	onEveryTransport(t, Config{}, func(f *fixture) {
		// The handler is slower than the sender, so this socket is never empty.
		flooder := f.connect(func(*session, []byte, time.Duration) { time.Sleep(time.Millisecond) })
		go io.Copy(flooder.client, rand.Reader)

		s := f.connect(echo)
		for range 50 {
			f.write(s.client, []byte("ping"))
			f.expect(s.client, []byte("ping"))
			f.loop.Sync()
		}
		if len(flooder.closed) > 0 {
			f.Fatal("the flood ended early:", <-flooder.closed)
		}
	})
}

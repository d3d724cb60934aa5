package connlimit

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// configs returns the two ends of a link between workers.
func configs() (client, server *tls.Config) {
	n, founders := nt.Found()
	id := netconf.ID{Position: 1, Role: netconf.Worker}
	issuer := nt.Must(founders.Authorities[0].Delegate(time.Now(), time.Hour))
	cert := nt.Must(issuer.Issue(id, time.Now(), time.Hour))

	client = n.DialTLS(id)
	client.Certificates = []tls.Certificate{cert}
	return client, n.ListenTLS(cert)
}

func socketPair(t testing.TB) (near, far net.Conn) {
	l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	near = nt.Must(net.Dial("tcp", l.Addr().String()))
	far = nt.Must(l.Accept())
	t.Cleanup(func() {
		near.Close()
		far.Close()
	})
	return near, far
}

// A choppedConn returns at most so many bytes from each read.
type choppedConn struct {
	net.Conn
	most int
}

func (c choppedConn) Read(b []byte) (int, error) { return c.Conn.Read(b[:min(len(b), c.most)]) }

// However the bytes are cut up, none of an honest peer's may count as overhead. The client
// writes as soon as its handshake ends, so its first data can arrive with the handshake.
func TestHonestDataIsNeverCountedAsOverhead(t *testing.T) {
	effort.SkipUnlessFull(t)
	clientConfig, serverConfig := configs()
	sent := make([]byte, 100_000)
	rand.Read(sent)

	for _, most := range []int{1, 3, 7, 1000, 1 << 20} {
		for _, writeSize := range []int{1, 267, len(sent)} {
			sent := sent[:min(len(sent), 2000*writeSize)]
			near, far := socketPair(t)
			go func() {
				if conn, err := Client(t.Context(), choppedConn{near, most}, clientConfig); err == nil {
					for rest := sent; len(rest) > 0; rest = rest[min(writeSize, len(rest)):] {
						conn.Write(rest[:min(writeSize, len(rest))])
					}
					conn.CloseWrite()
				}
			}()

			pending := NewQueue(1, 1).Add(choppedConn{far, most})
			conn := nt.Must(NewPublicServer(serverConfig).HandshakeQueued(pending, time.Minute))
			received, err := io.ReadAll(conn)
			if err != nil || !bytes.Equal(received, sent) {
				t.Errorf("reads of %d, writes of %d: received %d bytes, %v", most, writeSize, len(received), err)
			}
			if conn.meter.undelivered != 2 { // the closing alert
				t.Errorf("reads of %d, writes of %d: %d bytes of overhead", most, writeSize, conn.meter.undelivered)
			}
		}
	}
}

// Client replaces the verification of crypto/tls with its own.
func TestClientVerifiesTheServer(t *testing.T) {
	otherRoot := nt.Must(netconf.NewAuthority(1, time.Now()))
	selfMade := nt.Must(nt.Issue(otherRoot, netconf.ID{Position: 1, Role: netconf.Worker}, time.Now(), time.Hour))
	changes := map[string]func(client, server *tls.Config){
		"another name": func(client, _ *tls.Config) { client.ServerName = "worker1.p1.deaddrop.invalid" },
		"no name":      func(client, _ *tls.Config) { client.ServerName = "" },
		"no roots":     func(client, _ *tls.Config) { client.RootCAs = nil },
		"another root": func(_, server *tls.Config) { server.Certificates = []tls.Certificate{selfMade} },
		"another key":  func(_, server *tls.Config) { server.Certificates[0].PrivateKey = selfMade.PrivateKey },
		"the caller's check": func(client, _ *tls.Config) {
			client.VerifyConnection = func(tls.ConnectionState) error { return errors.New("revoked") }
		},
	}

	for name, change := range changes {
		client, server := configs()
		change(client, server)
		near, far := socketPair(t)
		go NewServer(server).Handshake(far)
		if _, err := Client(t.Context(), near, client); err == nil {
			t.Errorf("%s: the handshake succeeded", name)
		}
	}
}

func TestALongBufferIsCountedUntilItIsCollected(t *testing.T) {
	count := new(atomic.Int64)
	announce := func() (*meter, error) {
		m := &meter{established: true, longBuffers: count}
		return m, m.follow([]byte{23, 3, 3, 0x40, 0})
	}

	var held []*meter
	for range maxLongBuffers {
		held = append(held, nt.Must(announce()))
	}
	if _, err := announce(); err != errLongRecord {
		t.Fatalf("one long record too many gave %v", err)
	}
	runtime.KeepAlive(held)

	for deadline := time.Now().Add(time.Minute); count.Load() > 0; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("%d buffers are still counted", count.Load())
		}
	}
}

// BenchmarkBulk compares a transfer between servers with and without the limits.
func BenchmarkBulk(b *testing.B) {
	clientConfig, serverConfig := configs()
	serverConfig.DynamicRecordSizingDisabled = true
	piece := make([]byte, 1<<20)

	transfer := func(b *testing.B, client, server func(net.Conn) net.Conn) {
		near, far := socketPair(b)
		go func() {
			conn := server(far)
			for {
				if _, err := conn.Write(piece); err != nil {
					return
				}
			}
		}()

		conn := client(near)
		received := make([]byte, len(piece))
		b.SetBytes(int64(len(piece)))
		for b.Loop() {
			nt.Must(io.ReadFull(conn, received))
		}
	}

	b.Run("plain", func(b *testing.B) {
		transfer(b,
			func(raw net.Conn) net.Conn { return tls.Client(raw, clientConfig) },
			func(raw net.Conn) net.Conn { return tls.Server(raw, serverConfig) })
	})
	b.Run("limited", func(b *testing.B) {
		transfer(b,
			func(raw net.Conn) net.Conn { return nt.Must(Client(b.Context(), raw, clientConfig)) },
			func(raw net.Conn) net.Conn {
				return nt.Must(NewServer(serverConfig).HandshakeQueued(NewQueue(1, 1).Add(raw), time.Minute))
			})
	})
}

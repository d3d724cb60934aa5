//go:build cluster

package privacy

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// recordOverhead is what TLS 1.3 adds to each record: a header, a type and a tag.
const recordOverhead = 5 + 1 + 16

// A cost is what the network sees of one message.
type cost struct{ bytes, records int }

func (c cost) plaintext() int { return c.bytes - c.records*recordOverhead }

// A meter sits beneath TLS and counts the bytes read. It never reads past the end of a
// record, so the count after a message is for that message alone.
type meter struct {
	net.Conn
	cost
	rest []byte
}

func (m *meter) Read(b []byte) (int, error) {
	if len(m.rest) == 0 {
		record := make([]byte, 5)
		if _, err := io.ReadFull(m.Conn, record); err != nil {
			return 0, err
		}
		record = append(record, make([]byte, binary.BigEndian.Uint16(record[3:]))...)
		if _, err := io.ReadFull(m.Conn, record[5:]); err != nil {
			return 0, err
		}
		m.rest, m.cost = record, cost{m.bytes + len(record), m.records + 1}
	}
	n := copy(b, m.rest)
	m.rest = m.rest[n:]
	return n, nil
}

func (m *meter) take() (c cost) {
	c, m.cost = m.cost, cost{}
	return c
}

// A message is a request or an answer, as its real sender put it on the wire.
type message struct {
	body   []byte
	length int // of the body, as the head states it
	// bytes and frames are those of its first frame and its Data frames.
	bytes, frames int
	rest          int // the length of its path or its status
}

// An exchange is one call between two nodes.
type exchange struct {
	caller, server  netconf.ID
	endpoint        string
	round           uint64
	numbers         []int // the rest of the path
	status          int
	request, answer message
}

// A wiretap intercepts every link of a cluster. It cannot use package tap, whose
// reverse proxy re-encodes each message: this test must measure the TLS records that
// the real sender wrote.
type wiretap struct {
	cluster *cluster.Cluster
	tasks   sync.WaitGroup
	ledger  atomic.Int64 // bytes between etcd members, whose TLS it does not open

	mu        sync.Mutex
	exchanges []exchange
	oddities  []string // whatever a connection carried that is not explained by its calls
}

func newWiretap(ctx context.Context, c *cluster.Cluster) *wiretap {
	w := &wiretap{cluster: c}
	for _, server := range c.Nodes() {
		if server.ID.Role == netconf.Gateway { // only clients call it, and they have meters
			continue
		}
		l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
		for _, caller := range c.Nodes() {
			caller.Route(server.ID, l.Addr().String())
		}
		w.serve(ctx, l, server.Address, func(down, up net.Conn) { w.calls(server.ID, down, up) })
		if listed, _ := c.Net.Node(server.ID); listed.Ledger != "" {
			server.File.LedgerListen = nt.Must(c.SpareAddress())
			w.serve(ctx, nt.Must(net.Listen("tcp", listed.Ledger)), server.File.LedgerListen, w.pipe)
		}
	}
	return w
}

func (w *wiretap) serve(ctx context.Context, l net.Listener, target string, relay func(down, up net.Conn)) {
	context.AfterFunc(ctx, func() { l.Close() })
	w.tasks.Go(func() {
		for down, err := l.Accept(); err == nil; down, err = l.Accept() {
			w.tasks.Go(func() {
				defer down.Close()
				defer context.AfterFunc(ctx, func() { down.Close() })()
				if up, err := net.Dial("tcp", target); err == nil {
					defer up.Close()
					relay(down, up)
				}
			})
		}
	})
}

func (w *wiretap) Write(b []byte) (int, error) {
	w.ledger.Add(int64(len(b)))
	return len(b), nil
}

func (w *wiretap) pipe(down, up net.Conn) {
	w.tasks.Go(func() {
		io.Copy(down, io.TeeReader(up, w))
		down.Close()
	})
	io.Copy(up, io.TeeReader(down, w))
}

// calls relays one connection's calls, with both ends' certificates.
func (w *wiretap) calls(server netconf.ID, rawDown, rawUp net.Conn) {
	fromCaller, fromServer := &meter{Conn: rawDown}, &meter{Conn: rawUp}
	down := tls.Server(fromCaller, w.cluster.Net.ListenTLS(nt.Must(w.cluster.Identity(server))))
	if down.Handshake() != nil {
		return
	}
	caller, _ := netconf.Named(down.ConnectionState().PeerCertificates[0])
	cfg := w.cluster.Net.DialTLS(server)
	cfg.Certificates = []tls.Certificate{nt.Must(w.cluster.Identity(caller))}
	up := tls.Client(fromServer, cfg)
	if up.Handshake() != nil {
		return
	}
	fromCaller.take()
	fromServer.take()

	link := &tappedLink{wiretap: w, caller: caller, server: server, open: map[uint64]*exchange{}}
	w.tasks.Go(func() {
		defer rawUp.Close()
		link.readRequests(&direction{from: down, to: up, meter: fromCaller})
	})
	link.readAnswers(&direction{from: up, to: down, meter: fromServer})
}

func (w *wiretap) seen() []exchange {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.exchanges
}

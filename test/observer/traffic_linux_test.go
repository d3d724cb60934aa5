//go:build cluster

package observer

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Header sizes with IPv4. TCP's includes the timestamp option.
const udpHeaders, tcpHeaders = 28, 52

// traffic is what a line has sent and received, headers included.
type traffic struct{ up, down, packets float64 }

// A meter counts one line's traffic. TCP's comes from the kernel, so it includes acknowledgements.
type meter struct {
	mu    sync.Mutex
	ended traffic // datagrams, and connections that have been closed
	open  map[*net.TCPConn]bool
	dials int
}

func (m *meter) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open[conn.(*net.TCPConn)] = true
	m.dials++
	return meteredConn{conn.(*net.TCPConn), m}, nil
}

type meteredConn struct {
	*net.TCPConn
	m *meter
}

func (c meteredConn) Close() error {
	c.m.mu.Lock()
	defer c.m.mu.Unlock()
	if c.m.open[c.TCPConn] {
		c.m.ended.addTCP(c.TCPConn)
		delete(c.m.open, c.TCPConn)
	}
	return c.TCPConn.Close()
}

func (t *traffic) addTCP(conn *net.TCPConn) {
	check(nt.Must(conn.SyscallConn()).Control(func(fd uintptr) {
		info := nt.Must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
		t.up += float64(info.Bytes_sent) + tcpHeaders*float64(info.Segs_out)
		t.down += float64(info.Bytes_received) + tcpHeaders*float64(info.Segs_in)
		t.packets += float64(info.Segs_in + info.Segs_out)
	}))
}

func (m *meter) listen() (client.Socket, error) {
	socket, err := session.ListenUDP()
	return meteredSocket{socket, m}, err
}

type meteredSocket struct {
	client.Socket
	m *meter
}

func (s meteredSocket) count(direction *float64, size int) {
	s.m.mu.Lock()
	defer s.m.mu.Unlock()
	*direction += float64(size + udpHeaders)
	s.m.ended.packets++
}

func (s meteredSocket) Send(address string, datagram []byte) {
	s.count(&s.m.ended.up, len(datagram))
	s.Socket.Send(address, datagram)
}

func (s meteredSocket) Receive(buffer []byte) (int, error) {
	n, err := s.Socket.Receive(buffer)
	if err == nil {
		s.count(&s.m.ended.down, n)
	}
	return n, err
}

func (m *meter) read() (total traffic, dials int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	total = m.ended
	for conn := range m.open {
		total.addTCP(conn)
	}
	return total, m.dials
}

// TestTrafficPerMonth measures an idle line against real gateways, at the real period, so
// that TCP's keepalives count as they would.
func TestTrafficPerMonth(t *testing.T) {
	const period, rounds, month = 30 * time.Second, 3, 30 * 24 * time.Hour
	const meanRenewal = 3 * time.Hour
	c := testnet.Start(t, cluster.Config{Period: period, Noise: 3000, Clients: 100})

	meters := map[client.Transport]*meter{}
	lines := map[client.Transport]*client.Line{}
	for _, transport := range []client.Transport{client.Datagrams, client.TLS} {
		m := &meter{open: map[*net.TCPConn]bool{}}
		store := nt.Must(client.OpenFileStore(filepath.Join(t.TempDir(), "line")))
		line := nt.Must(client.New(client.Config{
			Network: nt.Must(client.LoadNetwork(c.NetworkFile)), Store: store,
			Dial: m.dial, Listen: m.listen, TLSOnly: transport == client.TLS,
		}))
		stopped := make(chan error)
		go func() { stopped <- line.Run(t.Context()) }()
		t.Cleanup(func() { <-stopped })
		meters[transport] = m
		lines[transport] = line
	}

	// A new line skips the open round, so until a sixth into the next it has only connected.
	first := c.Net.RoundAt(time.Now()) + 1
	during := func(round uint64) { time.Sleep(time.Until(c.Net.Opens(round).Add(period / 6))) }
	during(first)
	read := func() map[client.Transport]traffic {
		all := map[client.Transport]traffic{}
		for transport, m := range meters {
			all[transport], _ = m.read()
		}
		return all
	}
	connecting := read()
	during(first + 1) // the first round has to ask for its keys
	start := read()

	during(first + 1 + rounds)
	for transport, m := range meters {
		from := start[transport]
		to, dials := m.read()
		if dials != map[client.Transport]int{client.TLS: 1}[transport] || lines[transport].Status().Transport != transport {
			t.Errorf("%s: %d dials, and status %+v", transport, dials, lines[transport].Status())
		}

		up := (to.up - from.up) / rounds
		down := (to.down - from.down) / rounds
		total := (up + down) * float64(month/period)
		handshake := connecting[transport].up + connecting[transport].down
		total += handshake * float64(month/meanRenewal)
		t.Logf("%s: connecting takes %.0f bytes; a round %.0f up and %.0f down, in %.1f packets; 30 days %.1f MB",
			transport, handshake, up, down, (to.packets-from.packets)/rounds, total/1e6)
	}
}

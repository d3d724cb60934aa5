package load

import (
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

// The generator counts the bytes that a client would pay its provider for. A datagram counts when it is
// sent, even if the link then loses it, and when it arrives. For a connection, the kernel's counts of
// bytes and segments include its handshakes, acknowledgements and retransmissions.

const (
	udpOverhead = 20 + 8       // IPv4 and UDP
	tcpOverhead = 20 + 20 + 12 // IPv4, TCP and its timestamps
)

// An account adds up the traffic of the honest clients of one transport, over the measured rounds in which
// they upload. A round's traffic lasts until the next round is planned. A nil account counts nothing.
type account struct{ bytes, uploads atomic.Int64 }

func (a *account) addBytes(n int64) {
	if a != nil {
		a.bytes.Add(n)
	}
}

func (a *account) addDatagram(data []byte) { a.addBytes(int64(udpOverhead + len(data))) }

// accounts is one loop's. A datagram client's connections count as its traffic too. In arrivals, each visitor counts as one upload.
type accounts struct{ datagram, tls, arrivals account }

func (a *accounts) record(r *recorder) {
	r.add(0, 0, check.Count(check.DatagramBytes, a.datagram.bytes.Load()))
	r.add(0, 0, check.Count(check.DatagramUploads, a.datagram.uploads.Load()))
	r.add(0, 0, check.Count(check.TLSBytes, a.tls.bytes.Load()))
	r.add(0, 0, check.Count(check.TLSUploads, a.tls.uploads.Load()))
	r.add(0, 0, check.Count(check.ArrivalBytes, a.arrivals.bytes.Load()))
	r.add(0, 0, check.Count(check.Arrivals, a.arrivals.uploads.Load()))
}

// accountFor returns the account of a client's traffic in a round.
func (l *loop) accountFor(p *plan, c *client) *account {
	switch part := &p.parts[c.number]; {
	case p.round < l.g.Measured() || part.Act == workload.Silent || part.Hostile() || l.g.turn(p.turnover, int(c.number)).Happens():
		return nil
	case part.TLS:
		return &l.accounts.tls
	}
	return &l.accounts.datagram
}

// charge begins a round of a client's traffic, and ends the last.
func (c *client) charge(to *account) {
	c.account = to
	if to != nil {
		to.uploads.Add(1)
	}
	for _, t := range c.conns {
		if t != nil && t.conn != nil {
			socketOf(t.conn).charge(to)
		}
	}
}

// charge settles a socket's traffic so far, and names the account of the rest.
func (s *socket) charge(to *account) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.account == nil && to == nil {
		return
	}
	if total, ok := tcpTraffic(s.tcp()); ok {
		s.account.addBytes(total - s.settled)
		s.settled = total
	}
	s.account = to
}

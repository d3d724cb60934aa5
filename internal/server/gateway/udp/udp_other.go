//go:build !linux

package udp

import (
	"net"
	"syscall"
	"time"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// Other systems get one socket with a system call for each datagram, and a datagram's age is not known.
const maxSockets = 1

func control(_, _ string, _ syscall.RawConn) error { return nil }

type socket struct{ *net.UDPConn }

func newSocket(conn *net.UDPConn) (gateway.Socket, error) { return &socket{conn}, nil }

// ReadBatch gathers what arrives within a millisecond of the first datagram, because the
// gateway pauses after a batch that is not full.
func (s socket) ReadBatch(datagrams []gateway.Datagram) (int, error) {
	defer s.SetReadDeadline(time.Time{})
	for k := range datagrams {
		buffer := datagrams[k].Data[:cap(datagrams[k].Data)]
		n, peer, err := s.ReadFromUDPAddrPort(buffer)
		if err != nil && k == 0 {
			return 0, err
		} else if err != nil {
			return k, nil
		}

		datagrams[k] = gateway.Datagram{Peer: peer, Data: buffer[:n]}
		if k == 0 {
			s.SetReadDeadline(time.Now().Add(time.Millisecond))
		}
	}
	return len(datagrams), nil
}

func (s socket) WriteBatch(datagrams []gateway.Datagram) {
	for _, d := range datagrams {
		s.WriteToUDPAddrPort(d.Data, d.Peer)
	}
}

func steer([]gateway.Socket) {}

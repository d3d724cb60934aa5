//go:build !linux

package udp

import (
	"net"
	"syscall"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// Other systems get one socket with no batching, and a datagram's age is not known.
const maxSockets = 1

func control(_, _ string, _ syscall.RawConn) error { return nil }

type socket struct{ *net.UDPConn }

func newSocket(conn *net.UDPConn) (gateway.Socket, error) { return socket{conn}, nil }

func (s socket) ReadBatch(datagrams []gateway.Datagram) (int, error) {
	buffer := datagrams[0].Data[:cap(datagrams[0].Data)]
	n, peer, err := s.ReadFromUDPAddrPort(buffer)
	if err != nil {
		return 0, err
	}
	datagrams[0] = gateway.Datagram{Peer: peer, Data: buffer[:n]}
	return 1, nil
}

func (s socket) WriteBatch(datagrams []gateway.Datagram) {
	for _, d := range datagrams {
		s.WriteToUDPAddrPort(d.Data, d.Peer)
	}
}

// Package udp gives a gateway its UDP sockets. They read and write in batches, and
// report when each datagram reached the machine.
package udp

import (
	"context"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

// BufferSize is the receive buffer that each socket asks for. Linux grants at most
// net.core.rmem_max. A request takes about 1.3 kB of it.
const BufferSize = 4 << 20

// Listen opens n sockets on one address. The kernel spreads the senders over them.
func Listen(ctx context.Context, address string, n int) (sockets []gateway.Socket, local *net.UDPAddr, err error) {
	for range min(n, maxSockets) {
		conn, err := (&net.ListenConfig{Control: control}).ListenPacket(ctx, "udp", address)
		if err != nil {
			for _, s := range sockets {
				s.Close()
			}
			return nil, nil, err
		}
		conn.(*net.UDPConn).SetReadBuffer(BufferSize)
		conn.(*net.UDPConn).SetWriteBuffer(BufferSize)
		local = conn.LocalAddr().(*net.UDPAddr)
		address = local.String()
		sockets = append(sockets, &socket{PacketConn: ipv4.NewPacketConn(conn)})
	}
	return sockets, local, nil
}

type socket struct {
	*ipv4.PacketConn
	in []ipv4.Message
}

func (s *socket) ReadBatch(datagrams []gateway.Datagram) (int, error) {
	for len(s.in) < len(datagrams) {
		s.in = append(s.in, ipv4.Message{Buffers: make([][]byte, 1), OOB: make([]byte, 64)})
	}
	for k, d := range datagrams {
		s.in[k].Buffers[0] = d.Data[:cap(d.Data)]
	}
	n, err := s.PacketConn.ReadBatch(s.in[:len(datagrams)], 0)
	now := time.Now()
	for k, m := range s.in[:max(n, 0)] {
		peer := m.Addr.(*net.UDPAddr).AddrPort()
		datagrams[k].Peer = netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port())
		datagrams[k].Data = datagrams[k].Data[:m.N]
		datagrams[k].Age = age(m.OOB[:m.NN], now)
	}
	return max(n, 0), err
}

func (s *socket) WriteBatch(datagrams []gateway.Datagram) {
	out := make([]ipv4.Message, len(datagrams))
	for k, d := range datagrams {
		out[k] = ipv4.Message{Buffers: [][]byte{d.Data}, Addr: net.UDPAddrFromAddrPort(d.Peer)}
	}
	for len(out) > 0 {
		n, _ := s.PacketConn.WriteBatch(out, 0)
		out = out[max(n, 1):] // one that cannot be sent is dropped
	}
}

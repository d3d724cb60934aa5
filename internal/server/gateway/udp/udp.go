// Package udp gives a gateway its UDP sockets. On Linux they read and write in batches,
// and report when, and at which of its addresses, each datagram reached the machine.
package udp

import (
	"cmp"
	"context"
	"net"
	"slices"

	"github.com/harborline/deaddrop/internal/host/dualstack"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// BufferSize is the receive buffer that each socket asks for. Linux grants at most
// net.core.rmem_max. A request takes up to 2.3 kB of it.
const BufferSize = 4 << 20

// Each kind of datagram has sockets of its own where the system allows that, so that a crowd which sends one kind
// displaces no other. They are opened in this order.
const (
	longRequests = iota
	handshakes
	claims
	yieldingClaims
	kinds
)

// ListenApart is Listen for each kind of datagram. A name with an IPv4 and an IPv6 address gets that many sockets for each.
func ListenApart(ctx context.Context, address string, n int) (requests, hellos []gateway.Socket, local *net.UDPAddr, err error) {
	var sockets [kinds][]gateway.Socket
	families := 0
	err = dualstack.Each(ctx, address, func(address string) (net.Addr, error) {
		var at *net.UDPAddr
		var opened []gateway.Socket
		for kind := range kinds {
			more, bound, err := Listen(ctx, address, n)
			if err != nil {
				return nil, err
			}
			sockets[kind] = append(sockets[kind], more...)
			opened = append(opened, more...)
			at = bound
			address = bound.String()
			if maxSockets == 1 {
				break
			}
		}
		steer(opened)
		local = cmp.Or(local, at)
		families++
		return at, nil
	})
	if err != nil {
		closeAll(slices.Concat(sockets[:]...))
		return nil, nil, nil, err
	}

	for k := 0; families == 2 && k < kinds; k++ {
		pair(sockets[k])
	}
	return slices.Concat(sockets[longRequests], sockets[claims], sockets[yieldingClaims]), sockets[handshakes], local, nil
}

func closeAll(sockets []gateway.Socket) {
	for _, s := range sockets {
		s.Close()
	}
}

// Listen opens up to n sockets on one address. The kernel spreads the senders over them.
func Listen(ctx context.Context, address string, n int) (sockets []gateway.Socket, local *net.UDPAddr, err error) {
	defer func() {
		if err != nil {
			closeAll(sockets)
		}
	}()

	for range min(n, maxSockets) {
		conn, err := (&net.ListenConfig{Control: control}).ListenPacket(ctx, "udp", address)
		if err != nil {
			return sockets, nil, err
		}
		udp := conn.(*net.UDPConn)
		udp.SetReadBuffer(BufferSize)
		udp.SetWriteBuffer(BufferSize)
		local = udp.LocalAddr().(*net.UDPAddr)
		address = local.String()

		s, err := newSocket(udp)
		if err != nil {
			return sockets, nil, err
		}
		sockets = append(sockets, s)
	}
	return sockets, local, nil
}

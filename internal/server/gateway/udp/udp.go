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

// ListenApart is Listen, with as many sockets again for the datagrams of handshakes, where the system allows that.
// A name with an IPv4 and an IPv6 address gets that many for each.
func ListenApart(ctx context.Context, address string, n int) (requests, handshakes []gateway.Socket, local *net.UDPAddr, err error) {
	families := 0
	err = dualstack.Each(ctx, address, func(address string) (net.Addr, error) {
		r, h, at, err := listenApart(ctx, address, n)
		if err != nil {
			return nil, err
		}
		requests = append(requests, r...)
		handshakes = append(handshakes, h...)
		local = cmp.Or(local, at)
		families++
		return at, nil
	})
	if err != nil {
		closeAll(slices.Concat(requests, handshakes))
		return nil, nil, nil, err
	}

	if families == 2 {
		pair(requests)
		pair(handshakes)
	}
	return requests, handshakes, local, nil
}

func listenApart(ctx context.Context, address string, n int) (requests, handshakes []gateway.Socket, local *net.UDPAddr, err error) {
	requests, local, err = Listen(ctx, address, n)
	if err != nil || maxSockets == 1 {
		return requests, nil, local, err
	}
	handshakes, _, err = Listen(ctx, local.String(), n)
	if err != nil {
		closeAll(requests)
		return nil, nil, nil, err
	}
	steer(slices.Concat(requests, handshakes))
	return requests, handshakes, local, nil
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

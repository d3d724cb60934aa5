package udp

import "github.com/harborline/deaddrop/internal/server/gateway"

// A pairedSocket is bound to an address of one family, and has a twin of the other. A gateway
// writes to any of its sockets, so each passes its twin the datagrams that it cannot send itself.
type pairedSocket struct {
	*socket
	twin   *socket
	isIPv4 bool
}

// pair takes the sockets of an IPv4 address followed by as many of an IPv6 address, and pairs them in place.
func pair(sockets []gateway.Socket) {
	half := len(sockets) / 2
	for k := range half {
		v4, v6 := sockets[k].(*socket), sockets[half+k].(*socket)
		sockets[k] = &pairedSocket{socket: v4, twin: v6, isIPv4: true}
		sockets[half+k] = &pairedSocket{socket: v6, twin: v4}
	}
}

// WriteBatch reorders the datagrams, so that each family takes one system call.
func (p *pairedSocket) WriteBatch(datagrams []gateway.Datagram) {
	own := 0
	for k, d := range datagrams {
		if d.Peer.Addr().Unmap().Is4() == p.isIPv4 {
			datagrams[own], datagrams[k] = d, datagrams[own]
			own++
		}
	}
	p.socket.WriteBatch(datagrams[:own])
	p.twin.WriteBatch(datagrams[own:])
}

package load

import (
	"net/netip"
	"time"
)

// A packet is a datagram to or from a gateway.
type packet struct {
	data []byte
	peer netip.AddrPort // the gateway's address
	// source is the address to send from. If it is not valid, the system chooses.
	source netip.Addr
	// at is when a received packet reached the machine.
	at time.Time
}

const (
	// udpBatch is the most packets of one system call.
	udpBatch = 64
	// udpBuffer is the socket buffer that is asked for. The system may grant less.
	udpBuffer = 4 << 20
	// maxDatagram is longer than any valid response.
	maxDatagram = 1280
)

// loopbackAddress gives each client an address of its own in 127.16.0.0 to 127.254.255.255,
// and a new one each time that it moves. Neighbouring clients are in different /24s,
// since gateways limit the newcomers from each.
func loopbackAddress(client, moves int) netip.Addr {
	const addresses = 239 << 16
	const stride = 257 // it has no factor in common with the number of addresses
	n := (uint64(client) + uint64(moves)*5_000_011) * stride % addresses
	return netip.AddrFrom4([4]byte{127, byte(16 + n>>16), byte(n >> 8), byte(n)})
}

package load

import (
	"net/netip"
	"time"
)

// A packet is a datagram to or from a gateway.
type packet struct {
	data []byte
	peer netip.AddrPort // the gateway's address
	// local is the client's address. If it is not valid, the system chooses one.
	local netip.Addr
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

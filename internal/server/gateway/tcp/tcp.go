// Package tcp tunes a gateway's TCP connections for many clients that each send little.
//
// Each connection has a goroutine, so Go's scheduler keeps them fair. But Go would wake a
// thread for every packet, which costs several times more than handling it. So on Linux a
// connection can leave Go's poller for one that looks for input only at intervals, and then
// wakes all the readers together.
package tcp

import (
	"net"
	"time"
)

// A Conn is a client's connection. Closing it discards whatever has not been sent, so that
// a peer which does not read can pin no kernel memory afterwards.
type Conn interface {
	net.Conn
	// Batch makes input wait for the poller's next interval. It suits a connection that
	// carries only short messages. No Read or Write may be in progress.
	Batch()
	// HasRoom reports whether a Write of a short message would return without waiting. It is
	// false before Batch, and for good once a Write has found the socket full: crypto/tls
	// may still hold its lock for that Write when the peer has emptied the socket.
	HasRoom() bool
	// HungUp reports whether the peer is known to have closed its end.
	HungUp() bool
	// Age is a lower bound on how long ago the latest input reached the machine.
	Age() time.Duration
}

// A Pace is called after each of a poller's passes, with how many readers that woke, and whether more may
// have input. It waits until the next pass is due, and returns the most readers to wake then, from 1 to MaxPass.
type Pace func(woken int, more bool) (limit int)

// MaxPass is the most readers that a poller wakes together.
const MaxPass = 1024

const (
	// maxUnsent is how much the kernel holds for a peer that does not read, before writes wait.
	maxUnsent = 8 << 10
	// sendBuffer is for bytes that have been sent, and are not yet acknowledged.
	sendBuffer = 256 << 10
)

func tune(conn *net.TCPConn) {
	conn.SetLinger(0)
	conn.SetWriteBuffer(sendBuffer)
}

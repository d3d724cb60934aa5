// Package tcp lets one goroutine read many connections that each send little, and lets any goroutine
// write to them without waiting.
//
// Go would give each connection a goroutine, and wake a thread for every packet, which costs several times
// more than handling it. So on Linux a connection leaves Go's poller for one that is asked only at
// intervals. Other systems, and connections that are not TCP, get the same behaviour from goroutines.
package tcp

import (
	"errors"
	"io"
	"net"
	"os"
	"time"
)

// A Socket is a connection on which no call waits.
//
// Read returns ErrNoInput when there is nothing to read. Only the goroutine that polls may call it.
// Write takes all its bytes, or fails because the peer has left too many unread, and the Socket must then be closed.
type Socket interface {
	io.ReadWriteCloser
	// Age is a lower bound on how long ago the latest input reached the machine.
	Age() time.Duration
	// IsQueued reports whether one of its packets is waiting for the machine's network interface, if the system says.
	IsQueued() bool
}

// ErrNoInput is a timeout, because crypto/tls can go on reading after one.
var ErrNoInput = os.ErrDeadlineExceeded

var errUnread = errors.New("the peer does not read")

const (
	// maxUnread is about how much may be on its way to the peer of a Socket.
	maxUnread = 32 << 10

	// A connection that carries files may have fileWindow bytes that were sent and are not
	// acknowledged. The kernel takes only maxUnsent more from a writer.
	fileWindow = 256 << 10
	maxUnsent  = 8 << 10
)

// TuneForMessages limits the kernel's memory for a connection. Closing it will discard whatever has
// not been sent, so that a peer which does not read can pin none afterwards.
func TuneForMessages(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		tcp.SetLinger(0)
		tcp.SetKeepAlive(false) // idle connections are closed anyway, and a probe would cost two packets in each round
		tcp.SetWriteBuffer(maxUnread)
	}
}

// TuneForFiles is TuneForMessages for a connection that must fill a long link.
func TuneForFiles(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		tcp.SetLinger(0)
		tcp.SetWriteBuffer(fileWindow)
		limitUnsent(tcp)
	}
}

// Adopt takes over a connection on which no call is in progress. ready is called whenever there may be
// new input: from Poll, or from another goroutine. Until then, one Read is worth trying.
func (p *Poller) Adopt(conn net.Conn, ready func()) Socket {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if s := p.watch(tcp, ready); s != nil {
			return s
		}
	}
	return newPortable(conn, ready)
}

// A Kind is what a connection is for.
type Kind int

// Readers ask for files by plain HTTP, and Others need a handshake.
const (
	Readers Kind = iota
	Others
	Kinds
)

// KindOf takes a connection's first byte. A request for a file begins with a capital
// letter, which neither a TLS record nor a message's length does.
func KindOf(first byte) Kind {
	if 'A' <= first && first <= 'Z' {
		return Readers
	}
	return Others
}

// A HandshakeListener is one whose connections a Lobby counts as Others, whatever they begin with.
type HandshakeListener struct{ *net.TCPListener }

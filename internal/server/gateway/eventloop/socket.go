package eventloop

import (
	"net"
	"sync"
	"time"
)

// A socket is the net.Conn below the stream. Either raw is set and it blocks, or poller
// is set and it does not. That changes only in Start and Detach, when nothing is reading
// or writing.
type socket struct {
	conn          *Conn
	local, remote net.Addr

	raw net.Conn

	poller        *poller
	fd            int32
	watchingWrite bool

	unread []byte // has left the kernel; usually a part of the poller's buffer
	unsent []byte // has left the stream, and the kernel had no room for it

	writing sync.Mutex // guards unsent while the socket blocks
}

// wouldBlock is temporary, so crypto/tls keeps its state and lets Read be called again.
type wouldBlock struct{}

func (wouldBlock) Error() string   { return "no input is ready" }
func (wouldBlock) Timeout() bool   { return true }
func (wouldBlock) Temporary() bool { return true }

func (s *socket) Read(b []byte) (int, error) {
	switch {
	case len(s.unread) > 0:
		n := copy(b, s.unread)
		s.unread = s.unread[n:]
		return n, nil
	case s.poller != nil:
		return 0, wouldBlock{}
	default:
		return s.raw.Read(b)
	}
}

func (s *socket) Write(b []byte) (int, error) {
	if s.poller != nil {
		return s.writeOrKeep(b)
	}
	if err := s.writeUnsent(); err != nil {
		return 0, err
	}
	return s.raw.Write(b)
}

// writeUnsent writes what was left over when the connection was detached.
func (s *socket) writeUnsent() error {
	s.writing.Lock()
	defer s.writing.Unlock()

	if len(s.unsent) == 0 {
		return nil
	}
	n, err := s.raw.Write(s.unsent)
	s.unsent = s.unsent[n:]
	return err
}

func (s *socket) Close() error {
	s.conn.Close()
	return nil
}

func (s *socket) LocalAddr() net.Addr  { return s.local }
func (s *socket) RemoteAddr() net.Addr { return s.remote }

func (s *socket) SetDeadline(t time.Time) error { return s.setDeadline(net.Conn.SetDeadline, t) }

func (s *socket) SetReadDeadline(t time.Time) error {
	return s.setDeadline(net.Conn.SetReadDeadline, t)
}

func (s *socket) SetWriteDeadline(t time.Time) error {
	return s.setDeadline(net.Conn.SetWriteDeadline, t)
}

func (s *socket) setDeadline(set func(net.Conn, time.Time) error, t time.Time) error {
	if s.poller != nil {
		return nil // nothing blocks
	}
	return set(s.raw, t)
}

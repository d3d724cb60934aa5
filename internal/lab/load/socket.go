package load

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/lab/proxy/netem"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

// A socket is a TCP connection that can be made to end with a reset or in silence.
type socket struct {
	net.Conn

	mu      sync.Mutex
	abandon func() // if set, Close calls it in place of closing
	gone    bool
	account *account
	settled int64 // the bytes that have been counted, or belong in no account
}

func dialSocket(dial netem.Dial, to *account) netem.Dial {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &socket{Conn: conn, account: to}, nil
	}
}

func (s *socket) tcp() *net.TCPConn {
	if delayed, ok := s.Conn.(*delayedConn); ok {
		return netem.TCP(delayed.Conn)
	}
	return netem.TCP(s.Conn)
}

// socketOf returns what is below a connection's TLS, and below its WebSocket if it has one.
func socketOf(conn net.Conn) *socket {
	for {
		if s, ok := conn.(*socket); ok {
			return s
		}
		conn = conn.(interface{ NetConn() net.Conn }).NetConn()
	}
}

// setCloseMode chooses what Close will do. A socket that vanishes stays open and unread for the given
// time, so that the gateway notices nothing.
func (s *socket) setCloseMode(ctx context.Context, how workload.CloseMode, linger time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch how {
	case workload.Reset:
		s.tcp().SetLinger(0)
	case workload.Vanish:
		s.abandon = func() {
			ctx, cancel := context.WithTimeout(ctx, linger)
			context.AfterFunc(ctx, func() { cancel(); s.Conn.Close() })
		}
	}
}

func (s *socket) Close() error {
	s.charge(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.abandon == nil {
		return s.Conn.Close()
	}
	if !s.gone {
		s.gone = true
		s.abandon()
	}
	return s.SetDeadline(time.Now())
}

func (s *socket) SetReadDeadline(t time.Time) error {
	return s.unlessGone(s.Conn.SetReadDeadline, t)
}
func (s *socket) SetWriteDeadline(t time.Time) error {
	return s.unlessGone(s.Conn.SetWriteDeadline, t)
}

func (s *socket) unlessGone(set func(time.Time) error, t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gone {
		return net.ErrClosed
	}
	return set(t)
}

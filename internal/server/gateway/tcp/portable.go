package tcp

import (
	"net"
	"sync"
	"time"
)

// A portable is a Socket made of goroutines. One reads ahead by a buffer. Another exists only while
// there is something to write.
type portable struct {
	conn net.Conn

	mu        sync.Mutex
	taken     sync.Cond // unread is empty, or the socket has failed
	unread    []byte
	readAt    time.Time
	err       error  // the first failure of any kind
	unwritten []byte // begins with what is being written
}

func newPortable(conn net.Conn, ready func()) *portable {
	s := &portable{conn: conn, readAt: time.Now()}
	s.taken.L = &s.mu
	go s.readAhead(ready)
	return s
}

func (s *portable) readAhead(ready func()) {
	buffer := make([]byte, 512)
	for failed := false; !failed; {
		n, err := s.conn.Read(buffer)

		s.mu.Lock()
		s.unread = buffer[:n]
		s.readAt = time.Now()
		s.fail(err)
		s.mu.Unlock()
		ready()

		s.mu.Lock()
		for len(s.unread) > 0 && s.err == nil {
			s.taken.Wait()
		}
		failed = s.err != nil
		s.mu.Unlock()
	}
}

// fail records an error, if it is the first. The caller holds s.mu.
func (s *portable) fail(err error) {
	if s.err == nil && err != nil {
		s.err = err
		s.taken.Signal()
	}
}

func (s *portable) Read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case len(s.unread) > 0:
	case s.err != nil:
		return 0, s.err
	default:
		return 0, ErrNoInput
	}

	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	if len(s.unread) == 0 {
		s.taken.Signal()
	}
	return n, nil
}

func (s *portable) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.err != nil:
		return 0, s.err
	case len(s.unwritten)+len(b) > maxUnread:
		return 0, errUnread
	case len(s.unwritten) == 0 && len(b) > 0:
		go s.writeAll()
	}
	s.unwritten = append(s.unwritten, b...)
	return len(b), nil
}

func (s *portable) writeAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unwritten) > 0 && s.err == nil {
		b := s.unwritten
		s.mu.Unlock()
		n, err := s.conn.Write(b)
		s.mu.Lock()
		s.unwritten = s.unwritten[n:]
		s.fail(err)
	}
	s.unwritten = nil
}

func (*portable) IsQueued() bool { return false }

func (s *portable) Age() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.readAt)
}

func (s *portable) Close() error {
	s.mu.Lock()
	s.fail(net.ErrClosed)
	s.mu.Unlock()
	return s.conn.Close()
}

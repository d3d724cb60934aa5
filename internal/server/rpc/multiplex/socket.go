package multiplex

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// batchSize is about how many bytes pass in one system call of a long transfer.
	batchSize = 2 * MaxData
	// bufferSize leaves room for the frame that completes a batch, and for the overhead of TLS.
	bufferSize = batchSize + MaxData + 4<<10
)

// Connections borrow these only while bytes are passing, since a node may have a thousand idle ones.
var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

var errWouldBlock = errors.New("the socket is not ready")

// A Socket is the connection below TLS. crypto/tls makes a system call for each record of 16 KiB,
// and cannot go on after a write that was interrupted. So once a Caller or a Server has the Socket,
// it reads ahead, and its Write only collects records for a later flush. Until then it changes nothing.
type Socket struct {
	net.Conn
	raw syscall.RawConn // nil if the connection cannot be used without blocking

	// Only the goroutine that reads touches these.
	readsAhead bool
	ahead      *[bufferSize]byte
	unread     []byte

	mu      sync.Mutex
	batches bool
	batch   batch
}

// A batch is records that are waiting to be written. The zero batch is empty.
type batch struct {
	buffer *[bufferSize]byte
	unsent []byte
}

// NewSocket wraps a connection on which TLS has yet to begin.
func NewSocket(conn net.Conn) *Socket { return &Socket{Conn: conn, raw: rawConn(conn)} }

// takeOver returns the connection to use in place of secure, and its Socket. If secure has none
// below it, one is put above it.
func takeOver(secure net.Conn, below *Socket, readAhead bool) (net.Conn, *Socket) {
	if below == nil {
		below = NewSocket(secure)
		secure = below
	}
	below.readsAhead = readAhead && below.raw != nil

	below.mu.Lock()
	defer below.mu.Unlock()
	below.batches = true
	return secure, below
}

func (s *Socket) Read(b []byte) (int, error) {
	if !s.readsAhead {
		return s.Conn.Read(b)
	}
	if s.ahead == nil {
		if err := s.readAhead(); err != nil {
			return 0, err
		}
	}

	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	if len(s.unread) == 0 {
		buffers.Put(s.ahead)
		s.ahead = nil
		s.unread = nil
	}
	return n, nil
}

// readAhead waits for bytes, and has no buffer while it waits.
func (s *Socket) readAhead() (err error) {
	failed := s.raw.Read(func(fd uintptr) (done bool) {
		buffer := buffers.Get().(*[bufferSize]byte)
		var n int
		n, err = readNow(fd, buffer[:batchSize])
		if n > 0 {
			s.ahead = buffer
			s.unread = buffer[:n]
			return true
		}

		buffers.Put(buffer)
		if err == nil {
			err = io.EOF
		}
		return err != errWouldBlock
	})
	if failed != nil {
		return failed
	}
	return err
}

func (s *Socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	if !s.batches {
		s.mu.Unlock()
		return s.Conn.Write(b)
	}
	defer s.mu.Unlock()

	if s.batch.buffer == nil {
		s.batch.buffer = buffers.Get().(*[bufferSize]byte)
		s.batch.unsent = s.batch.buffer[:0]
	}
	s.batch.unsent = append(s.batch.unsent, b...)
	return len(b), nil
}

// take returns what Write has collected. The caller must flush it before it takes more.
func (s *Socket) take() batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.batch
	s.batch = batch{}
	return taken
}

// tryFlush writes as much as it can without waiting, and returns the rest. It leaves errors for flush to find.
func (s *Socket) tryFlush(b batch) (rest batch) {
	if s.raw == nil || b.buffer == nil {
		return b
	}
	_ = s.raw.Write(func(fd uintptr) bool {
		b.unsent = b.unsent[writeNow(fd, b.unsent):]
		return true
	})
	if len(b.unsent) > 0 {
		return b
	}
	buffers.Put(b.buffer)
	return batch{}
}

// flush writes the whole batch.
func (s *Socket) flush(b batch) error {
	b = s.tryFlush(b)
	if b.buffer == nil {
		return nil
	}
	defer buffers.Put(b.buffer)

	s.Conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	defer s.Conn.SetWriteDeadline(time.Time{})
	_, err := s.Conn.Write(b.unsent)
	return err
}

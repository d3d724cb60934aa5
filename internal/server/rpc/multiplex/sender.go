package multiplex

import (
	"net"
	"slices"
	"sync"
)

// ShortData is the longest payload that shares a TLS record with the headers before it.
const ShortData = 8 << 10

// A message is some whole frames, and then a body that is sent as Data frames.
type message struct {
	call   uint64
	frames []byte
	body   []byte
	taken  chan struct{} // if not nil, it is closed once all of the message has been encrypted
	begun  bool
}

func bareFrame(kind Kind, call uint64) *message {
	return &message{call: call, frames: Header{Kind: kind, Call: call}.Append(nil)}
}

// A sender writes one direction of a connection. None of its methods waits for the network. It reads a
// message's body only while it holds its lock, so a body that has been cut is never read again.
// It is safe for concurrent use.
type sender struct {
	conn   net.Conn
	socket *Socket
	fail   func(error) // closes the connection
	// takesTurns makes messages alternate frame by frame, so that a short one does not wait for a long one.
	takesTurns bool

	mu      sync.Mutex
	queue   []*message
	writing bool // a goroutine is emptying the queue, or the connection has failed
}

func (s *sender) send(m *message) {
	s.enqueue(m)
	s.flush()
}

// enqueue fixes a message's place in the order. flush must follow.
func (s *sender) enqueue(m *message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, m)
}

// flush writes one batch if the socket takes it at once, and leaves any more to a new goroutine.
func (s *sender) flush() {
	s.mu.Lock()
	busy := s.writing
	s.writing = true
	s.mu.Unlock()
	if busy {
		return
	}

	first, ok := s.nextBatch()
	if !ok {
		return
	}
	rest := s.socket.tryFlush(first)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.writing = rest.buffer != nil || len(s.queue) > 0
	if s.writing {
		go s.drain(rest)
	}
}

func (s *sender) drain(b batch) {
	for ok := true; ok; b, ok = s.nextBatch() {
		if err := s.socket.flush(b); err != nil {
			s.fail(err)
			return
		}
	}
}

// nextBatch encrypts frames from the queue. If it reports false, the caller's turn at writing has ended.
func (s *sender) nextBatch() (_ batch, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		s.writing = false
		return batch{}, false
	}

	const recordOverhead = 32
	for size := 0; size < batchSize && len(s.queue) > 0; {
		m := s.queue[0]
		n, err := s.encrypt(m)
		if err != nil {
			go s.fail(err)
			return batch{}, false
		}
		size += n + recordOverhead

		switch {
		case len(m.body) == 0:
			s.queue = slices.Delete(s.queue, 0, 1)
			if m.taken != nil {
				close(m.taken)
			}
		case s.takesTurns:
			s.queue = append(slices.Delete(s.queue, 0, 1), m)
		}
	}
	return s.socket.take(), true
}

// encrypt passes a message's whole frames and its next Data frame through TLS, and returns their length.
func (s *sender) encrypt(m *message) (int, error) {
	record := m.frames
	data := m.body[:min(len(m.body), MaxData)]
	m.body = m.body[len(data):]
	m.frames = nil
	m.begun = true

	if len(data) > 0 {
		record = Header{Data, m.call, len(data)}.Append(record)
	}
	if len(data) <= ShortData {
		joined := append(record, data...)
		defer clear(joined[len(record):]) // a body may be a secret
		return s.conn.Write(joined)
	}

	if _, err := s.conn.Write(record); err != nil {
		return 0, err
	}
	n, err := s.conn.Write(data)
	return len(record) + n, err
}

// cut withdraws what is left of a message, and reports whether nothing was left. If a part has been
// sent, a Cancel frame takes the place of the rest.
func (s *sender) cut(m *message) (wasWhole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slices.Index(s.queue, m)
	switch {
	case at < 0:
		return true
	case m.begun:
		s.queue[at] = bareFrame(Cancel, m.call)
	default:
		s.queue = slices.Delete(s.queue, at, at+1)
	}
	return false
}

func (s *sender) isIdle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.writing
}

package streams

import "sync/atomic"

// The kernel shows the queue of a network interface only by socket, and each connection has one of its own. Asking
// them all would cost as much as writing to them. But the queue is first in, first out, so a sample of them is enough.

const (
	sampleEvery = 32 // writes
	// packetMemory is about what a short packet takes of the kernel's memory.
	packetMemory = 832
)

// A writeSample holds the connections of some of the latest writes. It is safe for concurrent use.
type writeSample struct {
	writes atomic.Uint64
	conns  [6]atomic.Uint64
}

func (w *writeSample) add(id ID) {
	if n := w.writes.Add(1); n%sampleEvery == 0 {
		w.conns[n/sampleEvery%uint64(len(w.conns))].Store(uint64(id))
	}
}

// Unsent is about the kernel's memory for the last 192 messages, as far as they have not left the machine.
// It is zero if the system does not say. It makes a system call, and more while there is a queue.
func (s *Server[S]) Unsent() (bytes int) {
	w := &s.written
	size := uint64(len(w.conns))
	latest := w.writes.Load() / sampleEvery
	for age := range size {
		c := s.conn(ID(w.conns[(latest+size-age)%size].Load()))
		if c == nil || !c.socket.IsQueued() {
			break
		}
		bytes += sampleEvery * packetMemory
	}
	return bytes
}

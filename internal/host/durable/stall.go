package durable

import (
	"sync/atomic"
	"time"
)

// MinStall is the shortest wait that counts as a hung disk, so that a busy one does not.
const MinStall = 10 * time.Second

// A Stall notices writes that do not return. It is safe for concurrent use.
type Stall struct {
	since atomic.Pointer[time.Time] // when the first write began after the last one returned
}

// Watch makes a write.
func (s *Stall) Watch(write func() error) error {
	s.since.CompareAndSwap(nil, new(time.Now()))
	defer s.since.Store(nil)
	return write()
}

// Exceeds reports whether a write has been waiting for longer than limit, and than MinStall.
func (s *Stall) Exceeds(limit time.Duration) bool {
	since := s.since.Load()
	return since != nil && time.Since(*since) > max(limit, MinStall)
}

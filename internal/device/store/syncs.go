package store

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

var errSharedSync = errors.New("another write to the same file could not be synced")

// syncs tracks the syncs of one mirror. When Linux fails to write a file's pages back, it drops
// them whoever wrote them, and reports that to only one fsync on the descriptor. So a write
// counts as synced only if no sync of the mirror has failed since it began.
type syncs struct {
	failures atomic.Uint64

	mu      sync.Mutex
	running map[chan struct{}]bool // each is closed once its sync has ended and been counted
}

// writeAndSync calls write, which writes to f, and then syncs f.
func (s *syncs) writeAndSync(f File, write func() error) error {
	before := s.failures.Load()
	if err := write(); err != nil {
		return err
	}

	done := s.begin()
	err := f.Sync()
	if err != nil {
		s.failures.Add(1)
	}
	others := s.end(done)
	if err != nil {
		return err
	}

	for _, other := range others {
		<-other // it may have been given the error, and not have counted it yet
	}
	if s.failures.Load() != before {
		return errSharedSync
	}
	return nil
}

func (s *syncs) begin() chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running == nil {
		s.running = map[chan struct{}]bool{}
	}
	done := make(chan struct{})
	s.running[done] = true
	return done
}

// end returns the syncs that are still running.
func (s *syncs) end(done chan struct{}) []chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(done)
	delete(s.running, done)
	return slices.Collect(maps.Keys(s.running))
}

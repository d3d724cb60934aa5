package entry

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// maxHungCopies is how many files' reads may hang before the whole disk is taken to hang.
const maxHungCopies = maxConcurrentRepairs

// maxHungLookups is that number for the tables of recent rounds, whose clients are waiting. It only bounds the threads.
const maxHungLookups = 1000

// errNotTried says nothing about the file.
var errNotTried = fmt.Errorf("the reads of many other files hang: %w", rpc.ErrUnavailable)

// hungAfter is the limit for reads that a disk which is merely busy must not fail.
func (s *store) hungAfter() time.Duration { return max(s.Net.Period, durable.MinStall) }

// copyReads limits how long a repair loop or a lookup waits for this worker's disk.
// A call that waits for a read gets heartbeats, so the caller would never give up. The limit is on the read and not on the
// call, because a large file may rightly take long on a slow link. It is safe for concurrent use.
type copyReads struct {
	most int // maxHungCopies if zero

	mu   sync.Mutex
	hung map[string]bool // the files with a read that exceeded its limit, and has not returned
}

// read returns the result of f, which reads the named file, or rpc.ErrUnavailable if that takes longer than
// limit. It returns that error at once while an earlier read of the file hangs, or those of many files do.
func (c *copyReads) read(name string, limit time.Duration, f func() ([]byte, error)) ([]byte, error) {
	c.mu.Lock()
	hangs, others := c.hung[name], len(c.hung)
	c.mu.Unlock()
	if hangs {
		return nil, rpc.ErrUnavailable
	}
	if others >= cmp.Or(c.most, maxHungCopies) {
		return nil, errNotTried
	}

	var body []byte
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		body, err = f()
	}()
	select {
	case <-done:
		return body, err
	case <-time.After(limit):
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hung == nil {
		c.hung = map[string]bool{}
	}
	c.hung[name] = true
	go func() {
		<-done
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.hung, name)
	}()
	return nil, rpc.ErrUnavailable
}

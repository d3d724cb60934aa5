package ledger

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A replacement of the ledger might not find a commit whose copy was not synced.
func TestACommitWhoseCopyIsNotSyncedIsNotServed(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(0)

	l := nt.Must(New(c.cfg[0]))
	l.syncPath = func(string) error { return syscall.EIO }
	c.swap(0, &node{Ledger: l})
	defer c.swap(0, nil)
	ctx, cancel := context.WithCancel(c.within(patience))
	var served atomic.Bool
	go func() {
		defer cancel()
		_, err := l.Wait(ctx, 1, outcomeKind)
		served.Store(err == nil)
	}()
	c.commit(1, 1)

	if err := l.Run(ctx); !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "check the disk") || served.Load() {
		t.Errorf("the replica ended with %v, and served the commit: %v", err, served.Load())
	}
}

package ledger

// A replica whose disk hangs can neither start nor stop its etcd, so a cold start would wait for it without end.
// It therefore stops giving its status, and the others treat it as silent. That is always safe, since
// the rules allow for any answer to be lost.

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

var errDiskHangs = errors.New("this replica's disk hangs")

// watchDisk probes the disk while some peer waits to join, until stop is called.
func (l *Ledger) watchDisk() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for sleep.For(ctx, probeEvery) {
			if l.awaited.Swap(false) {
				l.probing.Watch(func() error {
					_, err := l.measureDisk() // if it fails, so will etcd
					return err
				})
			}
		}
	}()

	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(peerTimeout):
		}
	}
}

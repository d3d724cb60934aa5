//go:build linux

package ledger

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// The database of a running replica is cut to nothing. The replica may stop, but should say why, and not crash.
func TestBugAReplicaWhoseDatabaseIsEmptiedDoesNotCrash(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "the replica crashed") {
		return
	}
	c := newProcesses(t, 3)
	c.start(c.all...)
	c.must(0, "put", 1, "a plan")
	c.holds(1, "a plan")

	files, _ := filepath.Glob(filepath.Join(c.cfg[2].Dir, "*", "member", "snap", "db"))
	if len(files) != 1 {
		t.Fatalf("the databases are %q", files)
	}
	check(t, os.Truncate(files[0], 0))

	victim := c.children[2]
	for round, start := uint64(2), time.Now(); time.Since(start) < patience; round++ {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		c.put(ctx, 0, round, "another plan")
		cancel()
		select {
		case <-victim.exited:
			c.children[2] = nil
			if out := victim.stderr.String(); strings.Contains(out, "fatal error") || strings.Contains(out, "panic") {
				t.Error("the replica crashed")
			}
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

//go:build unix

package ledger

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Promise: four of five replicas start by themselves, also if the fifth answers but its disk hangs.
func TestFourOfFiveStartBesideAHungDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	c.stop(c.all...)

	// Opening a named pipe for writing blocks until it has a reader.
	probe := filepath.Join(c.cfg[4].Dir, probeName)
	check(t, os.Remove(probe))
	check(t, syscall.Mkfifo(probe, 0o600))
	func() {
		defer func() {
			c.node(4).cancel()
			reader := nt.Must(os.OpenFile(probe, os.O_RDWR, 0))
			defer reader.Close()
			<-c.swap(4, nil).done // with an error, since a pipe has no free space
		}()
		c.start(c.all...)
		c.put(0, 2, "second", "second")
	}()

	check(t, os.Remove(probe))
	c.start(4)
	c.holds(1, "first")
	c.holds(2, "second")
}

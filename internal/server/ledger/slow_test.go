package ledger

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

var syncDelay = flag.Duration("sync", 0, "for TestRejoinOnSlowDisks: how long strace holds up each sync")

// Slow disks may cost time, but a rejoin must not time out again and again.
func TestRejoinOnSlowDisks(t *testing.T) {
	if *syncDelay == 0 {
		t.Skip("it needs -sync, and strace")
	}
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	leaver := (c.leader() + 1) % replicas
	c.stop(leaver)

	slow := exec.Command("strace", "-f", "-qq", "-o", os.DevNull, "-p", fmt.Sprint(os.Getpid()),
		"-e", "trace=fsync,fdatasync", "-e", fmt.Sprint("inject=fsync,fdatasync:delay_enter=", syncDelay.Microseconds()))
	slow.Stderr = t.Output()
	check(t, slow.Start())
	defer slow.Wait()
	defer slow.Process.Signal(syscall.SIGTERM)
	c.eventually("the disks are slow", func() bool { took, _ := c.node(c.leader()).measureDisk(); return took >= *syncDelay })

	var writes sync.WaitGroup
	defer writes.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	writer := c.node((leaver + 1) % replicas)
	writes.Go(func() { // as many as rounds of 30 s make
		for round := uint64(2); sleep.For(ctx, 4*time.Second); round++ {
			writer.Put(ctx, round, "plan", []byte("later"))
		}
	})
	began := time.Now()
	c.start(leaver)
	c.joined(leaver)
	t.Log("rejoined in", time.Since(began))
	c.holds(1, "first")
}

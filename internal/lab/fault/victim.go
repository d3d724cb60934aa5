package fault

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A victim is a node that may be subject to several faults at once. It counts them, so
// that repairing one does not undo another.
type victim struct {
	*cluster.Node

	mu                 sync.Mutex
	down, paused, full int
}

// kill takes the node down until a revive.
func (v *victim) kill() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.down++
	v.Kill()
}

// revive undoes one kill. The node restarts with its own disk, an empty one, or the
// copy in the folder old.
func (v *victim) revive(disk workload.Disk, old string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if disk != workload.KeptDisk && v.ID.Role != netconf.Gateway {
		err := os.RemoveAll(v.Data())
		if disk == workload.OldDisk {
			err = errors.Join(err, os.Rename(old, v.Data()))
		}
		if err := errors.Join(err, os.MkdirAll(v.Data(), 0o700)); err != nil {
			return err
		}
	}
	v.down--
	return v.start()
}

// start starts the node unless a fault keeps it down. The caller must hold v.mu.
func (v *victim) start() error {
	if v.down > 0 || v.Running() {
		return nil
	}
	if err := v.Start(); err != nil {
		return err
	}
	if v.paused > 0 {
		v.Pause()
	}
	if v.full > 0 {
		return v.FillDisk(true)
	}
	return nil
}

// pause adds n, which is 1 or -1, to the number of faults that pause the node. Errors
// are ignored, because a signal fails only if the process is gone.
func (v *victim) pause(n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.paused += n
	if v.paused > 0 {
		v.Pause()
	} else {
		v.Resume()
	}
}

// fill adds n, which is 1 or -1, to the number of faults that fill the node's disk.
func (v *victim) fill(n int) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.full += n
	return v.FillDisk(v.full > 0)
}

// supervise restarts the node if it has exited because of a full disk, or does so
// shortly.
func (v *victim) supervise(ctx context.Context) (err error) {
	for end := time.Now().Add(proc.DiskFullGrace + time.Second); err == nil && ctx.Err() == nil && time.Now().Before(end); {
		v.mu.Lock()
		err = v.start()
		v.mu.Unlock()
		sleep.For(ctx, dutyCycle)
	}
	return err
}

const dutyCycle = 100 * time.Millisecond

// slow lets the nodes run for a part of each cycle, until ctx ends. It calls struck in each cycle that stops a process.
func slow(ctx context.Context, victims []*victim, factor float64, struck func()) {
	running := time.Duration(float64(dutyCycle) / factor)
	for ctx.Err() == nil {
		if slices.ContainsFunc(victims, (*victim).Running) {
			struck()
		}
		for _, step := range []struct {
			n int
			d time.Duration
		}{{1, dutyCycle - running}, {-1, running}} {
			for _, v := range victims {
				v.pause(step.n)
			}
			sleep.For(ctx, step.d)
		}
	}
}

// copyDisk copies the node's folder as a crash would have left it. A replica is paused
// meanwhile, because etcd's files must be consistent with each other. A worker need
// not be, because its files are written once or appended to.
func (v *victim) copyDisk(to string) error {
	if v.ID.Role == netconf.Replica {
		v.pause(1)
		defer v.pause(-1)
		time.Sleep(5 * time.Millisecond) // lets its threads finish their writes
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return filepath.WalkDir(v.Data(), func(path string, e fs.DirEntry, err error) error {
		name, _ := filepath.Rel(v.Data(), path)
		var data []byte
		if err == nil && e.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		} else if err == nil {
			data, err = os.ReadFile(path)
		}
		if err == nil {
			return os.WriteFile(filepath.Join(to, name), data, 0o600)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

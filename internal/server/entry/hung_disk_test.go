package entry

import (
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A frozenDisk has one file of each kind, and changes nothing until it thaws.
type frozenDisk struct {
	durable.Folder
	thawed chan struct{}
	calls  atomic.Int32
}

func (d *frozenDisk) List() ([]string, error) {
	return []string{durable.Name(IntakeFile, 1, 0), durable.Name(RepliesFile, 1, 0), durable.Name(boardstore.PageFile, 1, 0)}, nil
}

func (d *frozenDisk) Open(string) (durable.File, error) { return nil, fs.ErrNotExist }

func (d *frozenDisk) Write(name string, _ []byte) error { return d.Remove(name) }

func (d *frozenDisk) Remove(string) error {
	d.calls.Add(1)
	<-d.thawed
	return nil
}

// Each call that hangs holds a thread.
func TestAFrozenDiskGetsALimitedNumberOfCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &frozenDisk{thawed: make(chan struct{})}
		s := idleStore(Config{Disk: disk}, nil)
		s.commits.Store(&record.Commits{From: 100, Below: 100})
		time.Sleep(48 * time.Hour)
		callsAfterManyRounds := func() int32 {
			for range 100 {
				go s.serveBoot(t.Context(), rpc.Request{}, api.None{})
				go s.Sweep()
				time.Sleep(s.Net.Period)
			}
			return disk.calls.Load()
		}
		if first, second := callsAfterManyRounds(), callsAfterManyRounds(); second != first {
			t.Errorf("the hung calls grew from %d to %d", first, second)
		}

		close(disk.thawed)
		time.Sleep(time.Second)
		if _, err := s.serveBoot(t.Context(), rpc.Request{}, api.None{}); err != nil || s.readOnly.Load() {
			t.Error("the worker does not use the disk again:", err)
		}
	})
}

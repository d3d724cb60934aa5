//go:build linux

package ledger

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The database of a running replica is cut to nothing. The replica may stop, but should say why, and not crash.
func TestAReplicaWhoseDatabaseIsEmptiedDoesNotCrash(t *testing.T) {
	effort.SkipUnlessFull(t)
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
			if !strings.Contains(strings.ToLower(victim.stderr.String()), "check the disk") {
				t.Error("the replica gave no advice")
			}
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// etcd's storage library panics when it meets a damaged page. These two stand in for that.
type (
	panickingKV struct{ clientv3.KV }
	panickingTx struct{ backend.UnsafeReadWriter }
)

func (panickingKV) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	panic("a damaged page")
}

func (panickingTx) UnsafeRange(backend.Bucket, []byte, []byte, int64) ([][]byte, [][]byte) {
	panic("a damaged page")
}

func TestAReadThatMeetsADamagedPageStopsTheMember(t *testing.T) {
	t.Parallel()
	m, err := startMember(newCluster(t).cfg[0], http.NewFileTransport(http.Dir(t.TempDir())), 0, permit{}, false)
	check(t, err)
	defer m.server.HardStop()

	m.client.KV = panickingKV{}
	if _, err := m.read(t.Context(), lowWaterKey); err == nil || err != context.Cause(m.ctx) {
		t.Errorf("the read returned %v, and the member has failed with %v", err, context.Cause(m.ctx))
	}
}

func TestATransactionThatMeetsADamagedPageIsNotCommitted(t *testing.T) {
	var failure error
	var etcd sync.WaitGroup
	etcd.Go(func() {
		tallyKeeper{fail: func(err error) { failure = err }}.UnsafeSave(panickingTx{})
		t.Error("etcd goes on to commit")
	})
	etcd.Wait()
	if failure == nil {
		t.Error("the member runs on")
	}
}

// Every 4 s etcd reads its version from the database. On an idle replica, that read is the first to meet the damage.
func TestAnIdleReplicaWhoseDatabaseIsZeroedDoesNotCrash(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	// On a slow disk, a replica may still be applying repeats of its last write. That meets the damage first,
	// and stops it properly. So every attempt must end without a crash, and the later ones wait longer.
	for _, rest := range []time.Duration{500 * time.Millisecond, 4 * time.Second, 16 * time.Second} {
		zeroIdleDatabases(t, rest)
	}
}

// etcd commits its transaction every 100 ms, on a goroutine of its own, and reads pages again as it does.
func TestAReplicaWhoseDatabaseIsZeroedDuringACommitDoesNotCrash(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newProcesses(t, 3)
	c.start(c.all...)
	c.must(0, "put", 1, "a plan")
	c.holds(1, "a plan")

	// Something else may meet the damage first, and stop a replica properly. So all three are tried.
	for _, i := range c.all {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		post(ctx, c.control[i], "zero-at-commit", 0, nil) // the replica may end before it answers
		cancel()

		victim := c.children[i]
		select {
		case <-victim.exited:
			c.children[i] = nil
		case <-time.After(patience):
			t.Fatalf("replica %d runs on", i)
		}
		if strings.Contains(victim.stderr.String(), "panic") {
			t.Fatal("a replica crashed")
		}
	}
}

func zeroIdleDatabases(t *testing.T, rest time.Duration) {
	c := newProcesses(t, 3)
	defer c.kill(c.all...)
	c.start(c.all...)
	c.must(0, "put", 1, "a plan")
	c.holds(1, "a plan")
	for _, i := range c.all {
		c.eventually("etcd has made its last write of its own", func() bool {
			return bytes.Contains(nt.Must(os.ReadFile(databaseOf(c.cluster, i))), []byte("storageVersion"+version.Cluster(version.Version)))
		})
	}
	c.must(0, "put", 2, "the last plan") // after a write, etcd has no page in its own memory
	for _, i := range c.all {
		c.eventually("the write has reached the database", func() bool {
			return bytes.Contains(nt.Must(os.ReadFile(databaseOf(c.cluster, i))), []byte("the last plan"))
		})
	}
	time.Sleep(rest)

	for _, i := range c.all {
		file := nt.Must(os.OpenFile(databaseOf(c.cluster, i), os.O_WRONLY, 0))
		_, err := file.Write(make([]byte, 1<<16))
		check(t, errors.Join(err, file.Close()))
	}
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(100 * time.Millisecond) {
		for i, victim := range c.children {
			if victim == nil {
				continue
			}
			select {
			case <-victim.exited:
				c.children[i] = nil
				if strings.Contains(victim.stderr.String(), "panic") {
					t.Fatal("a replica crashed")
				}
			default:
			}
		}
	}
}

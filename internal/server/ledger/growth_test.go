package ledger

import (
	"bytes"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

var lifetime = flag.Uint64("rounds", 0, "how many rounds TestLongLife logs; a year has 1,051,920")

// TestLongLife logs rounds as fast as it can. A real run of 200 rounds does not fill
// etcd's first log segment, so it says nothing of whether old ones are ever removed.
func TestLongLife(t *testing.T) {
	const (
		kept    = 28  // rounds, as a replica keeps
		stride  = 250 // rounds between waits for compaction, which runs once a second at any pace
		stages  = 8
		commits = 2907 // as a replica keeps at a period of 30 s
	)
	if *lifetime == 0 {
		t.Skip("it needs -rounds")
	}
	// About the records of position 1 with 60 shards.
	sizes := map[string]int{"plan": 250, "keys": 500, "announcement": 1200, "intake": 5000, "input": 5500, "replies": 5500, "outcome": 3100}
	c := bootCluster(t)
	var first life
	var revision int64
	for round := uint64(1); round <= *lifetime; round++ {
		var writes sync.WaitGroup
		writer := c.node(int(round % replicas)) // in turn, so that none falls behind
		for kind, size := range sizes {
			writes.Go(func() {
				if _, err := writer.Put(t.Context(), round, kind, bytes.Repeat([]byte{byte(round)}, size)); err != nil {
					t.Error(err)
				}
			})
		}
		check(t, writer.Close(t.Context(), round, commits))
		check(t, writer.Forget(t.Context(), max(round, kept)-kept))
		writes.Wait()
		if store := c.store(0); round%stride == 0 {
			c.eventually("history is compacted", func() bool { return store.FirstRev() >= revision })
			revision = store.Rev()
		}
		if round%(*lifetime/stages) != 0 {
			continue
		}
		now := c.life()
		if t.Logf("round %d: %+v", round, now); first == (life{}) {
			first = now
		}
		if now.Records > replicas*((kept+2)*len(sizes)+commits) || now.Goroutines > first.Goroutines+100 || now.Heap > first.Heap+32<<20 || now.Database > 64<<20 {
			t.Fatal("the ledger grows")
		}
	}
	// etcd removes old segments and snapshots every 30 s.
	c.eventually("the log is cut back", func() bool { return c.life().Rest <= 4*walSegment })
	t.Logf("at rest: %+v", c.life())
}

// A life is what all three replicas hold in memory, and the most that one has on disk.
type life struct {
	Records, Goroutines int
	Heap                uint64
	Database, Rest      int64
}

func (c *cluster) store(i int) mvcc.KV { return c.node(i).runningMember().server.KV() }

func (c *cluster) life() (l life) {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only ages the pools
	runtime.ReadMemStats(&memory)
	l.Goroutines, l.Heap = runtime.NumGoroutine(), memory.HeapAlloc
	for i := range replicas {
		n := c.node(i)
		n.update(func() { l.Records += len(n.records) })
		var database, rest int64
		filepath.WalkDir(c.cfg[i].Dir, func(path string, entry fs.DirEntry, _ error) error {
			if info, err := entry.Info(); err == nil && strings.HasSuffix(path, "/db") {
				database += info.Size()
			} else if err == nil {
				rest += info.Size()
			}
			return nil
		})
		l.Database, l.Rest = max(l.Database, database), max(l.Rest, rest)
	}
	return l
}

// Each power cut may leave a copy of a torn file.
func TestCrashesLeaveNoGrowingFiles(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "first", "first")
	c.holds(1, "first")
	c.stop(0)
	data := dataDir(c.cfg[0].Dir, 0)
	left := []string{
		filepath.Join(datadir.ToWALDir(data), "0000000000000000-0000000000000000.wal.broken"),
		filepath.Join(datadir.ToSnapDir(data), "0000000000000001-0000000000000001.snap.broken"),
	}
	for _, path := range left {
		check(t, os.WriteFile(path, []byte("left over"), 0o600))
	}
	c.start(0)
	c.holds(1, "first")
	for _, path := range left {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s is still there", filepath.Base(path))
		}
	}
}

package ledger

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

const (
	recentPrefix = "commit-"
	recentFiles  = 8
)

// noteRecent copies a commit record to one of a few files. Call it before the view has the record. etcd
// writes its database only every 0.1 s, so that of a replica that is killed can lack a commit that it has
// served. A torn write spoils only an older commit, which the database has by then. A failed one costs only this copy.
func (l *Ledger) noteRecent(kv *mvccpb.KeyValue) {
	round, ok := commitRound(kv)
	if !ok {
		return
	}
	stored, _ := proto.Marshal(kv)
	path := filepath.Join(l.cfg.Dir, recentName(round))
	old, readErr := os.ReadFile(path)
	if !bytes.Equal(old, stored) && os.WriteFile(path, stored, 0o600) != nil {
		return
	}

	l.syncPath(path)
	if readErr != nil { // the file is new
		l.syncPath(l.cfg.Dir)
	}
}

// resetRecent leaves only the last commits of a confirmed copy of the ledger in the files of noteRecent.
func (l *Ledger) resetRecent(kvs []*mvccpb.KeyValue) {
	latest := map[string]*mvccpb.KeyValue{}
	for _, kv := range kvs {
		if round, ok := commitRound(kv); ok {
			latest[recentName(round)] = kv
		}
	}

	var writes sync.WaitGroup // in parallel, since syncs may be slow
	for _, kv := range latest {
		writes.Go(func() { l.noteRecent(kv) })
	}
	writes.Wait()

	for _, name := range namesIn(l.cfg.Dir, recentPrefix) {
		if latest[name] == nil {
			os.Remove(filepath.Join(l.cfg.Dir, name))
		}
	}
}

func recentName(round uint64) string { return fmt.Sprint(recentPrefix, round%recentFiles) }

// syncPath syncs a file or a folder, if it can.
func syncPath(path string) {
	if f, err := os.Open(path); err == nil {
		f.Sync()
		f.Close()
	}
}

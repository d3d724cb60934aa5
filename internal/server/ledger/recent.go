package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/deaddrop/internal/host/durable"
)

const (
	recentPrefix = "commit-"
	recentFiles  = 8
)

// noteRecent copies a commit record to one of a few files. Call it before the view has the record. etcd
// writes its database only every 0.1 s, so that of a replica that is killed can lack a commit that it has
// served. A torn write spoils only an older commit, which the database has by then. After an error the commit must not be served.
func (l *Ledger) noteRecent(kv *mvccpb.KeyValue) error {
	round, ok := commitRound(kv)
	if !ok {
		return nil
	}
	stored, _ := proto.Marshal(kv)
	path := filepath.Join(l.cfg.Dir, recentName(round))
	old, readErr := os.ReadFile(path)
	var err error
	if !bytes.Equal(old, stored) {
		err = os.WriteFile(path, stored, 0o600)
	}

	err = errors.Join(err, l.syncPath(path), markUsed(l.cfg.Dir))
	if readErr != nil { // the file is new
		err = errors.Join(err, l.syncPath(l.cfg.Dir))
	}
	if err != nil {
		os.Remove(path) // or the next start would find it written, and a second sync would report no error
		return fmt.Errorf("copy a commit (check the disk): %w", err)
	}
	return nil
}

// resetRecent leaves only the last commits of a confirmed copy of the ledger in the files of noteRecent.
func (l *Ledger) resetRecent(kvs []*mvccpb.KeyValue) error {
	latest := map[string]*mvccpb.KeyValue{}
	for _, kv := range kvs {
		if round, ok := commitRound(kv); ok {
			latest[recentName(round)] = kv
		}
	}

	var writes errgroup.Group // in parallel, since syncs may be slow
	for _, kv := range latest {
		writes.Go(func() error { return l.noteRecent(kv) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}

	for _, name := range namesIn(l.cfg.Dir, recentPrefix) {
		if latest[name] == nil {
			os.Remove(filepath.Join(l.cfg.Dir, name))
		}
	}
	return nil
}

func recentName(round uint64) string { return fmt.Sprint(recentPrefix, round%recentFiles) }

// syncPath syncs a file or a folder.
func syncPath(path string) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return durable.SyncDir(path)
	}
	return durable.WriteAt(path, 0, 0, nil)
}

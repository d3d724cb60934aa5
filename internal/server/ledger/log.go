package ledger

// This file reads a stopped replica's Raft log, which etcd keeps in files of records.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// logEnds says whose a log is, and where it begins and ends.
type logEnds struct {
	owner       uint64
	snapshot    uint64 // the index at which it begins
	term, index uint64 // of its last entry
	entered     uint64 // the member's own term, which may be later
}

// readLog finds a log's member and last entry as etcd will, leaving out a torn tail.
func readLog(walDir string) (_ logEnds, err error) {
	defer func() {
		if cause := recover(); cause != nil { // etcd panics on a record that is not of its type
			err = fmt.Errorf("read the log: %v", cause)
		}
	}()

	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir)
	if err != nil {
		return logEnds{}, err
	}
	if len(snapshots) == 0 {
		return logEnds{}, errors.New("no starting point")
	}
	start := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), walDir, start)
	if err != nil {
		return logEnds{}, err
	}
	defer log.Close()
	header, state, entries, err := log.ReadAll()
	if err != nil {
		return logEnds{}, err
	}
	var metadata etcdserverpb.Metadata
	if err := proto.Unmarshal(header, &metadata); err != nil {
		return logEnds{}, err
	}
	if metadata.GetNodeID() == 0 {
		return logEnds{}, errors.New("the log names no member")
	}
	if len(entries) == 0 {
		return logEnds{metadata.GetNodeID(), start.GetIndex(), start.GetTerm(), start.GetIndex(), state.GetTerm()}, nil
	}
	last := entries[len(entries)-1]
	return logEnds{metadata.GetNodeID(), start.GetIndex(), last.GetTerm(), last.GetIndex(), state.GetTerm()}, nil
}

// checkRecordTypes finds a state that passes for an entry, or an entry for a state. etcd's checksums do not cover
// a record's type, and those two differ by one bit. An entry has its term where a state has its vote, which is zero or a member.
func checkRecordTypes(walDir string, cluster *membership.RaftCluster) error {
	names, err := fileutil.ReadDir(walDir, fileutil.WithExt(".wal"))
	if err != nil {
		return err
	}
	var files []fileutil.FileReader
	for _, name := range names {
		f, err := os.Open(filepath.Join(walDir, name))
		if err != nil {
			return err
		}
		defer f.Close()
		files = append(files, fileutil.NewFileReader(f))
	}

	decoder := wal.NewDecoder(files...)
	var r walpb.Record
	for decoder.Decode(&r) == nil { // readLog has judged how the log ends
		switch kind := r.GetType(); kind {
		case wal.CrcType:
			decoder.UpdateCRC(r.GetCrc())
		case wal.EntryType, wal.StateType:
			var state raftpb.HardState
			if err := proto.Unmarshal(r.Data, &state); err != nil {
				return err
			}
			isVote := state.GetVote() == 0 || cluster.Member(types.ID(state.GetVote())) != nil
			if isVote != (kind == wal.StateType) {
				return errors.New("a record of the log has the wrong type")
			}
		}
	}
	return nil
}

package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

// A replica that is not running admits nobody, and whatever its peers answer, it
// starts first only on the newest of at least two disks.
func FuzzRejoinMessages(f *testing.F) {
	peer := []byte(`{"Status":{"Phase":1,"ID":"b","Disk":{"Valid":true,"Epoch":1,"Term":2,"Index":8}}}`)
	f.Add([]byte(`{"Version":2,"Op":"status","Waiting":true,"Address":"192.0.2.11:7001"}`), peer, peer)
	f.Add([]byte(`{"Version":2,"Op":"admit","Epoch":1,"Address":"192.0.2.11:7001"}`), []byte(`{"Status":{"Phase":2,"Leader":true,"Seconds":["a"],"Disk":{"Epoch":1}}}`), peer)
	f.Add([]byte(`{"Version":2,"Op":"time-disk","Address":"192.0.2.11:7001"}`), peer, []byte(`{"Sync":5}`))
	n, _ := nt.Found()
	node := &config.Node{ID: netconf.ID{Position: 1, Role: netconf.Replica}, Net: n}
	f.Fuzz(func(t *testing.T, req, second, third []byte) {
		l := &Ledger{
			cfg: Config{Node: node, Call: func(_ context.Context, peer int, _ []byte) ([]byte, error) {
				return [][]byte{nil, second, third}[peer], nil
			}},
			status:      status{Phase: waiting, ID: "a", Disk: disk{Valid: true, Epoch: 1, Term: 2, Index: 9}},
			measureDisk: func() (time.Duration, error) { return 0, nil },
		}
		var r request
		if answer, err := l.Serve(t.Context(), 1, req); err == nil && (json.Unmarshal(req, &r) != nil || r.Op == opAdmit || !json.Valid(answer)) {
			t.Fatalf("answered %s", answer)
		}
		all := l.collect(t.Context())
		stranded(all)
		m := next(0, all)
		if m.action == startFirst {
			m.peer = m.seconds[0]
		}
		if m.action != wait && m.peer != 1 && m.peer != 2 {
			t.Fatalf("%+v names no peer", m)
		}
		for _, p := range all {
			newer := p.Disk.Epoch > 1 || p.Disk.Valid && p.Disk.Epoch == 1 && (p.Disk.Term > 2 || p.Disk.Term == 2 && p.Disk.Index > 9)
			if m.action == startFirst && (newer || p.Phase != waiting || !all[m.peer].Disk.Valid) {
				t.Fatalf("%+v among %+v", m, all)
			}
		}
	})
}

// A damaged folder is an error, never a panic: the replica can still rejoin.
func FuzzFolder(f *testing.F) {
	const segment = "0000000000000000-0000000000000000.wal"
	sound, dir := filepath.Join(f.TempDir(), "wal"), f.TempDir()
	owner, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(uint64(7))})
	check(f, err)
	log, err := wal.Create(zap.NewNop(), sound, owner)
	check(f, err)
	one := new(uint64(1))
	check(f, log.Save(&raftpb.HardState{Term: one, Commit: one}, []*raftpb.Entry{{Term: one, Index: one, Data: []byte("x")}}))
	check(f, log.Close())
	file, err := os.ReadFile(filepath.Join(sound, segment))
	check(f, err)
	f.Add("12", file[:len(bytes.TrimRight(file, "\x00"))+16])
	f.Fuzz(func(t *testing.T, digits string, file []byte) {
		check(t, os.WriteFile(filepath.Join(dir, segment), file, 0o600))
		readLog(dir)
		marker := filepath.Join(dir, epochPrefix+digits)
		if filepath.Dir(marker) != dir || filepath.Base(marker) != epochPrefix+digits || os.Mkdir(marker, 0o700) != nil {
			return
		}
		defer os.Remove(marker)
		if epoch, found, err := latestEpoch(dir); err != nil || found && dataDir(dir, epoch) != marker {
			t.Fatalf("%q passed for the folder of ledger %d: %v", epochPrefix+digits, epoch, err)
		}
	})
}

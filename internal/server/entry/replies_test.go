package entry

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// oneTable is a folder in which every name opens the same bytes. Reads that begin before failsBelow fail.
type oneTable struct {
	durable.Folder
	data       []byte
	openErr    error
	failsBelow int64
}

var errDisk = errors.New("input/output error")

func (f oneTable) Open(string) (durable.File, error) { return f, f.openErr }
func (f oneTable) Close() error                      { return nil }
func (f oneTable) Size() int64                       { return int64(len(f.data)) }

func (f oneTable) ReadAt(b []byte, offset int64) (int, error) {
	if offset < f.failsBelow {
		return 0, errDisk
	}
	return bytes.NewReader(f.data).ReadAt(b, offset)
}

// Bug 191. The repair loop does not run here, as in a restarted worker that is still reading its pages.
// If such a worker answers without a round, the replicas take its table to be lost for good.
func TestAWorkerIsSilentOnceACallerHasFailedToReadATable(t *testing.T) {
	args := api.ShardArgs{Round: 50}
	table := durable.WithSums(durable.Name(RepliesFile, args.Round, args.Shard), make([]byte, 100*intake.RowSize))
	id := make([]byte, intake.IDSize)

	for name, c := range map[string]struct {
		disk   oneTable
		ids    []byte
		silent bool
	}{
		"opening fails":            {oneTable{openErr: errDisk}, id, true},
		"reading a row fails":      {oneTable{data: table, failsBelow: 1}, id, true},
		"the table is intact":      {oneTable{data: table}, id, false},
		"the table is absent":      {oneTable{openErr: fs.ErrNotExist}, id, false},
		"the table is damaged":     {oneTable{data: table[1:]}, id, false},
		"the request is malformed": {oneTable{data: table}, id[1:], false},
	} {
		for _, caller := range []string{"a gateway", "a worker"} {
			t.Run(name+" for "+caller, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					net, _ := netconftest.Found()
					s := &store{
						Config: Config{Disk: c.disk},
						Worker: &worker.Worker{Config: worker.Config{Net: net}, Clock: clock.New(net, 1)},
					}
					s.commits.Store(new(record.Commits))
					isSilent := func() bool {
						_, err := s.serveServable(t.Context(), rpc.Request{}, api.None{})
						return errors.Is(err, rpc.ErrUnavailable)
					}

					serve := s.serveLookup
					if caller == "a worker" {
						serve = s.serveStoredTable
					}
					_, err := serve(t.Context(), rpc.Request{Body: c.ids}, args)
					if errors.Is(err, errDisk) != c.silent {
						t.Fatalf("the read returned %v", err)
					}
					if got := isSilent(); got != c.silent {
						t.Errorf("after a read that returned %v: silent is %v, want %v", err, got, c.silent)
					}
					time.Sleep(2 * net.Period)
					if isSilent() {
						t.Error("the worker is still silent two periods later")
					}
				})
			})
		}
	}
}

// The rest of bug 191: nobody has asked the restarted worker for the table.
func TestBugAWorkerThatHasCheckedNoTableDoesNotListNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		net, _ := netconftest.Found()
		s := &store{
			Config: Config{Disk: oneTable{openErr: errDisk}},
			Worker: &worker.Worker{Config: worker.Config{Net: net}, Clock: clock.New(net, 1)},
		}
		s.commits.Store(new(record.Commits))

		var failure error
		if list, err := s.serveServable(t.Context(), rpc.Request{}, api.None{}); err == nil {
			failure = fmt.Errorf("a worker that has not read its disk lists its tables as %s", list)
		}
		knownbug.FailsWith(t, failure)
	})
}

package entry

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// A slowDisk takes a second to find that a file is absent.
type slowDisk struct {
	durable.Folder
	reading, finished atomic.Int64
}

func (d *slowDisk) Open(string) (durable.File, error) {
	d.reading.Add(1)
	time.Sleep(time.Second)
	d.reading.Add(-1)
	d.finished.Add(1)
	return nil, fs.ErrNotExist
}

func TestLookupsInColdRoundsHaveALimitOfTheirOwn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const cold, latest = 20, 100
		net, _ := netconftest.Found()
		time.Sleep(time.Until(net.Deadline(latest)))
		disk := new(slowDisk)
		s := &store{
			Config:    Config{Disk: disk},
			Worker:    &worker.Worker{Config: worker.Config{Net: net}, Clock: clock.New(net, 1)},
			coldReads: make(chan struct{}, maxColdReads),
		}
		s.commits.Store(new(record.Commits))

		for round := range uint64(cold) {
			go s.serveLookup(t.Context(), rpc.Request{}, api.ShardArgs{Round: 1 + round})
		}
		synctest.Wait()
		go s.serveLookup(t.Context(), rpc.Request{}, api.ShardArgs{Round: latest})
		synctest.Wait()
		if got := disk.reading.Load(); got != maxColdReads+1 {
			t.Errorf("%d reads are in progress, want %d of cold rounds and the recent one", got, maxColdReads)
		}

		time.Sleep(cold * time.Second)
		if got := disk.finished.Load(); got != cold+1 {
			t.Errorf("%d of %d lookups had their turn", got, cold+1)
		}
	})
}

func TestOnlyTheAnswerThatWonIsStored(t *testing.T) {
	for name, tc := range map[string]struct {
		prefixes []string
		err      error
	}{
		"one answer":                  {prefixes: []string{"ta", "tab", "table"}},
		"the round ended meanwhile":   {prefixes: []string{"ta"}},
		"a longer answer began first": {prefixes: []string{"tablecloth", "table"}},
		"another answer began first":  {prefixes: []string{"ch", "table"}},
		"no answer finished":          {prefixes: []string{"ta", ""}, err: io.ErrUnexpectedEOF},
	} {
		var prefixes [][]byte
		for _, prefix := range tc.prefixes {
			prefixes = append(prefixes, []byte(prefix))
		}
		dir := durable.Dir(t.TempDir())
		err := writeArriving(dir, "file", slices.Values(prefixes), func() ([]byte, error) { return []byte("table"), tc.err })

		got, _ := durable.ReadChecked(dir, "file")
		names, _ := dir.List()
		stored := string(got) == "table" && len(names) == 1
		if !errors.Is(err, tc.err) || (err == nil && !stored) || (err != nil && len(names) > 0) {
			t.Errorf("%s: %v, and %q in %v", name, err, got, names)
		}
	}
}

package entry

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// idleStore returns the store of a worker that is not running.
func idleStore(cfg Config, peers http.RoundTripper) *store {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Genesis = time.Now() })
	self := netconf.ID{Position: 1, Role: netconf.Worker}
	var opened worker.Store
	open := func(w *worker.Worker) worker.Store {
		opened = cfg.Open(w)
		return opened
	}
	worker.New(worker.Config{Net: n, Self: self, Client: rpc.NewClient(peers), Log: slog.New(slog.DiscardHandler), OpenStore: open})
	return opened.(*store)
}

var keptCommit = record.Ended{Committed: true, Kept: 100, ReplyReplicas: [][2]int{{0, 1}}}

// replicasWithRecord is how many replicas serve keptCommit. The others take longer, and say that it is gone.
type replicasWithRecord int

func (count replicasWithRecord) RoundTrip(r *http.Request) (*http.Response, error) {
	if to, _ := netconf.ParseID(r.Host); to.Index >= int(count) {
		time.Sleep(time.Millisecond)
		return nil, rpc.ErrGone
	}
	return rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return record.Outcome.Encode(keptCommit) }).RoundTrip(r)
}

func TestAFileThatOnlyALaggingReplicaRemembersIsNotLost(t *testing.T) {
	for replicas, want := range map[replicasWithRecord]int{0: 0, 1: 0, 3: 1} {
		bubble.Test(t, func(t *testing.T) {
			s := idleStore(Config{}, replicas)
			s.noteLost(t.Context(), repair{round: 1, ended: &keptCommit}, "table")
			if got, _ := s.lost.promised(); got != want {
				t.Errorf("%d replicas have the record, and %d files count as lost", replicas, got)
			}
			time.Sleep(time.Minute) // the other calls end
		})
	}
}

// A new ledger has imported round 1 from an old disk, and all its replicas serve the record.
func TestAFileWhoseTimeIsOverIsNotLost(t *testing.T) {
	for _, c := range []struct{ used, empty, want int }{
		{used: keptCommit.Kept - 1, want: 1},
		{used: keptCommit.Kept, want: 0},
		{used: netconf.SparedCommits - 1, empty: keptCommit.Kept, want: 1},
		{used: netconf.SparedCommits, empty: keptCommit.Kept, want: 0},
	} {
		bubble.Test(t, func(t *testing.T) {
			list := record.Commits{From: 1000, Below: 1000}
			for round := range uint64(1 + c.used + c.empty) {
				list.Rounds = append(list.Rounds, round+1)
			}
			list.Empty = list.Rounds[1+c.used:]

			s := idleStore(Config{}, replicasWithRecord(3))
			s.commits.Store(&list)
			s.noteLost(t.Context(), repair{round: 1, ended: &keptCommit}, "table")
			if got, _ := s.lost.promised(); got != c.want {
				t.Errorf("after %d commits with onions and %d empty ones, %d files count as lost", c.used, c.empty, got)
			}
			time.Sleep(time.Minute) // the other calls end
		})
	}
}

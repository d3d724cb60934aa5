package entry

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/worker"
)

func TestADrainedWorkerIsNeededWhileAKeptRoundNamesIt(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Positions[0].Workers = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}, {Address: "d:1", Drained: true}}
	})
	s := &store{Worker: &worker.Worker{Config: worker.Config{Net: n}}}
	heldBy := func(a, b int) repair {
		return repair{round: 1, ended: &record.Ended{Committed: true, ReplyReplicas: [][2]int{{a, b}}}}
	}
	want := func(queue []repair, workers ...int) {
		t.Helper()
		if got := s.unneededWorkers(queue, 2); !slices.Equal(got, record.Workers(workers...)) {
			t.Errorf("the unneeded workers are %v, want %v", got, workers)
		}
	}

	want([]repair{heldBy(0, 1)}, 3)
	want([]repair{heldBy(0, 3)})
	s.rechecks.add(heldBy(3, 1))
	want(nil)
}

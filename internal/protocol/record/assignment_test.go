package record_test

import (
	"crypto/rand"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// A log needs both of its workers. So a shard's logs outlast one failed worker of at least
// three, and two of at least six, whichever backup the shard has.
func TestAShardsLogsShareAsFewWorkersAsPossible(t *testing.T) {
	for n := 3; n <= 12; n++ {
		workers := make([]record.IntakeReplica, n)
		for k := range workers {
			workers[k].Worker = k
		}
		a, err := record.NewAssignment(n*n, workers, rand.Reader)
		if err != nil {
			t.Fatal(err)
		}

		limit := 2
		if n >= 2*netconf.LogsPerShard {
			limit = 1
		}
		for shard := range a.Shards() {
			logs := a.AllLogsOf(shard, nil)
			if want := [2]record.IntakeReplica(netconf.Ranked(workers, shard)); logs[0].IntakeReplicas != want {
				t.Errorf("with %d workers, the first log of shard %d is at %v, want %v", n, shard, logs[0].IntakeReplicas, want)
			}

			held := map[int]int{}
			for _, log := range logs {
				for _, holder := range log.IntakeReplicas {
					held[holder.Worker]++
					if held[holder.Worker] > limit {
						t.Fatalf("with %d workers, one holds over %d of the logs of shard %d: %v", n, limit, shard, logs)
					}
				}
			}
		}
	}
}

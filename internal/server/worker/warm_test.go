package worker

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

func TestEachNeighbourGetsLimitedFiller(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const period = 32 * time.Second
		serve := newFillerHandler(period)
		for range 2 {
			for _, position := range []int{1, 3} {
				sent := 0
				for worker := range 100 {
					from := netconf.ID{Position: position, Role: netconf.Worker, Index: worker}
					answer, _ := serve(t.Context(), rpc.Request{From: from}, api.MaxFiller)
					sent += len(answer)
				}
				if sent != 512<<20 {
					t.Errorf("position %d got %d MiB in one period", position, sent>>20)
				}
			}
			time.Sleep(period)
		}
	})
}

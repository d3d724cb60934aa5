package rpc

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// One busy node has half of a group's answers, so two thirds never finish without its backup.
func TestAGroupsRequestsBecomeLateLongAfterTheFirstHasFinished(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := NewClient(&peers{list: []peer{{after: time.Minute}, {}}})
		calls := Call{Path: "/"}.Each(someWorkers(2))
		quick, busy := Hedge{Calls: calls[1:]}, Hedge{Calls: calls}

		start := time.Now()
		_, err := c.HedgeGroup(t.Context(), []Hedge{quick, quick, busy, busy})
		if took := time.Since(start); err != nil || took != 9*MinHedgeDelay {
			t.Errorf("the group took %v, with the error %v; want nine hedge delays", took, err)
		}
		time.Sleep(2 * linger)
	})
}

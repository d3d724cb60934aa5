package ledger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// One machine dies for good, and the other two carry on without it. Later one of them restarts, or both do.
// Their disks are as they left them.
func TestBugTwoOfThreeCarryOnAfterARestartWhileTheThirdIsLongDead(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "nothing can be logged") {
		return
	}
	for name, restarted := range map[string][]int{"one restarts": {1}, "a power cut": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := bootCluster(t)
			c.stop(2)
			for round := range uint64(15) { // a fix may need some time to give up on the dead replica
				c.put(0, round, "first", "first")
				time.Sleep(time.Second)
			}

			c.stop(restarted...)
			c.start(restarted...)
			if _, err := c.node(0).Put(c.within(20*time.Second), 100, "plan", nil); err != nil {
				t.Errorf("two of the three replicas run, and nothing can be logged: %v", err)
			}
		})
	}
}

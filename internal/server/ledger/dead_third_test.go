package ledger

import (
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// One machine dies for good, and the other two carry on without it. Later one of them restarts, or both do.
// Their disks are as they left them, but they cannot know that; see TestEmptyDiskMeetsLagging.
func TestTwoOfThreeWaitForTheThirdAfterARestart(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for name, restarted := range map[string][]int{"one restarts": {1}, "a power cut": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := bootCluster(t)
			c.stop(2)
			c.put(0, 1, "first", "first")

			c.stop(restarted...)
			c.start(restarted...)
			c.stalls(100, restarted...)
			c.start(2)
			c.holds(1, "first")
		})
	}
}

// Promises P24 and P26: only one machine is lost, and a majority runs.
func TestBugTwoOfThreeCarryOnAfterARestartWhileTheThirdIsDead(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	if knownbug.Fails(t, "nothing can be logged") {
		return
	}
	c := bootCluster(t)
	c.stop(2)
	c.put(0, 1, "first", "first")

	c.stop(1)
	c.start(1)
	if _, err := c.node(0).Put(c.within(patience/3), 100, "plan", nil); err != nil {
		t.Errorf("two of the three replicas run, and nothing can be logged: %v", err)
	}
}

package node

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

func TestCoresAreBusyOnlyWhileTheyAreHardlyIdle(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const cores = 4
		idle, reads := 1000.0, 0
		m := &idleMeter{cores: cores, readAt: time.Now(), idle: idle, read: func() (float64, error) { reads++; return idle, nil }}
		if m.busy() {
			t.Error("the cores were busy before anything was known")
		}

		shares := []float64{0.3, 0.1, 0, 0.15, 1}
		for _, share := range shares {
			time.Sleep(idleWindow)
			idle += share * cores * idleWindow.Seconds()
			m.busy() // the second call must not read the count again
			if want := share < leastIdle; m.busy() != want {
				t.Errorf("with %v of their time idle, the cores' being busy is not %v", share, want)
			}
		}
		if reads != len(shares) {
			t.Errorf("the count was read %d times", reads)
		}
	})
}

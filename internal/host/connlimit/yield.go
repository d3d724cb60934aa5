package connlimit

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

const (
	// While more urgent work is waiting, handshakes get one part in so many of one core. So they never stop.
	yieldingPart = 8
	// longestRest bounds a wait, since the process may have been paused during the work.
	longestRest = 2 * time.Second
)

// GiveWay follows a piece of work on handshakes, by one of so many goroutines, and waits while busy returns true.
// The wait's limit goes by the time that the work took on the clock, so it follows whatever processor time the process gets.
func GiveWay(ctx context.Context, work time.Duration, goroutines int, busy func() bool) {
	const looks = 4
	rest := min(work*time.Duration(yieldingPart*goroutines-1), longestRest)
	for k := 0; k < looks && rest > 0 && busy() && sleep.For(ctx, rest/looks); k++ {
	}
}

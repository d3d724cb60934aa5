// Package bubble runs a test on a fake clock. It is synctest.Test, made safe
// under the race detector; every test here uses it in place of that.
//
// In Go 1.26 all of a bubble's timers share one race context, and a timer that
// is already due is run by whichever goroutine looks at it. Two processors that
// do so at once corrupt the detector, which then crashes or reports races that
// are not there (go.dev/issue/78156). A timer keeps its processor while it runs,
// so with only one this cannot happen. The detector finds races from missing
// synchronisation, not from goroutines running at once, and so still finds them.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// open counts the bubbles of parallel tests.
var open struct {
	sync.Mutex
	count int
	procs int // the value of GOMAXPROCS to restore when the last bubble closes
}

// Test is synctest.Test. Under the race detector, the process has one processor
// for as long as any bubble is open.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	if Racing {
		enter()
		defer leave()
	}
	synctest.Test(t, f)
}

func enter() {
	open.Lock()
	defer open.Unlock()
	open.count++
	if open.count == 1 {
		open.procs = runtime.GOMAXPROCS(1)
	}
}

func leave() {
	open.Lock()
	defer open.Unlock()
	open.count--
	if open.count == 0 {
		runtime.GOMAXPROCS(open.procs)
	}
}

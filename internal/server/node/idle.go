package node

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// idleWindow is the least time over which idleness is judged. The kernel counts it in hundredths of a second.
	idleWindow = 50 * time.Millisecond
	// The cores are busy if they were idle for less than this part of that time.
	leastIdle = 0.125
)

// coresAreBusy returns a function that reports whether the machine's cores have lately had no time to spare, or nil if the system
// does not say. It is also nil if this process may use only some of the cores, since the count is for all.
//
// The number of runnable threads would be fresher. But a virtual machine's idle core is slow to wake, so threads queue
// even while a third of the time is idle; see journal/needless-dials.md.
func coresAreBusy() func() bool {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	stat, err := proc.Stat()
	if err != nil || len(stat.CPU) != runtime.NumCPU() {
		return nil
	}

	meter := &idleMeter{cores: len(stat.CPU), readAt: time.Now(), read: func() (float64, error) {
		stat, err := proc.Stat()
		return stat.CPUTotal.Idle + stat.CPUTotal.Iowait, err
	}}
	return meter.busy
}

// An idleMeter reads the kernel's count only when it is asked, and at most once in a window. It is safe for concurrent use.
type idleMeter struct {
	cores int
	read  func() (idleSeconds float64, _ error)

	mu      sync.Mutex
	readAt  time.Time
	idle    float64
	wasBusy bool
}

func (m *idleMeter) busy() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	elapsed := time.Since(m.readAt)
	if elapsed < idleWindow {
		return m.wasBusy
	}

	idle, err := m.read()
	m.wasBusy = err == nil && idle-m.idle < leastIdle*float64(m.cores)*elapsed.Seconds()
	m.readAt = time.Now()
	m.idle = idle
	return m.wasBusy
}

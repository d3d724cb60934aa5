package load

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

// largeRunGCPercent is the room for garbage in a large run. The clients live as long as the run, and a round
// leaves little garbage, so Go's default of 100 would double the memory to save a few collections.
const largeRunGCPercent = 20

// RunFile is the main function of a load process. It runs the Spec that a file holds as JSON, and
// writes each Progress to out as a line of JSON.
func RunFile(ctx context.Context, path string, out io.Writer) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var spec Spec
	if err := json.Unmarshal(text, &spec); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := spec.Workload.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if spec.From < 0 || spec.From >= spec.To || spec.To > spec.Workload.Clients || spec.First < 1 {
		return fmt.Errorf("%s: its clients or first round are out of range", path)
	}
	// Real clients have their own processors. With a thread for each core in every generator, the load
	// would starve the servers on the same machine.
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), spec.Builders+1))
	spec.ownProcess = true
	if spec.Workload.IsLarge() {
		debug.SetGCPercent(largeRunGCPercent)
	}
	var mu sync.Mutex
	return Run(ctx, spec, func(p Progress) {
		mu.Lock()
		defer mu.Unlock()
		json.NewEncoder(out).Encode(p)
	})
}

// Add merges another generator's progress in the same round.
func (p *Progress) Add(q Progress) {
	*p = Progress{q.Round, p.Sent + q.Sent, p.Replied + q.Replied, p.Aborted + q.Aborted, max(p.Latency, q.Latency), ""}
}

func (p Progress) String() string {
	switch {
	case p.Replied > 0:
		return fmt.Sprintf("round %d committed: %d onions, %d replies, the last %.2f s after the deadline", p.Round, p.Sent, p.Replied, p.Latency.Seconds())
	case p.Aborted > 0:
		return fmt.Sprintf("round %d aborted: %d onions", p.Round, p.Sent)
	}
	return fmt.Sprintf("round %d: %d onions, and no replies", p.Round, p.Sent)
}

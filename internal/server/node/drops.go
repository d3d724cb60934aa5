package node

import (
	"bytes"
	"io"
	"math"
	"os"
	"strconv"
	"sync"
)

// interfaceDrops returns a gateway's Config.Dropped. It is nil on a system that has no /proc.
//
// The count is read after every few batches of responses. Opening the file each time, and parsing all of it as
// package procfs does, took a ninth of a small gateway's time (journal/scale-model.md).
func interfaceDrops() func() uint64 {
	file, err := os.Open("/proc/self/net/dev") // its finalizer closes it
	if err != nil {
		return nil
	}

	var mu sync.Mutex
	var text bytes.Buffer
	return func() uint64 {
		mu.Lock()
		defer mu.Unlock()
		text.Reset()
		text.ReadFrom(io.NewSectionReader(file, 0, math.MaxInt64)) // an error costs at most one needless pause
		return transmitDrops(text.Bytes())
	}
}

// transmitDrops adds up one column of /proc/net/dev. An interface's line has its name, a colon,
// eight counts of what it received, and then those of what it sent: bytes, packets, errors and drops.
func transmitDrops(table []byte) (sum uint64) {
	const column = 11
	for line := range bytes.Lines(table) {
		_, counts, _ := bytes.Cut(line, []byte(":"))
		if fields := bytes.Fields(counts); len(fields) > column {
			drops, _ := strconv.ParseUint(string(fields[column]), 10, 64)
			sum += drops
		}
	}
	return sum
}

package node

import (
	"bytes"
	"os"
	"runtime"
	"strconv"

	"github.com/prometheus/procfs"
)

// coresAreBusy returns a function that reports whether the machine has more runnable threads than cores,
// or nil if the system does not say. It is also nil if this process may use only some of the cores, since the count is for all.
func coresAreBusy() func() bool {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	stat, err := proc.Stat()
	cores := runtime.NumCPU()
	if err != nil || len(stat.CPU) != cores {
		return nil
	}
	file, err := os.Open("/proc/loadavg") // its finalizer closes it
	if err != nil {
		return nil
	}

	return func() bool {
		var text [128]byte
		n, _ := file.ReadAt(text[:], 0)
		return runnableThreads(text[:n]) > cores
	}
}

// runnableThreads takes /proc/loadavg, which has three averages, and then the runnable threads, a slash and all threads.
func runnableThreads(loadavg []byte) int {
	before, _, _ := bytes.Cut(loadavg, []byte("/"))
	threads, _ := strconv.Atoi(string(before[bytes.LastIndexByte(before, ' ')+1:]))
	return threads
}

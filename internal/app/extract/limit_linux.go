package extract

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// addressSlack covers what is reserved and not used: the rest of an arena, and the stacks of threads.
const addressSlack = 256 << 20

// limitMemory has the kernel refuse more than a number of further bytes of address space. RLIMIT_DATA would
// not do: Go maps its heap over space that it has reserved, and the kernel counts that as no growth.
func limitMemory(limit uint64) error {
	var pages uint64
	statm, err := os.ReadFile("/proc/self/statm")
	if err == nil {
		_, err = fmt.Sscan(string(statm), &pages)
	}
	var space unix.Rlimit
	if err == nil {
		err = unix.Getrlimit(unix.RLIMIT_AS, &space)
	}
	if err != nil {
		return err
	}
	space.Cur = min(space.Cur, pages*uint64(os.Getpagesize())+limit+addressSlack)
	return unix.Setrlimit(unix.RLIMIT_AS, &space)
}

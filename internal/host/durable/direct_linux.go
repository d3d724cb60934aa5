package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// setDirect decides whether a file's writes bypass the page cache. A file system that cannot do that only takes longer.
func setDirect(f *os.File, direct bool) {
	flags := 0
	if direct {
		flags = unix.O_DIRECT
	}
	unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
}

// Evict drops a synced file from the page cache.
func Evict(f *os.File) { unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

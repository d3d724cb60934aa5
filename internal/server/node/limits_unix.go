//go:build unix

package node

import "syscall"

// forbidCoreDumps keeps a crash from writing round secrets to disk.
func forbidCoreDumps() error { return syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) }

func openFileLimit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 1024
	}
	return int(min(limit.Cur, 1<<20))
}

// diskFree is the free share of a folder's disk, in whole hundredths.
func diskFree(dir string) (float64, bool) {
	var fs syscall.Statfs_t
	if syscall.Statfs(dir, &fs) != nil || fs.Blocks == 0 {
		return 0, false
	}
	return float64(100*uint64(fs.Bavail)/fs.Blocks) / 100, true
}

package doctor

import "golang.org/x/sys/unix"

func space(dir string) (free int64, inMemory bool, err error) {
	var s unix.Statfs_t
	err = unix.Statfs(dir, &s)
	kind := uint32(s.Type)
	return int64(s.Bavail) * int64(s.Bsize), kind == unix.TMPFS_MAGIC || kind == unix.RAMFS_MAGIC, err
}

// onSeparateDisks reports whether two folders exist, on different file systems.
func onSeparateDisks(a, b string) bool {
	var first, second unix.Stat_t
	return unix.Stat(a, &first) == nil && unix.Stat(b, &second) == nil && first.Dev != second.Dev
}

// fileLimit is the soft limit, which Go has already raised as far as it may.
func fileLimit() int {
	var limit unix.Rlimit
	unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<20))
}

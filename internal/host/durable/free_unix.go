//go:build unix

package durable

import "syscall"

// Free returns the bytes that are available on a folder's disk, if that is known.
func Free(dir string) (int64, bool) {
	var fs syscall.Statfs_t
	if syscall.Statfs(dir, &fs) != nil || fs.Blocks == 0 {
		return 0, false
	}
	return int64(fs.Bavail) * int64(fs.Bsize), true
}

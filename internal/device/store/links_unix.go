//go:build unix

package store

import "syscall"

// unlinked reports whether an open file is known to have no name left.
func unlinked(f File) bool {
	info, err := f.Stat()
	if err != nil {
		return false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink == 0
}

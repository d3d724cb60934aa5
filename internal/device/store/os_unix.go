//go:build unix

package store

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// Lock locks a file until it is closed, or returns ErrLocked. Others can still read it.
func Lock(f *os.File, shared bool) error {
	how := syscall.LOCK_EX
	if shared {
		how = syscall.LOCK_SH
	}
	err := syscall.Flock(int(f.Fd()), how|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// Release removes a locked file and closes it, in that order, so that nobody locks it in between.
func Release(lock io.Closer, path string) error { return errors.Join(os.Remove(path), lock.Close()) }

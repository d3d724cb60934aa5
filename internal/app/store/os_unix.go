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

// release removes the lock's file while it is still held.
func release(lock io.Closer, path string) error { return errors.Join(os.Remove(path), lock.Close()) }

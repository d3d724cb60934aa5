package store

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/windows"
)

// Lock locks a file until it is closed, or returns ErrLocked. Others can still
// read it, since the locked byte is far past its end.
func Lock(f *os.File, shared bool) error {
	flags := uint32(windows.LOCKFILE_FAIL_IMMEDIATELY)
	if !shared {
		flags |= windows.LOCKFILE_EXCLUSIVE_LOCK
	}
	err := windows.LockFileEx(windows.Handle(f.Fd()), flags, 0, 1, 0, &windows.Overlapped{Offset: 1 << 30})
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return err
}

// Release closes a locked file and removes it, in that order, since Windows removes no open file.
// For the same reason it cannot remove a file that someone else has locked in between.
func Release(lock io.Closer, path string) error { return errors.Join(lock.Close(), os.Remove(path)) }

// Package lockfile keeps other processes out with a lock on an empty file. The operating system
// releases the lock when its process dies. Unlike a bare flock, a lock stays exclusive although
// its holders may remove the file.
package lockfile

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"github.com/gofrs/flock"

	"github.com/harborline/deaddrop/internal/host/durable"
)

var (
	// ErrHeld says that somebody else has the lock.
	ErrHeld = errors.New("the lock is held")
	// ErrRemoved says that another holder removed the file while we were locking it.
	ErrRemoved = errors.New("the lock's file was removed")
)

// A Lock is held until Close or Remove.
type Lock struct{ file *flock.Flock }

// Exclusive takes a lock that nobody else has. It creates the file if need be, and never waits.
func Exclusive(path string) (*Lock, error) { return acquire(path, (*flock.Flock).TryLock) }

// Shared is like Exclusive, but others may have a shared lock too.
func Shared(path string) (*Lock, error) { return acquire(path, (*flock.Flock).TryRLock) }

func acquire(path string, try func(*flock.Flock) (bool, error)) (*Lock, error) {
	file := flock.New(path)
	if locked, err := try(file); err != nil {
		return nil, err
	} else if !locked {
		return nil, ErrHeld
	}

	ours, _ := file.Stat()
	if named, _ := os.Stat(path); !os.SameFile(ours, named) {
		file.Close()
		return nil, ErrRemoved
	}
	return &Lock{file}, nil
}

// Held reports whether the lock has not been released.
func (l *Lock) Held() bool { return l.file.Locked() || l.file.RLocked() }

// InPlace reports whether the lock is held, and its path still names its file. A folder may have been renamed.
func (l *Lock) InPlace() bool {
	ours, _ := l.file.Stat()
	named, _ := os.Stat(l.file.Path())
	return l.Held() && os.SameFile(ours, named)
}

// Close releases the lock, and leaves the file.
func (l *Lock) Close() error { return l.file.Close() }

// Remove releases the lock and removes the file durably, but never one that someone else has just locked.
func (l *Lock) Remove() error {
	path := l.file.Path()
	if runtime.GOOS == "windows" { // it removes no file that is open, whether here or elsewhere
		return errors.Join(l.Close(), os.Remove(path))
	}
	return errors.Join(os.Remove(path), l.Close(), durable.SyncDir(filepath.Dir(path)))
}

package lockfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
)

func TestOnlySharedLocksCoexist(t *testing.T) {
	kinds := map[string]func(string) (*Lock, error){"shared": Shared, "exclusive": Exclusive}
	for first, lockFirst := range kinds {
		for second, lockSecond := range kinds {
			path := filepath.Join(t.TempDir(), "lock")
			held, err := lockFirst(path)
			if err != nil {
				t.Fatal(err)
			}

			want := ErrHeld
			if first == "shared" && second == "shared" {
				want = nil
			}
			other, err := lockSecond(path)
			if err != want {
				t.Errorf("%s after %s: got %v, want %v", second, first, err, want)
			}
			if err == nil {
				other.Close()
			}

			err = held.Remove()
			if _, missing := os.Stat(path); err != nil || missing == nil || held.Held() {
				t.Errorf("a %s lock was not removed: %v", first, err)
			}
		}
	}
}

// The next process would create another file under the name, and lock that.
func TestALockOnARemovedFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	var refused error
	lock, err := acquire(path, func(file *flock.Flock) (bool, error) {
		locked, err := file.TryLock()
		refused = os.Remove(path) // Windows refuses, so the race cannot happen there
		return locked, err
	})
	if err == nil {
		lock.Close()
	}
	if refused == nil && !errors.Is(err, ErrRemoved) {
		t.Errorf("got %v, want %v", err, ErrRemoved)
	}
}

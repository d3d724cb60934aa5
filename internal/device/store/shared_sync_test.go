package store

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A knownCachedFile has the failure of Linux's fsync. When writing back fails, every dirty page of
// the file is dropped, whoever wrote it, and the error goes to only one call on the descriptor.
type knownCachedFile struct {
	File
	afterWrite func()

	mu       sync.Mutex
	dirty    map[int64][]byte
	failNext bool
}

func (f *knownCachedFile) WriteAt(data []byte, at int64) (int, error) {
	f.mu.Lock()
	f.dirty[at] = append([]byte(nil), data...)
	after := f.afterWrite
	f.afterWrite = nil
	f.mu.Unlock()
	if after != nil {
		after()
	}
	return len(data), nil
}

func (f *knownCachedFile) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer clear(f.dirty)
	if f.failNext {
		f.failNext = false
		return errors.New("input/output error")
	}
	for at, data := range f.dirty {
		if _, err := f.File.WriteAt(data, at); err != nil {
			return err
		}
	}
	return nil
}

// The package's promise: "Once Put has returned nil, the record survives a power cut". Between one
// writer's write and its sync, another record's sync fails. That happens once in each mirror.
func TestAPutThatSucceedsSurvivesAnotherWritersFailedSync(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	secret := func([]byte, Form) []byte { return make([]byte, 32) }
	if err := Create(dir, secret, map[string][]byte{"contact": []byte("old"), "line": []byte("old")}); err != nil {
		t.Fatal(err)
	}
	var files []*knownCachedFile
	v, _, err := Open(dir, secret, func(f File) File {
		files = append(files, &knownCachedFile{File: f, dirty: map[int64][]byte{}})
		return files[len(files)-1]
	})
	if err != nil {
		t.Fatal(err)
	}

	var others sync.WaitGroup
	var arm func(mirror int)
	arm = func(mirror int) {
		f := files[mirror]
		f.mu.Lock()
		defer f.mu.Unlock()
		f.afterWrite = func() {
			f.mu.Lock()
			f.failNext = true
			f.mu.Unlock()
			done := make(chan struct{})
			others.Go(func() {
				v.Put("line", []byte("new")) // it fails
				close(done)
			})
			select {
			case <-done:
			case <-time.After(time.Second): // the store has made it wait
			}
			if mirror == 0 {
				arm(1)
			}
		}
	}
	arm(0)
	confirmed := v.Put("contact", []byte("a message that is shown as queued")) == nil
	others.Wait()
	v.Close()

	v, contents, err := Open(dir, secret, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	if got := string(contents.Records["contact"]); confirmed && got == "old" {
		t.Errorf("Put returned nil, and after a restart the record is %q; lost pages reported: %d", got, contents.Lost)
	}
}

// A lateFailureFile gives its first sync an error, which that call is slow to return.
type lateFailureFile struct {
	File
	taken   atomic.Bool
	release chan struct{}
}

func (f *lateFailureFile) Sync() error {
	if f.taken.Swap(true) {
		return nil
	}
	<-f.release
	return errDisk
}

// The sync that was given the error may return after the one whose pages were dropped.
func TestAWriteFailsWithAnOverlappingSyncThatReturnsLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := &lateFailureFile{release: make(chan struct{})}
		var s syncs
		results := make(chan error)
		for range 2 {
			go func() { results <- s.writeAndSync(f, func() error { return nil }) }()
			synctest.Wait()
		}

		close(f.release)
		if first, second := <-results, <-results; first == nil || second == nil {
			t.Errorf("the writes returned %v and %v", first, second)
		}
		if err := s.writeAndSync(f, func() error { return nil }); err != nil {
			t.Errorf("a later write: %v", err)
		}
	})
}

package durable

import (
	"errors"
	"sync/atomic"
)

// MaxBacklog is more calls of one kind than a disk that works ever has under way.
const MaxBacklog = 16

var errHangs = errors.New("the disk has not finished many earlier calls")

// A Backlog limits a disk call that is repeated whether or not the last one has returned. Each call that hangs holds
// a thread, and Go ends a process that has 10,000. It is safe for concurrent use.
type Backlog struct {
	calls atomic.Int32
}

// Do makes a call, or fails at once if MaxBacklog others are under way.
func (b *Backlog) Do(call func() error) error {
	defer b.calls.Add(-1)
	if b.calls.Add(1) > MaxBacklog {
		return errHangs
	}
	return call()
}

// Read returns a whole file, within the limit.
func (b *Backlog) Read(f Folder, name string) (data []byte, err error) {
	err = b.Do(func() error {
		data, err = Read(f, name)
		return err
	})
	return data, err
}

package messenger

import (
	"sync"
	"time"
)

// hungAfter is well within the minute for which a command waits for an answer.
const hungAfter = 20 * time.Second

const diskHangs = "The disk has not finished a write for some time, so rounds may be missed. What you have just sent or changed may still appear once it does, so do not repeat it yet."

// unfinished knows when each write, and each change that may wait for one, began. A disk that hangs
// returns no error, and the views show only what has been saved.
type unfinished struct {
	mu    sync.Mutex
	began map[*time.Time]bool
}

func (u *unfinished) begin() (end func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.began == nil {
		u.began = map[*time.Time]bool{}
	}
	now := new(time.Now())
	u.began[now] = true
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.began, now)
	}
}

func (u *unfinished) hangs() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	for began := range u.began {
		if time.Since(*began) > hungAfter {
			return true
		}
	}
	return false
}

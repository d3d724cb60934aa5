package web

// A chat leaves its address in the store's folder for the other commands, and
// holds a lock on that file. Without the lock the chat has crashed, and anybody
// may have its port. The store's own lock proves nothing: commands take it too.

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/deaddrop/internal/app/store"
)

const (
	addressFile = "chat-address"
	lockLimit   = 5 * time.Second // for callers of Address to let go
)

var errNoChat = errors.New("no chat has the store open")

// Address is the URL of the chat that has the store in dir open. One that a
// crash left behind is deleted.
func Address(dir string) (string, error) {
	f, err := os.Open(filepath.Join(dir, addressFile))
	if err != nil {
		return "", err
	}
	defer f.Close()
	// The lock is shared, so that two commands do not take each other for a chat.
	held := store.Lock(f, true)
	url, err := io.ReadAll(io.LimitReader(f, 1<<10))
	switch {
	case err != nil || len(url) == 0: // a chat is about to write it
		return "", errNoChat
	case errors.Is(held, store.ErrLocked):
		return string(url), nil
	case held == nil:
		os.Remove(f.Name())
	}
	return "", errNoChat
}

// publish needs the store's lock. It empties the file first, so that an old
// address is never found locked.
func publish(dir, url string) (*os.File, error) {
	path := filepath.Join(dir, addressFile)
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return nil, err
		}
		if err = store.Lock(f, false); err == nil {
			_, err = os.Stat(path) // a command may just have deleted it
		}
		if err == nil {
			if _, err = f.WriteString(url); err == nil {
				return f, nil
			}
		}
		if f.Close(); time.Since(start) > lockLimit {
			return nil, err
		}
	}
}

// withdraw may be called twice.
func withdraw(f *os.File) {
	f.Close()
	os.Remove(f.Name())
}

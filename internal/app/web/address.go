package web

// A running "deaddrop chat" writes its URL to a file in the store's folder, for the other
// commands, and holds a lock on that file. If the file is not locked, the chat has crashed,
// and anybody may have taken its port. The store's own lock cannot serve this purpose, because
// other commands take it too.

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/deaddrop/internal/device/store"
)

const (
	addressFile = "chat-address"
	lockLimit   = 5 * time.Second // how long to wait for callers of Address to release the lock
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
		store.Release(f, f.Name())
	}
	return "", errNoChat
}

// writeAddress writes and locks the address file. The caller must hold the store's lock. It
// empties the file first, so that an old address is never found locked.
func writeAddress(dir, url string) (*os.File, error) {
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
			_, err = f.WriteString(url)
			if err != nil {
				removeAddress(f)
				return nil, err
			}
			return f, nil
		}
		f.Close()
		if time.Since(start) > lockLimit {
			return nil, err
		}
	}
}

// removeAddress unlocks and deletes the address file. It may be called twice, or with nil.
func removeAddress(f *os.File) {
	if f == nil {
		return
	}
	f.Close()
	os.Remove(f.Name())
}

package web

// A running "deaddrop chat" writes its URL to a file in the store's folder, for the other
// commands, and holds a lock beside that file. If the lock is free, the chat has crashed,
// and anybody may have taken its port. The store's own lock cannot serve this purpose, because
// other commands take it too.

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/deaddrop/internal/host/lockfile"
)

const (
	addressFile = "chat-address"
	addressLock = "chat-address.lock" // a file of its own, since nobody can read a locked file on Windows
	readerLock  = "chat-reader.lock"  // see LockUnread
	lockLimit   = 5 * time.Second     // how long to wait for callers of Address to release the lock
)

var errNoChat = errors.New("no chat has the store open")

// Address is the URL of the chat that has the store in dir open. One that a
// crash left behind is deleted.
func Address(dir string) (string, error) {
	// The lock is shared, so that two commands do not take each other for a chat.
	lock, err := lockfile.Shared(filepath.Join(dir, addressLock))
	if !errors.Is(err, lockfile.ErrHeld) {
		removeAddress(dir, lock)
		return "", errNoChat
	}

	f, err := os.Open(filepath.Join(dir, addressFile))
	if err != nil {
		return "", errNoChat
	}
	defer f.Close()
	url, err := io.ReadAll(io.LimitReader(f, 1<<10))
	if err != nil || len(url) == 0 { // a chat is about to write it
		return "", errNoChat
	}
	return string(url), nil
}

// writeAddress takes the lock and writes the address file. The caller must hold the store's
// lock. It empties the file first, so that an old address is never found locked.
func writeAddress(dir, url string) (*lockfile.Lock, error) {
	path := filepath.Join(dir, addressFile)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return nil, err
	}

	lock, err := lockfile.Exclusive(filepath.Join(dir, addressLock))
	for start := time.Now(); err != nil && time.Since(start) < lockLimit; {
		time.Sleep(10 * time.Millisecond)
		lock, err = lockfile.Exclusive(filepath.Join(dir, addressLock))
	}
	if err != nil {
		return nil, err
	}

	if err := os.WriteFile(path, []byte(url), 0o600); err != nil {
		removeAddress(dir, lock)
		return nil, err
	}
	return lock, nil
}

// LockUnread keeps out the other commands that take unread messages from the chat that has the store
// in dir open. It never waits. The caller must Remove the lock.
func LockUnread(dir string) (*lockfile.Lock, error) {
	return lockfile.Exclusive(filepath.Join(dir, readerLock))
}

// removeAddress deletes the address file, its lock, and any lock that a killed reader has left.
// It may be called twice, or with nil.
func removeAddress(dir string, lock *lockfile.Lock) {
	if lock != nil && !lock.InPlace() {
		lock.Close() // any files at these paths are another chat's
	} else if lock != nil {
		os.Remove(filepath.Join(dir, addressFile))
		os.Remove(filepath.Join(dir, readerLock))
		lock.Remove()
	}
}

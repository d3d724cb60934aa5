package web

// A running "deaddrop chat" writes its URL to a file in the store's folder, for the other
// commands, and holds a lock beside that file. If the lock is free, the chat has crashed,
// and anybody may have taken its port. The store's own lock cannot serve this purpose, because
// other commands take it too.
//
// A full disk has no block for the file's contents, but can usually still take an empty file. The URL then
// goes into the name of one.

import (
	"errors"
	"io"
	neturl "net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/host/lockfile"
)

const (
	addressFile = "chat-address"
	addressLock = "chat-address.lock" // a file of its own, since nobody can read a locked file on Windows
	addressName = "chat-address="     // followed by the escaped URL
	readerLock  = "chat-reader.lock"  // see LockUnread
	lockLimit   = 5 * time.Second     // how long to wait for callers of Address to release the lock
)

var errNoChat = errors.New("no chat has the store open")

func isChatsFile(e os.DirEntry) bool { return strings.HasPrefix(e.Name(), "chat-") }

// Address is the URL of the chat that has the store in dir open. One that a
// crash left behind is deleted.
func Address(dir string) (string, error) {
	// Taking the lock would create a file, and the folder's date would then show when somebody looked.
	if entries, err := os.ReadDir(dir); err == nil && !slices.ContainsFunc(entries, isChatsFile) {
		return "", errNoChat
	}

	// The lock is shared, so that two commands do not take each other for a chat.
	lock, err := lockfile.Shared(filepath.Join(dir, addressLock))
	if !errors.Is(err, lockfile.ErrHeld) {
		removeAddress(dir, lock)
		return "", errNoChat
	}
	return readAddress(dir)
}

// PeekAddress is Address for a command that must change nothing in the folder. It leaves what a crash left behind.
func PeekAddress(dir string) (string, error) {
	path := filepath.Join(dir, addressLock)
	if _, err := os.Stat(path); err != nil { // taking the lock would create it
		return "", errNoChat
	}

	lock, err := lockfile.Shared(path)
	if err == nil {
		lock.Close()
	}
	if !errors.Is(err, lockfile.ErrHeld) {
		return "", errNoChat
	}
	return readAddress(dir)
}

func readAddress(dir string) (string, error) {
	if names := addressNames(dir); len(names) == 1 {
		return neturl.QueryUnescape(strings.TrimPrefix(names[0], addressName))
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

// writeAddress takes the lock and writes the address. The caller must hold the store's lock.
func writeAddress(dir, url string) (*lockfile.Lock, error) {
	removeAddressNames(dir)
	lock, err := writeLocked(dir, addressFile, url)
	if err == nil {
		return lock, nil
	}

	// The URL is a secret, so nobody else must be able to list the folder. The error would quote it.
	if info, _ := os.Stat(dir); info != nil && info.Mode().Perm()&0o077 == 0 {
		os.Remove(filepath.Join(dir, addressFile))
		if lock, failed := writeLocked(dir, addressName+neturl.QueryEscape(url), ""); failed == nil {
			return lock, nil
		}
	}
	return nil, err
}

// writeLocked takes the lock and writes a file. It empties the address file first, so that an old address is
// never found locked.
func writeLocked(dir, name, contents string) (*lockfile.Lock, error) {
	if err := os.WriteFile(filepath.Join(dir, addressFile), nil, 0o600); err != nil {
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

	if err := os.WriteFile(filepath.Join(dir, name), []byte(contents), 0o600); err != nil {
		removeAddress(dir, lock)
		return nil, err
	}
	return lock, nil
}

// addressNames lists the files that have an address in their name.
func addressNames(dir string) (names []string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), addressName) {
			names = append(names, e.Name())
		}
	}
	return names
}

func removeAddressNames(dir string) {
	for _, name := range addressNames(dir) {
		os.Remove(filepath.Join(dir, name))
	}
}

// addressIsEmpty reports whether the address file is there, and could not be filled.
func addressIsEmpty(dir string) bool {
	info, err := os.Stat(filepath.Join(dir, addressFile))
	return err == nil && info.Size() == 0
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
		removeAddressNames(dir)
		os.Remove(filepath.Join(dir, readerLock))
		lock.Remove()
	}
}

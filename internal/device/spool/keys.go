package spool

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"sync"
)

// resealedName is a file that is being sealed again, until it takes the place of the old one.
const resealedName = "spool.new"

// Keys are the keys of one folder, which all of its open Spools share. The first seals new files, and any opens a file.
type Keys struct {
	mu   sync.RWMutex // read-locked across every use of a file
	list [][]byte
}

// NewKeys takes at least one key.
func NewKeys(list ...[]byte) *Keys { return &Keys{list: list} }

// Use replaces the keys. Once it has returned, no file is being written under an earlier one.
func (k *Keys) Use(list ...[]byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.list = list
}

// Reseal writes each of a folder's files again under the first key, while its Spool may be in use. It calls pace before each.
func Reseal(dir string, keys *Keys, pace func()) error {
	s, err := Open(dir, keys, 0)
	if err != nil {
		return err
	}
	for _, e := range s.Entries() {
		pace()
		err = cmp.Or(s.reseal(e), err)
	}
	return errors.Join(err, s.Close())
}

func (s *Spool) reseal(e Entry) error {
	s.keys.mu.Lock()
	defer s.keys.mu.Unlock()
	file, err := s.folder.ReadFile(e.name())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	data, err := unseal(s.keys.list, e, file)
	if err != nil {
		return nil // it has been removed, or its reader will find the damage
	}
	defer clear(data)

	if err := s.write(resealedName, e, os.O_CREATE|os.O_TRUNC, s.seal(e, data)); err != nil {
		s.folder.Remove(resealedName)
		return err
	}
	return cmp.Or(s.folder.Rename(resealedName, e.name()), s.syncFolder())
}

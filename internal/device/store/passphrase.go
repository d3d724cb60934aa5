package store

import (
	"fmt"
	"path/filepath"

	"github.com/harborline/deaddrop/internal/host/durable"
)

// CheckSecret returns ErrPassphrase unless secret is the one that opens the store.
func (v *Store) CheckSecret(secret Secret) error {
	v.keying.Lock()
	defer v.keying.Unlock()
	master, err := v.readMaster(secret)
	clear(master)
	return err
}

// ChangeSecret seals the master key under a new secret, and overwrites the old key file in
// place. After a crash or an error, one of the two secrets opens the store.
//
// The master key stays the same, so an old copy of the key file still opens later copies of
// the pages with the old secret.
func (v *Store) ChangeSecret(old, next Secret) error {
	return v.changeSecret(old, next, durable.WriteAt)
}

func (v *Store) changeSecret(old, next Secret, write func(path string, flags int, at int64, data []byte) error) error {
	v.keying.Lock()
	defer v.keying.Unlock()
	master, err := v.readMaster(old)
	if err != nil {
		return err
	}
	defer clear(master)

	// Open uses the first intact copy, and then repairs the other from it.
	page := keyPage(master, next)
	for _, at := range []int64{0, pageSize} {
		if err := write(filepath.Join(v.dir, keyFile), 0, at, page); err != nil {
			return fmt.Errorf("the change was interrupted, so either the old or the new passphrase may open the store; keep both, check the disk, and change it again: %w", err)
		}
	}
	return nil
}

func (v *Store) readMaster(secret Secret) ([]byte, error) {
	if v.Moved() {
		return nil, ErrMoved
	}
	copies, readErr := readKey(filepath.Join(v.dir, keyFile))
	master, _, err := openKey(copies, readErr, secret)
	return master, err
}

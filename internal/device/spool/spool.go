// Package spool keeps the boards that a desk has downloaded and not finished with. Each board, or
// each section of a large one, is one encrypted file in the store's folder.
//
// Once Add has returned nil, the file survives a power cut. It has no second copy, because the
// network keeps one for a day. Read reports any damage. A file's key derives from the spool's and from
// a random salt at the start of the file, which Remove overwrites.
//
// Without the key, the files reveal the rounds and sizes of the boards, and so that the store is a desk's.
package spool

import (
	"cmp"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"
)

// ErrDamaged is Read's error for a file that is missing, altered, or from another store.
var ErrDamaged = errors.New("a spooled board is damaged")

const (
	nameFormat = "spool.%d.%d.%t"
	saltSize   = 32
)

// An Entry names one file.
type Entry struct {
	Number uint64 // rises with each Add
	Round  uint64
	Last   bool // it is the last section of its board

	size int64
}

func (e Entry) name() string { return fmt.Sprintf(nameFormat, e.Number, e.Round, e.Last) }

// A Spool is an open folder, which it follows if that is renamed. It is safe for concurrent use, but
// only one goroutine may call Add.
type Spool struct {
	folder *os.Root
	keys   *Keys

	mu      sync.Mutex // never held across a read or write
	entries []Entry
	next    uint64
	size    int64
}

// Open lists the files in a folder. New entries get numbers of at least first.
func Open(dir string, keys *Keys, first uint64) (*Spool, error) {
	folder, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	files, err := fs.ReadDir(folder.FS(), ".")
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}

	keys.mu.RLock()
	defer keys.mu.RUnlock()
	folder.Remove(resealedName) // a crash may have left it

	s := &Spool{folder: folder, keys: keys, next: first}
	for _, file := range files {
		var e Entry
		fmt.Sscanf(file.Name(), nameFormat, &e.Number, &e.Round, &e.Last)
		if e.name() != file.Name() {
			continue
		}
		info, err := folder.Lstat(e.name())
		if errors.Is(err, fs.ErrNotExist) { // another Spool has removed it meanwhile
			continue
		} else if err != nil {
			return nil, errors.Join(err, folder.Close())
		}
		e.size = info.Size()
		s.list(e)
	}
	slices.SortFunc(s.entries, func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) })
	return s, nil
}

func (s *Spool) list(e Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.entries = append(s.entries, e)
	s.next = max(s.next, e.Number+1)
	s.size += e.size
}

// Close releases the folder. No other call may be under way.
func (s *Spool) Close() error { return s.folder.Close() }

// Entries lists the files, in the order in which they were added.
func (s *Spool) Entries() []Entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.entries)
}

// Size is how many bytes the files hold.
func (s *Spool) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size
}

// cipher returns a file's cipher. Each key seals one message, so the nonce is zeros.
func fileCipher(spoolKey []byte, e Entry, salt []byte) (aead cipher.AEAD, nonce []byte) {
	key, _ := hkdf.Key(sha256.New, spoolKey, salt, "deaddrop "+e.name(), chacha20poly1305.KeySize) // the length is valid
	defer clear(key)
	aead, _ = chacha20poly1305.New(key) // likewise
	return aead, make([]byte, aead.NonceSize())
}

// seal needs s.keys.mu held.
func (s *Spool) seal(e Entry, data []byte) []byte {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	aead, nonce := fileCipher(s.keys.list[0], e, salt)
	return aead.Seal(salt, nonce, data, nil)
}

func unseal(keys [][]byte, e Entry, file []byte) ([]byte, error) {
	if len(file) < saltSize {
		return nil, ErrDamaged
	}
	for _, key := range keys {
		aead, nonce := fileCipher(key, e, file[:saltSize])
		if data, err := aead.Open(nil, nonce, file[saltSize:], nil); err == nil {
			return data, nil
		}
	}
	return nil, ErrDamaged
}

// Add writes a file, whose size depends only on the length of the data. One without data has
// nothing to lose, and is not synced.
func (s *Spool) Add(round uint64, last bool, data []byte) error {
	e := Entry{Number: s.next, Round: round, Last: last}
	s.keys.mu.RLock()
	defer s.keys.mu.RUnlock()
	sealed := s.seal(e, data)
	e.size = int64(len(sealed))

	if err := s.write(e.name(), e, os.O_CREATE|os.O_TRUNC, sealed); err != nil {
		s.folder.Remove(e.name()) // if this fails too, the next Add overwrites the file
		return err
	}
	s.list(e)
	return nil
}

// write writes the start of an entry's file, and syncs it unless the entry has no data.
func (s *Spool) write(name string, e Entry, flags int, data []byte) error {
	f, err := s.folder.OpenFile(name, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err == nil && e.size != saltSize+chacha20poly1305.Overhead {
		err = errors.Join(f.Sync(), s.syncFolder())
	}
	return errors.Join(err, f.Close())
}

func (s *Spool) syncFolder() error {
	if runtime.GOOS == "windows" { // which cannot sync a folder
		return nil
	}
	f, err := s.folder.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Read returns a file's data. It calls pace before it reads, and again before it decrypts.
func (s *Spool) Read(e Entry, pace func()) ([]byte, error) {
	pace()
	s.keys.mu.RLock()
	keys := s.keys.list
	file, err := s.folder.ReadFile(e.name())
	s.keys.mu.RUnlock()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	pace()
	return unseal(keys, e, file)
}

// Remove overwrites a file's salt, and deletes it. A full disk may refuse the first, and must not
// prevent the second.
func (s *Spool) Remove(e Entry) error {
	s.keys.mu.RLock()
	defer s.keys.mu.RUnlock()
	s.write(e.name(), e, 0, make([]byte, saltSize))
	if err := s.folder.Remove(e.name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.entries, e); i >= 0 {
		s.entries = slices.Delete(s.entries, i, i+1)
		s.size -= e.size
	}
	return nil
}

// Destroy removes every spooled file from a folder. It needs no key.
func Destroy(dir string) error {
	s, err := Open(dir, new(Keys), 0)
	if err != nil {
		return err
	}
	for _, e := range s.Entries() {
		err = cmp.Or(s.Remove(e), err)
	}
	return errors.Join(err, s.Close())
}

// Package filelog stores the files that arrive from one contact, a few bytes in each round, without
// rewriting what has come.
//
// It is an append-only log of bytes. The newest are its tail, which the caller saves in the same write as
// their acknowledgement. Flush moves them to pages of a fixed size, one page in each call, so the caller can
// write on a schedule that does not depend on what arrives.
//
// Each file is encrypted under a key of its own, which only its File holds. So forgetting a File erases it
// at once, and its pages can be freed or reused at any later time.
package filelog

import (
	"crypto/rand"
	"errors"
	"hash/crc32"
	"slices"

	"golang.org/x/crypto/chacha20"
)

// PageSize is the length of every page. It fits in one page of the store.
const PageSize = 3968

// ErrLost is the error of Read.
var ErrLost = errors.New("part of this file was lost to damage in the store; ask for it again")

// Pages hold a log's older bytes.
type Pages interface {
	// ReadPage returns a copy of a page, or nil.
	ReadPage(number int) []byte
	// WritePage durably replaces a page, whole or not at all.
	WritePage(number int, data []byte) error
}

// A File is the place and the key of one file. It is stored as JSON.
type File struct {
	Start  int64
	Length int
	Key    []byte
	Sum    uint32 // the CRC-32 of its bytes, which shows a lost page
}

// Pages returns the first page that holds any of the file, and the one after the last.
func (f File) Pages() (first, end int) {
	return int(f.Start / PageSize), int((f.Start + int64(f.Length) + PageSize - 1) / PageSize)
}

// crypt encrypts or decrypts bytes that begin at an offset in the file.
func (f File) crypt(offset int, data []byte) []byte {
	const block = 64
	cipher, err := chacha20.NewUnauthenticatedCipher(f.Key, make([]byte, chacha20.NonceSize))
	if err != nil {
		return nil // the sum then shows that the File is damaged
	}
	cipher.SetCounter(uint32(offset / block))
	out := slices.Concat(make([]byte, offset%block), data)
	cipher.XORKeyStream(out, out)
	return out[offset%block:]
}

// A Log is stored as JSON. Its zero value is empty, and a copy can be changed without affecting the original.
type Log struct {
	Flushed  int64  // how many bytes are in the pages
	Tail     []byte `json:",omitzero"` // the rest; never changed, only replaced
	Arriving File   `json:",omitzero"` // the unfinished file at the end of the log
}

// Begin starts a file, in place of any that is unfinished.
func (l *Log) Begin() {
	l.Discard()
	l.Arriving = File{Start: l.Flushed + int64(len(l.Tail)), Key: make([]byte, chacha20.KeySize)}
	rand.Read(l.Arriving.Key)
}

// Append adds to the unfinished file.
func (l *Log) Append(data []byte) {
	f := &l.Arriving
	l.Tail = slices.Concat(l.Tail, f.crypt(f.Length, data))
	f.Length += len(data)
	f.Sum = crc32.Update(f.Sum, crc32.IEEETable, data)
}

// Finish returns the file, which the log then forgets.
func (l *Log) Finish() File {
	f := l.Arriving
	l.Arriving = File{}
	return f
}

// Discard erases the unfinished file, if there is one. The next file takes its place, so files that are
// abandoned again and again take no more room than one. Save the log before the next Flush.
func (l *Log) Discard() {
	if f := l.Finish(); f.Key != nil {
		l.Tail = append([]byte(nil), l.Tail[:max(f.Start-l.Flushed, 0)]...)
		l.Flushed = min(l.Flushed, f.Start)
	}
}

// Flush writes exactly one page, with as much of the tail as fits. An earlier copy of the log stays valid.
func (l *Log) Flush(pages Pages) error {
	number, used := int(l.Flushed/PageSize), l.Flushed%PageSize
	page := make([]byte, PageSize)
	copy(page[:used], pages.ReadPage(number))
	moved := copy(page[used:], l.Tail)
	if err := pages.WritePage(number, page); err != nil {
		return err
	}
	l.Flushed += int64(moved)
	l.Tail = append([]byte(nil), l.Tail[moved:]...)
	return nil
}

// Read returns a finished file.
func (l *Log) Read(f File, pages Pages) ([]byte, error) {
	first, end := f.Pages()
	origin := int64(first) * PageSize
	all := make([]byte, (end-first)*PageSize)
	for number := first; number < end; number++ {
		copy(all[(number-first)*PageSize:], pages.ReadPage(number))
	}
	if at := l.Flushed - origin; at < 0 {
		copy(all, l.Tail[min(-at, int64(len(l.Tail))):])
	} else {
		copy(all[min(at, int64(len(all))):], l.Tail)
	}

	data := f.crypt(0, all[f.Start-origin:][:f.Length])
	if len(data) != f.Length || crc32.ChecksumIEEE(data) != f.Sum {
		return nil, ErrLost
	}
	return data, nil
}

// Package durable writes files so that they survive a power cut. Servers use a Folder,
// and the client's stores use WriteAt, Rename and SyncDir directly.
//
// When a Folder's write returns nil, the data and the file's name are synced. When it
// returns an error, any part of the write may or may not have reached the disk.
package durable

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// A Folder is a flat set of files. It is safe for concurrent use. A missing file
// gives fs.ErrNotExist. A Folder keeps no reference to the data that it is given.
type Folder interface {
	// Write replaces a file atomically. A crash may leave a temporary file, whose
	// name begins with this one.
	Write(name string, data []byte) error
	// Stream is Write for a large file that will not be read soon. Its data goes to the disk while fill
	// produces it. If fill fails, the file stays as it was.
	Stream(name string, fill func(io.Writer) error) error
	// Append adds to a file that exists.
	Append(name string, data []byte) error
	Open(name string) (File, error)
	List() ([]string, error)
	Remove(name string) error
	// Erase overwrites a file before it removes it. Flash memory and some file
	// systems keep old blocks regardless, so no single file may hold a whole secret.
	Erase(name string) error
}

// A File is open for reading.
type File interface {
	io.ReaderAt
	io.Closer
	Size() int64
}

// Read returns a whole file.
func Read(f Folder, name string) ([]byte, error) {
	file, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, file.Size())
	_, err = io.ReadFull(io.NewSectionReader(file, 0, file.Size()), data)
	return data, err
}

// Name is the name of a file that belongs to a round.
func Name(kind string, round uint64, part any) string {
	return fmt.Sprintf("%s-%d-%v", kind, round, part)
}

// RoundOf is the round that a file belongs to, if it is of that kind.
func RoundOf(name, kind string) (round uint64, ok bool) {
	rest, ok := strings.CutPrefix(name, kind+"-")
	if !ok {
		return 0, false
	}
	number, _, _ := strings.Cut(rest, "-")
	round, err := strconv.ParseUint(number, 10, 64)
	return round, err == nil
}

// Sweep calls drop on every file of a kind, temporary ones too, whose round has
// ended.
func Sweep(f Folder, kind string, ended func(round uint64) bool, drop func(name string) error) error {
	names, err := f.List()
	for _, name := range names {
		if round, ok := RoundOf(name, kind); ok && ended(round) {
			if failed := drop(name); !errors.Is(failed, os.ErrNotExist) {
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}

// Tidy removes the temporary files that crashes left while writing the named file. Call
// it before the first write to a file that belongs to no round, since Sweep skips those.
func Tidy(f Folder, name string) error {
	names, err := f.List()
	for _, other := range names {
		if strings.HasPrefix(other, name+".") && strings.HasSuffix(other, ".tmp") {
			err = errors.Join(err, f.Remove(other))
		}
	}
	return err
}

// Dir is a Folder on the real file system.
type Dir string

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// Write implements Folder.
func (d Dir) Write(name string, data []byte) error {
	return d.replace(name, func(f *os.File) error { return writeAndClose(f, data) })
}

// replace gives a temporary file the name, once write has synced and closed it.
func (d Dir) replace(name string, write func(*os.File) error) error {
	f, err := os.CreateTemp(string(d), name+".*.tmp")
	if err != nil {
		return err
	}
	err = write(f)
	if err == nil {
		err = Rename(f.Name(), d.path(name))
	}
	if err != nil {
		d.Erase(filepath.Base(f.Name()))
	}
	return err
}

// Append implements Folder.
func (d Dir) Append(name string, data []byte) error {
	f, err := os.OpenFile(d.path(name), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return writeAndClose(f, data)
}

func writeAndClose(f *os.File, data []byte) error {
	_, err := f.Write(data)
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// Open implements Folder.
func (d Dir) Open(name string) (File, error) {
	f, err := os.Open(d.path(name))
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return nil, err
	}
	return dirFile{io.NewSectionReader(f, 0, info.Size()), f}, nil
}

type dirFile struct {
	*io.SectionReader
	file *os.File
}

func (f dirFile) Close() error { return f.file.Close() }
func (f dirFile) evict()       { Evict(f.file) }

// A cachedFile may be read from memory until it is evicted.
type cachedFile interface{ evict() }

// List implements Folder.
func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

// Remove implements Folder.
func (d Dir) Remove(name string) error { return os.Remove(d.path(name)) }

// Erase implements Folder.
func (d Dir) Erase(name string) error {
	info, err := os.Stat(d.path(name))
	if err != nil {
		return err
	}
	err = WriteAt(d.path(name), 0, 0, make([]byte, info.Size()))
	return errors.Join(err, d.Remove(name))
}

// MkdirAll makes a folder and its parents, which only their owner can read, and makes their names durable.
func MkdirAll(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, 0o700) // which says what is in the way, if anything is
	}
	if err := cmp.Or(MkdirAll(parent), os.MkdirAll(path, 0o700)); err != nil {
		return err
	}
	if err := SyncDir(parent); !errors.Is(err, fs.ErrPermission) { // we may be allowed to write there, but not to read
		return err
	}
	return nil
}

// WriteAt writes data at an offset in a file, and syncs the file but not its name. It is
// not atomic. flags are added to os.O_WRONLY, and only its owner can read a new file.
func WriteAt(path string, flags int, offset int64, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, offset)
	return errors.Join(err, f.Sync(), f.Close())
}

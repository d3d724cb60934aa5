package durable

// After a failed sync, Linux keeps the pages that it could not write in its cache, and never tries again.
// So a later process must not take what it reads for what is saved.

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// Resave writes each file under a folder again, unchanged and in place, and syncs it.
func Resave(dir string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			err = resaveFile(filepath.Join(dir, name))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func resaveFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}

	// Writing a hole would take space. What a failed sync left in the cache may lie over one, so only zeros are skipped.
	zerosFrom := int64(len(bytes.TrimRight(data, "\x00")))
	if hole, found := finalHole(path, zerosFrom); found {
		data = data[:min(hole, int64(len(data)))]
	}
	return WriteAt(path, 0, 0, data)
}

// finalHole returns the first offset, at or after from, beyond which a sparse file has no data. It finds one only on Linux.
func finalHole(path string, from int64) (offset int64, found bool) {
	const seekData, seekHole = 3, 4 // lseek(2)
	if runtime.GOOS != "linux" {
		return 0, false
	}
	f, err := os.Open(path)
	if err != nil {
		return 0, false
	}
	defer f.Close()

	for {
		next, err := f.Seek(from, seekData)
		if err != nil {
			return from, errors.Is(err, syscall.ENXIO)
		}
		if from, err = f.Seek(next, seekHole); err != nil || from <= next {
			return 0, false
		}
	}
}

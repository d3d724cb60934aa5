//go:build unix

package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A hookedFile calls a function before each sync.
type hookedFile struct {
	File
	hook func()
}

func (f hookedFile) Sync() error {
	f.hook()
	return f.File.Sync()
}

func TestWritesFailOnceTheFilesAreGone(t *testing.T) {
	effort.SkipUnlessFull(t)
	replace := func(dir string, mirror int) error {
		path := filepath.Join(dir, mirrorFiles[mirror])
		return errors.Join(os.Rename(path, path+"~"), os.WriteFile(path, nil, 0o600))
	}
	for name, c := range map[string]struct {
		change func(dir string) error
		want   error
	}{
		"deleted":      {os.RemoveAll, ErrGone},
		"replaced":     {func(dir string) error { return errors.Join(replace(dir, 0), replace(dir, 1)) }, ErrGone},
		"one replaced": {func(dir string) error { return replace(dir, 0) }, nil},
		"renamed":      {func(dir string) error { return os.Rename(dir, filepath.Join(t.TempDir(), "new")) }, nil},
	} {
		dir := created(t)
		v, _ := mustOpen(t, dir)
		v.WriteAncestry()
		whole := v.mirrors[1]
		v.mirrors[1] = hookedFile{whole, func() {
			if err := c.change(dir); err != nil {
				t.Fatal(err)
			}
		}}
		during := v.Put("a", []byte{1})
		v.mirrors[1] = whole
		if after := v.Put("b", []byte{2}); !errors.Is(during, c.want) || !errors.Is(after, c.want) {
			t.Errorf("%s: the write under way returned %v, and the next %v", name, during, after)
		}
		v.Close()
	}
}

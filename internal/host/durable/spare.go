package durable

import (
	"errors"
	"io"
	"io/fs"
)

// A file that cannot be read may be intact, so it is never overwritten. But a bad sector does not heal,
// so a new copy, the spare, can be stored beside it. The spare's name begins with the file's, so Sweep
// removes both.
const spareSuffix = ".spare"

// WithSpares returns a Folder whose Open, Write and Stream use a file's spare, if it has one. It is not for
// files that grow, or that are erased.
func WithSpares(f Folder) Folder { return spared{f} }

type spared struct{ Folder }

func (s spared) Open(name string) (File, error) {
	if f, err := s.Folder.Open(name + spareSuffix); !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	return s.Folder.Open(name)
}

func (s spared) Write(name string, data []byte) error { return s.Folder.Write(s.current(name), data) }

func (s spared) Stream(name string, fill func(io.Writer) error) error {
	return s.Folder.Stream(s.current(name), fill)
}

// current returns the name of a file's spare, if it has one, and otherwise its own.
func (s spared) current(name string) string {
	if f, err := s.Folder.Open(name + spareSuffix); err == nil {
		f.Close()
		name += spareSuffix
	}
	return name
}

// MayAddSpare reports whether a file is known to have no spare yet.
func MayAddSpare(folder Folder, name string) bool {
	f, err := folder.Open(name + spareSuffix)
	if err == nil {
		f.Close()
	}
	return errors.Is(err, fs.ErrNotExist)
}

// WriteSpare stores the spare of a checked file.
func WriteSpare(folder Folder, name string, content []byte) error {
	return folder.Write(name+spareSuffix, WithSums(name, content))
}

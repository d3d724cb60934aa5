// Package site builds the readers' static site from deaddrop's source, a network's configuration and desks' cards.
//
// The same source, release of Go and inputs give the same bytes. Everything but the first page is in a folder that is
// named after its contents, so a host may let browsers keep it for ever, and no visit mixes two builds.
package site

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"html"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/andybalholm/brotli"
)

// The names of a site's files. Program and Runtime are in its Folder.
const (
	Index    = "index.html"
	Manifest = "manifest.json"
	Sums     = "SHA256SUMS"
	Program  = "deaddrop.wasm"
	Runtime  = "wasm_exec.js"

	settingsName = "site.json"
	frameName    = "frame.js"
)

// folderMark stands for the Folder in the source of the first page and of the manifest.
const folderMark = "BUNDLE"

// Inputs is what a site is made from.
type Inputs struct {
	Source  string // the root of deaddrop's source; see FindSource
	Network []byte
	Cards   []Card
}

// A Site is a built site, in memory.
type Site struct {
	Folder string
	Files  map[string][]byte // by their paths, with slashes
	Desks  []Desk
}

// Build checks the inputs, and compiles the program with the go command.
func Build(ctx context.Context, in Inputs) (*Site, error) {
	settings, desks, err := makeSettings(in.Network, in.Cards)
	if err != nil {
		return nil, err
	}
	bundle, err := readPage(in.Source)
	if err != nil {
		return nil, err
	}
	bundle[settingsName] = settings
	embedFrame(bundle)
	if bundle[Program], bundle[Runtime], err = compile(ctx, in.Source); err != nil {
		return nil, err
	}

	s := &Site{Folder: hash(listSums(bundle))[:16], Files: map[string][]byte{}, Desks: desks}
	for name, data := range bundle {
		if name == Index || name == Manifest {
			s.Files[name] = bytes.ReplaceAll(data, []byte(folderMark), []byte(s.Folder))
		} else {
			s.Files[path.Join(s.Folder, name)] = data
		}
	}
	s.Files[Sums] = listSums(s.Files)
	return s, nil
}

// embedFrame moves the frame's script into the first page, and allows it by its hash. A frame with an origin of
// its own could not rely on the browser's cache, nor in every browser on the policy's 'self'.
func embedFrame(bundle map[string][]byte) {
	script := strings.ReplaceAll(string(bundle[frameName]), "\r\n", "\n") // as a browser reads it
	sum := sha256.Sum256([]byte(script))
	marks := strings.NewReplacer("FRAME_SCRIPT", html.EscapeString(script), "FRAME_HASH", "sha256-"+base64.StdEncoding.EncodeToString(sum[:]))
	bundle[Index] = []byte(marks.Replace(string(bundle[Index])))
	delete(bundle, frameName)
}

// Hash is that of the file Sums, and so covers the whole site.
func (s *Site) Hash() string { return hash(s.Files[Sums]) }

// ProgramHash is the same for all sites that are built from one source with one release of Go.
func (s *Site) ProgramHash() string { return hash(s.Files[path.Join(s.Folder, Program)]) }

func hash(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// listSums has the format of sha256sum.
func listSums(files map[string][]byte) (list []byte) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		list = fmt.Appendf(list, "%s  %s\n", hash(files[name]), name)
	}
	return list
}

// CheckFolder refuses a folder that holds anything but an earlier site.
func CheckFolder(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if _, err := os.Stat(filepath.Join(dir, Sums)); err != nil && len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and holds no earlier site; the site needs a folder and an origin of its own", dir)
	}
	return nil
}

// Write puts the site into dir, with a Brotli copy of each file beside it, and returns the copies' total size.
// It replaces the first page last, and leaves earlier builds' folders for the visits that are loading them.
func (s *Site) Write(ctx context.Context, dir string) (compressed int, err error) {
	packed, err := compress(ctx, s.Files)
	if err != nil {
		return 0, err
	}

	inner := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Files)), func(name string) bool { return name == Sums || name == Index })
	for _, name := range slices.Concat([]string{Sums}, inner, []string{Index}) {
		file := filepath.Join(dir, filepath.FromSlash(name))
		if err := errors.Join(replace(file+".br", packed[name]), replace(file, s.Files[name])); err != nil {
			return 0, err
		}
		compressed += len(packed[name])
	}
	return compressed, nil
}

// compress takes about a minute. It returns as soon as ctx ends.
func compress(ctx context.Context, files map[string][]byte) (map[string][]byte, error) {
	done := make(chan map[string][]byte, 1)
	go func() {
		packed := map[string][]byte{}
		for name, data := range files {
			var out bytes.Buffer
			w := brotli.NewWriterOptions(&out, brotli.WriterOptions{Quality: brotli.BestCompression, LGWin: 24})
			w.Write(data) // a buffer cannot fail
			w.Close()
			packed[name] = out.Bytes()
		}
		done <- packed
	}()

	select {
	case packed := <-done:
		return packed, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// replace never shows a web server half a file.
func replace(file string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(file+".new", data, 0o644); err != nil {
		return err
	}
	return os.Rename(file+".new", file)
}

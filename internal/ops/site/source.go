package site

// This file reads and compiles deaddrop's source. The program is too large to commit, and go build cannot make it on
// the way to deaddrop-server, so a site is built where the source and Go are.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

const (
	programSource = "internal/app/site"
	pageSource    = programSource + "/page"
	// sharedSource is the messenger's page, from which the site takes the files in shared.
	sharedSource = "internal/app/web/page"
)

var shared = []string{"dom.js", "es.js", "icon.svg", "language.js", "press.js", "words.js"}

// FindSource returns the root of deaddrop's source. That is the named folder, or without a name, the one from which
// this program was built, or else the one that contains the working folder.
func FindSource(named string) (string, error) {
	if named != "" && !isSource(named) {
		return "", fmt.Errorf("%s is not the root of deaddrop's source, which has %s", named, programSource)
	}
	if named != "" {
		return named, nil
	}

	_, thisFile, _, _ := runtime.Caller(0) // not absolute in a release
	working, _ := os.Getwd()
	for _, dir := range []string{thisFile, working} {
		for ; filepath.IsAbs(dir) && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			if isSource(dir) {
				return dir, nil
			}
		}
	}
	return "", errors.New("the site is compiled from deaddrop's source, which was not found; get the source of this version, and run this in its folder")
}

func isSource(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, pageSource, Index))
	return err == nil
}

// readPage returns the page's files by name. It leaves out what an editor may have put beside them.
func readPage(source string) (map[string][]byte, error) {
	entries, err := os.ReadDir(filepath.Join(source, pageSource))
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, entry := range entries {
		switch filepath.Ext(entry.Name()) {
		case ".html", ".css", ".js", ".json", ".png":
			paths = append(paths, filepath.Join(source, pageSource, entry.Name()))
		}
	}
	for _, name := range shared {
		paths = append(paths, filepath.Join(source, sharedSource, name))
	}

	files := map[string][]byte{}
	for _, path := range paths {
		if files[filepath.Base(path)], err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// compile returns the program as WebAssembly, and the script with which the same release of Go runs it.
func compile(ctx context.Context, source string) (program, script []byte, err error) {
	dir, err := os.MkdirTemp("", "deaddrop-site-")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(dir)

	out := filepath.Join(dir, Program)
	if _, err := runGo(ctx, source, "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", out, "./"+programSource); err != nil {
		return nil, nil, err
	}
	if program, err = os.ReadFile(out); err != nil {
		return nil, nil, err
	}

	root, err := runGo(ctx, source, "env", "GOROOT")
	if err != nil {
		return nil, nil, err
	}
	script, err = os.ReadFile(filepath.Join(root, "lib", "wasm", Runtime))
	return program, script, err
}

// runGo overrides the builder's settings that would change the program.
func runGo(ctx context.Context, source string, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Dir = source
	cmd.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0", "GOWASM=", "GOEXPERIMENT=", "GOFIPS140=off", "GOFLAGS=-mod=readonly", "GOWORK=off")
	cmd.Stderr = &complaints

	out, err := cmd.Output()
	if errors.Is(err, exec.ErrNotFound) {
		return "", errors.New("the site is compiled with the go command, which is not on PATH; install Go")
	}
	if err != nil {
		return "", fmt.Errorf("go %s in %s: %w\n%s", args[0], source, err, complaints.String())
	}
	return strings.TrimSpace(string(out)), nil
}

package testnet

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// A Program is the name of a folder in cmd/.
type Program string

// The programs that tests run.
const (
	Messenger Program = "deaddrop"
	Server    Program = "deaddrop-server"
	Lab       Program = "deaddrop-lab"
)

// programsVariable may name a folder that already holds the three programs. CI sets it, so
// that it builds them only once, and so that it can build them with the race detector.
const programsVariable = "DEADDROP_PROGRAMS"

// built is the programs that this test binary has compiled.
var built struct {
	sync.Mutex
	dir   string // set by Main
	paths map[Program]string
}

// Main runs a package's tests, and then deletes the programs that they built.
// The listed programs are built first, so that the compiler does not take the
// processors from a running test. Others are built when a test first needs them.
func Main(m *testing.M, first ...Program) {
	dir, err := os.MkdirTemp("", "deaddrop-build")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	built.dir = dir
	built.paths = map[Program]string{}

	for _, p := range first {
		if _, err := buildOnce(p); err != nil {
			panic(err)
		}
	}
	m.Run()
}

// Path returns the executable of a program, and builds it on first use. All the
// executables are in one folder.
func Path(t testing.TB, p Program) string {
	t.Helper()
	if built.dir == "" {
		t.Fatal("this package's TestMain must call testnet.Main")
	}
	if err := dependOnSources(); err != nil {
		t.Fatal(err)
	}

	path, err := buildOnce(p)
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Build compiles a private copy of a program with extra flags, such as -overlay.
func Build(t testing.TB, p Program, flags ...string) string {
	t.Helper()
	if err := dependOnSources(); err != nil {
		t.Fatal(err)
	}

	path, err := compile(t.TempDir(), p, flags)
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func buildOnce(p Program) (string, error) {
	built.Lock()
	defer built.Unlock()
	if path, ok := built.paths[p]; ok {
		return path, nil
	}

	if dir := os.Getenv(programsVariable); dir != "" {
		return filepath.Join(dir, string(p)), nil
	}

	path, err := compile(built.dir, p, nil)
	if err == nil {
		built.paths[p] = path
	}
	return path, err
}

func compile(dir string, p Program, flags []string) (string, error) {
	path := filepath.Join(dir, string(p))
	source := "github.com/harborline/deaddrop/cmd/" + string(p)
	args := slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, flags, []string{source})
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w: %s", p, err, out)
	}
	return path, nil
}

// dependOnSources lists the programs' source folders. The cache of go test knows
// nothing of a child process, but it does rerun a test if a folder that the test
// listed has changed.
var dependOnSources = sync.OnceValue(func() error {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return fmt.Errorf("find the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(out)))

	for _, tree := range []string{"client", "cmd", "internal", "messenger"} {
		err := filepath.WalkDir(filepath.Join(root, tree), func(_ string, _ fs.DirEntry, err error) error { return err })
		if err != nil {
			return fmt.Errorf("list the sources: %w", err)
		}
	}
	return nil
})

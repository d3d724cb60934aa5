package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// Build compiles the deaddrop program of the module that holds the working
// folder, for tests to run. remove deletes it. A test that uses it should import
// internal/node, or go test will not see that a server has changed.
func Build(flags ...string) (binary string, remove func(), err error) {
	dir, err := os.MkdirTemp("", "deaddrop-build")
	if err != nil {
		return "", nil, err
	}
	binary, remove = filepath.Join(dir, "deaddrop"), func() { os.RemoveAll(dir) }
	args := slices.Concat([]string{"build", "-o", binary}, flags, []string{"github.com/harborline/deaddrop/cmd/deaddrop"})
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		remove()
		return "", nil, fmt.Errorf("build deaddrop: %w: %s", err, out)
	}
	return binary, remove, nil
}

package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// Build compiles the deaddrop program of the module that holds the working
// folder, for tests to run. remove deletes it. A test that uses it should import
// internal/node, or go test will not see that a server has changed.
func Build() (binary string, remove func(), err error) {
	dir, err := os.MkdirTemp("", "deaddrop-build")
	if err != nil {
		return "", nil, err
	}
	binary, remove = filepath.Join(dir, "deaddrop"), func() { os.RemoveAll(dir) }
	if out, err := exec.Command("go", "build", "-o", binary, "github.com/harborline/deaddrop/cmd/deaddrop").CombinedOutput(); err != nil {
		remove()
		return "", nil, fmt.Errorf("build deaddrop: %w: %s", err, out)
	}
	return binary, remove, nil
}

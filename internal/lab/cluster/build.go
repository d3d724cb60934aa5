package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// Build compiles the deaddrop program of the module that holds the working
// folder, for tests to run. remove deletes it. A test that uses it should import
// internal/server/node, so that go test sees some changes to the servers. Its cache misses
// those in code that the linker drops, so run such tests with -count=1.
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

// Logs is the whole output of some nodes, for a test that has failed.
func Logs(nodes []*Node) string {
	var all strings.Builder
	for _, n := range nodes {
		text, _ := os.ReadFile(n.Log())
		fmt.Fprintf(&all, "%v:\n%s\n", n.ID, text)
	}
	return all.String()
}

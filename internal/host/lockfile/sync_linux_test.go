//go:build full

package lockfile

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// The test runs itself under strace.
func TestARemovalIsSynced(t *testing.T) {
	const variable = "DEADDROP_TEST_LOCK"
	if path := os.Getenv(variable); path != "" {
		lock, err := Exclusive(path)
		if err == nil {
			err = lock.Remove()
		}
		if err != nil {
			t.Fatal(err)
		}
		return
	}

	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("it needs strace")
	}
	dir := t.TempDir()
	traced := exec.Command("strace", "-f", "-y", "-e", "trace=unlinkat,fsync", os.Args[0], "-test.run", "^"+t.Name()+"$")
	traced.Env = append(os.Environ(), variable+"="+filepath.Join(dir, "lock"))
	calls, err := traced.CombinedOutput()
	want := regexp.MustCompile(`(?s)unlinkat\([^\n]*/lock".*fsync\(\d+<[^>]*/` + filepath.Base(dir) + `>`)
	if err != nil || !want.Match(calls) {
		t.Errorf("the folder was not synced after the removal: %v\n%s", err, calls)
	}
}

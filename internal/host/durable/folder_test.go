package durable

import (
	"os"
	"slices"
	"testing"
)

// A file that belongs to no round is never swept, so each crash could add one.
func TestCrashesLeaveNoGrowingFiles(t *testing.T) {
	d := Dir(t.TempDir())
	if err := d.Write("probe", []byte("whole")); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(d.path("probe.123.tmp"), []byte("half"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Tidy(d, "probe"); err != nil {
		t.Fatal(err)
	}
	if names, err := d.List(); err != nil || !slices.Equal(names, []string{"probe"}) {
		t.Errorf("the folder holds %q, %v", names, err)
	}
}

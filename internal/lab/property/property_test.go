package property

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestOneSeedGivesTheSameCases(t *testing.T) {
	var runs [2][]string
	for i := range runs {
		Check(t, func(t *rapid.T) { runs[i] = append(runs[i], fmt.Sprint(rapid.Uint64().Draw(t, "case"), rand.Text())) })
	}
	if !slices.Equal(runs[0], runs[1]) || runs[0][0] == runs[0][1] {
		t.Errorf("the runs began with %q and %q", runs[0][:2], runs[1][:2])
	}
}

func TestTheSeedFollowsTheSource(t *testing.T) {
	seedOf := func(source string) uint64 {
		folder := t.TempDir()
		if err := os.WriteFile(filepath.Join(folder, "a.go"), []byte(source), 0o600); err != nil {
			t.Fatal(err)
		}
		return sourceSeed(t, folder)
	}

	first, again, changed := seedOf("package a"), seedOf("package a"), seedOf("package b")
	if first != again || first == changed {
		t.Errorf("one source gave the seeds %d and %d, and another %d", first, again, changed)
	}
}

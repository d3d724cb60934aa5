//go:build unix

package web

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAWipeFromThePageOfAMovedStoreDestroysItsKeyAndSaysWhatIsLeft(t *testing.T) {
	chromium := browser(t)
	_, network := newNetwork(t, "")
	dir, renamed := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "renamed")
	b := newTab(t, chromium, serve(t, Config{Dir: dir, Network: network, Passphrase: []byte(passphrase)}).URL())
	b.open("settings")
	must(t, os.Rename(dir, renamed))
	before, err := os.ReadFile(filepath.Join(renamed, "key"))
	must(t, err)

	b.press("Wipe everything…")
	b.press("Wipe everything now")
	b.sees("#ended", "The wipe is not finished")
	after, err := os.ReadFile(filepath.Join(renamed, "key"))
	must(t, err)
	if bytes.Contains(after, before[:64]) {
		t.Error("the key file is intact")
	}
}

package ledger

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// It must not pass for an empty disk, which would leave the operator with a ledger that never starts.
func TestALedgerInTheEarlierFormatIsRefused(t *testing.T) {
	for _, folder := range []string{"from-7", "v2-from-7", "v3-from-7"} {
		dir := t.TempDir()
		if err := os.Mkdir(filepath.Join(dir, folder), 0o700); err != nil {
			t.Fatal(err)
		}

		_, _, atStart := latestEpoch(dir)
		for _, err := range []error{atStart, Init(dir, 8)} {
			if err == nil || !strings.Contains(err.Error(), "earlier format") {
				t.Errorf("got %v", err)
			}
		}
	}
}

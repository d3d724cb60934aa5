package netconftest

import (
	"os"
	"testing"
)

// Slow skips a test that two cores have no room for beside the rest, unless
// DEADDROP_SLOW is set. .ci/run sets it.
func Slow(t testing.TB) {
	t.Helper()
	if os.Getenv("DEADDROP_SLOW") == "" {
		t.Skip("it is slow; set DEADDROP_SLOW=1 to run it")
	}
}

package effort

import (
	"os"
	"testing"
)

// Timed reports whether the host is trusted to be fast. It is, unless DEADDROP_UNTIMED is set,
// as it is by .ci/run without --timed.
func Timed() bool { return os.Getenv("DEADDROP_UNTIMED") == "" }

// TooSlow reports that real processes missed a limit which a correct system can miss on a slow host. That fails the
// test if it is Timed, and is otherwise only logged. So the limit must have a twin in simulated time, with the
// same numbers, and the caller's comment must name it. Never use it for a wrong result, a loss or a leak.
func TooSlow(t testing.TB, format string, args ...any) {
	t.Helper()
	if Timed() {
		t.Errorf(format, args...)
	} else {
		t.Logf("late, which only .ci/run --timed refuses: "+format, args...)
	}
}

// Package effort lets a test do less work in a plain go test than in CI.
//
// A plain go test must end within minutes on two cores. So a test that tries many samples,
// seeds or variants tries a few of them there, and all of them under the build tag "full",
// which CI sets. Its assertions must hold at both sizes.
package effort

import "testing"

// Pick returns full under the build tag "full", and otherwise quick.
func Pick[T any](quick, full T) T {
	if Full {
		return full
	}
	return quick
}

// SkipUnlessFull skips a test that has no quick form.
func SkipUnlessFull(t testing.TB) {
	t.Helper()
	if !Full {
		t.Skip("it is slow; run it with -tags full")
	}
}

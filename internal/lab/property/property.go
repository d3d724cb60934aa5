// Package property runs a property test whose result depends only on the code. It is rapid.Check
// with a fixed seed; every test here uses it in place of that.
//
// To try other cases, pass -rapid.seed, as .ci/explore does. A case that fails is saved in the
// package's testdata/rapid. Commit it with the fix, and every later run tries it first.
package property

import (
	"flag"
	"testing"
	"testing/cryptotest"

	"pgregory.net/rapid"
)

// Check is rapid.Check. The seed also decides what crypto/rand returns, so the test cannot be parallel.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	seed := flag.Lookup("rapid.seed").Value.(flag.Getter)
	if seed.Get() == uint64(0) { // rapid would draw one
		seed.Set("1")
	}
	cryptotest.SetGlobalRandom(t, seed.Get().(uint64))
	rapid.Check(t, property)
}

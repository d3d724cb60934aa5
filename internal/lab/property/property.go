// Package property runs a property test that its seed can repeat exactly. It is rapid.Check
// with crypto/rand seeded too; every test here uses it in place of that.
//
// Each run draws a seed, unless -rapid.seed gives one. A case that fails is saved in the
// package's testdata/rapid. Commit it with the fix, and every later run tries it first.
package property

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"pgregory.net/rapid"
)

// Check is rapid.Check. The seed also decides what crypto/rand returns, so the test cannot be parallel.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	seed := flag.Lookup("rapid.seed").Value.(flag.Getter)
	if seed.Get() == uint64(0) {
		seed.Set(fmt.Sprint(rand.Uint64()>>1 | 1))
	}
	t.Logf("-rapid.seed=%v", seed)
	cryptotest.SetGlobalRandom(t, seed.Get().(uint64))
	rapid.Check(t, property)
}

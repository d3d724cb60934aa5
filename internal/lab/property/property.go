// Package property runs a property test that its seed can repeat exactly. It is rapid.Check
// with crypto/rand seeded too; every test here uses it in place of that.
//
// The seed is a hash of the tested package's source, unless -rapid.seed gives one. So one commit has one set of
// cases, and each change to a package brings new ones. .ci/explore draws other seeds. A case that fails is
// saved in the package's testdata/rapid. Commit it with the fix, and every later run tries it first.
package property

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/cryptotest"

	"pgregory.net/rapid"
)

// Check is rapid.Check. The seed also decides what crypto/rand returns, so the test cannot be parallel.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	seed := flag.Lookup("rapid.seed").Value.(flag.Getter)
	if seed.Get() == uint64(0) {
		seed.Set(fmt.Sprint(sourceSeed(t, ".")))
	}
	t.Logf("-rapid.seed=%v", seed)
	cryptotest.SetGlobalRandom(t, seed.Get().(uint64))
	rapid.Check(t, property)
}

// sourceSeed hashes the Go files in a folder. The result is never 0, which rapid takes for no seed.
func sourceSeed(t *testing.T, folder string) uint64 {
	t.Helper()
	files, err := filepath.Glob(filepath.Join(folder, "*.go"))
	if err != nil || len(files) == 0 {
		t.Fatal("no Go files to derive a seed from: run the test in its package's folder, or give -rapid.seed")
	}

	hash := sha256.New()
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		hash.Write(source)
	}
	return binary.BigEndian.Uint64(hash.Sum(nil))>>1 | 1
}

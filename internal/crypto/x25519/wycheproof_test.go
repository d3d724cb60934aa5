package x25519

import (
	"testing"

	"github.com/harborline/deaddrop/internal/crypto/wycheprooftest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// Each vector runs in each lane of each path, through the ladder and through the
// table. The other lanes hold other values, so a mix-up between lanes shows.
func TestWycheproof(t *testing.T) {
	effort.SkipUnlessFull(t)
	vectors := wycheprooftest.Load(t, "x25519")
	for name, via := range paths() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			width := [...]int{portable: 1, avx2: lanes, avx512: lanes, ifma: lanes}[via]
			tables := 0
			for _, v := range vectors {
				point := [32]byte(v.Public)
				scalar := [32]byte(v.Private)
				inEachLane := func(method string, input [32]byte, multiply func(batch [][32]byte)) {
					for lane := range width {
						batch := random(width)
						batch[lane] = input
						multiply(batch)
						if batch[lane] != [32]byte(v.Shared) {
							t.Fatalf("vector %d, %s, lane %d: got %x, want %x", v.ID, method, lane, batch[lane], v.Shared)
						}
					}
				}
				inEachLane("ladder", point, func(batch [][32]byte) { mul(batch, batch, &scalar, via) })

				// A point on the twist has no table.
				table, err := newTable(&point, via)
				if (err == nil) != onCurve(point) {
					t.Fatalf("vector %d: making its table: %v", v.ID, err)
				}
				if err == nil {
					inEachLane("table", scalar, func(batch [][32]byte) { table.Mul(batch, batch) })
					tables++
				}
			}
			t.Logf("%d vectors, %d of them with a table", len(vectors), tables)
		})
	}
}

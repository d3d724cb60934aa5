package mix

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
)

func TestADigesterNamesItsInputWhateverItSawBefore(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var d Digester
		inputs := rapid.SliceOfN(rapid.ByteRange(0, 1), 0, 4) // so that many are prefixes of each other
		for range 10 {
			d.Advance(inputs.Draw(t, "prefix"))
			if input := inputs.Draw(t, "input"); d.SourceOf(input, 1) != SourceOf(input, 1) {
				t.Fatalf("the digest of %x is wrong", input)
			}
		}
	})
}

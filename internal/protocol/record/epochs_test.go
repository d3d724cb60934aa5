package record_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// A ticket has only its epoch's low byte. And a burst of revocations must not push out the epoch that most tickets have.
func TestListedEpochsHaveDifferentLowBytesAndRisingNumbers(t *testing.T) {
	n, _ := nt.Found()
	property.Check(t, func(t *rapid.T) {
		var epochs record.Epochs
		open := uint64(1)
		for _, gap := range rapid.SliceOfN(rapid.SampledFrom([]uint64{0, 0, 0, 1, 255, 256}), 1, 60).Draw(t, "gaps") {
			before := epochs
			open += gap
			epochs = epochs.Next(n.Schedule, open, mix.Digest{}, nil, true)

			lowBytes := map[uint8]bool{}
			for _, e := range epochs.List {
				lowBytes[uint8(e.Number)] = true
				if (e.ReplacedIn == 0) != (e == epochs.Newest()) {
					t.Fatalf("%+v is wrongly marked", e)
				}
			}
			if epochs.Newest().Number <= before.Newest().Number || len(lowBytes) != len(epochs.List) || len(lowBytes) > record.MaxEpochs {
				t.Fatalf("%+v follows %+v", epochs, before)
			}
		}
	})

	epochs := record.Epochs{}.Next(n.Schedule, 1, mix.Digest{1}, nil, false)
	for range 3 * record.MaxEpochs {
		epochs = epochs.Next(n.Schedule, 100, mix.Digest{}, nil, true)
	}
	if !slices.ContainsFunc(epochs.List, func(e record.Epoch) bool { return e.Secret == mix.Digest{1} }) {
		t.Error("the epoch from before the burst is gone")
	}
}

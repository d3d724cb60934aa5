package gateway

import (
	"encoding/binary"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestAFullCacheOfOutcomesTakesNewOnesAndDoesNotGrow(t *testing.T) {
	var found foundOutcomes
	for k := range uint32(3 * maxFound) {
		var id onion.ID
		binary.BigEndian.PutUint32(id[:], k)
		if _, ok := found.get(1, 0, id); ok {
			t.Fatalf("onion %d has an outcome that was never added", k)
		}

		want := wire.Outcome{Round: 1, Status: wire.Replied}
		copy(want.Reply[:], id[:])
		found.add(0, id, want)
		found.add(0, id, want)
		if got, _ := found.get(1, 0, id); got != want {
			t.Fatalf("onion %d has no outcome, or another's", k)
		}
		if _, ok := found.get(1, 1, id); ok {
			t.Fatalf("onion %d has an outcome in another shard", k)
		}
	}
	if len(found.byClaim) != maxFound {
		t.Errorf("the cache holds %d outcomes, want %d", len(found.byClaim), maxFound)
	}
}

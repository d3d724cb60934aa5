package relay

import (
	"encoding/binary"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
)

// Each shard needs two calls here, and every ID has copies.
func TestLookupsAskForEachIDOnceAndAnswerForEveryCopy(t *testing.T) {
	const shards, distinct = 2, 3 * intake.MaxLookup
	ids := make([]onion.ID, 3*distinct)
	for k := range ids {
		binary.BigEndian.PutUint32(ids[k][:], uint32(k/2%distinct))
	}

	asked := 0
	answered := map[int]bool{}
	for _, l := range divide(ids, record.ShardKey{}, shards) {
		if len(l.ids) > intake.MaxLookup*intake.IDSize {
			t.Fatalf("a lookup has %d bytes", len(l.ids))
		}
		asked += len(l.ids) / intake.IDSize
		for k, index := range l.indexes {
			if answered[index] || onion.ID(l.ids[int(l.places[k])*intake.IDSize:]) != ids[index] {
				t.Fatalf("onion %d would get a second reply, or another's", index)
			}
			answered[index] = true
		}
	}
	if asked != distinct || len(answered) != len(ids) {
		t.Errorf("%d IDs were asked for, and %d onions answered; want %d and %d", asked, len(answered), distinct, len(ids))
	}
}

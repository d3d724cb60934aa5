package gateway

import (
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// maxFound is the most outcomes that are cached for one round. They take about a megabyte.
const maxFound = 1 << 12

// A foundOutcomes caches what the lookups for one round's Claims over TLS have found. On a gateway that is
// short of processor time, a Claim for an old round waits periods for its lookup, and its connection may not
// last that long. Without the cache, every further Claim would begin the same wait, until the round expired.
//
// An onion's outcome never changes once its round has ended. The cache holds nothing about who asked.
// The zero value is empty, and it is safe for concurrent use.
type foundOutcomes struct {
	mu   sync.Mutex
	byID map[onion.ID]wire.Outcome
}

// add evicts an arbitrary entry from a full cache, so that invented Claims cannot close it for good.
func (f *foundOutcomes) add(id onion.ID, outcome wire.Outcome) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byID == nil {
		f.byID = map[onion.ID]wire.Outcome{}
	}

	if _, ok := f.byID[id]; !ok && len(f.byID) == maxFound {
		for evicted := range f.byID {
			delete(f.byID, evicted)
			break
		}
	}
	f.byID[id] = outcome
}

func (f *foundOutcomes) get(id onion.ID) (wire.Outcome, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	outcome, ok := f.byID[id]
	return outcome, ok
}

package gateway

import (
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// maxFound is the most outcomes that are cached, of all rounds together. They take about 10 MB.
const maxFound = 1 << 15

// A foundOutcomes caches what the lookups for claims over TLS have found. On a gateway that is
// short of processor time, a claim for an old round waits periods for its lookup, and its connection may not
// last that long. Without the cache, every further claim would begin the same wait, until the round expired.
//
// An onion's outcome never changes once its round has ended. The cache holds nothing about who asked.
// The zero value is empty, and it is safe for concurrent use.
type foundOutcomes struct {
	mu      sync.Mutex
	byClaim map[foundKey]foundOutcome
}

type foundOutcome struct {
	wire.Outcome
	retrying bool // it lacks its proof, and the latest claim was left to another lookup
}

// A foundKey has the shard, or a claim that named another could leave a false "not included" for a known ID.
type foundKey struct {
	round uint64
	shard uint16
	id    onion.ID
}

// add evicts an arbitrary entry from a full cache, so that invented claims cannot close it for good.
func (f *foundOutcomes) add(shard uint16, id onion.ID, outcome wire.Outcome) {
	if outcome.Status == wire.Expired {
		return // a table that is lost may yet be found
	}
	claim := foundKey{outcome.Round, shard, id}

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byClaim == nil {
		f.byClaim = map[foundKey]foundOutcome{}
	}

	cached, known := f.byClaim[claim]
	if known && lacksProof(outcome.Status, outcome.Proof) {
		outcome = cached.Outcome
	}
	if !known && len(f.byClaim) == maxFound {
		for evicted := range f.byClaim {
			delete(f.byClaim, evicted)
			break
		}
	}
	f.byClaim[claim] = foundOutcome{Outcome: outcome}
}

func (f *foundOutcomes) get(round uint64, shard uint16, id onion.ID) (wire.Outcome, bool) {
	claim := foundKey{round, shard, id}
	f.mu.Lock()
	defer f.mu.Unlock()
	cached, ok := f.byClaim[claim]
	return cached.Outcome, ok
}

// retry reports whether a claim should wait for another try to prove a cached denial. It should not
// if the previous claim's try has yet to end, since its connection may not last that long either.
func (f *foundOutcomes) retry(round uint64, shard uint16, id onion.ID) bool {
	claim := foundKey{round, shard, id}
	f.mu.Lock()
	defer f.mu.Unlock()
	cached, ok := f.byClaim[claim]
	if !ok {
		return true
	}

	cached.retrying = !cached.retrying // that try may have been dropped, so the next claim gets its own
	f.byClaim[claim] = cached
	return cached.retrying
}

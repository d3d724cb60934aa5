package netconf

import (
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"sync"
)

// ToldRevocations is what a client's lines have been told about position 1's revoked keys. CheckStillValid enforces
// it, so it holds for all of the client's connections. It is not stored, since what a client accepts would then
// link its runs. It is safe for concurrent use.
type ToldRevocations struct {
	mu        sync.Mutex
	followers int
	heard     bool // a statement has come since there was last no follower

	list      RevokedKeys
	listEpoch uint64

	// These are from the newest statement.
	epoch    uint64
	hash     [sha256.Size]byte
	complete bool // its list has come
}

// Follow says that a line is running, and will bring statements and their lists, until it calls stop.
func (t *ToldRevocations) Follow() (stop func()) {
	add := func(n int) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.followers += n
		t.heard = t.heard && t.followers > 0
	}
	add(1)
	return func() { add(-1) }
}

// Expect takes the epoch and the hash of the list from a verified statement.
func (t *ToldRevocations) Expect(epoch uint64, hash [sha256.Size]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if epoch < t.epoch {
		return
	}
	if hash != t.hash {
		t.complete = hash == RevokedKeys(nil).Hash()
	}
	t.epoch = epoch
	t.hash = hash
	t.heard = true
}

// Take adopts a list that a verified statement of the given epoch named. Position 1 may sign several for one
// epoch, and a stolen gateway could replay an earlier one. So only a later epoch's list removes an entry.
func (t *ToldRevocations) Take(epoch uint64, list RevokedKeys) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.complete = t.complete || list.Hash() == t.hash
	switch {
	case epoch > t.listEpoch:
		t.list = list
		t.listEpoch = epoch
	case epoch == t.listEpoch:
		t.list = slices.Concat(list, t.list.Without(list))
	}
}

// Awaited reports whether a running line has yet to bring the list. Until then, any certificate may be a revoked one.
func (t *ToldRevocations) Awaited() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.followers > 0 && !(t.heard && t.complete)
}

// Followed reports whether any line is running.
func (t *ToldRevocations) Followed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.followers > 0
}

func (t *ToldRevocations) revokes(chain []*x509.Certificate) bool {
	t.mu.Lock()
	list := t.list
	t.mu.Unlock()
	return len(list) > 0 && list.Revokes(chain)
}

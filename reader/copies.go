package reader

import (
	"sync"

	"github.com/harborline/deaddrop/internal/device/vault"
)

// vaultCopies keeps the vault's state in two records, so that a kill during a write leaves one whole. A state
// counts as stored only once both have it, so either may be loaded.
type vaultCopies struct {
	copies [2]*record

	saving turn // held across both writes
	next   int  // the copy to write first, since the other is whole

	mu      sync.Mutex
	held    *vault.State // never changed, only replaced
	stored  vault.Version
	damaged bool
}

// load takes a whole copy, or one that it can mend. Otherwise it holds an unused vault. If the caller
// knows that both copies were once written, that counts as damage even if nothing is left of them.
func (v *vaultCopies) load(written bool) {
	var versions [2]vault.Version
	for i, c := range v.copies {
		if s := decodeCopy(c.data); s != nil {
			v.held = s
			v.next = 1 - i
			versions[i] = s.Version()
		}
	}
	if versions[0] == versions[1] {
		v.stored = versions[0]
	}

	first, second := v.copies[0].data, v.copies[1].data
	if v.held == nil && len(first)+len(second) > 0 {
		v.held = mend(first, second)
	}
	if v.held == nil {
		v.held = vault.Unused()
		v.damaged = written || len(second) > 0 || len(first) >= copySize // anything less is a first write that was cut short
	}
}

// isDamaged reports whether the storage has a vault that could not be loaded, and that no new one has replaced.
func (v *vaultCopies) isDamaged() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.damaged
}

func (v *vaultCopies) state() (held *vault.State, stored vault.Version) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.held, v.stored
}

// replace holds a state that was made from the given one, unless another has replaced that.
func (v *vaultCopies) replace(old vault.Version, s *vault.State) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.held.Version() != old {
		return false
	}
	v.held = s
	v.damaged = false
	return true
}

// save writes the held state whether or not it has changed, or the files' dates would show that.
// It leaves damaged copies as they are, since the fault may pass, or a person may be able to mend them.
func (v *vaultCopies) save() error {
	if v.copies[0].storage == nil || v.isDamaged() {
		return nil
	}
	defer v.saving.take()()

	held, _ := v.state()
	data := encodeCopy(held)
	for range v.copies {
		if err := v.copies[v.next].Save(data); err != nil {
			return err
		}
		v.next = 1 - v.next
	}

	v.mu.Lock()
	defer v.mu.Unlock()
	v.stored = held.Version()
	return nil
}

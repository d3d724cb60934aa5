package reader

import (
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/harborline/deaddrop/internal/device/vault"
)

// vaultCopies keeps the vault's state in two records, so that a kill during a write leaves one whole. A state
// counts as stored only once both have it, so either may be loaded.
type vaultCopies struct {
	copies [2]*record

	saving turn // held across both writes
	next   int  // the copy to write first, since the other is whole

	mu     sync.Mutex
	held   *vault.State // never changed, only replaced
	stored vault.Version
}

// load takes a whole copy, or else makes an unused vault.
func (v *vaultCopies) load() {
	var versions [2]vault.Version
	for i, c := range v.copies {
		if len(c.data) == vault.Size+crc32.Size && binary.BigEndian.Uint32(c.data[vault.Size:]) == crc32.ChecksumIEEE(c.data[:vault.Size]) {
			v.held = (*vault.State)(c.data)
			v.next = 1 - i
			versions[i] = v.held.Version()
		}
	}

	if v.held == nil {
		v.held = vault.Unused()
	} else if versions[0] == versions[1] {
		v.stored = versions[0]
	}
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
	return true
}

// save writes the held state whether or not it has changed, or the files' dates would show that.
func (v *vaultCopies) save() error {
	if v.copies[0].storage == nil {
		return nil
	}
	defer v.saving.take()()

	held, _ := v.state()
	data := binary.BigEndian.AppendUint32(held[:], crc32.ChecksumIEEE(held[:]))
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

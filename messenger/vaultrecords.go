package messenger

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"strings"
	"sync"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/device/vault"
)

const (
	// vaultMargin is kept from the conversations, so that a full vault can still count a knock and remove one of them.
	vaultMargin = 2 << 10
	// vaultSpare is kept from the user, so that what has been begun can finish, and its answers fit.
	vaultSpare = 24 << 10

	vaultRecordHead = 1 + 4 // the lengths of the name and the data
)

// vaultRecords is a records.Store in memory, which never holds more than a vault.State does. It compresses
// each record, which removes the padding, and drops those that exist only to hide a disk's writes.
type vaultRecords struct {
	mu     sync.Mutex
	packed map[string][]byte
	packer *flate.Writer
}

// parseVaultRecords reverses encode. Zeros may follow.
func parseVaultRecords(data []byte) (*vaultRecords, error) {
	r := &vaultRecords{packed: map[string][]byte{}}
	r.packer, _ = flate.NewWriter(nil, flate.DefaultCompression) // the level is valid
	for len(data) >= vaultRecordHead && data[0] > 0 {
		name := int(data[0])
		size := int(binary.BigEndian.Uint32(data[1:]))
		data = data[vaultRecordHead:]
		if size < 0 || size > len(data)-name {
			return nil, ErrDamaged
		}
		r.packed[string(data[:name])] = bytes.Clone(data[name:][:size])
		data = data[name+size:]
	}
	return r, nil
}

func (r *vaultRecords) encode() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	data := make([]byte, 0, vault.Capacity)
	for name, packed := range r.packed {
		data = binary.BigEndian.AppendUint32(append(data, byte(len(name))), uint32(len(packed)))
		data = append(append(data, name...), packed...)
	}
	return data
}

func (r *vaultRecords) all() records.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	set := records.Set{}
	for name, packed := range r.packed {
		set[name] = unpackRecord(packed)
	}
	return set
}

// unpackRecord cannot fail, since the vault's seal vouches for the bytes.
func unpackRecord(packed []byte) []byte {
	data, _ := io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
	return data
}

// left is how many more bytes fit. The caller must hold r.mu.
func (r *vaultRecords) left() int {
	left := vault.Capacity
	for name, packed := range r.packed {
		left -= vaultRecordHead + len(name) + len(packed)
	}
	return left
}

// free is how much of that the user may take.
func (r *vaultRecords) free() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(0, r.left()-vaultSpare)
}

func (r *vaultRecords) PutPadded(name string, data []byte, _ int) error {
	if strings.HasPrefix(name, coverPrefix) || strings.HasPrefix(name, contact.SparePrefix) {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var packed bytes.Buffer
	r.packer.Reset(&packed)
	r.packer.Write(data) // a buffer cannot fail
	r.packer.Close()

	room := r.left() - vaultRecordHead - len(name)
	if name != settingsRecord && name != readKeyRecord && !strings.HasPrefix(name, linePrefix) {
		room -= vaultMargin
	}
	if growth := packed.Len() - len(r.packed[name]); growth > max(room, 0) {
		return ErrVaultFull
	}
	clear(r.packed[name])
	r.packed[name] = packed.Bytes()
	return nil
}

func (r *vaultRecords) Get(name string) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.packed[name] == nil {
		return nil
	}
	return unpackRecord(r.packed[name])
}

func (r *vaultRecords) Delete(name string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.packed[name])
	delete(r.packed, name)
	return nil
}

func (r *vaultRecords) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, packed := range r.packed {
		clear(packed)
	}
	clear(r.packed)
}

// HalfFull is asked only before a file is taken, for which a vault has no room.
func (r *vaultRecords) HalfFull() bool { return true }

// Reserve has nothing to do, because vaultSpare and vaultMargin are set aside from the start.
func (r *vaultRecords) Reserve(string, int) error { return nil }

// Undo and UndoAll have nothing to do, because a write that fails has changed nothing.
func (r *vaultRecords) Undo(string) error { return nil }
func (r *vaultRecords) UndoAll() error    { return nil }

package vault

import (
	"crypto/rand"
	"encoding/binary"

	"golang.org/x/crypto/nacl/box"

	"github.com/harborline/deaddrop/internal/protocol/table"
)

// A Read is what a reader's last read of the table brought.
type Read struct {
	Served  [table.MaxBlocks]table.Desk // those whose blocks could be read, and then zeros
	Locator table.Locator               // the State's, or zero if no block could be read

	// The rest is zero unless the State's desk was served.
	Desk  table.Desk
	Issue uint64
	Salt  table.Salt
	Cell  table.Cell
}

// SealRead returns bytes of one length that only the vault can open. A cell that was stored in the clear would
// show when it is not that of the locator beside it, and so that a vault has changed the locator.
func (s *State) SealRead(r *Read) ([]byte, error) {
	plain, _ := binary.Append(nil, binary.BigEndian, r) // it has a fixed size
	return box.SealAnonymous(nil, plain, s.public(), rand.Reader)
}

// A ReadKey is the private key for reads. It is kept only inside the vault, so replacing it erases the stored read.
type ReadKey [32]byte

// NewReadKey draws one.
func NewReadKey() (k ReadKey) {
	rand.Read(k[:])
	return k
}

// DerivedReadKey is the key of a vault that 358ee502 stored, which holds none.
func (k *Key) DerivedReadKey() ReadKey { return k.derive("reads") }

// Open returns nil if the read is damaged, or was sealed to another key.
func (k ReadKey) Open(sealed []byte) *Read {
	plain, _ := box.OpenAnonymous(nil, sealed, new(publicKey(k)), (*[32]byte)(&k))
	r := new(Read)
	if _, err := binary.Decode(plain, binary.BigEndian, r); err != nil {
		return nil
	}
	return r
}

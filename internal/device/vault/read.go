package vault

import (
	"crypto/rand"
	"encoding/binary"

	"golang.org/x/crypto/nacl/box"

	"github.com/harborline/deaddrop/internal/protocol/table"
)

// A Read is what a reader's last read of the table brought.
type Read struct {
	Served [table.MaxBlocks]table.Desk // those whose blocks could be read, and then zeros

	// The rest is zero unless the State's desk was among them.
	Locator table.Locator
	Desk    table.Desk
	Issue   uint64
	Salt    table.Salt
	Cell    table.Cell
}

// SealRead returns bytes of one length that only the vault can open. A cell that was stored in the clear would
// show when it is not that of the locator beside it, and so that a vault has changed the locator.
func (s *State) SealRead(r *Read) ([]byte, error) {
	plain, _ := binary.Append(nil, binary.BigEndian, r) // it has a fixed size
	return box.SealAnonymous(nil, plain, s.public(), rand.Reader)
}

// OpenRead returns nil if the read is damaged, or was made before the vault.
func (k *Key) OpenRead(sealed []byte) *Read {
	private := k.derive("reads")
	plain, _ := box.OpenAnonymous(nil, sealed, new(publicKey(private)), &private)
	r := new(Read)
	if _, err := binary.Decode(plain, binary.BigEndian, r); err != nil {
		return nil
	}
	return r
}

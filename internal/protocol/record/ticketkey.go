package record

import (
	"encoding/binary"
	"fmt"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// A TicketKey is a key for sealing tickets, as one replica made it. It is secret, so it
// is never logged: gateways fetch it from the replicas.
type TicketKey struct {
	ID     ticket.KeyID
	Secret [32]byte
	Round  uint64 // the round that was open when it was made
	// Revoked is position 1's netconf.Network.RevocationLevel, as the replica knew it
	// then. Once the level is higher, the key may be in a thief's hands.
	Revoked int64
}

// MaxTicketKeys is the most keys in one answer. There are up to six, or more after revocations.
const MaxTicketKeys = 24

// TicketKeySize is the length of an encoded TicketKey.
const TicketKeySize = len(TicketKey{}.ID) + len(TicketKey{}.Secret) + 8 + 8

// EncodeTicketKeys writes each key's fields in order, with integers big-endian.
func EncodeTicketKeys(keys []TicketKey) []byte {
	b := make([]byte, 0, len(keys)*TicketKeySize)
	for _, k := range keys {
		b = append(b, k.ID[:]...)
		b = append(b, k.Secret[:]...)
		b = binary.BigEndian.AppendUint64(b, k.Round)
		b = binary.BigEndian.AppendUint64(b, uint64(k.Revoked))
	}
	return b
}

// DecodeTicketKeys reverses EncodeTicketKeys.
func DecodeTicketKeys(b []byte) ([]TicketKey, error) {
	if len(b)%TicketKeySize != 0 || len(b) > MaxTicketKeys*TicketKeySize {
		return nil, fmt.Errorf("%d bytes are not a list of ticket keys", len(b))
	}

	keys := make([]TicketKey, len(b)/TicketKeySize)
	for i := range keys {
		k := &keys[i]
		rest := b[i*TicketKeySize:]
		rest = rest[copy(k.ID[:], rest):]
		rest = rest[copy(k.Secret[:], rest):]
		k.Round = binary.BigEndian.Uint64(rest)
		k.Revoked = int64(binary.BigEndian.Uint64(rest[8:]))
	}
	return keys, nil
}

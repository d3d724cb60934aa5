package api

import (
	"encoding/binary"
	"errors"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A TicketKey is an epoch's secret, as a replica gives it to a gateway.
type TicketKey struct {
	// Statement.RevokedHash is that of the revocations which the replica enforces now.
	Statement  wire.Statement
	Secret     ticket.Secret
	ReplacedIn uint64 // as in record.Epoch
}

// TicketKeySize is the length of an encoded TicketKey.
var TicketKeySize = binary.Size(TicketKey{})

// EncodeTicketKeys writes each key's fields in order, with integers big-endian.
func EncodeTicketKeys(keys ...TicketKey) []byte {
	b, _ := binary.Append(make([]byte, 0, len(keys)*TicketKeySize), binary.BigEndian, keys) // the type has a fixed size
	return b
}

// DecodeTicketKeys reverses EncodeTicketKeys.
func DecodeTicketKeys(b []byte) ([]TicketKey, error) {
	if len(b)%TicketKeySize != 0 || len(b) > record.MaxEpochs*TicketKeySize {
		return nil, errors.New("the list of ticket keys is malformed")
	}
	keys := make([]TicketKey, len(b)/TicketKeySize)
	_, err := binary.Decode(b, binary.BigEndian, keys)
	return keys, err
}

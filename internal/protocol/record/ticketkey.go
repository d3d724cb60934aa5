package record

import "github.com/harborline/deaddrop/internal/protocol/ticket"

// A TicketKey is a key for sealing tickets, as one replica made it. It is secret, so it
// is never logged: gateways fetch it from the replicas.
type TicketKey struct {
	ID     ticket.KeyID
	Secret [32]byte
	Round  uint64 // the round that was open when it was made
	// Revoked is the time of the latest revocation in position 1 that the replica knew
	// of then. After a later one, the key may be in a thief's hands.
	Revoked int64
}

// MaxTicketKeys is the most keys in one answer. There are up to six, or more after revocations.
const MaxTicketKeys = 24

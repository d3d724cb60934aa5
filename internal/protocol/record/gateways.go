package record

import (
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// These are what gateways and replicas tell each other a few times a second. None of it
// is logged: it is either secret, or only a hint.

// Admissions is a gateway's count of its places. The replicas keep it in memory, and
// give it back when the gateway restarts.
type Admissions struct {
	Round    uint64 // the latest in which it admitted anyone
	Used     int    // uploads in that round
	Reserved int    // places that it keeps for returning clients
	// Commits has the latest rounds that committed, by which tickets and places lapse.
	// After a long stall, a gateway that restarts could not learn them from the ledger.
	Commits [netconf.Retention]uint64
}

// A TicketKey is a key for sealing tickets, as one replica made it.
type TicketKey struct {
	ID     ticket.KeyID
	Secret [32]byte
	Round  uint64 // the round that was open when it was made
	// Revoked is the time of the latest revocation in position 1 that the replica knew
	// of then. After a later one, the key may be in a thief's hands.
	Revoked int64
}

// GatewayNews is a replica's answer to a gateway.
type GatewayNews struct {
	Keys       []TicketKey
	Down       []int      // the gateways that have fallen silent
	Admissions Admissions // the last that this gateway reported
}

// MaxTicketKeys is the most keys in one answer. There are up to six, or more after revocations.
const MaxTicketKeys = 24

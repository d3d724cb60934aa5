package api

import (
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Load is served by position 1's replicas. Its body is one byte: the share of its clients that a gateway can carry, as in wire.Answer.
var Load = define[None]("/load", 1, 0, gateways)

// Up is served by the replicas of positions 2 and 3. It is answered once that position can take part in rounds.
var Up = define[None]("/up", 0, 0, Caller{netconf.Replica, First})

// Congested is the Load of a gateway that is under strain, but leaves nobody out. Clients are told wire.Answer.Congested.
const Congested = wire.Everybody - 1

// Mixed says how a round went, in which every position was up.
type Mixed struct {
	Round   uint64
	Uploads int
	Latency float64 // until the commit, as a part of the period, or 1 if there was none
}

// LoadPeriods is for how long a gateway's Load counts, and a replica's PollAnswer.Shed.
const LoadPeriods = 3

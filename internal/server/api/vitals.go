package api

import (
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Served by workers, in package worker: how a position finds out which of its workers are working.
var (
	// Check is a replica's ping. Its body is that replica's Bulletin, and its answer the worker's Vitals.
	Check = define[None]("/check", MaxBulletin, len(Vitals{}), replicas)
	// LinkTest lets a worker find out whether it can fetch pieces, and how fast. The answer is zeros, except that its first
	// byte is 1 if the caller is a suspected worker of the same position. It counts towards the limit on Filler.
	LinkTest = define[None]("/linktest", 0, LinkTestSize, Caller{netconf.Worker, Any})
	// RollCall is answered once the worker can take part in the round, and fails with rpc.ErrConflict if it never will.
	RollCall = define[uint64]("/rollcall/{round}", 0, 0, replicas)
	// Probed is the Speed that the worker's probe found for a round. A worker that does not answer is not rated.
	Probed = define[uint64]("/speed/{round}", 0, SpeedSize, replicas)
	// Working gives the position's roster to the other positions.
	Working = define[uint64]("/working/{round}", 0, 5*netconf.MaxNodes, Caller{netconf.Worker, Any})
)

// LinkTestSize is more than fits in one packet of any link.
const LinkTestSize = 10 << 10

// Vitals holds the latest result of each of a worker's tests of itself. Test p, for p from 1
// to 3, is of its link to the workers of position p.
type Vitals [Pinged + 1]byte

// The other places in Vitals.
const (
	LedgerTest = 0
	TimerTest  = onion.Positions + 1
	// Awaited is Passing while a call for one of this worker's pieces is open, which anybody on its link can see too.
	// It is never Failing, and decides only for how long the workers are pinged.
	Awaited = TimerTest + 1
	// Pinged is Passing if another worker has just pinged this one, and so depends on it. It is never Failing.
	Pinged = Awaited + 1
)

// The results in Vitals.
const (
	Undecided byte = iota
	Passing
	Failing
	Overdue // the test has yet to fail, but an answer is late
)

// A Bulletin is what a replica has found out about its position's workers. It has one byte for each index
// of a worker, and a higher byte is worse news. Those between NoNews and CannotMix give a round trip.
type Bulletin []byte

// MaxBulletin keeps pings short. There is no news of a worker with a higher index, so its peers ping it themselves.
const MaxBulletin = 2048

// The special bytes in a Bulletin.
const (
	NoNews byte = 0
	// CannotMix is for a worker that is very slow, or whose only fault is its link to another position. That position
	// could be the cause, and must have no say in where uploads go. So the worker still stores uploads.
	CannotMix byte = 254
	// CannotWork is for a worker that is silent, or has any other fault.
	CannotWork byte = 255
)

const roundTripUnit = 10 * time.Millisecond

// RoundTripNews is the byte in a Bulletin for a worker that is working.
func RoundTripNews(d time.Duration) byte {
	return byte(min(1+int(d/roundTripUnit), int(CannotMix)-1))
}

// On returns the news of one worker.
func (b Bulletin) On(worker netconf.ID) byte {
	if worker.Index >= len(b) {
		return NoNews
	}
	return b[worker.Index]
}

// FindingOf turns any byte of a Bulletin but NoNews into a finding for the failure detector.
func FindingOf(news byte) rpc.Finding {
	if news >= CannotMix {
		return rpc.Finding{Suspected: true}
	}
	return rpc.Finding{RoundTrip: time.Duration(news-1) * roundTripUnit}
}

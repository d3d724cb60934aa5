package api

import (
	"encoding/binary"
	"time"

	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Sent is served by position 1's replicas, and its body is a SentReport. Operators cannot ask a gateway
// for a report, so they see this one at the replicas. Nothing else depends on it.
var Sent = define[uint64]("/sent/{round}", 4+maxRelease, 0, gateways)

const maxRelease = 64

// A SentReport is what a gateway says once it has sent its clients a round's outcomes.
type SentReport struct {
	After   time.Duration // from the deadline until the last first copy left, which its link shows too
	Release string        // of the gateway's program
}

// Bytes encodes the time in milliseconds, and then the release.
func (s SentReport) Bytes() []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(max(s.After, 0).Milliseconds()))
	return append(b, s.Release[:min(len(s.Release), maxRelease)]...)
}

// ParseSentReport decodes what Bytes wrote.
func ParseSentReport(b []byte) (SentReport, error) {
	if len(b) < 4 {
		return SentReport{}, rpc.ErrBadRequest
	}
	return SentReport{time.Duration(binary.BigEndian.Uint32(b)) * time.Millisecond, string(b[4:])}, nil
}

package relay

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
)

// An intake log's head answers each batch with the length that both workers have synced. The
// relay remembers the greatest length of each log, and reports it to the replicas. If both of their disks are
// then rolled back, this is the only evidence that the log was longer (replica/rollback.go).

// acceptedLengths is safe for concurrent use.
type acceptedLengths struct {
	mu     sync.Mutex
	rounds [2]roundLengths // by round modulo 2
}

type roundLengths struct {
	round   uint64
	lengths []int // in onions, by log
}

// note records the length in the head's answer to an /append.
func (a *acceptedLengths) note(round uint64, log int, answer []byte) {
	if len(answer) != 4 {
		return
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	known := &a.rounds[round%2]
	if round < known.round {
		return
	}
	if round > known.round {
		*known = roundLengths{round: round}
	}
	for len(known.lengths) <= log {
		known.lengths = append(known.lengths, 0)
	}
	known.lengths[log] = max(known.lengths[log], int(binary.BigEndian.Uint32(answer)))
}

// encode returns nil if nothing was accepted for the round.
func (a *acceptedLengths) encode(round uint64) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.rounds[round%2]
	if known.round != round {
		return nil
	}
	b, _ := json.Marshal(known.lengths) // a list of numbers always encodes
	return b
}

// ReportAccepted tells the replicas how long each of a round's intake logs has been seen to
// be. It does so at the deadline, and again when no more batches can be accepted. No round
// waits for a report, so one that fails is not repeated.
func (r *Relay) ReportAccepted(ctx context.Context, round uint64) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, at := range []time.Time{r.net.Deadline(round), r.net.LastFreeze(round)} {
		if r.SleepUntil(ctx, at) != nil {
			return
		}
		body := r.accepted.encode(round)
		if body == nil {
			continue
		}

		report := api.Accepted.Call(round, body)
		calls.Go(func() { r.client.BroadcastAll(ctx, report.Each(r.net.All(1, netconf.Replica))) })
	}
}

// ReportLeftOut tells the replicas that a round committed without some uploads which this
// gateway admitted in time. Operators see the count, and nothing depends on it.
func (r *Relay) ReportLeftOut(ctx context.Context, round uint64, uploads int) {
	report := api.LeftOut.Call(round, binary.BigEndian.AppendUint32(nil, uint32(uploads)))
	r.client.BroadcastAll(ctx, report.Each(r.net.All(1, netconf.Replica)))
}

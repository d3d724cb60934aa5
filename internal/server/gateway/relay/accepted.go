package relay

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
)

// An intake log's head answers each batch with the length that both workers have synced. The
// relay remembers the greatest length of each log, and reports it to the replicas. If both workers
// restart, the reports are the only evidence of how long the log must be (replica/rollback.go).
//
// So a report is a promise: this gateway has told no client "accepted" about an onion beyond these
// lengths, and never will. A process that may have had a predecessor in the round sends none.

// reportCheckInterval is how often a report that is due looks whether its round's batches have ended.
const reportCheckInterval = 50 * time.Millisecond

var errReported = errors.New("the batch was confirmed after the round's lengths were reported")

// acceptedLengths is safe for concurrent use.
type acceptedLengths struct {
	mu     sync.Mutex
	rounds [2]roundLengths // by round modulo 2
}

type roundLengths struct {
	round    uint64
	lengths  []int // in onions, by log
	pending  int   // calls of Submit that have not returned
	reported bool
}

// update calls f with a round's state, unless a later round has replaced that.
func (a *acceptedLengths) update(round uint64, f func(*roundLengths)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := &a.rounds[round%2]
	if round > known.round {
		*known = roundLengths{round: round, lengths: []int{}}
	}
	if round == known.round {
		f(known)
	}
}

// note records the length in the head's answer to an /append. After an error, the batch's clients
// must not be told that it was accepted.
func (a *acceptedLengths) note(round uint64, log int, answer []byte) error {
	if len(answer) != 4 {
		return errors.New("an intake log's answer is not a length")
	}

	err := errReported
	a.update(round, func(known *roundLengths) {
		if known.reported {
			return
		}
		for len(known.lengths) <= log {
			known.lengths = append(known.lengths, 0)
		}
		known.lengths[log] = max(known.lengths[log], int(binary.BigEndian.Uint32(answer)))
		err = nil
	})
	return err
}

// finish makes a round's lengths final, and returns its report. Unless it is forced to, it returns
// nil while a batch may still be confirmed.
func (a *acceptedLengths) finish(round uint64, force bool) (report []byte) {
	a.update(round, func(known *roundLengths) {
		if force || known.pending == 0 {
			known.reported = true
			report, _ = json.Marshal(known.lengths) // a list of numbers always encodes
		}
	})
	return report
}

// ReportAccepted tells the replicas how long each of a round's intake logs has been seen to be, once no
// more batches can be accepted. Few rounds need the reports, so one that fails is not repeated.
func (r *Relay) ReportAccepted(ctx context.Context, round uint64) {
	if r.SleepUntil(ctx, r.net.LastFreeze(round)) != nil {
		return
	}
	if started := r.Now().Add(-time.Since(r.started)); started.After(r.net.Opens(round)) {
		return // it cannot know what was accepted before then
	}

	for {
		if body := r.accepted.finish(round, !r.Now().Before(r.net.SubmitEnds(round))); body != nil {
			r.client.BroadcastAll(ctx, api.Accepted.Call(round, body).Each(r.net.All(1, netconf.Replica)))
			return
		}
		if !sleep.For(ctx, reportCheckInterval) {
			return
		}
	}
}

// ReportLeftOut tells the replicas that a round committed without some uploads which this
// gateway admitted in time. Operators see the count, and nothing depends on it.
func (r *Relay) ReportLeftOut(ctx context.Context, round uint64, uploads int) {
	report := api.LeftOut.Call(round, binary.BigEndian.AppendUint32(nil, uint32(uploads)))
	r.client.BroadcastAll(ctx, report.Each(r.net.All(1, netconf.Replica)))
}

package relay

import (
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/server/rpc"
)

// The budget for backups (rpc.RepeatBudget) is meant for logs that are late because of a queue, and those go on confirming
// batches. A log that confirms none has probably hung, and its batches get in only through their backups, however slow
// those are. So they are exempt, unless this machine's own link is congested, which can silence a log too. They then
// stay exempt only while another log confirms them, and no first log has lately been late, as all are behind a full link.

// A shard's first log counts as hung once it has confirmed nothing for one in hungOneIn parts of the period.
const hungOneIn = 8

// silences holds a silence for each shard whose first log has been sent a batch since it last confirmed one.
// The zero value is ready, and safe for concurrent use.
type silences struct{ shards sync.Map }

type silence struct {
	round uint64
	since time.Time
	// outrun is when another log last confirmed a batch, in half of the time that makes a log hung.
	outrun time.Time
}

func (s *silences) asked(round uint64, shard int) {
	if known, ok := s.shards.Load(shard); !ok || known.(silence).round < round {
		s.shards.Store(shard, silence{round: round, since: time.Now()})
	}
}

func (s *silences) confirmed(shard int, by rpc.Answer, period time.Duration) {
	if by.Index == 0 {
		s.shards.Delete(shard)
	} else if known, ok := s.shards.Load(shard); ok && by.Took < period/hungOneIn/2 {
		s.shards.CompareAndSwap(shard, known, silence{known.(silence).round, known.(silence).since, time.Now()})
	}
}

// SetLinkCongested tells the relay the state of this machine's link.
func (r *Relay) SetLinkCongested(congested bool) { r.linkCongested.Store(congested) }

func (r *Relay) firstLogHangs(shard int) bool {
	known, ok := r.silences.shards.Load(shard)
	s, _ := known.(silence)
	limit := r.net.Period / hungOneIn
	hasRoom := !r.linkCongested.Load() || (time.Since(s.outrun) < 2*limit && !r.LogsAreLate())
	return ok && time.Since(s.since) > limit && hasRoom
}

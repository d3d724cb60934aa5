package rpc

import (
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A Cost is what a backup needs in order to make an answer that it does not have. The zero Cost is that of one which has it.
type Cost struct {
	Bytes int // that it must fetch
	Time  time.Duration
}

// CostOfShard is the Cost of any of a position's pieces in a full round. A backup worker fetches a shard's worth of
// onions, works on them and sends the result. It shares its link and its cores with its own piece meanwhile.
// measured is as for netconf.Network.WorkOnShard.
func CostOfShard(n *netconf.Network, round uint64, position int, measured time.Duration) Cost {
	return Cost{Bytes: n.At(round).FullShard(position) * onion.SizeAt(position), Time: 4 * n.WorkOnShard(round, position, measured)}
}

// progress is how much of one call's answer has arrived. It is safe for concurrent use.
type progress struct {
	mu          sync.Mutex
	began       time.Time // when the first part arrived
	first       int       // that part's length
	got, length int
}

// follow returns the call with an Arriving that also updates p.
func (p *progress) follow(call Call) Call {
	arriving := call.Arriving
	call.Arriving = func(prefix []byte) {
		p.note(prefix)
		if arriving != nil {
			arriving(prefix)
		}
	}
	return call
}

func (p *progress) note(prefix []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.began.IsZero() {
		p.began = time.Now()
		p.first = len(prefix)
	}
	p.got = len(prefix)
	p.length = cap(prefix)
}

// endsWithin reports whether the rest of the answer will take at most d, at its rate so far.
// Until a second part has come, it assumes that one is just about to.
func (p *progress) endsWithin(d time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	timed := max(p.got-p.first, p.first)
	return timed > 0 && time.Since(p.began).Seconds()*float64(p.length-p.got) < d.Seconds()*float64(timed)
}

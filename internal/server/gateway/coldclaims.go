package gateway

import (
	"context"
	"maps"
	"sync"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
)

// A day has thousands of cold rounds (record.Commits.IsCold). For each, a gateway keeps only where its replies are
// stored, which is 16 bytes a shard. Their claims share one queue and one set of limits, apart from those of the
// other rounds (claims.go). A claim that exceeds a limit, or whose lookup fails, is dropped, and its client asks again.

const (
	// coldClaimsPerSecond bounds the workers' reads that miss the page cache. Each claim needs about four.
	coldClaimsPerSecond = 1000
	// coldBatch is how many claims of one class are taken before the next class has its turn.
	coldBatch = 32

	// maxColdCalls limits the calls in progress. One pair of workers may have only coldBatch of them, so that
	// claims for workers that are down leave room for the others. The same goes for the replicas.
	maxColdCalls = 512
	// coldCallPeriods is how long a call may take. That is enough for a gateway that is short of processor time.
	coldCallPeriods = 4
)

// toReplicas stands for the replicas, where calls are counted by the pair of workers that they go to.
var toReplicas = [2]int{-1, -1}

// coldRounds is safe for concurrent use.
type coldRounds struct {
	claims *claimQueue
	held   heldClaims

	mu      sync.Mutex
	endings map[uint64]relay.Ending // of rounds that committed
	calls   map[[2]int]int          // how many are in progress to each pair of workers
	total   int                     // the sum of calls
}

func newColdRounds() *coldRounds {
	return &coldRounds{claims: newClaimQueue(), endings: map[uint64]relay.Ending{}, calls: map[[2]int]int{}}
}

func (c *coldRounds) ending(round uint64) (relay.Ending, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	end, known := c.endings[round]
	return end, known
}

func (c *coldRounds) remember(end relay.Ending) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endings[end.Round] = end
}

// keepOnly forgets the rounds whose commit records the ledger has deleted.
func (c *coldRounds) keepOnly(list record.Commits) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.endings, func(round uint64, _ relay.Ending) bool { return list.Covers(round) && !list.Has(round) })
}

// beginCall reports whether there is room for another call. If so, endCall must follow.
func (c *coldRounds) beginCall(to [2]int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.total == maxColdCalls || c.calls[to] == coldBatch {
		return false
	}
	c.total++
	c.calls[to]++
	return true
}

func (c *coldRounds) endCall(to [2]int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.total--
	c.calls[to]--
	if c.calls[to] == 0 {
		delete(c.calls, to)
	}
}

// answerColdClaims takes the classes in turn, and each one's claims in order, until the gateway stops.
func (g *Gateway) answerColdClaims() {
	pace := rate.NewLimiter(coldClaimsPerSecond, coldBatch*int(classes))
	for g.ctx.Err() == nil {
		taken := 0
		for c := range classes {
			batch := g.cold.claims.takeOldest(c, coldBatch)
			taken += len(batch)
			pace.WaitN(g.ctx, len(batch))

			byRound := map[uint64][]row{}
			for _, claim := range batch {
				byRound[claim.round] = append(byRound[claim.round], claim.row)
			}
			for round, rows := range byRound {
				g.answerColdRound(round, c, rows)
			}
		}
		if taken > 0 {
			continue
		}
		select {
		case <-g.cold.claims.wake:
		case <-g.ctx.Done():
		}
	}
}

// answerColdRound starts to answer some claims. It asks the replicas only for a proof, or about a round that
// ended before this gateway started, and then remembers their answer.
func (g *Gateway) answerColdRound(round uint64, c class, rows []row) {
	denial := denialOf(g.committed.Load(), round)
	if end, known := g.cold.ending(round); known && denial == 0 {
		g.lookUpCold(end, c, rows)
		return
	}

	g.startColdCall(toReplicas, func(ctx context.Context) {
		if denial != 0 {
			g.deliver(ctx, g.Relay.Denial(ctx, round, denial), parcelOfClaims(0, c, rows), nil, nil)
			return
		}
		end, err := g.Relay.End(ctx, round)
		if err != nil {
			return
		}
		if end.Status == wire.Replied {
			g.cold.remember(end)
		}
		g.lookUpCold(end, c, rows)
	})
}

func (g *Gateway) lookUpCold(end relay.Ending, c class, rows []row) {
	for shard, rows := range byShard(end, rows) {
		if len(rows) > 0 {
			g.startColdCall(end.StoredBy(shard), func(ctx context.Context) { g.deliver(ctx, end, parcelOfClaims(shard, c, rows), nil, nil) })
		}
	}
}

// startColdCall does nothing if there is no room for the call.
func (g *Gateway) startColdCall(to [2]int, call func(context.Context)) {
	if !g.cold.beginCall(to) {
		return
	}
	g.tasks.Go(func() {
		defer g.cold.endCall(to)
		ctx, cancel := context.WithTimeout(g.ctx, coldCallPeriods*g.Net.Period)
		defer cancel()
		call(ctx)
	})
}

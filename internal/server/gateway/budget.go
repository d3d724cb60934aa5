package gateway

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const (
	// requestBurst is how many times a client may send one request before it has to slow down.
	requestBurst = 4

	// A gateway is behind when requests wait this long to be read. It then ignores each
	// prefix that sends more than busyPrefix requests in a period.
	behind     = 100 * time.Millisecond
	busyPrefix = 64

	// budgetBuckets is so many that a gateway cannot read requests fast enough to empty them all.
	budgetBuckets = 1 << 19
)

// A budget limits each sender, and each prefix. The two have separate arrays, because an
// ordinary prefix's spending would empty the much smaller bucket of a sender that collided with it.
type budget struct{ senders, prefixes *buckets }

func newBudget() *budget { return &budget{senders: newBuckets(), prefixes: newBuckets()} }

// A buckets is a fixed array of token buckets, indexed by a keyed hash. It takes no lock and
// never grows. Senders whose hashes collide share a bucket, but nobody can aim at another's.
//
// Each bucket is one number, the time at which it will be full again. This is the generic
// cell rate algorithm.
type buckets struct {
	seed    maphash.Seed
	started time.Time
	fullAt  []atomic.Int64 // in nanoseconds since started
}

// An account is what a request is charged to: either a prefix alone, or all the other fields.
type account struct {
	prefix ticket.Prefix

	// A copy of a request from another address does not spend the real client's tokens.
	serial ticket.Serial
	from   peer
	// Nor does a copy of an earlier request with the client's own address on it. So a
	// client's first Upload and first Claim in a round always pass.
	kind  wire.RequestKind
	round uint64
}

func newBuckets() *buckets {
	return &buckets{seed: maphash.MakeSeed(), started: time.Now(), fullAt: make([]atomic.Int64, budgetBuckets)}
}

// take reports whether an account had a token. It gains one in each interval, and holds at most burst.
func (b *buckets) take(a account, interval time.Duration, burst int) bool {
	bucket := &b.fullAt[maphash.Comparable(b.seed, a)%budgetBuckets]
	now := time.Since(b.started)
	fullAt := max(time.Duration(bucket.Load()), now) + interval
	if fullAt-now > time.Duration(burst)*interval {
		return false
	}
	bucket.Store(int64(fullAt)) // two goroutines may get the same token, which does no harm
	return true
}

// withinBudget charges a request, before any lock is taken or any answer is sealed.
func (g *Gateway) withinBudget(req *request, now time.Time, open uint64) bool {
	sender := account{serial: req.route.ticket.Serial, from: req.route.peer, kind: req.Kind}
	if g.Net.Oldest(now) <= req.Round && req.Round <= open+2 {
		sender.round = req.Round
	}
	if !g.budget.senders.take(sender, g.Net.RequestInterval(), requestBurst) {
		return false
	}

	// Honest clients share prefixes, so a busy one is ignored only when someone has to be.
	// Without a flood, that is never an upload, or the claim of a client that has uploaded.
	quiet := g.budget.prefixes.take(account{prefix: req.route.ticket.Prefix}, g.Net.Period/busyPrefix, busyPrefix)
	if quiet || req.age < behind {
		return true
	}
	participates := req.Kind == wire.ClaimRequest && classOf(&req.route.ticket, req.Round) == participant
	return (req.Kind == wire.UploadRequest || participates) && g.flooded.Load() != req.Round
}

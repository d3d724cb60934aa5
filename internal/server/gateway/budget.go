package gateway

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/streams"
)

const (
	// requestBurst is how many times a client may send one request before it has to slow down.
	requestBurst = 4

	// A prefix is busy if it sends more than busyPrefix requests in a period. A gateway is behind
	// when requests wait this long to be read, and it then ignores most of what busy prefixes send.
	behindAfter = 100 * time.Millisecond
	busyPrefix  = 64

	// budgetBuckets is large enough that two busy accounts seldom use the same one.
	budgetBuckets = 1 << 20
	// prefixBuckets more are for prefixes alone. A sender with many ports could otherwise replace its
	// prefix's empty bucket.
	prefixBuckets = 1 << 19
	// ownerMask selects the low bits of a bucket, which identify its account. They cost the time
	// in the other bits 65 µs of precision.
	ownerMask = 1<<16 - 1
)

// A budget is a fixed array of token buckets, indexed by a keyed hash of an account. It takes no
// lock and never grows. An account that finds another's bucket replaces it with a full one. If they
// shared it, one sender with many ports could empty the buckets of everyone else.
//
// Each bucket is one number, the time at which it will be full again. This is the generic
// cell rate algorithm.
type budget struct {
	seed    maphash.Seed
	started time.Time
	fullAt  []atomic.Int64 // in nanoseconds since started, and the owner

	allowance *rate.Limiter // for all busy prefixes together, while the gateway is behind
}

// A sender is the account of one kind of request. Its fields leave no padding, so it is hashed in one piece.
type sender struct {
	serial ticket.Serial
	// A copy of a request from another address does not spend the real client's tokens.
	conn streams.ID
	ip   [16]byte
	port uint32
	// Nor does a copy of an earlier request with the client's own address on it. So a
	// client's first upload and first claim in a round always pass.
	kind  uint32
	round uint64
}

// A bucket is where an account is kept.
type bucket struct {
	fullAt *atomic.Int64
	owner  int64
}

func (b *budget) ofSender(s sender) bucket {
	hash := maphash.Comparable(b.seed, s)
	return bucket{&b.fullAt[hash%budgetBuckets], int64(hash / budgetBuckets & ownerMask)}
}

func (b *budget) ofPrefix(p ticket.Prefix) bucket {
	hash := maphash.Comparable(b.seed, p)
	return bucket{&b.fullAt[budgetBuckets+hash%prefixBuckets], int64(hash / budgetBuckets & ownerMask)}
}

func newBudget() *budget {
	return &budget{
		seed:      maphash.MakeSeed(),
		started:   time.Now(),
		fullAt:    make([]atomic.Int64, budgetBuckets+prefixBuckets),
		allowance: rate.NewLimiter(0, 0),
	}
}

// setAllowance gives busy prefixes two requests in a period for each client of the gateway's
// quota, which is the work of an ordinary round.
func (b *budget) setAllowance(quota int, period time.Duration) {
	perSecond := 2 * float64(quota) / period.Seconds()
	b.allowance.SetLimit(rate.Limit(perSecond))
	b.allowance.SetBurst(1 + int(perSecond*longReadPause.Seconds()))
}

// take reports whether an account had a token. It gains one in each interval, and holds at most burst.
// now is the time since the budget started.
func (a bucket) take(now, interval time.Duration, burst int) bool {
	fullAt := now + interval
	if stored := a.fullAt.Load(); stored&ownerMask == a.owner {
		fullAt = max(time.Duration(stored&^ownerMask), now) + interval
	}
	if fullAt-now > time.Duration(burst)*interval {
		return false
	}
	a.fullAt.Store(int64(fullAt)&^ownerMask | a.owner) // two goroutines may get the same token, which does no harm
	return true
}

// senderOf leaves the request's address out.
func senderOf(req *request, m *moment) sender {
	s := sender{serial: req.ticket.Serial, kind: uint32(req.Kind), round: req.Round}
	if req.Round < m.oldest || req.Round > m.open+2 {
		s.round = 0 // or each invented round would have a full bucket
	}
	return s
}

// findBuckets also brings the buckets into the processor's cache. Reads that follow each
// other closely wait for memory together, while take would wait for each in turn.
func (b *budget) findBuckets(requests []*request, m *moment) {
	for _, req := range requests {
		s := senderOf(req, m)
		s.conn = req.peer.conn
		s.ip = req.peer.ip
		s.port = uint32(req.peer.port)
		req.own = b.ofSender(s)
		req.shared = b.ofPrefix(req.ticket.Prefix)
	}
	for _, req := range requests {
		req.own.fullAt.Load()
		req.shared.fullAt.Load()
	}
}

// withinBudget charges a request, before any lock is taken or any response is sealed. now is as for take.
func (g *Gateway) withinBudget(req *request, m *moment, now time.Duration) bool {
	if !req.own.take(now, g.Net.RequestInterval(), requestBurst) {
		return false
	}

	// Honest clients share prefixes, so a busy one is ignored only when someone has to be.
	// Without a flood, that is never an upload, or the claim of a client that has uploaded.
	// Their other requests share an allowance. With no answers at all, honest clients would
	// retry and make handshakes, and so keep the gateway behind.
	req.busy = !req.shared.take(now, g.Net.Period/busyPrefix, busyPrefix)
	if !req.busy || req.age < behindAfter {
		return true
	}
	participates := req.Kind == wire.Claim && classOf(req) == participant
	spared := (req.Kind == wire.Upload || participates) && g.flooded.Load() != req.Round
	copies := g.budget.ofSender(senderOf(req, m)) // those from all addresses share one bucket
	return copies.take(now, g.Net.RequestInterval(), requestBurst) && (spared || g.budget.allowance.Allow())
}

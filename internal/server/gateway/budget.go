package gateway

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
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

// An account is what a request is charged to: either a prefix alone, or the other fields.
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

// place returns the index of an account's bucket.
func (a account) place(hash uint64) uint64 {
	if a == (account{prefix: a.prefix}) {
		return budgetBuckets + hash%prefixBuckets
	}
	return hash % budgetBuckets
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
func (b *budget) take(a account, interval time.Duration, burst int) bool {
	hash := maphash.Comparable(b.seed, a)
	bucket := &b.fullAt[a.place(hash)]
	owner := int64(hash / budgetBuckets & ownerMask)

	now := time.Since(b.started)
	fullAt := now + interval
	if stored := bucket.Load(); stored&ownerMask == owner {
		fullAt = max(time.Duration(stored&^ownerMask), now) + interval
	}
	if fullAt-now > time.Duration(burst)*interval {
		return false
	}
	bucket.Store(int64(fullAt)&^ownerMask | owner) // two goroutines may get the same token, which does no harm
	return true
}

func senderOf(req *request) account {
	return account{serial: req.requester.ticket.Serial, from: req.requester.peer, kind: req.Kind, round: req.Round}
}

// preload brings the buckets of up to batchSize requests into the processor's cache. Reads that
// follow each other closely wait for memory together, while take would wait for each in turn.
func (b *budget) preload(requests []request) {
	places := make([]uint64, 0, 2*batchSize)
	for k := range requests {
		for _, a := range [...]account{senderOf(&requests[k]), {prefix: requests[k].requester.ticket.Prefix}} {
			places = append(places, a.place(maphash.Comparable(b.seed, a)))
		}
	}
	for _, place := range places {
		b.fullAt[place].Load()
	}
}

// withinBudget charges a request, before any lock is taken or any answer is sealed.
func (g *Gateway) withinBudget(req *request, now time.Time, open uint64) bool {
	sender := senderOf(req)
	if req.Round < g.Net.Oldest(now) || req.Round > open+2 {
		sender.round = 0 // or each invented round would have a full bucket
	}
	if !g.budget.take(sender, g.Net.RequestInterval(), requestBurst) {
		return false
	}

	// Honest clients share prefixes, so a busy one is ignored only when someone has to be.
	// Without a flood, that is never an upload, or the claim of a client that has uploaded.
	// Their other requests share an allowance. With no answers at all, honest clients would
	// retry and make handshakes, and so keep the gateway behind.
	req.busy = !g.budget.take(account{prefix: req.requester.ticket.Prefix}, g.Net.Period/busyPrefix, busyPrefix)
	if !req.busy || req.age < behindAfter {
		return true
	}
	participates := req.Kind == wire.ClaimRequest && classOf(req) == participant
	spared := (req.Kind == wire.UploadRequest || participates) && g.flooded.Load() != req.Round
	sender.from = peer{} // so that copies from all addresses share one bucket
	return g.budget.take(sender, g.Net.RequestInterval(), requestBurst) && (spared || g.budget.allowance.Allow())
}

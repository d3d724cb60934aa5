package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/sleep"
)

const (
	// maxUnknownWaiters bounds the clients in a table that have only claimed, and hold
	// no place here. Any more are told to wait, and have to ask again.
	maxUnknownWaiters = 1 << 13

	// Claims that come after a round's end are looked up together.
	gatherClaims  = 25 * time.Millisecond
	lookupTimeout = 5 * time.Second
	// maxOpenClaims bounds those that await a lookup, in each of two classes.
	maxOpenClaims = 1 << 16

	// Anyone can claim invented onions, and each costs a worker a search on disk. So
	// clients that hold no place here share a budget.
	searchesPerSecond = 5_000
	searchBurst       = 50_000

	// One ticket, or a copy of one claim, must not use up what others need. So a client's
	// claims for a round are looked up once in claimInterval, and only its first few are
	// exempt from the budget.
	claimInterval = 200 * time.Millisecond
	exemptClaims  = 3

	// An outcome goes twice to a proved address. The repeat waits for everyone's first
	// copy, within these limits, and for longer while first copies wait for the pace
	// (pace.go). It is later than a burst of loss usually lasts.
	minRepeatDelay = 200 * time.Millisecond
	maxRepeatDelay = 600 * time.Millisecond
)

// A round is a gateway's part in one round, from its first request until its replies expire.
type round struct {
	gateway *Gateway
	number  uint64
	wake    chan struct{} // there are claims to look up
	done    chan struct{} // closed once the table's clients have been answered

	ending  atomic.Pointer[relay.Ending]
	leftOut sync.Once

	mu     sync.Mutex
	table  *table // nil once the round has ended
	batch  *batch
	claims lookups

	recent      map[claimant]bool // those whose claims were queued since recentSince
	recentSince time.Time
	exempted    map[claimant]uint8 // the claims so far of clients with a place here
}

// A claimant is a client that claims. A copy of its claim from another address counts
// separately, so that it cannot use up the client's turn.
type claimant struct {
	serial ticket.Serial
	proved bool
}

// lookups is a list of onions whose outcomes are to be fetched and sent.
type lookups struct {
	ids      []onion.ID
	routes   []route
	accepted []bool // by this gateway
	// byClass counts those that were charged to the budget, and those that were exempt.
	byClass [2]int64
}

func (l *lookups) add(id onion.ID, to *route, accepted bool) {
	l.ids = append(l.ids, id)
	l.accepted = append(l.accepted, accepted)
	l.routes = append(l.routes, *to)
}

// round returns the state of a round that is open, or can still be claimed.
func (g *Gateway) round(number uint64) *round {
	g.mu.Lock()
	defer g.mu.Unlock()
	if r := g.rounds[number]; r != nil {
		return r
	}

	r := &round{gateway: g, number: number, table: newTable(0), wake: make(chan struct{}, 1), done: make(chan struct{})}
	r.exempted = map[claimant]uint8{}
	g.rounds[number] = r
	g.tasks.Go(r.run)
	return r
}

// claim answers a claim now, or arranges for that.
func (r *round) claim(out *outbox, req *request, f wire.Claim, open uint64) {
	g := r.gateway
	// In a flood, all who were refused claim too. Those who were admitted must not queue behind them.
	wonLottery := req.ticket.Home == wire.NoGateway && req.ticket.Admitted >= r.number
	placed := wonLottery || g.placeOf(&req.ticket) >= atBackup

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.table == nil {
		r.queueClaim(f.ID, req, placed)
		return
	}

	to := &req.route
	index, known := r.table.bySerial[req.ticket.Serial]
	switch {
	case known && r.table.clients[index].id != f.ID:
		out.reply(to, wire.Refused{Round: r.number, Reason: wire.Second, Open: open})
		return
	case known:
		to = r.table.update(index, to)
	case placed || r.table.unknown < maxUnknownWaiters:
		if !placed {
			r.table.unknown++
		}
		index = r.table.add(req, f.ID)
		to = &r.table.clients[index].route
	}
	r.sendWaiting(out, to)
}

// queueClaim drops a claim for which there is no room. The client will ask again.
// The caller holds r.mu.
func (r *round) queueClaim(id onion.ID, req *request, placed bool) {
	g := r.gateway
	if time.Since(r.recentSince) >= claimInterval {
		r.recent = map[claimant]bool{}
		r.recentSince = time.Now()
	}
	who := claimant{req.ticket.Serial, req.route.proved}
	if r.recent[who] {
		return
	}

	exempt := placed && r.exempted[who] < exemptClaims
	class := 0
	if exempt {
		class = 1
	}
	if g.openClaims[class].Load() >= maxOpenClaims || (!exempt && !g.searches.Allow()) {
		return
	}

	r.recent[who] = true
	if exempt {
		r.exempted[who]++
	}
	g.openClaims[class].Add(1)
	r.claims.byClass[class]++
	r.claims.add(id, &req.route, false)
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// takeClaims empties the queue. The caller must call release when it has done with them.
func (r *round) takeClaims() (claims lookups, release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	claims = r.claims
	r.claims = lookups{}
	return claims, func() {
		for class, n := range claims.byClass {
			r.gateway.openClaims[class].Add(-n)
		}
	}
}

// run waits for the round's end, answers the table, and then answers claims until
// the replies expire. From then on the history answers them (history.go).
func (r *round) run() {
	g := r.gateway
	ctx, cancel := g.Relay.Until(g.ctx, g.Net.Expiry(r.number))
	defer cancel()
	defer r.forget()

	end, err := g.Relay.End(ctx, r.number)
	for err != nil && sleep.For(ctx, time.Second) {
		end, err = g.Relay.End(ctx, r.number)
	}
	if err != nil {
		close(r.done)
		return
	}
	r.ending.Store(&end)
	if end.Status == wire.Replied {
		g.commits.add(r.number)
	}
	g.tasks.Go(func() { r.answerTable(ctx) })

	for {
		select {
		case <-r.wake:
		case <-ctx.Done():
			return
		}
		claims, release := r.takeClaims()
		g.tasks.Go(func() {
			defer release()
			r.answer(ctx, claims, nil)
		})
		sleep.For(ctx, gatherClaims)
	}
}

func (r *round) forget() {
	g := r.gateway
	g.mu.Lock()
	delete(g.rounds, r.number)
	g.mu.Unlock()

	// Requests that have already found the round must leave nothing counted.
	sleep.For(g.ctx, time.Second)
	_, release := r.takeClaims()
	release()
}

// answerTable sends the outcome to every client that is waiting for it.
func (r *round) answerTable(ctx context.Context) {
	g := r.gateway
	r.mu.Lock()
	t := r.table
	r.table = nil
	r.mu.Unlock()

	waiting := lookups{ids: make([]onion.ID, 0, len(t.clients)), routes: make([]route, 0, len(t.clients))}
	for index := range int32(len(t.clients)) {
		for to := range t.routes(index) {
			waiting.add(t.clients[index].id, to, t.clients[index].progress == accepted)
		}
	}
	r.answer(ctx, waiting, r.done)
	close(r.done)

	if r.number+1 == g.Net.RoundAt(g.Relay.Now()) {
		g.lastTable.Store(int64(len(t.clients)))
		g.noteUploads(t)

		// A round with nobody to answer is quick, and says nothing about the next one.
		if len(t.clients) > 0 {
			g.noteLatency(r.number, g.Relay.Now().Sub(g.Net.Deadline(r.number)))
		}
	}
}

// answer fetches outcomes, and sends each shard's as they arrive. Those that cannot be
// fetched get no answer, so their clients ask again, or elsewhere. If repeatAfter is
// not nil, datagrams are repeated once it is closed.
func (r *round) answer(ctx context.Context, l lookups, repeatAfter <-chan struct{}) {
	g := r.gateway
	fetching, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()

	err := g.Relay.Answer(fetching, *r.ending.Load(), l.ids, func(indexes []int, outcomes []wire.Outcome) {
		streams, datagrams := r.deliveries(l, indexes, outcomes)

		// Each transport has its own pace, so neither waits for the other.
		var sending sync.WaitGroup
		defer sending.Wait()
		sending.Go(func() { g.sendOnStreams(streams) })
		g.sendFirstCopies(datagrams)
		if repeatAfter == nil {
			return
		}

		g.tasks.Go(func() {
			sleep.For(ctx, minRepeatDelay)
			select {
			case <-repeatAfter:
			case <-time.After(maxRepeatDelay - minRepeatDelay):
			}
			g.sendRepeats(datagrams)
		})
	})
	if err != nil {
		r.checkExpired(ctx)
	}
}

// deliveries pairs fetched outcomes with their routes, and sorts them by transport.
func (r *round) deliveries(l lookups, indexes []int, outcomes []wire.Outcome) (streams, datagrams []delivery) {
	datagrams = make([]delivery, 0, len(indexes))
	for k, index := range indexes {
		if outcomes[k].Status == wire.NotIncluded && l.accepted[index] {
			r.leftOut.Do(func() {
				r.gateway.Log.Error("a round committed without onions that were accepted; were several workers' disks rolled back?", "round", r.number)
			})
		}

		d := delivery{to: &l.routes[index], outcome: &outcomes[k]}
		if d.to.stream != nil {
			streams = append(streams, d)
		} else {
			datagrams = append(datagrams, d)
		}
	}
	return streams, datagrams
}

// checkExpired follows a failure to fetch replies. The position may have lost its disks
// and been given a new ledger, and the round has then expired early.
func (r *round) checkExpired(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	end, err := r.gateway.Relay.End(ctx, r.number)
	if err == nil && end.Status == wire.Expired {
		r.ending.Store(&end)
	}
}

// noteLatency updates the time after which clients should ask for a missing outcome.
// If that were too soon, every client would ask in every round; so it follows the
// slowest of the last few rounds, with a margin.
func (g *Gateway) noteLatency(round uint64, took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.latencies[round%uint64(len(g.latencies))] = took

	slowest := slices.Max(g.latencies[:])
	g.askAfter.Store(millis(min(slowest+slowest/4+maxRepeatDelay, g.latestAsk())))
}

func (g *Gateway) latestAsk() time.Duration { return g.Net.Overdue(0).Sub(g.Net.Deadline(0)) }

package gateway

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A claim for a round that has ended costs a worker a search on disk, and anyone can invent
// claims. So one goroutine looks them all up, one batch at a time, with a pause after each.
// No number of claims can then raise the load on the workers above a fixed level.

// A batch of claims is followed by a pause of claimPause, and pausePerClaim more for each claim.
const (
	claimPause    = 25 * time.Millisecond
	pausePerClaim = 5 * time.Microsecond
)

// claimLimits holds, for each class, the most claims that wait and the most in one batch.
var claimLimits = [classes]struct{ waiting, batch int }{
	participant: {waiting: 1 << 16, batch: 1 << 14},
	sparse:      {waiting: 1 << 13, batch: 1 << 9},
	other:       {waiting: 1 << 13, batch: 1 << 9},
}

// A claimQueue holds the claims for rounds that have ended. It is safe for concurrent use.
type claimQueue struct {
	wake chan struct{}

	mu      sync.Mutex
	waiting [classes][]lateClaim
	// participants lists the waiting claims of the class participant. A client may have one for each round.
	participants map[claimant]bool
}

type lateClaim struct {
	round uint64
	row   row
}

type claimant struct {
	round  uint64
	serial ticket.Serial
}

func newClaimQueue() *claimQueue {
	return &claimQueue{wake: make(chan struct{}, 1), participants: map[claimant]bool{}}
}

// add drops a claim for which there is no room. The client will ask again.
func (q *claimQueue) add(round uint64, r *row, c class) {
	q.mu.Lock()
	defer q.mu.Unlock()
	who := claimant{round, r.requester.ticket.Serial}
	if q.participants[who] {
		c = other
	}
	if len(q.waiting[c]) == claimLimits[c].waiting {
		return
	}

	q.waiting[c] = append(q.waiting[c], lateClaim{round, *r})
	if c == participant {
		q.participants[who] = true
	}
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// take removes a batch of one class, for one round. That is the latest round that is claimed,
// or else the round of the claim that has waited longest.
func (q *claimQueue) take(c class, latest bool) (round uint64, rows []row) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting[c]) == 0 {
		return 0, nil
	}

	round = q.waiting[c][0].round
	if latest {
		round = slices.MaxFunc(q.waiting[c], func(a, b lateClaim) int { return cmp.Compare(a.round, b.round) }).round
	}
	rest := q.waiting[c][:0]
	for _, claim := range q.waiting[c] {
		if claim.round != round || len(rows) == claimLimits[c].batch {
			rest = append(rest, claim)
			continue
		}
		rows = append(rows, claim.row)
		if c == participant {
			delete(q.participants, claimant{round, claim.row.requester.ticket.Serial})
		}
	}
	q.waiting[c] = rest
	return round, rows
}

// handleClaim takes a claim for a round that is open, or whose replies are still kept.
func (g *Gateway) handleClaim(out *outbox, req *request, open uint64) {
	claim := row{requester: req.requester, id: req.ID}
	c := classOf(req)
	a, lookUp := g.round(req.Round).await(&claim, c)
	if lookUp {
		g.claims.add(req.Round, &claim, c)
	}
	g.sendAnswer(out, req, a, open)
}

// await gives a claim a row in the round's table, or else says whether it must be looked up.
func (r *round) await(claim *row, c class) (a answer, lookUp bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answering != nil {
		// In a slow round everybody claims. If this client's outcome is about to be sent anyway,
		// answering its claim too would only delay the clients that have had nothing.
		index, ok := r.answering.find(&claim.requester)
		due := ok && !r.answering.rows[index].hedged() && atomic.LoadUint32(&r.answering.rows[index].sent) == 0
		return answer{waiting: due}, !due
	}
	if r.table == nil {
		return answer{}, true
	}

	serial := claim.requester.ticket.Serial
	known := r.table.client(serial)
	if e := r.admission.entrant(serial); e != nil {
		known = &e.row
	}
	if known != nil && known.id != claim.id {
		return answer{refusal: wire.Second}, false
	}
	if index, ok := r.table.find(&claim.requester); ok && c == participant && r.table.rows[index].hedged() {
		r.table.rows[index].stranded = true
	}
	r.table.addIfRoom(claim, c)
	return answer{waiting: true}, false
}

// answerClaims takes the classes in turn, until the gateway stops. Every other pass is for the
// latest round. Otherwise one invented claim for each kept round would put 24 batches before it.
func (g *Gateway) answerClaims() {
	for latest := true; g.ctx.Err() == nil; latest = !latest {
		answered := 0
		for c := range classes {
			answered += g.answerBatch(g.claims.take(c, latest))
		}
		if answered > 0 {
			continue
		}
		select {
		case <-g.claims.wake:
		case <-g.ctx.Done():
		}
	}
}

// answerBatch answers some claims for one round, pauses, and returns their number.
func (g *Gateway) answerBatch(round uint64, rows []row) int {
	g.mu.Lock()
	r := g.rounds[round]
	g.mu.Unlock()
	if len(rows) == 0 || r == nil || r.ending.Load() == nil { // the round may have expired meanwhile
		return len(rows)
	}

	claims := &group{urgency: urgent}
	for k := range rows {
		claims.add(k, &rows[k])
	}
	r.answer(g.ctx, claims, rows)
	sleep.For(g.ctx, claimPause+time.Duration(len(rows))*pausePerClaim)
	return len(rows)
}

package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
)

const (
	// lookupOverdue is how long a fetch of replies may take before the gateway suspects that it cannot
	// reach their workers. The fetch goes on, but clients are no longer told to wait for it.
	lookupOverdue = 5 * time.Second

	// hedgeDelay is how long after a commit the answers to hedged Claims begin. By then the
	// uploaders' outcomes are being sent, and those go first. It is also longer than most
	// bursts of loss.
	hedgeDelay = 100 * time.Millisecond
)

// A round is a gateway's part in one round, from its first request until it is cold (record.Commits.IsCold).
type round struct {
	gateway *Gateway
	number  uint64
	quota   int
	done    chan struct{} // closed once the table's clients have been answered, or that is overdue

	// kept ends when the round is cold, or its replies are gone. It is set before ending.
	kept   context.Context
	expire context.CancelFunc

	ending      atomic.Pointer[relay.Ending] // set before table becomes nil
	leftOut     atomic.Int64                 // admitted uploads that the committed round lacks
	overdue     atomic.Int64                 // fetches of replies that have taken longer than lookupOverdue
	nowOverdue  chan struct{}                // tells watchExpiry of another such fetch
	lostWarning sync.Once                    // logs that some of those had been accepted

	mu        sync.Mutex
	table     *table     // nil once the round has ended
	admission *admission // likewise
	admitted  bool       // it has admitted an onion
	batch     *batch
	answering *table // the table, from the round's end until its rows have been answered
}

// round returns the state of a round that is open, or can still be claimed.
func (g *Gateway) round(number uint64) *round {
	g.mu.Lock()
	defer g.mu.Unlock()
	if r := g.rounds[number]; r != nil {
		return r
	}

	quota := g.Net.At(number).GatewayQuota()
	g.budget.setAllowance(quota, g.Net.Period) // an edition may have changed the quota
	r := &round{
		gateway:    g,
		number:     number,
		quota:      quota,
		done:       make(chan struct{}),
		nowOverdue: make(chan struct{}, 1),
		table:      newTable(quota),
		admission:  newAdmission(quota, g.Net.ConnectionQuota(number, g.Self.Index)),
	}
	g.rounds[number] = r
	g.tasks.Go(r.run)
	return r
}

// writableTable returns the table. If that is empty, it takes over the memory of an earlier round's
// table. Only uploads call it, so that a claim for another round cannot take that memory.
// The caller holds r.mu.
func (r *round) writableTable() *table {
	if len(r.table.rows) == 0 {
		if spare := r.gateway.spareTable.Swap(nil); spare != nil {
			r.table.rows = spare.rows
			r.table.first = spare.first
		}
	}
	return r.table
}

// A group is some rows of a table, whose outcomes are fetched together.
type group struct {
	urgency urgency
	rows    []int32
	ids     []onion.ID
	early   *relay.Prefetched
	late    bool // the rows are Claims that came after the round had ended
}

func (g *group) add(index int, r *row) {
	g.rows = append(g.rows, int32(index))
	g.ids = append(g.ids, r.id)
}

// groups divides a table's rows from a given one on. A datagram client that only claimed here has
// nearly always had its outcome from another gateway, so it can wait. So can all but one row of
// each open connection: a client needs no more, and one stranger could fill the table with them.
func (g *Gateway) groups(t *table, from int) []*group {
	half := (len(t.rows) - from) * 9 / 16 // with some to spare
	first := &group{urgency: urgent, rows: make([]int32, 0, half), ids: make([]onion.ID, 0, half)}
	hedged := &group{urgency: background, rows: make([]int32, 0, half), ids: make([]onion.ID, 0, half)}
	served := map[uint64]bool{} // connections
	for k := from; k < len(t.rows); k++ {
		isUrgent := t.rows[k].uploaded
		if stream := t.rows[k].requester.peer.stream; stream != 0 {
			isUrgent = !served[stream] && g.stream(stream) != nil
			served[stream] = true
		}

		to := hedged
		if isUrgent {
			to = first
		}
		to.add(k, &t.rows[k])
	}
	return []*group{first, hedged}
}

// run takes a round through its steps. After the last, the list of commits answers for it (oldrounds.go).
func (r *round) run() {
	g := r.gateway
	ctx, cancel := g.untilCold(r.number)
	defer cancel()
	defer r.forget()
	r.kept, r.expire = context.WithCancel(ctx)

	var prefetched []*group
	var intake sync.WaitGroup
	untilEnd, ended := context.WithCancel(ctx)
	intake.Go(func() { prefetched = r.closeIntake(untilEnd, ctx) })

	g.Relay.SleepUntil(ctx, g.Net.Start(r.number)) // asking any sooner would only cost heartbeats
	end, err := sleep.Retry(ctx, time.Second, func() (relay.Ending, error) { return g.Relay.End(ctx, r.number) })
	ended()
	intake.Wait()

	if err == nil {
		r.ending.Store(&end)
		if end.Status == wire.Replied {
			g.recentCommits.add(r.number)
			g.cold.remember(end)
		}
		g.tasks.Go(r.watchExpiry)
		r.answerTable(ctx, prefetched)
	} else {
		close(r.done)
	}
	<-ctx.Done()
}

func (r *round) forget() {
	g := r.gateway
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.rounds, r.number)
}

// closeIntake holds the two draws, and then asks for the replies of everyone in the table,
// so that most of them arrive before the commit. It stops waiting for those
// moments when untilEnd ends.
func (r *round) closeIntake(untilEnd, ctx context.Context) []*group {
	g := r.gateway
	if g.Relay.SleepUntil(untilEnd, g.Net.Draw(r.number)) == nil {
		r.draw(untilEnd, false)
	}
	if g.Relay.SleepUntil(untilEnd, g.Net.LastDraw(r.number)) == nil {
		r.draw(untilEnd, true)
	}
	if g.Relay.SleepUntil(untilEnd, g.Net.Freeze(r.number)) != nil {
		return nil
	}

	r.mu.Lock()
	groups := g.groups(r.table, 0)
	r.mu.Unlock()
	for _, group := range groups {
		group.early = g.Relay.Prefetch(ctx, r.number, group.ids)
	}
	return groups
}

// answerTable sends the outcome to every client that is waiting for it. The round's
// outcome record has been logged.
func (r *round) answerTable(ctx context.Context, prefetched []*group) {
	g := r.gateway
	r.mu.Lock()
	t := r.table
	r.answering = t
	r.table = nil
	r.admission = nil
	r.mu.Unlock()

	covered := 0
	for _, group := range prefetched {
		covered += len(group.rows)
	}
	stranded := &group{urgency: urgent}
	for k := range t.rows {
		if t.rows[k].stranded {
			stranded.add(k, &t.rows[k])
		}
	}

	var sending sync.WaitGroup
	for _, group := range append(slices.Concat(prefetched, g.groups(t, covered)), stranded) {
		if len(group.rows) == 0 {
			continue
		}
		sending.Go(func() {
			if group.urgency == background {
				sleep.For(ctx, hedgeDelay)
			}
			r.answer(group, t.rows)
		})
	}
	answered := whenDone(&sending)

	// A shard whose workers are down may keep its rows unanswered until the round is cold.
	select {
	case <-answered:
	case <-time.After(lookupOverdue):
	}
	if r.number+1 == g.Net.RoundAt(g.Relay.Now()) {
		g.noteRound(r.number, t)
	}
	r.reportLeftOut(ctx)
	close(r.done)

	<-answered
	r.mu.Lock()
	r.answering = nil
	r.mu.Unlock()
	if len(t.rows) > cap(t.rows)/2 { // the memory that a flood needed is not kept for long
		g.spareTable.Store(t.emptied())
	}
	r.reportLeftOut(ctx)
}

// whenDone returns a channel that is closed when a group has finished.
func whenDone(tasks *sync.WaitGroup) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		tasks.Wait()
	}()
	return done
}

// reportLeftOut tells the replicas of the uploads that have been found missing since the last report.
func (r *round) reportLeftOut(ctx context.Context) {
	g := r.gateway
	if leftOut := int(r.leftOut.Swap(0)); leftOut > 0 {
		g.tasks.Go(func() { g.Relay.ReportLeftOut(ctx, r.number, leftOut) })
	}
}

// answer fetches a group's outcomes, and sends each shard's as they arrive. It keeps trying until
// the round is cold. A fetch may be slow because this gateway is, and a fresh attempt
// would then only be as slow again.
func (r *round) answer(group *group, rows []row) {
	g := r.gateway
	fetching, cancel := context.WithCancel(r.kept)
	defer cancel()
	watch := time.AfterFunc(lookupOverdue, func() { r.countOverdue(fetching) })
	defer watch.Stop()

	g.Relay.Answer(fetching, *r.ending.Load(), group.ids, group.early, func(answers relay.Answers) {
		rowOf := func(k int) *row { return &rows[group.rows[answers.Indexes[k]]] }
		to := func(k int) *requester { return &rowOf(k).requester }
		g.sendMany(group.urgency, len(answers.Indexes), to, func(out *outbox, k int) {
			outcome := answers.Outcome(k)
			if outcome.Status == wire.NotIncluded {
				r.noteNotIncluded(rowOf(k).progress)
			}
			if group.late && to(k).peer.stream != 0 {
				g.found.add(rowOf(k).id, outcome)
			}
			atomic.StoreUint32(&rowOf(k).sent, 1)
			respond(out, to(k), outcome)
		})
	})
}

func (r *round) noteNotIncluded(p progress) {
	if p != claimed {
		r.leftOut.Add(1)
	}
	if p == accepted {
		r.lostWarning.Do(func() {
			r.gateway.Log.Error("a round committed without onions that were accepted; were several workers' disks rolled back?", "round", r.number)
		})
	}
}

// countOverdue counts a fetch of replies as overdue until ctx ends.
func (r *round) countOverdue(ctx context.Context) {
	r.overdue.Add(1)
	defer r.overdue.Add(-1)
	select {
	case r.nowOverdue <- struct{}{}:
	default:
	}
	<-ctx.Done()
}

// watchExpiry asks for the round's outcome again while any fetch of replies is overdue. The position may
// have lost its disks and been given a new ledger, and the round has then expired early. It asks once for
// all the fetches, since they are also overdue when the servers are overloaded.
func (r *round) watchExpiry() {
	for {
		select {
		case <-r.nowOverdue:
		case <-r.kept.Done():
			return
		}

		for more := true; more && r.overdue.Load() > 0; more = sleep.For(r.kept, lookupOverdue) {
			end, err := r.gateway.Relay.End(r.kept, r.number)
			if err == nil && end.Status == wire.Expired {
				r.ending.Store(&end)
				r.expire()
			}
		}
	}
}

// noteRound takes figures from a round whose outcomes have just been sent. One of them is
// the time after which clients should ask for a missing outcome. If that were too soon, every
// client would ask in every round; so it follows the slowest of the last few, with a margin.
// It passes a fifth of the period only if all of them were that slow, since a client that loses
// its outcome in a quick round should not pay for one slow round before it.
func (g *Gateway) noteRound(round uint64, t *table) {
	uploads := countUploads(t)
	g.lastRows.Store(int64(len(t.rows)))

	g.mu.Lock()
	defer g.mu.Unlock()
	g.lastUploads = uploads
	if len(t.rows) == 0 {
		return // a round with nobody to answer is quick, and says nothing about the next one
	}

	const margin = 400 * time.Millisecond
	g.latencies[round%uint64(len(g.latencies))] = g.Relay.Now().Sub(g.Net.Deadline(round))
	withMargin := func(latency time.Duration) time.Duration { return latency + latency/4 + margin }
	limit := min(max(withMargin(slices.Min(g.latencies[:])), g.usualAskLimit()), g.Net.Period/2)
	g.expectedLatency.Store(int64(min(withMargin(slices.Max(g.latencies[:])), limit)))
}

// askAfter is how long after a round's deadline clients should wait before they claim. They all
// do so in a slow round, within a further quarter of that time. It must be long enough for those
// claims and their answers to fit the pace, or they would make the round slower still.
func (g *Gateway) askAfter(round uint64) time.Duration {
	if g.overload.isBusy() {
		return g.Net.Period / 2
	}
	wait := time.Duration(g.expectedLatency.Load())
	if g.Datagrams > 0 {
		packets := 2 * g.Net.At(round).GatewayQuota()
		wait = max(wait, 4*time.Second*time.Duration(packets)/time.Duration(g.Datagrams))
	}
	return min(wait, g.Net.Period/2)
}

func (g *Gateway) usualAskLimit() time.Duration { return g.Net.Overdue(0).Sub(g.Net.Deadline(0)) }

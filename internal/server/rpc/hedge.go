package rpc

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const (
	// MinHedgeDelay is the shortest time that an overdue answer is still waited for.
	MinHedgeDelay = 300 * time.Millisecond

	maxBackups = 2 // extra nodes that are asked because the first ones are late

	// When a broadcast has its quorum, its other calls get this long to finish, so that a write reaches
	// every node that works. A hedged request cancels its other calls at once, but watches their nodes for this long.
	// A silent one then becomes suspected even if a backup answered first, and the next request need not wait for it.
	linger = 2 * time.Second

	minBackoff = 50 * time.Millisecond
	maxBackoff = time.Second
)

// A Hedge is a hedged request: several nodes can give the same answer, and they are asked
// in order. The next one is asked when a node fails, is suspected or is late. The caller
// decides what is late; a node's own explanation is never trusted.
type Hedge struct {
	Calls []Call
	Need  int // answers wanted, from different calls; 1 if zero

	// Late is closed when the answer is overdue. After Delay, which is at least
	// MinHedgeDelay, one more node is asked and is told that it is a backup.
	Late  <-chan struct{}
	Delay time.Duration
	Eager bool // the answer is overdue from the start
	// Due, if set, must be closed too before Late counts.
	Due <-chan struct{}
	// After is how long HedgeGroup waits before it begins this request.
	After time.Duration
	// MoreDelay, if set, is added to Delay each time that a wait begins.
	MoreDelay func() time.Duration
	// Cost, if set, counts against the client's budget in bytes. A quarter of its Time, which is
	// about one transfer of a shard, is added to Delay, since healthy workers differ by that much.
	Cost Cost
	// Repeats, if set, limits the backups that are asked because a node is late.
	Repeats *RepeatBudget
	// Exempt, if set, lifts that limit while it reports true.
	Exempt func() bool

	Once  bool  // give up when every call has failed, instead of starting again
	Final error // give up as soon as a call fails with this error
	// GoneAfter, with Once, is how many nodes must answer ErrMissing for the request
	// to fail with ErrGone.
	GoneAfter int
	// Settle makes the request return only when all its calls have, so that their bodies can be used again.
	Settle bool
}

// An Answer is the body that Calls[Index] returned.
type Answer struct {
	Index int
	Body  []byte
	Took  time.Duration
}

// Hedge returns the first Need answers. Unless Once or Final says otherwise, it keeps
// trying until ctx ends.
func (c *Client) Hedge(ctx context.Context, h Hedge) ([]Answer, error) {
	return c.fanOut(ctx, h, h.Need)
}

// First is Hedge for a caller that needs only the body of one answer.
func (c *Client) First(ctx context.Context, h Hedge) ([]byte, error) {
	answers, err := c.Hedge(ctx, h)
	if err != nil {
		return nil, err
	}
	return answers[0].Body, nil
}

// HedgeGroup runs hedged requests whose answers are due at about the same time. The
// remaining ones become late once two thirds have finished. One machine may be responsible
// for more than a third, so they also become late long after the first has finished.
func (c *Client) HedgeGroup(ctx context.Context, hedges []Hedge) ([][]Answer, error) {
	answers := make([][]Answer, len(hedges))
	late := make(chan struct{})
	markLate := sync.OnceFunc(func() { close(late) })
	var unfinished atomic.Int64
	unfinished.Store(int64(len(hedges)))

	g, ctx := errgroup.WithContext(ctx)
	for i, h := range hedges {
		h.Late = late
		g.Go(func() (err error) {
			if h.After > 0 && !sleep.For(ctx, h.After) {
				return ctx.Err()
			}
			answers[i], err = c.Hedge(ctx, h)
			left := int(unfinished.Add(-1))
			if left <= max(1, len(hedges)/3) {
				markLate()
			} else if left == len(hedges)-1 {
				time.AfterFunc(8*max(h.Delay, MinHedgeDelay)+h.Cost.Time, markLate)
			}
			return err
		})
	}
	return answers, g.Wait()
}

type callState int

const (
	idle    callState = iota
	probing           // its node has been pinged, and will be asked once it answers
	running
	answered
)

// An event is the end of a call, or of its probe.
type event struct {
	Answer
	err error
}

// fanOutState is one Hedge or Broadcast in progress. Only fanOut's goroutine touches it.
type fanOutState struct {
	Hedge
	client    *Client
	ctx       context.Context // for the calls
	lingering context.Context // ends linger after the request
	events    chan event
	suspicion chan struct{}
	underWay  sync.WaitGroup

	width   int // calls to keep running, not counting backups
	states  []callState
	cursor  int // the next call of this pass through the list
	overdue int // the calls before this one in the list have had their time
	// doubtful is set once a node has been silent or late. The cause may be that this node cannot
	// hear, or that all are overloaded, and more calls would then only add load. So from then on
	// a node is asked only if it answers a ping in time, and if it is still needed by then.
	doubtful     bool
	lookingAhead bool // see lookAhead
	overBudget   bool // a backup is wanted, and mayBypass has refused it
	charged      bool // Repeats has allowed backups
	missing      int  // calls that failed with ErrMissing
	answers      []Answer
	lastErr      error
}

// hedged reports whether some calls are held in reserve. If none is, a suspicion would change nothing.
func (f *fanOutState) hedged() bool { return f.width < len(f.Calls) }

// count returns how many calls are in a state, and divides them: those whose nodes are suspected,
// those of the others that are overdue, and the rest. A running call that this node
// may not bypass is among the rest.
func (f *fanOutState) count(s callState) (suspected, overdue, trusted int) {
	for i, state := range f.states {
		if state != s {
			continue
		}
		isSuspected := f.hedged() && f.client.detector.suspects(f.Calls[i].To)
		if isSuspected {
			f.doubtful = true
			f.lookAhead()
		}

		switch {
		case !isSuspected && i >= f.overdue:
			trusted++
		case s == running && f.hedged() && !f.mayBypass(f.Calls[i].To):
			trusted++
			f.overBudget = true
		case isSuspected:
			suspected++
		default:
			overdue++
		}
	}
	return suspected, overdue, trusted
}

// lookAhead watches the next third of the list until the request ends. A silent node may have been lost
// with its whole zone. The others are then found together, and do not cost one timeout each.
func (f *fanOutState) lookAhead() {
	if f.lookingAhead {
		return
	}
	f.lookingAhead = true

	next := f.Calls[f.cursor:]
	for _, call := range next[:min(len(next), len(f.Calls)/3)] {
		if !f.client.isSelf(call.To) {
			context.AfterFunc(f.ctx, f.client.detector.watch(f.lingering, call.To, nil))
		}
	}
}

// wantsMore reports whether too few nodes are believed to be working on an answer, or about to be.
// Asking more than that would make a whole position compute one piece. A suspected node's call
// stays open, and counts again as soon as the node answers a ping.
func (f *fanOutState) wantsMore() bool {
	_, overdueProbes, trustedProbes := f.count(probing)
	return f.shortfall() > overdueProbes+trustedProbes
}

// shortfall is how many more calls should be running. Each suspected or overdue call is replaced,
// up to a limit for each kind.
func (f *fanOutState) shortfall() int {
	suspected, overdue, trusted := f.count(running)
	if suspected >= bypassLimit(len(f.Calls)) {
		return 0
	}
	return f.width - len(f.answers) - trusted - max(overdue-maxBackups, 0)
}

// blameNext makes the next unanswered call in the list overdue, and reports whether more may follow.
// If that call has failed or is suspected, it has been replaced already. Its replacement, which
// has had to catch up, is then left to work until its own turn comes.
func (f *fanOutState) blameNext() bool {
	for f.overdue < len(f.Calls) && f.states[f.overdue] == answered {
		f.overdue++
	}
	f.overdue++
	f.doubtful = f.hedged()
	return f.overdue < len(f.Calls)
}

// startMore goes on through the list until enough calls are under way.
func (f *fanOutState) startMore() {
	for ; f.cursor < len(f.Calls) && f.wantsMore(); f.cursor++ {
		switch {
		case f.states[f.cursor] != idle:
		case f.doubtful && !f.client.isSelf(f.Calls[f.cursor].To):
			f.start(f.cursor, probing)
		default:
			f.start(f.cursor, running)
		}
	}
}

func (f *fanOutState) start(i int, state callState) {
	f.states[i] = state
	call := f.Calls[i]
	late := f.overdue > 0
	unwatch := func() {}
	switch {
	case !f.hedged() || f.client.isSelf(call.To):
	case state == probing: // the fault may be in this node's own link to it, which nobody else can vouch for
		unwatch = f.client.detector.watchDirectly(f.lingering, call.To, f.suspicion)
	default:
		unwatch = f.client.detector.watch(f.lingering, call.To, f.suspicion)
	}

	f.underWay.Go(func() {
		e := event{Answer: Answer{Index: i}}
		began := time.Now()
		if state == probing {
			e.err = f.client.probe(f.ctx, call.To)
		} else {
			e.Body, e.err = f.client.do(f.ctx, call, late)
		}
		e.Took = time.Since(began)

		if f.ctx.Err() != nil {
			context.AfterFunc(f.lingering, unwatch)
		} else {
			unwatch()
		}
		f.events <- e
	})
}

// probe returns nil once a node has answered a ping in time.
func (c *Client) probe(ctx context.Context, id netconf.ID) error {
	for {
		deadline := time.Now().Add(minPingTimeout + c.detector.allowance(id))
		// An impaired node may be wrong about that, or have the answer already.
		if err := c.ping(ctx, id); err != nil && !errors.Is(err, ErrImpaired) {
			return err
		}
		if time.Now().Before(deadline) {
			return nil
		}
	}
}

func (f *fanOutState) handle(e event) {
	was := f.states[e.Index]
	f.states[e.Index] = idle
	switch {
	case e.err != nil:
		f.fail(e)
	case was == running:
		f.states[e.Index] = answered
		f.answers = append(f.answers, e.Answer)
		f.Repeats.settle(f.size(), f.charged, e.Took < max(f.Delay, MinHedgeDelay))
		if len(f.answers) == f.Need && e.Took < f.Cost.Time {
			f.refundOutrun(e)
		}
	case f.shortfall() > 0:
		f.start(e.Index, running)
	default:
		f.cursor = min(f.cursor, e.Index) // it is still the next in line
	}
}

// refundOutrun refunds the guesses against the late nodes that a backup has outrun. A silence is left to the replicas to confirm.
func (f *fanOutState) refundOutrun(backup event) {
	for i, state := range f.states[:backup.Index] {
		if state == running && !f.client.detector.suspects(f.Calls[i].To) {
			f.client.budget.refund(f.Calls[i].To)
		}
	}
}

func (f *fanOutState) fail(e event) {
	f.lastErr = e.err
	if errors.Is(e.err, ErrMissing) {
		f.missing++
	}
	// It may be only the connection that failed, or this node that was paused. The same node
	// gets the first chance, since it may have the answer already.
	if errors.Is(e.err, errSilent) && f.hedged() {
		f.doubtful = true
		if !f.Once {
			f.cursor = min(f.cursor, e.Index)
		}
	}
}

// failure returns an error if it is time to give up.
func (f *fanOutState) failure() error {
	if f.GoneAfter > 0 && f.missing >= f.GoneAfter {
		return ErrGone
	}
	final := f.Final != nil && errors.Is(f.lastErr, f.Final)
	exhausted := f.Once && !slices.Contains(f.states, running) && !slices.Contains(f.states, probing)
	if final || exhausted {
		return errors.Join(errors.New("no node answered"), f.lastErr)
	}
	return nil
}

// size is the most bytes that one call moves.
func (f *fanOutState) size() int { return len(f.Calls[0].Body) + f.Calls[0].Limit }

// mayBypass reports whether a backup may be asked while a call to a node is running.
func (f *fanOutState) mayBypass(id netconf.ID) bool {
	return f.client.budget.bypass(id, f.client.detector.confirms(id), f.Cost)
}

// affordBackup reports whether one more may be asked, and charges Repeats if it must.
func (f *fanOutState) affordBackup() bool {
	if f.charged || (f.Exempt != nil && f.Exempt()) {
		return true
	}
	f.charged = f.Repeats.charge(f.size())
	return f.charged
}

// hedgeDelay is Delay, plus an allowance for a first choice that has been slow to answer pings.
func (f *fanOutState) hedgeDelay() time.Duration {
	delay := max(f.Delay, MinHedgeDelay) + f.Cost.Time/4 + f.client.detector.allowance(f.Calls[0].To)
	if f.MoreDelay != nil {
		delay += f.MoreDelay()
	}
	return delay
}

// fanOut implements Hedge and Broadcast, which differ in how many calls run at first.
func (c *Client) fanOut(ctx context.Context, h Hedge, width int) ([]Answer, error) {
	if len(h.Calls) == 0 {
		return nil, errors.New("there is no node to ask")
	}
	lingering, stopLingering := context.WithCancel(ctx)
	defer func() { time.AfterFunc(linger, stopLingering) }()

	h.Need = max(h.Need, 1)
	f := &fanOutState{
		Hedge: h, client: c, ctx: lingering, lingering: lingering, width: max(width, h.Need), states: make([]callState, len(h.Calls)),
		events:    make(chan event, len(h.Calls)), // each call runs once at a time, so no send blocks
		suspicion: make(chan struct{}, 1),
	}
	if f.Settle {
		defer f.underWay.Wait()
	}
	if f.hedged() {
		var cancel context.CancelFunc
		f.ctx, cancel = context.WithCancel(lingering)
		defer cancel()
		c.budget.note(h.Calls)
	}

	var retry, addBackup, askBudget <-chan time.Time
	if f.Eager {
		addBackup = time.After(f.hedgeDelay())
	}
	for backoff := minBackoff; len(f.answers) < f.Need; {
		f.startMore()
		if err := f.failure(); err != nil {
			return nil, err
		}
		if !f.Once && retry == nil && f.wantsMore() && slices.Contains(f.states, idle) {
			retry = time.After(backoff)
			backoff = min(2*backoff, maxBackoff)
		}
		if f.overBudget && askBudget == nil {
			askBudget = time.After(overdraftInterval)
			if addBackup != nil && f.Cost.Time > 0 { // a backup's time begins when it is asked
				addBackup = time.After(3 * f.hedgeDelay())
			}
		}

		select {
		case e := <-f.events:
			f.handle(e)
			// When several answers are needed, the first makes the others overdue.
			if len(f.answers) > 0 && addBackup == nil {
				f.Late = nil
				addBackup = time.After(f.hedgeDelay())
			}
		case <-f.suspicion:
		case <-askBudget:
			askBudget = nil
			f.overBudget = false
		case <-retry:
			retry = nil
			f.cursor = 0
		case <-f.Late:
			f.Late = f.Due
			f.Due = nil
			if f.Late == nil {
				addBackup = time.After(f.hedgeDelay())
			}
		case <-addBackup:
			if !f.affordBackup() {
				addBackup = time.After(minBackoff)
			} else if f.blameNext() {
				addBackup = time.After(3 * f.hedgeDelay())
			}
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), f.lastErr)
		}
	}
	return f.answers, nil
}

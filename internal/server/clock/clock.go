// Package clock is a position's cluster clock, which every server uses in place of its own
// machine's time.
package clock

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

const (
	contactTimeout = 3 * replicaclient.PollInterval
	tolerance      = time.Second // clocks that differ by no more give the same time
)

// A Clock tells the position's time: the median of the replicas' clocks, so that
// no one wrong clock, this node's included, opens, freezes or aborts a round.
// Between readings it runs on the local monotonic clock.
//
// A node that hears only a bare majority cannot tell which of two clocks is wrong. The time that was
// last agreed settles that. A running node has its own, and the replicas give theirs to a worker or
// gateway in place of their machines' clocks (see Vote).
type Clock struct {
	schedule netconf.Schedule
	period   time.Duration

	start  time.Time
	wall   func() time.Time
	offset atomic.Int64
	// checked is the drift that had already happened when a majority was last read.
	checked   atomic.Int64
	agreed    chan struct{} // closed once a majority has answered, and the time has been set
	confirmed atomic.Bool

	mu       sync.Mutex
	readings []reading
	disputed time.Time     // when a majority first answered with different times
	advanced chan struct{} // closed and replaced when the offset grows
	furthest time.Time     // the latest time that has been confirmed
	setBack  chan struct{}
}

type reading struct {
	offset  time.Duration
	at      time.Time
	drift   time.Duration
	healthy bool
	agreed  bool // it is the replica's agreed time, and not its machine's clock
	failed  bool // a later poll got no answer
}

func (r reading) fresh() bool { return !r.failed && time.Since(r.at) < contactTimeout }

// New returns the clock of a position. Its Read method must be subscribed to the node's poll.
func New(n *netconf.Network, position int) *Clock {
	return &Clock{
		schedule: n.Schedule,
		period:   n.Period,
		readings: make([]reading, n.Replicas(position)),
		start:    time.Now(), wall: time.Now, agreed: make(chan struct{}), advanced: make(chan struct{}),
		setBack: make(chan struct{}),
	}
}

// local is this machine's time at start, plus what has passed since. Setting
// the machine's clock does not move it.
func (c *Clock) local() time.Time { return c.start.Round(0).Add(time.Since(c.start)) }

// Now is the position's time, or this machine's until a majority has answered.
func (c *Clock) Now() time.Time { return c.local().Add(time.Duration(c.offset.Load())) }

// drift is how far this machine's clock has been set forward since start.
func (c *Clock) drift() time.Duration { return c.wall().Sub(c.local()) }

// Latest is an upper bound on the position's time. When a machine is frozen or suspended, its
// monotonic clock stops, and the only sign is a jump of its wall clock. So Latest includes
// such a jump until a majority has been read again.
func (c *Clock) Latest() time.Time {
	jump := c.drift() - time.Duration(c.checked.Load())
	return c.Now().Add(max(0, jump))
}

// Vote is the api.PollAnswer.Agreed that a replica gives to a node that polls it, which then counts in
// place of the replica's own clock. It is zero for another replica, or nothing would tie the agreed
// time to the real one. It is also zero from a jump of this machine's clock until a majority has been read
// again. The machine may have been suspended, and Now be behind, or the jump may be wrong.
func (c *Clock) Vote(caller netconf.Role) int64 {
	latest := c.Latest()
	if (caller == netconf.Worker || caller == netconf.Gateway || caller == netconf.Table) && c.Confirmed() && latest.Sub(c.Now()) <= tolerance {
		return latest.UnixNano()
	}
	return 0
}

// Read is the replicaclient.Subscriber that reads the replicas' clocks.
func (c *Clock) Read(_ context.Context, replica netconf.ID) replicaclient.PollHandler {
	drift := c.drift()
	sent := c.local()
	return func(answer api.PollAnswer, err error) bool {
		if err == nil {
			c.record(replica.Index, answer, drift, sent, c.local())
		} else {
			c.mu.Lock()
			c.readings[replica.Index].failed = true
			c.mu.Unlock()
		}
		return false
	}
}

func (c *Clock) record(i int, p api.PollAnswer, drift time.Duration, sent, received time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// The replica read its clock between sent and received. Move the estimate
	// only as far as that demands, so that a slow answer cannot distort it.
	theirs := time.Unix(0, cmp.Or(p.Agreed, p.UnixNano))
	offset := min(max(c.readings[i].offset, theirs.Sub(received)), theirs.Sub(sent))
	c.readings[i] = reading{offset: offset, at: time.Now(), drift: drift, healthy: p.Healthy, agreed: p.Agreed != 0}

	majority := netconf.Majority(len(c.readings))
	fresh, drifts := c.usableReadings()
	confirmed := c.Confirmed() || len(fresh) == len(c.readings) || haveMajority(fresh, majority)

	votes := fresh
	if c.Confirmed() {
		// A silent replica votes for the time that was last agreed, since clocks run at the same rate. Its
		// own last reading may have been wrong, and would form a majority with the next wrong clock.
		votes = append(votes, slices.Repeat([]time.Duration{time.Duration(c.offset.Load())}, len(c.readings)-len(fresh))...)
	}
	if len(votes) < majority || (!confirmed && !c.waitedForOthers()) {
		return
	}

	slices.Sort(votes)
	latest := int64(votes[len(votes)-majority]) // the latest time that a majority has reached
	if agreed := c.agreedOffsets(); !confirmed && len(agreed) > 0 {
		latest = int64(slices.Min(agreed)) // a majority has set this time, whereas the others are single clocks
	}
	if c.offset.Swap(latest) < latest {
		close(c.advanced)
		c.advanced = make(chan struct{})
	}
	c.checked.Store(int64(drifts[len(drifts)-majority]))

	c.confirmed.Store(confirmed)
	if confirmed {
		c.noteSetBack()
	}
	if !c.HasAgreed() {
		close(c.agreed)
	}
}

// usableReadings returns the offsets of the replicas that are answering, and the drifts of all that
// ever have. Both are sorted. The caller holds c.mu.
func (c *Clock) usableReadings() (offsets, drifts []time.Duration) {
	for _, r := range c.readings {
		if r.at.IsZero() {
			continue
		}
		drifts = append(drifts, r.drift)
		if r.fresh() {
			offsets = append(offsets, r.offset)
		}
	}
	slices.Sort(offsets)
	slices.Sort(drifts)
	return offsets, drifts
}

// agreedOffsets returns the offsets of the replicas that are answering with their agreed time. The caller holds c.mu.
func (c *Clock) agreedOffsets() (offsets []time.Duration) {
	for _, r := range c.readings {
		if r.agreed && r.fresh() {
			offsets = append(offsets, r.offset)
		}
	}
	return offsets
}

// haveMajority reports whether that many of some sorted offsets are close together.
func haveMajority(offsets []time.Duration, majority int) bool {
	for k := majority - 1; k < len(offsets); k++ {
		if offsets[k]-offsets[k-majority+1] <= tolerance {
			return true
		}
	}
	return false
}

// waitedForOthers is called when a majority has answered, and their clocks differ. Any may be the
// wrong one, so the other replicas get a moment to answer. After that an agreed time is taken, or
// else the earlier one. Neither ends a round or deletes anything early. The caller holds c.mu.
func (c *Clock) waitedForOthers() bool {
	if c.disputed.IsZero() {
		c.disputed = time.Now()
	}
	return time.Since(c.disputed) >= contactTimeout
}

// Confirmed reports whether one wrong clock cannot have set the time: a majority of the replicas
// have given the same time, or all have answered. It is false after Agreed only if this node has
// heard a bare majority whose clocks differ.
func (c *Clock) Confirmed() bool { return c.confirmed.Load() }

// Contact is how many replicas have answered lately, and whether any of those
// had a working ledger.
func (c *Clock) Contact() (heard int, healthy bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.readings {
		if time.Since(r.at) < contactTimeout {
			heard++
			healthy = healthy || r.healthy
		}
	}
	return heard, healthy
}

// HasAgreed reports whether Now is the position's time.
func (c *Clock) HasAgreed() bool {
	select {
	case <-c.agreed:
		return true
	default:
		return false
	}
}

// Agreed waits until Now is the position's time.
func (c *Clock) Agreed(ctx context.Context) error {
	select {
	case <-c.agreed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// SleepUntil waits for the position's time to reach t, even if that time is corrected meanwhile.
func (c *Clock) SleepUntil(ctx context.Context, t time.Time) error {
	for c.Agreed(ctx) == nil && ctx.Err() == nil {
		c.mu.Lock()
		advanced := c.advanced
		left := t.Sub(c.Now())
		c.mu.Unlock()
		if left <= 0 {
			break
		}

		select {
		case <-time.After(left):
		case <-advanced:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// Until returns a context that ends when the position's time reaches t.
func (c *Clock) Until(ctx context.Context, t time.Time) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		c.SleepUntil(ctx, t)
		cancel()
	}()
	return ctx, cancel
}

// SetBack returns a channel that is closed once the confirmed time has gone back by more than a period.
// No minority of wrong clocks can cause that.
func (c *Clock) SetBack() <-chan struct{} { return c.setBack }

// noteSetBack runs after each change of the confirmed time. The caller holds c.mu.
func (c *Clock) noteSetBack() {
	now := c.Now()
	if now.After(c.furthest) {
		c.furthest = now
	}
	select {
	case <-c.setBack:
	default:
		if c.furthest.Sub(now) > max(c.period, 2*tolerance) {
			close(c.setBack)
		}
	}
}

// EachRound calls run, in a goroutine of its own, for every round that has not
// reached its cutoff, from the time that begin gives. run's context ends at the
// cutoff. EachRound returns when ctx has ended and every run has returned.
func (c *Clock) EachRound(ctx context.Context, begin func(uint64) time.Time, run func(context.Context, uint64)) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for next := uint64(1); c.Agreed(ctx) == nil; {
		round := max(next, c.schedule.RoundAt(c.Now())-1)
		if c.SleepUntil(ctx, begin(round)) != nil {
			return
		}
		next = round + 1
		if c.Now().Before(c.schedule.Cutoff(round)) {
			wg.Go(func() {
				ctx, cancel := c.Until(ctx, c.schedule.Cutoff(round))
				defer cancel()
				run(ctx, round)
			})
		}
	}
}

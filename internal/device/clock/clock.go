// Package clock alone decides what time has certainly passed, and so what a messenger may erase. It
// writes nothing: its caller saves the State.
//
// The machine's clock may be wrong in either direction, and may be set at any moment. Gateways
// may lie, or say nothing. Three things can be believed:
//
//   - A round's keys are signed by all three positions, and an honest one signs only shortly
//     before the round. So signed keys, and the outcome of an onion that was built with them, give
//     a lower bound on the true time. Gateways can withhold them, but cannot forge them.
//   - Positions 2 and 3 sign an issue of the table only shortly before it begins, and no gateway can withhold that. A
//     client asks only for the issue that its clock shows, so a false one takes both positions and a clock that is ahead.
//   - The monotonic clock measures how long the messenger has run, and on Linux also the time between
//     two runs in one boot. It misses the time for which the machine was off or asleep, so it also
//     gives only a lower bound.
//
// Keys are erased only by the latest signed time plus the monotonic clock, which is saved. The machine's clock hides a disappearing
// message, which can be undone. The message is erased only once that sum has reached its expiry, or
// the messenger has run for its lifetime.
package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// These are in periods.
const (
	// signedAhead is how long before a round's deadline its keys can exist. Positions plan 2.5
	// periods ahead, and the rest allows for their clocks.
	signedAhead = 3
	// agreesWithin is how far a correct clock can be ahead of the lower bound while rounds run.
	agreesWithin = signedAhead + 1
	// behindBy is how far a clock must be behind the lower bound to be called wrong.
	behindBy = 2
)

// TicksPerPeriod is how often Tick should be called.
const TicksPerPeriod = 10

// graceTicks is for how many ticks the clock must seem wrong before the user is told, so
// that one stray answer raises no warning.
const graceTicks = 25

// A Machine tells the time, rightly or wrongly. Durations within one process do not come from it,
// but from Go's monotonic clock.
type Machine interface {
	Now() time.Time
	Uptime() Uptime
}

// System is the Machine that the program runs on.
type System struct{}

// Now implements Machine.
func (System) Now() time.Time { return time.Now() }

// A Schedule is what this package needs of a *client.Network.
type Schedule interface {
	Period() time.Duration
	Deadline(round uint64) time.Time
	RoundAt(time.Time) uint64
}

// State is what the store remembers about time. A store without it starts from zero, which
// can only make erasure later.
type State struct {
	Passed time.Time     // a lower bound on the true time
	Ran    time.Duration // how long the messenger has run, in all
	// Stopped is for how long it was not running, as far as the machine's uptime shows.
	Stopped time.Duration `json:",omitzero"`
	Agreed  time.Duration // what Ran was when a new round last showed that the clock was right
	// NotBefore is when a gateway's certificate begins, if the clock was before that and has not
	// been shown right since. It proves nothing, because position 1 chooses the dates.
	NotBefore time.Time `json:",omitzero"`
	// Uptime is when Passed was last brought up to date.
	Uptime Uptime `json:",omitzero"`
}

// An Uptime is a reading of the monotonic clock that another process can compare with its own.
type Uptime struct {
	Boot  string // identifies one boot of one machine, and any shift of its clock; empty if the system does not say
	Awake time.Duration
}

// A Clock is a messenger's knowledge of the time. It is safe for concurrent use.
type Clock struct {
	machine     Machine
	net         Schedule
	endedBefore uint64        // the latest round that earlier runs knew to be over
	confirmed   atomic.Uint64 // the latest round that the network has confirmed to be over, in this run

	mu           sync.Mutex
	state        State
	vouched      time.Time // see Vouch
	ticks        int
	tickedAt     time.Time // for its monotonic reading; zero unless the clock is started
	reading      time.Time // the machine's time at the last tick, without a monotonic reading
	steadySince  time.Time // the machine's time at Start, or after the last jump
	latestRound  uint64    // the latest round whose signed keys or outcome had come at the last tick
	disputed     bool      // the gateways have disputed the clock since steadySince
	suspectTicks int       // consecutive ticks in which the clock seemed wrong
}

// New returns a clock that goes on from a saved state.
func New(machine Machine, net Schedule, saved State) *Clock {
	return &Clock{machine: machine, net: net, state: saved}
}

// Recall takes a round that the store records as over. Call it before the clock is shared.
func (c *Clock) Recall(round uint64) { c.endedBefore = max(c.endedBefore, round) }

// Confirm takes a round whose outcome shows that it is over.
func (c *Clock) Confirm(round uint64) {
	for was := c.confirmed.Load(); was < round; was = c.confirmed.Load() {
		c.confirmed.CompareAndSwap(was, round)
	}
}

// Vouch takes a time that the table servers have shown to have passed. It counts from the next tick.
func (c *Clock) Vouch(passed time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.vouched = later(c.vouched, passed)
}

// Confirmed is the latest round that was given to Confirm.
func (c *Clock) Confirmed() uint64 { return c.confirmed.Load() }

// Evidence is what the lines have heard about the time.
type Evidence struct {
	Signed     uint64    // the latest round whose signed keys have come
	Disputed   bool      // one line is enough, since a slow clock stops only those that upload last
	OutOfDates bool      // the clock is outside the dates of a certificate that may be valid
	NotBefore  time.Time // as in State
}

// HearDates adds the dates of a certificate that was refused to the evidence. It reports false if that
// has really expired, and so says nothing about the clock.
func (c *Clock) HearDates(e *Evidence, notBefore, notAfter time.Time) bool {
	if notAfter.Before(c.Passed()) {
		return false
	}
	if c.Now().Before(notBefore) {
		storable := earlier(notBefore, c.Now().AddDate(100, 0, 0)) // JSON has no year 10000
		e.NotBefore = later(e.NotBefore, storable)
	}
	return true
}

// Now is the machine's time.
func (c *Clock) Now() time.Time { return c.machine.Now() }

// Since is how long ago something was, by the machine's time.
func (c *Clock) Since(t time.Time) time.Duration { return c.Now().Sub(t) }

// Round is the round that is open, by the machine's time.
func (c *Clock) Round() uint64 { return c.net.RoundAt(c.Now()) }

func (c *Clock) periods(n int) time.Duration { return time.Duration(n) * c.net.Period() }

// LastEnded is the latest round that is known to be over, from this run or an earlier one.
func (c *Clock) LastEnded() uint64 { return max(c.Over(), c.endedBefore) }

// Passed is the best lower bound on the true time.
func (c *Clock) Passed() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return later(c.state.Passed, c.net.Deadline(max(c.confirmed.Load(), c.endedBefore)))
}

// Over is the latest round that has certainly committed or aborted, so that keys for it may be
// erased. It is zero before Start, so that merely opening a store writes nothing.
func (c *Clock) Over() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ticks == 0 {
		return c.confirmed.Load()
	}
	return max(c.confirmed.Load(), max(c.net.RoundAt(c.state.Passed), 2)-2)
}

// behind reports whether the clock is certainly behind. The lower bound starts at the network's
// start time, which may be still to come, so it proves nothing until it has risen.
func (c *Clock) behind() bool {
	passed := c.Passed()
	return passed.After(c.net.Deadline(0)) && c.Now().Add(c.periods(behindBy)).Before(passed)
}

// Agrees reports whether the clock is as close to the lower bound as a correct one would be.
func (c *Clock) Agrees() bool {
	return !c.behind() && c.Now().Sub(c.Passed()) < c.periods(agreesWithin)
}

// Wrong reports whether the user should be told to set the clock.
func (c *Clock) Wrong() bool {
	behind := c.behind()
	c.mu.Lock()
	defer c.mu.Unlock()
	return behind || c.suspectTicks > graceTicks
}

// ConfirmedTime is the clock's time, but no later than what has certainly passed. What had expired by then may be erased.
func (c *Clock) ConfirmedTime() time.Time { return earlier(c.Now(), c.Passed()) }

// A Moment is the present, as the timers of disappearing messages need it.
type Moment struct {
	// Wall is the clock's time. It is zero while the clock is behind, because a timer that started
	// from it would run out early once the clock is set.
	Wall time.Time
	// Unproven is the clock's time if nothing but a certificate says that it is behind.
	Unproven time.Time
	// Ran and Agreed are as in State.
	Ran, Agreed time.Duration
}

// TimerStart is the moment from which a message's lifetime counts if it starts now.
func (c *Clock) TimerStart() Moment {
	behind := c.behind()
	c.mu.Lock()
	defer c.mu.Unlock()

	now := Moment{Ran: c.state.Ran, Agreed: c.state.Agreed}
	if !c.tickedAt.IsZero() {
		now.Ran += time.Since(c.tickedAt)
	}
	switch reading := c.Now().UTC(); {
	case behind:
	case reading.Before(c.state.NotBefore):
		now.Unproven = reading
	default:
		now.Wall = reading
	}
	return now
}

// CountUptime adds the time for which the messenger was stopped to the lower bound, if the machine
// has not been restarted since.
func (c *Clock) CountUptime() {
	now := c.machine.Uptime()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.tickedAt.IsZero() {
		return // the next tick counts this time
	}
	if now.Boot != "" && now.Boot == c.state.Uptime.Boot {
		stopped := now.Awake - c.state.Uptime.Awake
		stopped -= stopped / 1000 // over weeks, a fast crystal gains many rounds
		c.state.Stopped += stopped
		c.state.Passed = c.passedAfter(stopped)
	}
	c.state.Uptime = now
}

// Stopwatch advances no faster than the true time, and no setting of the clock moves it. It is never zero.
func (c *Clock) Stopwatch() time.Duration {
	ran := c.TimerStart().Ran
	c.mu.Lock()
	defer c.mu.Unlock()
	return 1 + ran + c.state.Stopped
}

// Idle returns the state, unless the clock has been started.
func (c *Clock) Idle() (state State, idle bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state, c.tickedAt.IsZero()
}

// Start begins to count running time.
func (c *Clock) Start() {
	c.CountUptime()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tickedAt = time.Now()
	c.reading = c.Now().Round(0)
	c.steadySince = c.reading
	c.disputed = false
}

// Stop ends the count, and returns the state to save.
func (c *Clock) Stop() State {
	c.mu.Lock()
	defer c.mu.Unlock()
	ran := time.Since(c.tickedAt)
	c.state.Ran += ran
	c.state.Uptime.Awake += ran
	c.tickedAt = time.Time{}
	c.suspectTicks = 0
	return c.state
}

// Tick advances the clock. The state is due to be saved once a period, which depends on nothing secret.
func (c *Clock) Tick(heard Evidence) (state State, due bool) {
	c.advance(heard.Signed)
	agrees := c.Agrees()
	latest := max(c.confirmed.Load(), heard.Signed)

	c.mu.Lock()
	defer c.mu.Unlock()
	was := c.state
	c.disputed = !agrees && (c.disputed || heard.Disputed)
	c.state.NotBefore = later(c.state.NotBefore, heard.NotBefore).UTC()
	if agrees && latest > c.latestRound {
		c.state.Agreed = c.state.Ran
		c.state.NotBefore = time.Time{}
	}
	c.latestRound = max(c.latestRound, latest)

	c.suspectTicks++
	if !heard.Disputed && !c.disputed {
		c.suspectTicks = 0
	}
	c.ticks++
	return c.state, c.ticks%TicksPerPeriod == 0 || c.state.NotBefore.IsZero() != was.NotBefore.IsZero()
}

// advance adds the time since the last tick and the latest signed keys to the lower bound.
func (c *Clock) advance(signed uint64) {
	known := c.net.Deadline(max(c.confirmed.Load(), c.endedBefore, max(signed, signedAhead)-signedAhead))
	now := c.Now().Round(0)

	c.mu.Lock()
	defer c.mu.Unlock()
	tickedAt := time.Now()
	ran := tickedAt.Sub(c.tickedAt)
	c.tickedAt = tickedAt
	c.state.Ran += ran
	c.state.Uptime.Awake += ran
	c.state.Passed = later(c.passedAfter(ran), later(known, c.vouched)).UTC()

	if now.Sub(c.reading).Abs() > c.net.Period() {
		c.steadySince = now
		c.disputed = false
	}
	c.reading = now
}

// passedAfter returns the lower bound once the monotonic clock has advanced. The caller must hold c.mu.
func (c *Clock) passedAfter(elapsed time.Duration) time.Time {
	passed := c.state.Passed
	if !passed.After(c.net.Deadline(0)) {
		return passed // the network's start may be still to come, so there is no date to count from
	}

	// The monotonic clock can run fast, as while a time service corrects a slow machine. So it
	// never carries the bound past the machine's time.
	return later(passed, earlier(passed.Add(elapsed), c.Now().Round(0))).UTC()
}

// Unconfirmed is how far the machine's time was ahead of the lower bound at the last tick. It is zero until
// that time has run without a jump for as long as steady.
func (c *Clock) Unconfirmed(steady time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reading.Sub(c.steadySince) <= steady {
		return 0
	}
	return c.reading.Sub(c.state.Passed)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

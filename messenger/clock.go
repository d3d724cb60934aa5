package messenger

// This file alone decides what time has certainly passed, and so what may be erased.
//
// The machine's clock may be wrong in either direction, and may be set at any moment. Gateways
// may lie, or say nothing. Two things can be believed:
//
//   - A round's keys are signed by all three positions, and an honest one signs only shortly
//     before the round. So signed keys, and the outcome of an onion that was built with them, give
//     a lower bound on the true time. Gateways can withhold them, but cannot forge them.
//   - The monotonic clock measures how long the messenger has run, and on Linux also the time between
//     two runs in one boot. It misses the time for which the machine was off or asleep, so it also
//     gives only a lower bound.
//
// Keys are erased only by the sum of the two, which is saved. The machine's clock hides a disappearing
// message, which can be undone. The message is erased only once that sum has reached its expiry, or
// the messenger has run for its lifetime.

import (
	"errors"
	"sync"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/protocol/convo"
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

const (
	ticksPerPeriod = 10
	// clockGraceTicks is for how many ticks the clock must seem wrong before the user is told, so
	// that one stray answer raises no warning.
	clockGraceTicks = 25

	clockRecordSize = 400
)

// clockState is what the store remembers about time. A store without it starts from zero, which
// can only make erasure later.
type clockState struct {
	Passed time.Time     // a lower bound on the true time
	Ran    time.Duration // how long Run has run, in all
	Agreed time.Duration // what Ran was when a new round last showed that the clock was right
	// NotBefore is when a gateway's certificate begins, if the clock was before that and has not
	// been shown right since. It proves nothing, because position 1 chooses the dates.
	NotBefore time.Time `json:",omitzero"`
	// Uptime is when Passed was last brought up to date.
	Uptime uptime `json:",omitzero"`
	// RoundsUsed is a second copy of Status.RoundsUsed; see recountRounds.
	RoundsUsed uint64 `json:",omitzero"`
}

// An uptime is a reading of the monotonic clock that another process can compare with its own.
type uptime struct {
	Boot  string // identifies one boot of one machine, and any shift of its clock; empty if the system does not say
	Awake time.Duration
}

// A clock is the messenger's knowledge of the time. Only Run, Backup and Close change it.
type clock struct {
	mu sync.Mutex // never held across a write
	clockState
	ticks        int
	tickedAt     time.Time // for its monotonic reading; zero unless Run is running
	reading      time.Time // the machine's time at the last tick, without a monotonic reading
	steadySince  time.Time // the machine's time at the start of Run, or after the last jump
	latestRound  uint64    // the latest round whose signed keys or outcome had come at the last tick
	disputed     bool      // the gateways have disputed the clock since steadySince
	suspectTicks int       // consecutive ticks in which the clock seemed wrong
}

// clockEvidence is what the lines have heard about the time.
type clockEvidence struct {
	signed     uint64    // the latest round whose signed keys have come
	disputed   bool      // one line is enough, since a slow clock stops only those that upload last
	outOfDates bool      // the clock is outside the dates of a certificate that may be valid
	notBefore  time.Time // as in clockState
}

// hear adds a line's status to the evidence.
func (m *Messenger) hear(e *clockEvidence, line client.Status) {
	e.signed = max(e.signed, line.Signed)

	if dates, ok := errors.AsType[*client.DatesError](line.Err); ok {
		if dates.NotAfter.Before(m.passed()) {
			return // the certificate has really expired
		}
		if m.now().Before(dates.NotBefore) {
			storable := earlier(dates.NotBefore, m.now().AddDate(100, 0, 0)) // JSON has no year 10000
			e.notBefore = later(e.notBefore, storable)
		}
	}
	e.disputed = e.disputed || line.ClockWrong
	e.outOfDates = e.outOfDates || line.DatesDisagree
}

// now is this machine's time.
func (m *Messenger) now() time.Time { return time.Now().Add(time.Duration(m.clockError.Load())) }

func (m *Messenger) round() uint64 { return m.net.RoundAt(m.now()) }

func (m *Messenger) periods(n int) time.Duration { return time.Duration(n) * m.net.Period() }

// lastEnded is the latest round that is known to be over, from this run or an earlier one.
func (m *Messenger) lastEnded() uint64 { return max(m.over(), m.endedBefore) }

// passed is the best lower bound on the true time.
func (m *Messenger) passed() time.Time {
	m.clock.mu.Lock()
	defer m.clock.mu.Unlock()
	return later(m.clock.Passed, m.net.Deadline(max(m.confirmed.Load(), m.endedBefore)))
}

// over is the latest round that has certainly committed or aborted, so that keys for it may be
// erased. It is zero before Run, so that merely opening a store writes nothing.
func (m *Messenger) over() uint64 {
	m.clock.mu.Lock()
	defer m.clock.mu.Unlock()
	if m.clock.ticks == 0 {
		return m.confirmed.Load()
	}
	return max(m.confirmed.Load(), max(m.net.RoundAt(m.clock.Passed), 2)-2)
}

// clockBehind reports whether the clock is certainly behind. The lower bound starts at the network's
// start time, which may be still to come, so it proves nothing until it has risen.
func (m *Messenger) clockBehind() bool {
	passed := m.passed()
	return passed.After(m.net.Deadline(0)) && m.now().Add(m.periods(behindBy)).Before(passed)
}

// clockAgrees reports whether the clock is as close to the lower bound as a correct one would be.
func (m *Messenger) clockAgrees() bool {
	return !m.clockBehind() && m.now().Sub(m.passed()) < m.periods(agreesWithin)
}

// clockWrong reports whether the user should be told to set the clock.
func (m *Messenger) clockWrong() bool {
	behind := m.clockBehind()
	m.clock.mu.Lock()
	defer m.clock.mu.Unlock()
	return behind || m.clock.suspectTicks > clockGraceTicks
}

// confirmedTime is the clock's time, but no later than what has certainly passed. What had expired by then may be erased.
func (m *Messenger) confirmedTime() time.Time { return earlier(m.now(), m.passed()) }

// A moment is the present, as the timers of disappearing messages need it.
type moment struct {
	// wall is the clock's time. It is zero while the clock is behind, because a timer that started
	// from it would run out early once the clock is set.
	wall time.Time
	// unproven is the clock's time if nothing but a certificate says that it is behind.
	unproven time.Time
	// ran and agreed are as in clockState.
	ran, agreed time.Duration
}

// timerStart is the moment from which a message's lifetime counts if it starts now.
func (m *Messenger) timerStart() moment {
	behind := m.clockBehind()
	c := &m.clock
	c.mu.Lock()
	defer c.mu.Unlock()

	now := moment{ran: c.Ran, agreed: c.Agreed}
	if !c.tickedAt.IsZero() {
		now.ran += time.Since(c.tickedAt)
	}
	switch reading := m.now().UTC(); {
	case behind:
	case reading.Before(c.NotBefore):
		now.unproven = reading
	default:
		now.wall = reading
	}
	return now
}

// timed returns an entry with its two timers started or corrected.
func (now moment) timed(e entry) entry {
	// A timer with more than its lifetime left was started by a clock that has since gone back.
	if e.RunsOut == 0 || e.RunsOut-now.ran > e.Keep {
		e.RunsOut = now.ran + e.Keep
	}

	switch {
	case e.expired(now.unproven): // its lifetime has passed, even by a clock that is behind
	case now.wall.IsZero() && e.RunsOut-e.Keep >= now.agreed:
		e.Expires = time.Time{} // the clock may already have been behind when this timer started
	case now.wall.IsZero():
	case e.Expires.IsZero() || e.Expires.Sub(now.wall) > e.Keep:
		e.Expires = now.wall.Add(e.Keep)
	}
	return e
}

// countUptime adds the time for which the messenger was stopped to the lower bound, if the machine
// has not been restarted since.
func (m *Messenger) countUptime() {
	now := m.uptime()
	c := &m.clock
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.tickedAt.IsZero() {
		return // the next tick counts this time
	}
	if now.Boot != "" && now.Boot == c.Uptime.Boot {
		stopped := now.Awake - c.Uptime.Awake
		c.Passed = m.passedAfter(stopped - stopped/1000) // over weeks, a fast crystal gains many rounds
	}
	c.Uptime = now
}

// startClock begins to count running time.
func (m *Messenger) startClock() {
	m.countUptime()
	c := &m.clock
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tickedAt = time.Now()
	c.reading = m.now().Round(0)
	c.steadySince = c.reading
	c.disputed = false
}

// stopClock ends the count, and saves it.
func (m *Messenger) stopClock() error {
	used := m.Status().RoundsUsed
	c := &m.clock
	c.mu.Lock()
	c.RoundsUsed = used
	c.Ran += time.Since(c.tickedAt)
	c.tickedAt = time.Time{}
	c.suspectTicks = 0
	state := c.clockState
	c.mu.Unlock()
	return m.put(clockRecord, encode(state))
}

// tick advances the clock, and saves it once a period. When it writes depends on nothing secret.
func (m *Messenger) tick(heard clockEvidence) error {
	m.advanceClock(heard.signed)
	agrees := m.clockAgrees()
	latest := max(m.confirmed.Load(), heard.signed)
	used := m.Status().RoundsUsed

	c := &m.clock
	c.mu.Lock()
	was := c.clockState
	c.RoundsUsed = used
	c.disputed = !agrees && (c.disputed || heard.disputed)
	c.NotBefore = later(c.NotBefore, heard.notBefore).UTC()
	if agrees && latest > c.latestRound {
		c.Agreed = c.Ran
		c.NotBefore = time.Time{}
	}
	c.latestRound = max(c.latestRound, latest)

	c.suspectTicks++
	if !heard.disputed && !c.disputed {
		c.suspectTicks = 0
	}
	c.ticks++
	due := c.ticks%ticksPerPeriod == 0 || c.NotBefore.IsZero() != was.NotBefore.IsZero()
	state := c.clockState
	c.mu.Unlock()

	if !due {
		return nil
	}
	return m.put(clockRecord, encode(state))
}

// advanceClock adds the time since the last tick and the latest signed keys to the lower bound.
func (m *Messenger) advanceClock(signed uint64) {
	known := m.net.Deadline(max(m.confirmed.Load(), m.endedBefore, max(signed, signedAhead)-signedAhead))
	now := m.now().Round(0)

	c := &m.clock
	c.mu.Lock()
	defer c.mu.Unlock()
	tickedAt := time.Now()
	ran := tickedAt.Sub(c.tickedAt)
	c.tickedAt = tickedAt
	c.Ran += ran
	c.Uptime.Awake += ran
	c.Passed = later(m.passedAfter(ran), known).UTC()

	if now.Sub(c.reading).Abs() > m.net.Period() {
		c.steadySince = now
		c.disputed = false
	}
	c.reading = now
}

// passedAfter returns the lower bound once the monotonic clock has advanced. The caller must hold m.clock.mu.
func (m *Messenger) passedAfter(elapsed time.Duration) time.Time {
	passed := m.clock.Passed
	if !passed.After(m.net.Deadline(0)) {
		return passed // the network's start may be still to come, so there is no date to count from
	}

	// The monotonic clock can run fast, as while a time service corrects a slow machine. So it
	// never carries the bound past the machine's time.
	return later(passed, earlier(passed.Add(elapsed), m.now().Round(0))).UTC()
}

// warnOfKeptKeys tells a desk's user when the lower bound is so old that dated keys outlive their boards.
func (m *Messenger) warnOfKeptKeys() {
	c := &m.clock
	c.mu.Lock()
	kept := c.reading.Sub(c.steadySince) > m.periods(unreachableAfter) && c.reading.Sub(c.Passed) > convo.KeyLife
	c.mu.Unlock()

	text := ""
	if kept && m.desk != nil {
		text = "The network has not confirmed today's date, so the desk erases its old keys late. Whoever seizes it meanwhile can read recent tips, even deleted ones. " +
			"Check this machine's clock. If that is right, the gateways are down or are withholding the rounds' keys."
	}
	m.warn("keys", text)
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

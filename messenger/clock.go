package messenger

// This file feeds package clock with what the lines hear, and saves its state.

import (
	"errors"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/records"
)

const clockRecordSize = 500

// A savedClock is the clock's record.
type savedClock struct {
	clock.State
	// RoundsUsed is a second copy of Status.RoundsUsed; see recountRounds.
	RoundsUsed uint64 `json:",omitzero"`
	Crowd      Crowd  `json:",omitzero"` // for a messenger that is not running
}

func (m *Messenger) saveClock(s clock.State) error {
	status := m.Status()
	return m.writer.Put(clockRecord, records.Encode(savedClock{s, status.RoundsUsed, status.Crowd}))
}

// hear adds a line's status to the evidence.
func (m *Messenger) hear(e *clock.Evidence, line client.Status) {
	e.Signed = max(e.Signed, line.Signed)
	if dates, ok := errors.AsType[*client.DatesError](line.Err); ok && !m.clock.HearDates(e, dates.NotBefore, dates.NotAfter) {
		return
	}
	e.Disputed = e.Disputed || line.ClockWrong
	e.OutOfDates = e.OutOfDates || line.DatesDisagree
}

// tick advances the clock, and saves it when that is due.
func (m *Messenger) tick(heard clock.Evidence) error {
	if state, due := m.clock.Tick(heard); due {
		return m.saveClock(state)
	}
	return nil
}

// readStopwatch reads the clock's stopwatch. If the messenger is not running, it saves the machine's uptime, so that a
// later process can count from there. Should that fail, the stopwatch only loses time.
func (m *Messenger) readStopwatch() time.Duration {
	m.clock.CountUptime()
	if state, idle := m.clock.Idle(); idle {
		m.saveClock(state)
	}
	return m.clock.Stopwatch()
}

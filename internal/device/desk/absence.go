package desk

// This file decides when a desk gives up a board that it has not read, and so erases its key.
//
// A gateway can withhold a board, so a running desk waits for one only for a day. But the gateways keep boards for a week,
// and a desk that was off has had no chance to ask. So after an absence it has some running time to catch up, which is
// also a day at most. A board that had been failing before the absence gets no such time.

import (
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/records"
)

const (
	// A shorter absence leaves most of the day for catching up.
	minAbsence = client.BoardsKept / 4
	// catchUpDivisor gives a desk a quarter of the time for which it was away.
	catchUpDivisor = 4
	// failedFor is for how many rounds later boards must have been tried, for an unread one to count as failing.
	failedFor = 120
)

// attendance is what a desk remembers of when it ran. It depends only on the clock and on which boards came.
type attendance struct {
	// Round was over when the desk had run for Ran in all. Any further rounds have passed in running time, or in an absence.
	Round uint64
	Ran   time.Duration
	// Tried is the round up to which the reader has asked for every board.
	Tried uint64

	// Owed is the rounds whose boards the desk waits for until it has run for Until, even if they are over a day old.
	Owed  span          `json:",omitzero"`
	Until time.Duration `json:",omitzero"`
}

// at brings the attendance up to a round that is over. Next is the first board that is unread.
func (a attendance) at(over, next uint64, ran, period time.Duration) attendance {
	if ran >= a.Until || next > a.Owed.Last {
		a.Owed = span{}
		a.Until = 0
	}

	away := time.Duration(max(over, a.Round)-a.Round)*period - (ran - a.Ran)
	if away < minAbsence {
		return a
	}
	a.Owed = a.Owed.join(span{max(a.Tried, failedFor+1) - failedFor, over})
	a.Until = max(a.Until, ran+min(away/catchUpDivisor, client.BoardsKept))
	a.Round = over
	a.Ran = ran
	return a
}

// attendanceNow allows for an absence that has not been saved yet.
func (d *Desk) attendanceNow(p *Progress, over uint64) attendance {
	return p.Attendance.at(over, p.Next, d.Clock.TimerStart().Ran, d.Network.Period())
}

// lastGone is the latest round whose board the desk no longer waits for.
func (d *Desk) lastGone() uint64 {
	over := d.Clock.Over()
	before := func(age time.Duration) uint64 {
		rounds := uint64(age/d.Network.Period()) + 1
		return max(over, rounds) - rounds
	}

	gone := before(client.BoardsKept)
	if owed := d.attendanceNow(d.progress.Load(), over).Owed; owed != (span{}) {
		gone = min(gone, owed.First-1)
	}
	return max(gone, before(client.BoardsArchived))
}

// oldestWanted is the first round whose board the reader asks for.
func (d *Desk) oldestWanted() uint64 {
	return max(d.lastGone()+1, d.Network.RoundAt(d.Clock.Now().Add(-client.BoardsArchived)))
}

// noteAbsence saves an absence as soon as it shows, or else each restart would begin the time for catching up again.
func (f *Filer) noteAbsence() error {
	saved := *f.progress.Load()
	now := f.attendanceNow(&saved, f.Clock.Over())
	if now == saved.Attendance {
		return nil
	}

	saved.Attendance = now
	if err := f.Storage.Put(ProgressRecord, records.Encode(saved)); err != nil {
		return err
	}
	f.progress.Store(&saved)
	return nil
}

// attended returns the attendance to save with the filer's progress.
func (f *Filer) attended() attendance {
	over := f.Clock.Over()
	a := f.attendanceNow(f.progress.Load(), over)
	agrees := f.Clock.Agrees()
	if agrees || over > a.Round { // the clock that made the desk may have been ahead
		a.Round = over
		a.Ran = f.Clock.TimerStart().Ran
	}
	if agrees && !f.reach.unsure {
		a.Tried = min(max(a.Tried, f.reach.tried), over)
	}
	return a
}

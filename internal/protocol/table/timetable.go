package table

import (
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// BlockLife is for how long a desk's last block is served.
const BlockLife = 45 * 24 * time.Hour

// GraceRounds is for how long after its end an issue can still be read.
const GraceRounds = 2

// A Timetable says when each step of publishing happens. An issue of the table lasts N rounds, and is
// named by the first, which is a multiple of N. With a lead L of N/6 rounds, but at least three:
//
//	-L      Build       the desk builds its block
//	-5L/6   Upload      and uploads it, until
//	-L/2    UploadEnds
//	-L/4    Propose     each position logs a manifest
//	 0      Begins      the issue's first round opens
type Timetable struct {
	Rounds uint64 // N
	net    *netconf.Network
}

// TimetableOf returns the timetable of the table that a network has now, or else is about to have.
// Do not keep it, because the edition that adds the first table servers chooses N.
func TimetableOf(n *netconf.Network) Timetable {
	e := n.Current()
	if !e.HasTable() {
		e = n.Newest()
	}
	return Timetable{e.IssueRounds(), n}
}

// IssueOf is the issue that holds a round.
func (t Timetable) IssueOf(round uint64) uint64 { return round - round%t.Rounds }

// IssueAt is the issue that clients read at a given time.
func (t Timetable) IssueAt(now time.Time) uint64 { return t.IssueOf(t.net.RoundAt(now)) }

// Step is L/12. Servers copy blocks from each other that often.
func (t Timetable) Step() time.Duration { return time.Duration(max(3, t.Rounds/6)) * t.net.Period / 12 }

// Begins is when an issue's first round opens.
func (t Timetable) Begins(issue uint64) time.Time { return t.net.Deadline(issue).Add(-t.net.Period) }

// Build is when a desk begins to build its block.
func (t Timetable) Build(issue uint64) time.Time { return t.Begins(issue).Add(-12 * t.Step()) }

// Upload is when a desk sends its block.
func (t Timetable) Upload(issue uint64) time.Time { return t.Begins(issue).Add(-10 * t.Step()) }

// UploadEnds is when a desk gives up. Servers allow one Step more.
func (t Timetable) UploadEnds(issue uint64) time.Time { return t.Begins(issue).Add(-6 * t.Step()) }

// Propose is the earliest time at which a manifest may be logged.
func (t Timetable) Propose(issue uint64) time.Time { return t.Begins(issue).Add(-3 * t.Step()) }

// LastRound is the last round in which an issue can be read.
func (t Timetable) LastRound(issue uint64) uint64 { return issue + t.Rounds - 1 + GraceRounds }

// ReadInterval is the time between a client's scheduled reads.
func (t Timetable) ReadInterval() time.Duration { return 4 * time.Duration(t.Rounds) * t.net.Period }

// ReadTimeout is how long one attempt to read may last.
func (t Timetable) ReadTimeout() time.Duration { return max(2*t.net.Period, 30*time.Second) }

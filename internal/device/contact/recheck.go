package contact

import (
	"math"
	"slices"

	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A recheck finds out which delivered messages the partner still holds, after the two histories
// may have come to differ. It asks about the newest first, a few at a time.
type recheck struct {
	Next uint64 // the highest number that has not been asked about
	// It covers the messages that were delivered from round Since up to before round Until.
	Since, Until uint64
	// The partner remembers only its latest IDs. But if it holds a message, and its stream is
	// unbroken, then it also holds those that had been delivered when that message was written.
	// Unbroken and Written are those two rounds.
	Unbroken, Written uint64 `json:",omitzero"`
	// A restore can lose what came in a row or a post, and leave the stream unbroken. So after one, every
	// message from this number on is asked about. It is zero otherwise.
	AskFrom uint64 `json:",omitzero"`
}

// doubts reports whether the partner may lack a message, for all that is known so far.
func (r recheck) doubts(e *history.Entry) bool {
	round := e.Receipt.Round
	implied := r.Unbroken <= round && round+1 < r.Written // it was acknowledged in the next round
	implied = implied && (r.AskFrom == 0 || e.Number < r.AskFrom)
	return e.Record.ID != 0 && r.Since <= round && round < r.Until && !implied
}

// recheckDelivered starts or continues the recheck.
func (s *Snapshot) recheckDelivered(events convo.Events) {
	if events.Restarted || events.FromBackup {
		since := s.Talk.CommonBefore()
		if s.Recheck != (recheck{}) {
			since = s.Recheck.Since // that one never finished
		}
		s.Recheck = recheck{Next: s.Count, Since: since, Until: s.Talk.LastHeard(), AskFrom: s.Recheck.AskFrom}
	}
	if events.FromBackup {
		s.Recheck.AskFrom = max(s.Count, convo.Remembered) - convo.Remembered + 1
	}
	if s.Recheck == (recheck{}) {
		return
	}
	if events.Report != nil {
		s.takeReport(events.Report)
	}
	if s.Talk.Querying() {
		return
	}

	var ids []convo.RecordID
	for e := range s.Backward() {
		if e.Number <= s.Recheck.Next && len(ids) < convo.MaxQuery && s.Recheck.doubts(e) && !s.MayBeMissing(e.Number) {
			ids = append(ids, e.Record.ID)
			s.Recheck.Next = e.Number - 1
		}
	}
	if ids == nil {
		s.Recheck = recheck{}
		return
	}
	s.Talk.Query(ids)
}

// takeReport marks the messages that the partner turns out to lack.
func (s *Snapshot) takeReport(report *convo.Report) {
	s.Recheck.Unbroken = report.Unbroken
	for e := range s.Backward() {
		if slices.Contains(report.Held, e.Record.ID) {
			s.Recheck.Written = max(s.Recheck.Written, e.Record.Written)
		}
	}

	if s.Doubt(func(e *history.Entry) bool {
		return slices.Contains(report.Unknown, e.Record.ID) && s.Recheck.doubts(e)
	}) {
		s.Notice.Restored |= convo.RestoredSomewhere // the partner may only have forgotten the ID
		s.Notice.PartnerLost = true
	}
}

// doubtMissing marks the delivered messages that a row or a post shows the partner to lack.
func (s *Snapshot) doubtMissing(events convo.Events) {
	if events.Missing == nil {
		return
	}
	named := func(e *history.Entry) bool { return e.Record.ID != 0 && slices.Contains(events.Missing, e.Record.ID) }
	oldest := uint64(math.MaxUint64) // the round in which the first of those was delivered
	for e := range s.Backward() {
		if named(e) {
			oldest = min(oldest, e.Receipt.Round)
		}
	}

	s.Notice.PartnerLost = true
	s.Doubt(func(e *history.Entry) bool {
		return named(e) || (events.MissingEarlier && e.Record.ID != 0 && e.Receipt.Round <= oldest)
	})
}

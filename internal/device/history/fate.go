package history

// This file records what becomes of our messages, and alone decides what the user is told of that.

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A State is how far a message has come. Package messenger documents each.
type State string

// The states.
const (
	Queued    State = "queued"
	Held      State = "held"
	Sending   State = "sending"
	Posted    State = "posted"
	Published State = "published"
	Delivered State = "delivered"
	Failed    State = "failed"
	Cancelled State = "cancelled"
	Received  State = "received"
)

// A Transit is what the means of delivery knows about a message that it still has in its queue.
type Transit struct {
	Held      bool // it waits for the user's confirmation
	Moving    bool // pieces of it are leaving
	Posted    bool // all of it is on the boards
	Published bool // it is in a block that a table server has taken
	NeedsLine bool // it is too large for the boards or a block
	Unmet     bool // the partner has never been heard, so cannot say what another copy of the store delivered

	Done, Size int // how much of it has left, in any unit
	Rounds     int // until the rest has been acknowledged, if nothing is lost
}

// A Fate is all that the user is told about a message's journey. Package messenger documents the fields.
type Fate struct {
	State          State
	MayHaveArrived bool
	MayBeMissing   bool
	NeedsLine      bool
	Refusal        convo.Verdict
	Sent, Total    int // bytes
	Rounds         int
}

// Fate decides a message's state. The Transit matters only while the message is in the queue.
func (l *Log) Fate(e *Entry, t Transit) Fate {
	if !e.Mine {
		return Fate{State: Received}
	}

	f := Fate{Total: len(e.Text)}
	if e.File != nil {
		f.Total = e.File.Size
	}
	beforeRestore := e.Number < l.AfterRestore
	switch {
	case e.Failed:
		f.State = Failed
		f.Refusal = e.Refusal
	case e.Cancelled:
		f.State = Cancelled
		f.MayHaveArrived = e.MayHaveArrived || e.CopyHadTime || beforeRestore
	case e.Item == 0:
		f.State = Delivered
		f.Sent = f.Total
		f.MayBeMissing = l.MayBeMissing(e.Number)
	case t.Held:
		f.State = Held
		f.MayHaveArrived = true
	default:
		f.State = Queued
		if t.Posted {
			f.State = Posted
		} else if t.Moving {
			f.State = Sending
		} else if t.Published {
			f.State = Published
		}
		f.NeedsLine = t.NeedsLine
		f.Sent = int(int64(f.Total) * int64(t.Done) / int64(max(t.Size, 1)))
		f.Rounds = t.Rounds
		f.MayHaveArrived = t.Unmet && beforeRestore
	}
	return f
}

// settle takes an item's message out of the queue, if it is there, and records why. It reports whether the
// message has failed and will disappear, so that the user needs another word of it.
func (l *Log) settle(item uint64, record func(*Entry)) (fleeting bool) {
	for i := range l.Recent {
		if e := &l.Recent[i]; e.Item == item && item != 0 {
			e.Item = 0
			record(e)
			fleeting = e.Failed && e.Keep != 0
		}
	}
	return fleeting
}

// Deliver records that the partner has stored an item, even one that was cancelled.
func (l *Log) Deliver(item uint64, receipt convo.Receipt, record convo.Record) {
	l.settle(item, func(e *Entry) {
		e.Receipt = receipt
		e.Record = record
		e.Cancelled = false
		e.MayHaveArrived = false
	})
}

// Cancel records that the user has stopped a message. Unless it is certain not to have arrived, it stays
// in the queue until Deliver or Withdraw.
func (l *Log) Cancel(number uint64, certain bool) {
	e := l.Find(number)
	e.Cancelled = true
	e.CopyHadTime = !e.written
	e.MayHaveArrived = !certain
	if certain {
		e.Item = 0
	}
}

// Withdraw records that the partner lacks a cancelled item. An exposed one may have been shown all the same.
// Its result is as for Fail.
func (l *Log) Withdraw(item uint64, exposed bool) (fleeting bool) {
	return l.settle(item, func(e *Entry) {
		e.MayHaveArrived = exposed
		e.Failed = !e.Cancelled
	})
}

// Fail records that an item will not be delivered. The verdict is zero unless the partner has refused it.
// It reports whether the record of the failure will disappear with the message.
func (l *Log) Fail(item uint64, why convo.Verdict) (fleeting bool) {
	return l.settle(item, func(e *Entry) {
		e.Failed = !e.Cancelled
		e.Refusal = why
	})
}

// Abandon fails the messages whose items have left the queue without a word, and reports whether there were any.
func (l *Log) Abandon(queued func(item uint64) bool) (failed bool) {
	for i := range l.Recent {
		if e := &l.Recent[i]; e.Item != 0 && !queued(e.Item) {
			e.Item = 0
			e.Failed = !e.Cancelled
			failed = failed || e.Failed
		}
	}
	return failed
}

// NoteRestore records that one of the two stores has been restored or copied.
func (l *Log) NoteRestore() { l.AfterRestore = l.Count + 1 }

// MayBeMissing reports whether Doubt has marked a message.
func (l *Log) MayBeMissing(number uint64) bool {
	_, found := slices.BinarySearch(l.Missing, number)
	return found
}

// Doubt marks the messages that the partner may have lost, and reports whether there were any.
func (l *Log) Doubt(lost func(*Entry) bool) (found bool) {
	missing := slices.Clone(l.Missing)
	for e := range l.Backward() {
		if lost(e) {
			missing = append(missing, e.Number)
			found = true
		}
	}
	slices.Sort(missing)
	l.Missing = slices.Compact(missing)
	return found
}

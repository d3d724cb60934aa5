// Package history is what has been said in one conversation: its messages, what became of them, and
// when they disappear. It has no disk or clock, and does not know how messages travel. Whatever delivers
// them reports back through Add, Deliver, Withdraw, Fail and Abandon.
//
// A Log's exported fields are its head, which the caller saves in one write with the state of delivery,
// so that a message is stored together with its acknowledgement. Finished messages move from the head to
// an archive, whose parts are written only when they change.
package history

import (
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// PartSize is how many bytes of finished messages move from the head to the archive at a time. The
// head is written in every round, so it should stay small.
const PartSize = 3000

// Errors of Delete.
var (
	ErrNoMessage  = errors.New("there is no such message")
	ErrUnfinished = errors.New("this message is still on its way, so cancel it first")
)

// A PartWriter durably replaces one part of an archive, or deletes it if there are no entries.
type PartWriter func(part int, entries []Entry) error

// A Log is one conversation's messages. Copies share their entries, so change only a Clone.
type Log struct {
	Missing []uint64 `json:",omitzero"` // the delivered messages that the partner may have lost, sorted; never changed, only replaced
	// AfterRestore is the number of the first message since either store was last known to have been
	// restored or copied, or 0. Another copy may have delivered or shown any earlier one.
	AfterRestore uint64 `json:",omitzero"`

	Count  uint64  // messages so far
	Read   uint64  // how many of those the user has seen
	Shown  uint64  // how many have been read or handed to another program, so that their lifetimes run
	Recent []Entry `json:",omitzero"`
	// ShownAlone are the messages after Shown that were handed out by themselves. It is never changed, only replaced.
	ShownAlone []uint64 `json:",omitzero"`

	archived      []Entry // sorted by number; never changed, only replaced
	parts         int     // the number of the archive's last part
	partUncertain bool    // a failed write of the next part may have reached the disk
}

// Clone returns a copy that can be changed.
func (l Log) Clone() Log {
	l.Recent = slices.Clone(l.Recent)
	return l
}

// LoadPart adds a stored part of the archive. Load the head first, and call Deduplicate last.
func (l *Log) LoadPart(part int, entries []Entry) {
	for _, e := range entries {
		e.part = part
		l.archived = append(l.archived, e)
		l.Count = max(l.Count, e.Number)
	}
	l.parts = max(l.parts, part)
}

// Deduplicate removes from the head what a crash left in the archive too, and reports whether there was any.
func (l *Log) Deduplicate() bool {
	slices.SortFunc(l.archived, byNumber)
	before := len(l.Recent)
	l.Recent = slices.DeleteFunc(l.Recent, func(e Entry) bool {
		_, twice := slices.BinarySearchFunc(l.archived, e, byNumber)
		return twice
	})
	return len(l.Recent) < before
}

// LoadTexts gives the entries that have a Body, or are Packed, their texts. Call it after LoadPart.
func (l *Log) LoadTexts(textOf func(body string) string) {
	for e := range l.Backward() {
		if e.Body != "" {
			e.Text = textOf(e.Body)
		} else if e.Packed != nil {
			e.Text, _ = convo.Unpack(e.Packed) // it was unpacked when it arrived
		}
	}
}

// Parts is the highest number that a stored part can have.
func (l *Log) Parts() int { return l.parts + 1 }

// PartUncertain reports whether a failed write of the next part may have reached the disk. Archive ends that.
func (l *Log) PartUncertain() bool { return l.partUncertain }

// Archived is how many messages have left the head.
func (l *Log) Archived() int { return len(l.archived) }

// Backward yields every stored entry, the newest first. The caller must not change them.
func (l *Log) Backward() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		old, recent := len(l.archived)-1, len(l.Recent)-1
		for old >= 0 || recent >= 0 {
			var e *Entry
			if old < 0 || (recent >= 0 && l.Recent[recent].Number > l.archived[old].Number) {
				e = &l.Recent[recent]
				recent--
			} else {
				e = &l.archived[old]
				old--
			}
			if !yield(e) {
				return
			}
		}
	}
}

// Find returns a stored entry, which the caller must not change, or nil.
func (l *Log) Find(number uint64) *Entry {
	for _, entries := range [][]Entry{l.Recent, l.archived} {
		if i, found := slices.BinarySearchFunc(entries, Entry{Number: number}, byNumber); found {
			return &entries[i]
		}
	}
	return nil
}

// Unread counts the partner's messages that the user has not seen. The count leaves out those
// that have disappeared by now. The size is that of all that are still stored.
func (l *Log) Unread(now time.Time) (count, size int) {
	for e := range l.Backward() {
		if e.Number <= l.Read {
			break
		}
		if e.Mine {
			continue
		}
		size += e.size()
		if !e.Expired(now) {
			count++
		}
	}
	return count, size
}

// Add appends a message, and returns its number.
func (l *Log) Add(e Entry, now time.Time) uint64 {
	l.Count++
	e.Number = l.Count
	e.written = true
	e.At = now.UTC().Truncate(time.Second)
	l.Recent = append(l.Recent, e)
	return e.Number
}

// Mark notes that the user has seen the messages up to one number, and that those up to another have been
// shown. It reports whether that must be saved, which it need not be if it only shows messages without a lifetime.
func (l *Log) Mark(read, shown uint64) (changed bool) {
	changed = min(read, l.Count) > l.Read
	for e := range l.Backward() {
		if changed || e.Number <= l.Shown {
			break
		}
		changed = e.Number <= shown && l.Sealed(e)
	}
	l.Read = max(l.Read, min(read, l.Count))
	l.Shown = max(l.Shown, min(shown, l.Count))
	if len(l.ShownAlone) > 0 && slices.Max(l.ShownAlone) <= l.Shown {
		l.ShownAlone = nil
	}
	return changed
}

// MarkOne notes that one message has been shown, without those before it. It reports whether that must be saved.
func (l *Log) MarkOne(number uint64) (changed bool) {
	e := l.Find(number)
	if e == nil || !l.Sealed(e) {
		return false
	}
	l.ShownAlone = append(slices.Clip(l.ShownAlone), number)
	return true
}

// Sealed reports whether a message is a disappearing one whose lifetime has not started. Whatever shows
// such a message's content must also Mark it.
func (l *Log) Sealed(e *Entry) bool {
	return !e.Mine && e.Keep != 0 && e.Number > l.Shown && !slices.Contains(l.ShownAlone, e.Number)
}

// Age starts the timers of the head's messages that have been delivered or shown. Unless erase is zero, it
// also drops those that had expired by then, or whose running time is over. It reports whether anything
// changed, and needs no Clone.
func (l *Log) Age(now clock.Moment, erase time.Time) bool {
	var changed []int
	l.Recent, changed = l.aged(l.Recent, now, erase)
	return changed != nil
}

// AgeArchive is Age for the archive. It changes nothing unless all its writes succeed.
func (l *Log) AgeArchive(now clock.Moment, erase time.Time, write PartWriter) (changed bool, err error) {
	entries, parts := l.aged(l.archived, now, erase)
	return parts != nil, l.replaceArchive(entries, parts, write)
}

func (l *Log) replaceArchive(entries []Entry, changed []int, write PartWriter) error {
	for _, part := range changed {
		if err := write(part, slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.part != part })); err != nil {
			return err
		}
	}
	l.archived = entries
	return nil
}

// aged returns a new list and the parts that changed, and does not modify its argument.
func (l *Log) aged(entries []Entry, now clock.Moment, erase time.Time) (kept []Entry, changed []int) {
	age := func(e Entry) (aged Entry, gone bool) {
		if e.Item == 0 && !l.Sealed(&e) {
			e = e.timed(now)
		}
		return e, !erase.IsZero() && e.Erasable(now, erase)
	}
	for i := range entries {
		if e := &entries[i]; e.Keep != 0 {
			if aged, gone := age(*e); gone || aged.RunsOut != e.RunsOut || !aged.Expires.Equal(e.Expires) {
				changed = append(changed, e.part)
			}
		}
	}
	if changed == nil {
		return entries, nil
	}

	for _, e := range entries {
		gone := false
		if e.Keep != 0 {
			e, gone = age(e)
		}
		if !gone {
			kept = append(kept, e)
		}
	}
	slices.Sort(changed)
	return kept, slices.Compact(changed)
}

// Archive moves the finished messages from the head to a new part, once there are enough, and reports
// whether it did. Files count only in a flood, because ArchiveFiles moves them unseen. The caller should
// then save the head. Keep the Log even after an error. It needs no Clone.
func (l *Log) Archive(write PartWriter) (moved bool, err error) {
	finished, texts, files := l.finished(math.MaxInt)
	if texts < PartSize && texts+files < 2*PartSize && !l.partUncertain {
		return false, nil
	}
	err = l.archive(finished, write)
	return err == nil, err
}

// ArchiveFiles is Archive for a write that is due in any case, and may have at most the given size. It
// reports whether it used that write.
func (l *Log) ArchiveFiles(size int, write PartWriter) (wrote bool, err error) {
	finished, texts, files := l.finished(size - len("[]"))
	if files == 0 || texts+files < PartSize/2 {
		return false, nil
	}
	return true, l.archive(finished, write)
}

// finished returns the oldest of the head's finished messages that fit in a limit, and the room that they take.
func (l *Log) finished(limit int) (entries []Entry, texts, files int) {
	for _, e := range l.Recent {
		if e.Item != 0 {
			continue
		}
		data, _ := e.MarshalJSON() // a short message takes far more room than its text
		size := max(e.size(), len(data)+1)
		if e.Packed != nil {
			size = len(data) + 1
		}
		clear(data)
		if texts+files+size > limit {
			break
		}

		if e.File != nil {
			files += size
		} else {
			texts += size
		}
		e.part = l.parts + 1
		entries = append(entries, e)
	}
	return entries, texts, files
}

func (l *Log) archive(moving []Entry, write PartWriter) error {
	err := write(l.parts+1, moving)
	l.partUncertain = err != nil
	if err != nil {
		return err
	}
	l.parts++
	l.archived = slices.Concat(l.archived, moving)
	l.Recent = slices.Clone(l.Recent)
	l.Deduplicate()
	return nil
}

// Delete drops a message from the head. Save the head even if the message is in the archive, because the
// saved head may still hold one that has just moved. Then call DeleteArchived.
func (l *Log) Delete(number uint64) error {
	switch e := l.Find(number); {
	case e == nil:
		return ErrNoMessage
	case e.Item != 0 && !e.Cancelled:
		return ErrUnfinished
	}
	l.Recent = slices.DeleteFunc(l.Recent, func(e Entry) bool { return e.Number == number })
	return nil
}

// DeleteArchived rewrites the part that holds a message, if any does. It needs no Clone.
func (l *Log) DeleteArchived(number uint64, write PartWriter) error {
	i, found := slices.BinarySearchFunc(l.archived, Entry{Number: number}, byNumber)
	if !found {
		return nil
	}
	return l.replaceArchive(slices.Delete(slices.Clone(l.archived), i, i+1), []int{l.archived[i].part}, write)
}

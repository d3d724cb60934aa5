package desk

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/records"
)

const (
	activityRecord = "activity"

	// ActivityDays is for how many days after its own an entry is kept.
	ActivityDays = 30

	// maxActivities has room for the owner and every journalist on every day. A journalist can add only one
	// entry a day, and no entry ever makes way for another.
	maxActivities = (MaxJournalists + 1) * (ActivityDays + 2)
)

// An Action is a kind of change that the activity log counts.
type Action string

// An Activity counts what one person did on one day. It says nothing about which conversations.
type Activity struct {
	Day    string         `json:"day"`          // in UTC, as 2006-01-02
	By     string         `json:"by,omitempty"` // the journalist, or empty for the owner
	Counts map[Action]int `json:"counts"`
}

// An ActivityLog is the audit log of a desk. It is safe for concurrent use.
//
// A failed write never holds up an action, because removing and revoking must work on a full disk. The entry
// stays in memory until CleanUp can save it, so only a crash before then loses it.
type ActivityLog struct {
	storage Storage

	mu      sync.Mutex // held across writes
	entries []Activity
	unsaved bool
}

// LoadActivityLog reads a store's activity log, which is empty if there is no record.
func LoadActivityLog(storage Storage, set records.Set) *ActivityLog {
	l := &ActivityLog{storage: storage}
	set.Decode(activityRecord, &l.entries)
	return l
}

func dayOf(t time.Time) string { return t.UTC().Format(time.DateOnly) }

func expiredAt(now time.Time) func(Activity) bool {
	first := dayOf(now.UTC().AddDate(0, 0, -ActivityDays))
	return func(a Activity) bool { return a.Day < first }
}

// Add counts actions that have taken effect.
func (l *ActivityLog) Add(now time.Time, by string, counts map[Action]int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	day := dayOf(now)
	i := slices.IndexFunc(l.entries, func(a Activity) bool { return a.Day == day && a.By == by })
	if i < 0 && len(l.entries) >= maxActivities {
		return
	}
	if i < 0 {
		i = len(l.entries)
		l.entries = append(l.entries, Activity{day, by, map[Action]int{}})
	}

	for action, count := range counts {
		l.entries[i].Counts[action] += count
	}
	l.save()
}

func (l *ActivityLog) save() (err error) {
	if len(l.entries) == 0 {
		err = l.storage.Delete(activityRecord)
	} else {
		err = l.storage.Put(activityRecord, records.Encode(l.entries))
	}
	l.unsaved = err != nil
	return err
}

// CleanUp erases the entries that had expired by a time that has certainly passed, and repeats a failed write.
// It never waits for another call.
func (l *ActivityLog) CleanUp(passed time.Time) error {
	if !l.mu.TryLock() {
		return nil
	}
	defer l.mu.Unlock()
	before := len(l.entries)
	l.entries = slices.DeleteFunc(l.entries, expiredAt(passed))
	if len(l.entries) == before && !l.unsaved {
		return nil
	}
	return l.save()
}

// List returns the entries that have not expired, in the order in which they were begun.
func (l *ActivityLog) List(now time.Time) []Activity {
	l.mu.Lock()
	defer l.mu.Unlock()
	list := slices.DeleteFunc(append([]Activity{}, l.entries...), expiredAt(now))
	for i := range list {
		list[i].Counts = maps.Clone(list[i].Counts)
	}
	return list
}

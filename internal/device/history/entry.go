package history

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/filelog"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// An Entry is a stored message.
type Entry struct {
	Number   uint64
	Mine     bool `json:",omitzero"`
	Text     string
	Stripped int    `json:",omitzero"` // how many invisible characters were removed from it
	By       string `json:",omitzero"` // the journalist who wrote it
	At       time.Time

	File *File `json:",omitzero"` // nil unless it is a file; never changed
	// Body names the record that holds one of our files or long texts. That is written once, and the
	// entry's JSON leaves the text out.
	Body string `json:",omitzero"`
	// Packed is a text as it came in a row or a post. The entry's JSON has that in place of the text,
	// so the partner cannot enlarge a write by sending something that expands.
	Packed []byte `json:",omitzero"`

	// These are about one of our own. Only Log.Fate gives them a meaning for the user.
	Item           uint64        `json:",omitzero"` // its number in the queue for delivery, until it has left that
	Failed         bool          `json:",omitzero"`
	Refusal        convo.Verdict `json:",omitzero"` // why a file has failed
	Cancelled      bool          `json:",omitzero"`
	MayHaveArrived bool          `json:",omitzero"` // although it was cancelled
	CopyHadTime    bool          `json:",omitzero"` // it was cancelled, but another copy of the store could have sent it
	Receipt        convo.Receipt `json:",omitzero"` // set once it is delivered
	Record         convo.Record  `json:",omitzero"` // likewise

	Keep    time.Duration `json:",omitzero"` // how long it stays once delivered or shown
	Expires time.Time     `json:",omitzero"`
	RunsOut time.Duration `json:",omitzero"` // the messenger's running time at which it has expired, whatever the clock says

	part    int  // the number of the part of the archive that holds it
	written bool // it was written since the store was opened, so no copy that was used earlier has it
}

// A File is a message's file, without its content.
type File struct {
	convo.FileInfo
	Stored filelog.File `json:",omitzero"` // where one of the partner's is
}

// timersSize is the most that an entry's timers take in JSON.
const timersSize = len(`"Expires":"2006-01-02T15:04:05.999999999Z","RunsOut":9223372036854775807`)

// MarshalJSON implements json.Marshaler.
func (e Entry) MarshalJSON() ([]byte, error) {
	type plain Entry
	if e.Body != "" || e.Packed != nil {
		e.Text = ""
	}
	if e.Keep == 0 || e.RunsOut != 0 {
		return json.Marshal(plain(e))
	}
	return json.Marshal(struct {
		plain
		Room string // for its timers, so that starting them needs none on a full disk
	}{plain(e), strings.Repeat(" ", timersSize)})
}

func (e *Entry) size() int { return len(e.Text) + 100 }

func byNumber(a, b Entry) int { return cmp.Compare(a.Number, b.Number) }

// Expired reports whether the message is hidden at a time on the machine's clock.
func (e *Entry) Expired(now time.Time) bool { return !e.Expires.IsZero() && !now.Before(e.Expires) }

// Erasable reports whether its lifetime is certainly over, given a time that has certainly passed.
func (e *Entry) Erasable(now clock.Moment, confirmed time.Time) bool {
	return (e.RunsOut != 0 && now.Ran >= e.RunsOut) || e.Expired(confirmed)
}

// timed returns the entry with its two timers started or corrected.
func (e Entry) timed(now clock.Moment) Entry {
	// A timer with more than its lifetime left was started by a clock that has since gone back.
	if e.RunsOut == 0 || e.RunsOut-now.Ran > e.Keep {
		e.RunsOut = now.Ran + e.Keep
	}

	switch {
	case e.Expired(now.Unproven): // its lifetime has passed, even by a clock that is behind
	case now.Wall.IsZero() && e.RunsOut-e.Keep >= now.Agreed:
		e.Expires = time.Time{} // the clock may already have been behind when this timer started
	case now.Wall.IsZero():
	case e.Expires.IsZero() || e.Expires.Sub(now.Wall) > e.Keep:
		e.Expires = now.Wall.Add(e.Keep)
	}
	return e
}

// Package contact keeps one conversation durable. It joins the conversation's history (package history)
// to the protocol that delivers it (package convo), and saves the two in one record, so that a message
// arrives in the same write as the state that acknowledges it. While a contact has a line, that record has
// a fixed size and is written once a round, whether or not anything is said.
//
// Readers and Compose see only what is on the disk, in that record or in a desk's log, so nothing is shown,
// sent or acknowledged that a crash could undo. They wait for no lock. One contact never waits for another.
package contact

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/filelog"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// ErrRemoved is the error for a contact that has been erased.
var ErrRemoved = errors.New("there is no such contact")

// ParkedLag is how many rounds of old keys a contact may keep while it gets no outcomes. A desk
// erases its sources' keys on a schedule of its own; see Tend.
const ParkedLag = 20

// An ID names a contact within one store.
type ID string

// Storage keeps named records, with the promises of *records.Writer.
type Storage interface {
	Get(name string) []byte
	HalfFull() bool
	Put(name string, data []byte) error
	PutPadded(name string, data []byte, size int) error
	Delete(name string) error
	Reserve(name string, size int)
}

// An Env is all that the contacts of one messenger use of the world.
type Env struct {
	Network *client.Network
	Clock   *clock.Clock
	Storage Storage
	Random  io.Reader // for message IDs and backoff
	Changed func()    // is called after a change that no caller asked for
	AtDesk  bool
	Listed  func(fingerprint string) bool // whether a desk's answers wait in the table
	Supply  func() Supply
	// NameTaken reports whether any contact or request has a name.
	NameTaken func(string) bool
	// Lineless says that its contacts stay parked for good, as in a vault.
	Lineless bool
	// Find is set at a desk. It returns the ID of a conversation, or none, and its snapshot if it is a contact or a request.
	Find func(convo.ID) (ID, *Snapshot)
	// Family is set at a desk too. It looks up a contact's claim, for which Find has given the ID earlier.
	Family func(claimant, earlier ID, claim convo.Claim) Family

	publishing atomic.Pointer[Publishing]
}

// A Contact is one conversation, or a request for one. It is safe for concurrent use.
type Contact struct {
	env     *Env
	id      ID
	record  string
	now     atomic.Pointer[Snapshot]
	failing atomic.Bool // its last save failed
	// card is set if we knocked, for redating the knock and for adding to the tip. Its record stays as long as
	// the contact, because deleting it after the knock would be a write that shows when that was.
	card  *convo.CardKeys
	purse purse

	preview atomic.Pointer[preview] // see FindPieces

	mu         sync.Mutex // held across its writes
	removed    bool
	beforeSave func() error    // see BeforeNextSave
	stale      bool            // its record holds something that the snapshot does not
	repeats    bool            // its record also holds messages that have moved to the archive
	overflows  bool            // its record is larger than its padding
	erased     uint64          // the round up to which its keys were last erased
	archived   *Snapshot       // the last one that had nothing to archive
	bulk       map[string]bool // the names of its bodies and pages that may be in the store
	sweepDue   bool            // some of those may no longer be needed
}

// A Snapshot is a contact at one moment. Its JSON is the contact's record. One that Now has returned is
// never changed.
type Snapshot struct {
	Name        string
	Added       time.Time
	Verified    bool                `json:",omitzero"`
	Talk        *convo.Conversation `json:",omitzero"` // nil in a request, or if the record was lost
	Note        *convo.Note         `json:",omitzero"` // set only in a request
	Fingerprint string              `json:",omitzero"` // the fingerprint of the card that we knocked with
	Knocks      int                 `json:",omitzero"`
	Knocked     time.Time           `json:",omitzero"` // when the last knock was sent, rounded up to the hour

	Accepted bool   `json:",omitzero"` // it began as a request at this desk
	Unpaid   bool   `json:",omitzero"` // it is a request whose knock had no proof of work
	Assignee string `json:",omitzero"` // the journalist who is responsible for it
	// Withdrawn says that its invitation was ended because a journalist lost access.
	Withdrawn bool `json:",omitzero"`
	// Restricted says that of a desk's journalists only the Readers may see it.
	Restricted bool     `json:",omitzero"`
	Readers    []string `json:",omitzero"` // never changed, only replaced
	// OwnReaders says that those were chosen for it, and do not come from the conversation that it continues.
	OwnReaders bool `json:",omitzero"`
	Tip        Tip  `json:",omitzero"` // at a desk, the source's tip
	// UnconfirmedTip is the message of a tip that an earlier version showed too late to confirm it.
	UnconfirmedTip uint64 `json:",omitzero"`
	// A request keeps these for its conversation.
	TipSecret convo.TipSecret  `json:",omitzero"`
	Additions []convo.RecordID `json:",omitzero"` // never changed, only replaced
	// EarlierLifetime is the setting of the conversation that a request continues, until the request is accepted.
	EarlierLifetime convo.LifetimeChoice `json:",omitzero"`
	// ChoseLifetime is the clock's Stopwatch when the user last chose a lifetime, or zero.
	ChoseLifetime time.Duration `json:",omitzero"`
	// Continues is the conversation that its source claims to continue.
	Continues ID `json:",omitzero"`
	// Family is the first conversation that its source is known, or claims, to have had with this desk.
	Family ID `json:",omitzero"`
	// Declined are the latest requests that claimed to continue this conversation and were removed. A repeated knock
	// carries no tip, and so no claim. It is never changed, only replaced.
	Declined []ID   `json:",omitzero"`
	Place    uint64 `json:",omitzero"` // rises with each request that the desk accepts
	Tended   uint64 `json:",omitzero"` // the round of the last call of Tend

	Line       int    // from 1; 0 if it has none
	From       uint64 // its first round on that line
	AssignedAt int64  `json:"Seated"` // when it was given the line, in nanoseconds
	// Borrows says that it is parked, and has the line only for a post. It keeps the line afterwards, until
	// another contact needs that, because giving it back would be a write that shows when the post ended.
	Borrows bool `json:",omitzero"`
	// InQueue says that its user has sent a knock or a tip for which no line was free, and has not parked it since.
	InQueue bool `json:",omitzero"`
	// OnlyTipped says that the user has sent nothing but a tip, and has neither parked nor resumed the conversation. It
	// is parked as soon as its desk is listed, because whoever seizes a desk can find those who visit its mailboxes.
	OnlyTipped bool `json:",omitzero"`
	// LeftKnocking says that it left a line on which knocks may have been waiting for their results,
	// and has had no result since.
	LeftKnocking bool `json:",omitzero"`

	// Heard is when a row or a post last opened, rounded down to the hour.
	Heard time.Time `json:",omitzero"`

	Notice  Notice  `json:",omitzero"`
	Recheck recheck `json:",omitzero"`
	Unheard bool    `json:",omitzero"` // like Notice.FromBackup, but Dismiss leaves it

	history.Log
	Files filelog.Log `json:",omitzero"` // the partner's

	Memos Memos `json:"-"` // they have a record of their own

	// Unsaved says that some of it is not in the contact's record, but only in the desk's log.
	Unsaved bool `json:"-"`

	prepared      bool   // its queued texts have their places in the row
	preparedAfter uint64 // the issue after which they are sealed
}

// New returns a contact that is saved with its first Update.
func New(env *Env, id ID, s Snapshot) *Contact {
	c := &Contact{env: env, id: id, record: RecordName(id), bulk: map[string]bool{}}
	c.now.Store(&s)
	return c
}

// NewDummy makes a contact that has met its partner, who is then forgotten. It goes through the
// same code and the same saves as a real one, so a free line does as much work as a busy line.
// Its messages are not sent, and its record is never loaded.
func NewDummy(env *Env, line int, record string) *Contact {
	const round = 4 // one in which a guest visits the rendezvous
	host := convo.Invite(env.Network, round)
	guest, err := convo.Join(env.Network, host.Invitation(), round, nil)
	if err != nil {
		panic(err)
	}
	host.Compose(round)
	host.HandleResult(client.Result{Round: round, Outcome: client.Delivered, Talked: true, Payload: guest.Compose(round).Payload})

	now := env.Clock.Now()
	c := New(env, "", Snapshot{Name: "Dummy", Added: now, Talk: host, Line: line, AssignedAt: now.UnixNano()})
	c.record = record
	env.Storage.Reserve(record, PaddedSize+records.Spare)
	env.Storage.Reserve(SpareRecordName(line), filelog.PageSize)
	return c
}

// ID is the contact's ID.
func (c *Contact) ID() ID { return c.id }

// Now returns the latest snapshot.
func (c *Contact) Now() *Snapshot { return c.now.Load() }

func (s *Snapshot) clone() *Snapshot {
	t := *s
	t.Log = s.Log.Clone()
	if s.Talk != nil {
		t.Talk = s.Talk.Clone()
	}
	return &t
}

// Update changes a copy, saves it in one write, and only then lets anyone see it.
func (c *Contact) Update(change func(*Snapshot) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.update(change)
}

func (c *Contact) update(change func(*Snapshot) error) error { return c.updatePadded(0, change) }

// updatePadded makes a write of at least the given size.
func (c *Contact) updatePadded(size int, change func(*Snapshot) error) error {
	if c.removed {
		return ErrRemoved
	}
	s := c.Now().clone()
	if err := change(s); err != nil {
		return err
	}
	if s.Talk != nil {
		s.Talk.Rand = c.env.Random
	}
	if s.OnlyTipped && s.Line > 0 && s.Talk.LastHeard() == 0 && c.env.Listed(s.Fingerprint) {
		s.Borrows = true
	}
	s.noteFailures()
	s.Unsaved = false
	c.prepareRow(s, c.env.Publishing().Built)

	data := records.Encode(s)
	if s.Line > 0 {
		data = pad(data, PaddedSize)
	} else if s.Fingerprint != "" { // rows change a source's record even while it is parked
		size = max(size, PaddedSize)
	}
	defer clear(data)
	err := c.prepareToSave()
	if err == nil {
		err = c.env.Storage.PutPadded(c.record, data, size)
	}
	c.stale = err != nil
	c.failing.Store(err != nil)
	if err != nil {
		return err
	}
	c.now.Store(s)
	c.repeats = false
	c.overflows = len(data) > PaddedSize
	if s.Line > 0 {
		c.env.Storage.Reserve(c.record, len(data)+records.Spare)
	}
	return nil
}

// BeforeNextSave makes the contact save nothing until a call of undo has succeeded. It is for a failed removal
// that may have reached the disk, and that the next opening would finish.
func (c *Contact) BeforeNextSave(undo func() error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.beforeSave = undo
}

func (c *Contact) prepareToSave() error {
	if c.beforeSave != nil {
		if err := c.beforeSave(); err != nil {
			return err
		}
	}
	c.beforeSave = nil
	return nil
}

// Mark saves a change to which messages have been read or shown, and starts the lifetimes of the latter.
func (c *Contact) Mark(mark func(*history.Log) (changed bool)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	start := c.env.Clock.TimerStart()
	err := c.update(func(s *Snapshot) error {
		mark(&s.Log)
		s.Age(start, time.Time{})
		return nil
	})
	if err != nil {
		return err
	}
	return c.ageArchive(start, time.Time{})
}

// DeleteMessage overwrites one message.
func (c *Contact) DeleteMessage(number uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.update(func(s *Snapshot) error { return s.Delete(number) }); err != nil {
		return err
	}

	c.sweepDue = true
	log := c.Now().Log
	if log.Find(number) == nil {
		return cmp.Or(c.sweep(), c.archive()) // the latter rewrites a part whose failed write may hold the message
	}
	if err := log.DeleteArchived(number, c.writePart); err != nil {
		return err
	}
	c.replaceLog(log)
	return c.sweep()
}

// CleanUp erases the messages that had expired by a time, moves finished ones to the archive, erases the
// old keys of a contact that gets no outcomes, and corrects a first round that came from a wrong clock. It
// skips a contact that is being saved. Whatever is skipped or fails is tried again in the next call.
func (c *Contact) CleanUp(erase time.Time) error {
	if !c.mu.TryLock() {
		return nil
	}
	defer c.mu.Unlock()
	if c.removed {
		return nil
	}

	now := c.env.Clock.TimerStart()
	err := errors.Join(c.archive(), c.ageArchive(now, erase)) // in this order, or an expired message could slip between them
	s := c.Now()
	log := s.Log
	aged := log.Age(now, erase)
	over := c.env.Clock.Over()
	advance := s.Talk != nil && !s.IsSource() && over >= c.erased+ParkedLag
	next := max(c.env.Clock.Round(), c.env.Clock.LastEnded()) + 1 // no line has composed this round
	c.sweepDue = c.sweepDue || aged
	if !aged && !advance && s.From <= next && !c.stale {
		return errors.Join(err, c.sweep())
	}

	failed := c.update(func(s *Snapshot) error {
		s.Age(now, erase)
		s.From = min(s.From, next)
		if advance {
			s.Talk.Advance(over)
		}
		return nil
	})
	if failed == nil && advance {
		c.erased = over
	}
	c.env.Changed()
	return errors.Join(err, failed, c.sweep())
}

func (c *Contact) ageArchive(now clock.Moment, erase time.Time) error {
	log := c.Now().Log
	changed, err := log.AgeArchive(now, erase, c.writePart)
	if changed && err == nil {
		c.sweepDue = true
		c.stale = c.stale || c.repeats
		c.replaceLog(log)
		c.env.Changed()
	}
	return err
}

// archive writes the archive before it removes anything from the record. It leaves a desk's source to Tend
// for as long as that hides anything.
func (c *Contact) archive() error {
	s := c.Now()
	waits := s.IsSource() && !c.overflows && !s.PartUncertain()
	if s.Unsaved || s == c.archived || waits {
		return nil
	}

	log := s.Log
	moved, err := log.Archive(c.writePart)
	if !moved && err == nil {
		c.archived = s
		return nil
	}
	c.replaceLog(log)
	c.stale = c.stale || moved
	return err
}

// replaceLog publishes a change that needs no write of the contact's own record.
func (c *Contact) replaceLog(log history.Log) {
	s := *c.Now()
	s.Log = log
	c.now.Store(&s)
}

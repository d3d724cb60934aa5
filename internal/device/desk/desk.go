// Package desk is a newsroom's public inbox. It reads every board, keeps the knocks and tips that are
// for its keys, and hands them to an Inbox as requests. It finds what accepted sources post, and publishes
// the answers to them. It also knows which journalists have access. A source's messenger uses none of it.
//
// What it fetches and writes depends only on the clock, the sizes of the boards and the number of accepted
// sources, and never on who has knocked, posted or been answered. Nothing in it gives a contact a line.
package desk

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk/knocklog"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/device/spool"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// Limits.
const (
	MaxRequests = 1000    // knocks that have been shown, and neither accepted nor declined
	MaxOverflow = 100_000 // knocks that wait for room among the requests; only paid ones are kept beyond it

	paidPlaces = 100 // paid requests that are shown even if unpaid ones have filled the inbox

	maxKnown = 11_000 + paidPlaces // at least as many contacts as an Inbox holds, or remembers as removed
)

// The names of a desk's records, apart from those of its log and its journalists.
const (
	KeysRecord     = "desk"   // holds a convo.Desk
	ProgressRecord = "boards" // holds a Progress
)

// Storage keeps named records, with the promises of *records.Writer.
type Storage interface {
	knocklog.Storage
	Reserve(name string, size int)
}

// Config is all that a desk uses of the world.
type Config struct {
	Network  *client.Network
	Clock    *clock.Clock
	Storage  Storage
	Inbox    Inbox
	Contacts *contact.Env // that of the Inbox's contacts
	Changed  func()       // is called when a status or a tip may have changed
	// Restored makes every conversation act as if it came from a backup. It calls pace before each write.
	Restored func(pace func()) error
	Folder   string // of the spool

	FirstSpoolKey []byte // the spool's key until ChangeSpoolKey
}

// Limits bound what a desk keeps. Tests lower them before Run.
type Limits struct {
	Unpaid, Paid int   // how many sources the log may hold when it takes such a knock
	Spool        int64 // the spool's size at which the reader stops
}

// Progress is how far the boards have been read.
type Progress struct {
	Next  uint64 // the first round whose board may have anything that is not saved
	Filed cursor // the first knock in the spool that may not be saved
	// PricedFrom is the round in which the desk first asked a price. Earlier knocks count as paid.
	PricedFrom uint64
	// Created is the round in which the desk was made, by a clock that nothing had checked. Earlier versions left it zero.
	Created uint64 `json:",omitzero"`

	Attendance attendance
	Formats    int          // the pieceFormats of the release that has read the boards; zero before that was kept
	Again      secondSearch `json:",omitzero"`

	Missed   span      `json:",omitzero"` // covers the boards that were lately found gone
	MissedAt time.Time `json:",omitzero"` // when the last of those was
	FullAt   time.Time `json:",omitzero"` // when an unpaid knock was last dropped
}

func (p *Progress) noteMissed(rounds span, now time.Time) {
	if rounds == (span{}) {
		return
	}
	if now.Sub(p.MissedAt) >= client.BoardsKept {
		p.Missed = span{}
	}
	p.Missed = p.Missed.join(rounds)
	p.MissedAt = now
}

// A Desk is safe for concurrent use.
type Desk struct {
	Config
	Limits Limits
	Knocks *knocklog.Log

	keys      atomic.Pointer[convo.Desk]
	progress  atomic.Pointer[Progress] // as saved
	counted   atomic.Uint64            // the next round to read, moved back by the number of boards that await a retry
	posts     atomic.Pointer[shownPosts]
	published atomic.Pointer[published] // as saved
	loadedAt  time.Time                 // for its monotonic reading
	served    atomic.Uint64             // the issue of the desk's block in the latest read of the table
	looked    chan struct{}             // holds a token once a read has ended
	assigning sync.Mutex                // held by assignRows

	spoolKeys       *spool.Keys
	rekeying        sync.Mutex // held by ChangeSpoolKey
	savedSpoolKeys  [][]byte   // guarded by rekeying
	spoolKeyIsFresh bool       // the newest was made since the store's key last changed; guarded by rekeying
	resealFails     atomic.Bool

	full            atomic.Bool // the inbox had no room when knocks were last moved to it
	logFull         atomic.Bool // paid knocks wait in the spool
	spoolFull       atomic.Bool
	spoolFails      atomic.Bool // it cannot be opened or written
	spoolUnreadable atomic.Bool

	mu         sync.Mutex        // never held across a write
	shown      map[string]bool   // the knocks that have left the log's queue, and are still in the log
	added      map[string]string // the additions that have been shown and are still in the log, with their contacts
	publishErr error             // of the latest block
}

// Create adds the records of a new desk to a set, and returns its name as its cards give it.
func Create(set records.Set, n *client.Network, name string, round uint64) (string, error) {
	keys, err := convo.NewDesk(n, name)
	if err != nil {
		return "", err
	}
	set[KeysRecord] = records.Encode(keys)
	set[ProgressRecord] = records.Encode(Progress{Next: round, PricedFrom: 1, Created: round, Formats: pieceFormats, Attendance: attendance{Round: round, Tried: round}})
	return keys.Name, nil
}

// Load builds a desk from a store's records, and fills its inbox. It returns nil if the keys have been lost.
func Load(c Config, set records.Set) *Desk {
	keys := new(convo.Desk)
	if !set.Decode(KeysRecord, keys) {
		return nil
	}
	p := new(Progress)
	set.Decode(ProgressRecord, p)                                              // if it is lost, every board is read again
	if next := c.Clock.Round() + 1; p.PricedFrom == 0 || p.PricedFrom > next { // the latter if the clock was ahead
		p.PricedFrom = next
	}

	if p.Attendance == (attendance{}) { // an earlier version wrote it
		p.Attendance = attendance{Round: p.Next, Ran: c.Clock.TimerStart().Ran, Tried: p.Next}
	}
	p.noteUpgrade(c.Clock.Round(), keys.TipRounds(), c.Clock.TimerStart().Ran)

	d := &Desk{Config: c, Limits: Limits{unpaidRoom, paidRoom, maxSpool}, Knocks: knocklog.Load(c.Storage, set), shown: map[string]bool{}}
	d.added = map[string]string{}
	d.Contacts.Find = d.findContact
	d.loadPublished(set)
	d.loadSpoolKeys(set)
	d.keys.Store(keys)
	d.progress.Store(p)
	d.counted.Store(p.Next)

	for _, id := range d.Knocks.TakeKnown(d.known) {
		d.markShown(id)
	}
	d.AssignRows()
	d.showTips(func() {})
	d.showPayments(func() {})
	d.ShowRequests(func() {})
	d.showPosts(func() {})
	d.Prune() // a crash may have left answered knocks in the log
	return d
}

// Keys returns the desk's present keys, which the caller must not change.
func (d *Desk) Keys() *convo.Desk { return d.keys.Load() }

// Progress says how far the boards have been read and saved.
func (d *Desk) Progress() Progress { return *d.progress.Load() }

// Behind is how many ended rounds' boards the desk has yet to read, while the given round is open.
func (d *Desk) Behind(open uint64) int {
	return max(0, int(open)-int(max(d.counted.Load(), d.oldestWanted()))-1) // the board of the round that has just closed is not due yet
}

// Warnings are sentences about what the desk has lost or cannot keep up with.
func (d *Desk) Warnings() (list []string) {
	p := d.progress.Load()
	if d.Clock.Since(p.MissedAt) < client.BoardsKept {
		// An earlier version recorded only when it found boards gone.
		missed := cmp.Or(p.Missed, span{1, d.Network.RoundAt(p.MissedAt)})
		from := d.Network.Deadline(missed.First).Add(-d.Network.Period())
		until := d.Network.Deadline(missed.Last).Add(time.Minute - 1)
		list = append(list, fmt.Sprintf("Some boards were gone before the desk could read them, so knocks and tips from between %s and %s may be lost. "+
			"Ask sources from that time to knock again. Boards are kept for a day, so keep the desk running.", showMinute(from), showMinute(until)))
	}
	if waiting := d.Knocks.Waiting(); waiting > 0 && d.full.Load() {
		list = append(list, fmt.Sprintf("The inbox is full, and %d more knocks are waiting. Someone may be flooding the desk. Accept or decline requests to make room.", waiting))
	}
	if d.logFull.Load() {
		list = append(list, "So many knocks are waiting that newer ones are set aside on the disk, where a backup does not include them. They are shown as you accept or decline requests.")
	}
	if d.stoppedReading() {
		list = append(list, "The desk has stopped reading boards, because it has no room for them or its disk is failing. Boards that stay unread for a day are lost. Accept or decline requests, and check the disk.")
	}
	if d.resealFails.Load() {
		list = append(list, "Boards that wait on the disk may still have the old key, because a change of the passphrase could not be finished. Check that the disk has room, and restart the desk if this warning stays.")
	}
	if d.Clock.Since(p.FullAt) < client.BoardsKept {
		list = append(list, "Too many knocks came without a proof of work, and some of those were dropped. Brief tips have none, so real ones may be among them. Their sources must knock again.")
	}
	if _, err := d.LastUpload(); err != nil {
		list = append(list, "The desk's latest answers are not published, so sources that hold no line see only earlier ones. It tries again by itself. The reason is: "+err.Error()+".")
	}
	if rowless := len(d.Contacts.Publishing().Rowless); rowless > 0 {
		list = append(list, fmt.Sprintf("The desk has more sources than its listing has room for, so the newest %d get answers only on a line. Remove old conversations, or ask the operators for more rows.", rowless))
	}
	return list
}

// Fails reports whether the desk has stopped reading boards, or could not publish its latest answers.
func (d *Desk) Fails() bool {
	_, err := d.LastUpload()
	return err != nil || d.stoppedReading()
}

func (d *Desk) stoppedReading() bool {
	return d.spoolFull.Load() || d.spoolFails.Load() || d.spoolUnreadable.Load()
}

func showMinute(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 UTC") }

package desk

// A listed desk builds a block for every issue of the table, and uploads it at a fixed time, whether or not it
// has answered anybody. A build reads the contacts' snapshots, and writes none of them.

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/lookup"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

const (
	publishedRecord = "published" // holds a published
	publishedSize   = 15_000      // with every offer
)

var errDateUnconfirmed = errors.New("the network has not confirmed the date; check this machine's clock and its connection")

// published is what the store remembers of a desk's blocks.
type published struct {
	Built      uint64 // the latest issue whose build has begun
	Uploaded   uint64 // the latest issue whose block a server has taken
	UploadedAt time.Time
	Offers     convo.Offers
	Unsent     bool `json:",omitzero"` // no part of the block of Built has left this machine
	Restored   bool `json:",omitzero"` // the store comes from a backup, and has built no block since
	Skipped    span `json:",omitzero"` // the rounds between Built and the issue that this store built before; see putback.go
}

// MarkRestored changes the records of a backup.
func MarkRestored(set records.Set) {
	if set[KeysRecord] == nil {
		return
	}
	var p published
	set.Decode(publishedRecord, &p)
	set[publishedRecord] = records.Encode(p.restored())
}

func (p published) restored() published {
	p.Restored = true
	p.Unsent = false
	p.Skipped = span{}
	return p
}

func (d *Desk) loadPublished(set records.Set) {
	p := new(published)
	set.Decode(publishedRecord, p) // if it is lost, some renewals fail, and their sources repeat them
	d.published.Store(p)
	d.loadedAt = time.Now()
	d.looked = make(chan struct{}, 1)
}

// lastBuilt allows for the original of a restored store. That may have built every block that was due before this one
// was loaded, and its sources have then erased their keys for those issues. The answer is only as right as the clock is now.
func (d *Desk) lastBuilt(p *published) uint64 {
	n := d.Network.Configuration()
	loaded := d.Clock.Now().Add(-time.Since(d.loadedAt))
	if !p.Restored || !n.HasTableSince(d.Network.RoundAt(loaded)) {
		return p.Built
	}
	times := table.TimetableOf(n)
	return max(p.Built, nextBuild(times, loaded)-times.Rounds)
}

// nextBuild returns the first issue whose build is still to come.
func nextBuild(times table.Timetable, now time.Time) uint64 {
	issue := times.IssueAt(now) + times.Rounds
	if !now.Before(times.Build(issue)) {
		issue += times.Rounds
	}
	return issue
}

// Key is the identity key by which the network lists the desk.
func (d *Desk) Key() ed25519.PublicKey { return d.Keys().Signer().Public().(ed25519.PublicKey) }

// Rows is the size of the desk's latest block. If it is not listed for that issue, it is the size in the
// next edition that lists it, or zero.
func (d *Desk) Rows() int {
	rows, _ := d.Network.Configuration().NextListing(d.latestIssue(), d.Key())
	return rows
}

// latestIssue is the last whose build has been due.
func (d *Desk) latestIssue() uint64 {
	times := table.TimetableOf(d.Network.Configuration())
	return nextBuild(times, d.Clock.Now()) - times.Rounds
}

// listedSince reports whether the desk has been listed from an issue to the latest. If not, the servers delete its block.
func (d *Desk) listedSince(issue uint64) bool {
	for _, e := range d.Network.Configuration().Since(issue) {
		if _, listed := e.Desk(d.Key()); !listed && e.From <= d.latestIssue() {
			return false
		}
	}
	return true
}

// LastUpload returns when a server last took a block, and why the latest attempt has failed, if it has.
func (d *Desk) LastUpload() (time.Time, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.published.Load().UploadedAt, d.publishErr
}

// AssignRows tells the contacts which of them have rows. Call it after one has been accepted or removed.
func (d *Desk) AssignRows() { d.assignRows(d.Rows()) }

// assignRows returns the sources that fit in a block. Those that were accepted first keep their rows.
func (d *Desk) assignRows(rows int) []*contact.Contact {
	d.assigning.Lock()
	defer d.assigning.Unlock()
	sources := d.Inbox.Sources()
	room := min(len(sources), table.Capacity(rows))
	p := d.published.Load()
	state := contact.Publishing{Listed: rows > 0, Rowless: map[contact.ID]bool{}, Built: d.lastBuilt(p)}
	if p.Restored && !d.Clock.Agrees() {
		state.Built = convo.UnknownIssue
	}
	if d.listedSince(p.Uploaded) {
		state.Uploaded = p.Uploaded
	}

	if state.Listed && room < len(sources) {
		slices.SortFunc(sources, func(a, b *contact.Contact) int {
			return cmp.Or(cmp.Compare(a.Now().Place, b.Now().Place), a.Now().Added.Compare(b.Now().Added), cmp.Compare(a.ID(), b.ID()))
		})
		for _, c := range sources[room:] {
			state.Rowless[c.ID()] = true
		}
	}
	d.Contacts.SetPublishing(state)
	return sources[:room]
}

// Publish builds and uploads the desk's blocks until ctx ends.
func (d *Desk) Publish(ctx context.Context, slots quiet.Slots, servers *lookup.Client) {
	n := d.Network.Configuration()
	now := d.Clock.Now()
	d.awaitFirstRead(ctx)
	d.noticePutBack(func() { slots.Await(ctx) })
	d.publishAfterRestart(ctx, slots, servers)
	for ctx.Err() == nil {
		times := table.TimetableOf(n)
		issue := nextBuild(times, now)
		sleep.Until(ctx, d.Clock.Now, times.Build(issue), n.Period) // no longer, because the edition may change
		slots.Await(ctx)
		d.noticePutBack(func() { slots.Await(ctx) })
		d.AssignRows()

		now = d.Clock.Now()
		switch next := nextBuild(times, now); {
		case ctx.Err() != nil, next == issue:
		case next == issue+times.Rounds:
			d.publishIfListed(ctx, slots, servers, issue)
		default: // the clock has been set, or the machine has slept
			d.publishAfterRestart(ctx, slots, servers)
		}
	}
}

func (d *Desk) publishIfListed(ctx context.Context, slots quiet.Slots, servers *lookup.Client, issue uint64) {
	var err error
	if listed, ok := d.Network.Configuration().At(issue).Desk(d.Key()); ok {
		err = d.publish(ctx, slots, servers, issue, listed.Rows)
	} else {
		d.eraseOldOffers()
	}
	if ctx.Err() == nil {
		d.notePublishing(err)
	}
}

func (d *Desk) notePublishing(err error) {
	d.mu.Lock()
	d.publishErr = err
	d.mu.Unlock()
	d.Changed()
}

// publishAfterRestart makes the upload that a restart or a jump of the clock has interrupted, or reports that it was missed.
// A desk that had not built the block before either was out of service, as its user knows.
func (d *Desk) publishAfterRestart(ctx context.Context, slots quiet.Slots, servers *lookup.Client) {
	n := d.Network.Configuration()
	times := table.TimetableOf(n)
	issue := d.latestIssue()
	p := d.published.Load()
	listed, isListed := n.At(issue).Desk(d.Key())
	if !isListed || p.Restored || p.Uploaded >= issue || p.Built > issue {
		return
	}

	inTime := func() bool { return d.latestIssue() == issue && d.Clock.Now().Before(times.UploadEnds(issue)) }
	mayBuild := p.Built < issue || p.Unsent
	for mayBuild && inTime() && !d.Clock.Agrees() && sleep.For(ctx, n.Period/10) {
	}
	var err error
	if mayBuild && inTime() {
		slots.Await(ctx)
		err = d.publish(ctx, slots, servers, issue, listed.Rows)
	} else if p.Built != 0 && p.Built+times.Rounds >= issue {
		err = lookup.ErrLate
	} else {
		return
	}
	if ctx.Err() == nil {
		d.notePublishing(err)
	}
}

// eraseOldOffers does for a desk that is no longer listed what each Build does. If it fails, the next issue repeats it.
func (d *Desk) eraseOldOffers() {
	p := *d.published.Load()
	if offers, changed := p.Offers.After(d.savedThrough()); changed {
		p.Offers = offers
		d.savePublished(p)
	}
}

func (d *Desk) publish(ctx context.Context, slots quiet.Slots, servers *lookup.Client, issue uint64, rows int) error {
	if !d.Clock.Agrees() || d.latestIssue() < issue { // in this order, in case the clock is set back between the two
		return errDateUnconfirmed
	}
	block, err := d.Build(issue, rows, func() { slots.Await(ctx) })
	if err != nil {
		return err
	}

	times := table.TimetableOf(d.Network.Configuration())
	if !sleep.Until(ctx, d.Clock.Now, times.Upload(issue), times.Begins(issue).Sub(times.Build(issue))) {
		return cmp.Or(ctx.Err(), errDateUnconfirmed)
	}
	p := *d.published.Load()
	p.Unsent = false
	if err := d.savePublished(p); err != nil {
		return err
	}
	if err := servers.Upload(ctx, d.Keys().Signer(), block); err != nil {
		return err
	}

	p.Uploaded = issue
	p.UploadedAt = d.Clock.Now().UTC().Truncate(time.Second)
	slots.Await(ctx)
	defer d.AssignRows()
	return d.savePublished(p)
}

// Build makes the block for an issue. It refuses once a block of that issue may have been sent, because a source
// that has read one block could not open an answer that only the other has.
func (d *Desk) Build(issue uint64, rows int, pace func()) (*table.Block, error) {
	p := *d.published.Load()
	built := d.lastBuilt(&p)
	previous := min(built, issue-1) // an earlier version may have saved an issue from a fast clock
	if built == issue && !p.Unsent {
		return nil, errors.New("this store, or the one that it was restored from, has built the block already")
	}
	if d.wasPutBack() {
		return nil, errors.New("this store has been put back from an older copy, and its conversations could not be saved since")
	}
	b := convo.Build{Issue: issue}
	shown := d.posts.Load()
	b.Offers, _ = p.Offers.For(issue, d.savedThrough())
	p.Offers = b.Offers
	if !p.Restored && p.Built < issue {
		p.Skipped = span{p.Built + 1, issue - 1}
	}
	p.Built = issue
	p.Unsent = true
	p.Restored = false
	if err := d.savePublished(p); err != nil {
		return nil, err
	}

	pace()
	var talks []*convo.Conversation
	var ids [][]byte
	var searched []uint64
	for _, c := range d.assignRows(rows) {
		pace()
		if t := c.RowState(previous); t != nil {
			talks = append(talks, t)
			searched = append(searched, shown.to(c))
			ids = append(ids, []byte(t.ID()))
		}
	}

	return table.Build(d.Network.ID(), d.Keys().Signer(), issue, rows, ids, func(i int, salt table.Salt, cell *table.Cell) {
		b.Salt = salt
		if i < len(talks) {
			b.Searched = searched[i]
			talks[i].Cell(b, cell)
		} else {
			convo.DummyCell(b, cell)
		}
	}, pace)
}

// savedThrough returns a round up to which every post is in its contact's record. A later one may be shown again after
// a crash, and then needs the offer that it answers.
func (d *Desk) savedThrough() uint64 {
	round := d.posts.Load().through
	for _, p := range d.Knocks.Posts() {
		if p.Shown { // one that waits for room must not delay the erasure of offers that all sources share
			round = min(round, p.Round-1)
		}
	}
	return round
}

func (d *Desk) savePublished(p published) error {
	data := records.Encode(p)
	defer clear(data)
	d.Storage.Reserve(publishedRecord, publishedSize)
	if err := d.Storage.Put(publishedRecord, data); err != nil {
		return err
	}
	d.published.Store(&p)
	return nil
}

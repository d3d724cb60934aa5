package desk

// This file takes what sources send to a conversation that the desk knows: posts, repeated knocks and
// additions to tips. Like a tip, each is shown from the log, and leaves that once its contact has been saved.
// The sources are saved in turn, whether or not anything has come.

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk/knocklog"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// TendEvery is in how many rounds a running desk saves each of its sources, and erases their old keys.
const TendEvery = 120

// postLife is for how many rounds an unfinished post waits for its next piece. A source gives up by then.
const postLife = 2 * 2880

// searchPosts moves the pieces that sources have on a board to the log.
func (f *Filer) searchPosts(board convo.TipBoard) {
	if board.Len() == 0 {
		return
	}
	renewals := map[string][]contact.WholePost{}
	for _, p := range f.Knocks.Posts() {
		if !p.Shown && convo.MayRenew(p.Pieces) {
			renewals[p.Contact] = append(renewals[p.Contact], contact.WholePost{Pieces: p.Pieces, Round: p.Round})
		}
	}

	for some := range slices.Chunk(f.Inbox.Sources(), 100) {
		f.pace()
		for _, c := range some {
			for _, piece := range c.FindPieces(board, renewals[string(c.ID())], f.published.Load().Offers) {
				if piece.Cancels() {
					f.Knocks.CancelPost(string(c.ID()), piece.Post())
				} else {
					f.Knocks.AddPostPiece(string(c.ID()), board.Round(), piece)
				}
			}
		}
	}
}

// find returns the ID under which the desk holds a conversation, as a contact, a request or a knock
// in its log. It is empty if there is none.
func (d *Desk) find(name convo.ID) string {
	for id := range d.localIDs(name) {
		if d.Knocks.Has(id) && !d.Inbox.Standing(id).Removed { // first, because a knock leaves the log only for the inbox
			return id
		}
		if d.Inbox.Contact(id) != nil {
			return id
		}
	}
	return ""
}

// maxClaims is how far findContact follows claims through the log. Sources can make them form a circle.
const maxClaims = 16

// findContact is contact.Env.Find. If the conversation has been removed, or still waits in the log, the
// snapshot has only the readers that it had, or will have.
func (d *Desk) findContact(name convo.ID) (contact.ID, *contact.Snapshot) {
	id := d.find(name)
	if c := d.Inbox.Contact(id); c != nil {
		return c.ID(), c.Now()
	}

	for next, step := name, 0; next != "" && step < maxClaims; step++ {
		var earlier contact.Snapshot
		holder := d.find(next)
		if c := d.Inbox.Contact(holder); c != nil {
			earlier = contact.Snapshot{Restricted: c.Now().Restricted, Readers: c.Now().Readers}
		} else if former := d.Inbox.Restriction(next); former != nil {
			earlier = contact.Snapshot{Restricted: true, Readers: former.Readers}
		} else {
			next = d.loggedClaim(holder)
			continue
		}
		return contact.ID(cmp.Or(id, d.Inbox.LocalID(name))), &earlier
	}
	return contact.ID(id), nil
}

// loggedClaim returns the conversation that a knock in the log claims to continue, if any.
func (d *Desk) loggedClaim(id string) convo.ID {
	k, ok := d.Knocks.Get(id)
	if !ok || k.Kind != knocklog.WholeTip {
		return ""
	}
	content, _ := (*convo.TextKey)(&k.Key).Content(k.Pieces) // a damaged tip claims nothing
	return content.Continues.Earlier
}

// maxWaiting is how many of one source's posts and additions wait in the log while its contact has no room. A source
// makes half as many without cancelling some. Further ones are dropped, and the source learns of that from its row.
const maxWaiting = 32

// shownPosts says how far the contacts have been shown their posts and additions.
type shownPosts struct {
	through uint64              // the round up to which all have been shown, apart from those that wait
	waiting map[string][]uint64 // the rounds of those that wait for room, by contact
}

// to returns the round up to which one contact has been shown everything.
func (s *shownPosts) to(c *contact.Contact) uint64 {
	through := s.through
	for _, round := range s.waiting[string(c.ID())] {
		through = min(through, round-1)
	}
	return through
}

// wait notes that something from a round waits for room, unless too much does already.
func (s *shownPosts) wait(id string, round uint64) bool {
	if len(s.waiting[id]) == maxWaiting {
		return false
	}
	s.waiting[id] = append(s.waiting[id], round)
	return true
}

// mayShow keeps a contact's posts in order, even if it gains room while they are being shown.
func (s *shownPosts) mayShow(c *contact.Contact) bool {
	return s.waiting[string(c.ID())] == nil && c.HasRoom()
}

// showPosts gives the contacts all that is whole in the log, as far as they have room. Only the filer calls it, or Load, and only
// while all of the log is on the disk.
func (d *Desk) showPosts(pace func()) {
	through := max(d.progress.Load().Next, 1) - 1
	shown := &shownPosts{through, map[string][]uint64{}}
	d.showAdditions(shown, pace)

	for _, p := range d.Knocks.Posts() {
		c := d.Inbox.Contact(p.Contact)
		switch {
		case c == nil || (!p.Whole && through >= p.Round+postLife):
			d.Knocks.ErasePost(p)
		case !p.Whole || p.Shown:
		case p.Pieces == nil:
			pace()
			c.ShowKnock(p.Round)
			d.Knocks.MarkShown(p)
		case shown.mayShow(c):
			pace()
			c.ShowPost(p.Pieces, p.Round, d.published.Load().Offers)
			d.Knocks.MarkShown(p)
		case !shown.wait(p.Contact, p.Round):
			d.Knocks.ErasePost(p)
		}
	}
	d.posts.Store(shown)
}

// showAdditions gives each addition to its request or contact. One whose request still waits in the log waits too.
func (d *Desk) showAdditions(shown *shownPosts, pace func()) {
	added := d.shownAdditions()
	for _, k := range d.Knocks.Additions() {
		if added[k.ID] != "" {
			continue
		}
		pace()
		name, _ := convo.AdditionTo(k.Note)
		id := d.find(name)
		if k.Kind != knocklog.WholeTip || (id == "" && shown.through >= k.Round+d.awaitsRequestFor(k, name)) {
			d.Knocks.Erase(k.ID)
			continue
		}

		c := d.Inbox.Contact(id)
		if c == nil {
			continue
		}
		if !shown.mayShow(c) {
			if !shown.wait(id, k.Round) {
				d.Knocks.Erase(k.ID)
			}
			continue
		}
		k, _ = d.Knocks.Get(k.ID)
		if addition := d.unpack(k); addition.Kind == knocklog.WholeTip {
			c.ShowAddition(name, addition.Content, addition.Total, k.Round)
		}
		d.mu.Lock()
		d.added[k.ID] = id
		d.mu.Unlock()
	}
}

// awaitsRequestFor is for how many rounds an addition is kept while the desk lacks its request. A flood may have cost
// that knock, and its source can repeat it. Nobody can decline such an addition, so it must have paid.
func (d *Desk) awaitsRequestFor(addition knocklog.Knock, name convo.ID) uint64 {
	for id := range d.localIDs(name) {
		if !addition.Paid || d.Inbox.Standing(id).Removed {
			return 0
		}
	}
	return d.Keys().TipRounds()
}

// maxArriving is how many unfinished additions to one conversation a full log keeps. A source makes no more without cancelling some.
const maxArriving = 16

// dropStrayAdditions makes room in a full log. Nobody can decline an addition, and none expires while the boards
// wait, so a flood of them would otherwise keep every new source out for ever. If an honest one is lost, because
// the board with its request is late, its source learns that from its row.
func (f *Filer) dropStrayAdditions() {
	drop := func(knocks []knocklog.Knock, limit int) {
		defer clear(knocks)
		count := map[convo.ID]int{}
		for _, k := range knocks {
			name, isAddition := convo.AdditionTo(k.Note)
			if !isAddition {
				continue
			}
			f.pace()
			if count[name]++; count[name] > limit || f.find(name) == "" {
				f.Knocks.Erase(k.ID)
			}
		}
	}
	drop(f.Knocks.Arriving(), maxArriving)
	drop(f.Knocks.Additions(), math.MaxInt) // these leave with their request, or when their contact is saved
}

// shownAdditions returns a copy of d.added.
func (d *Desk) shownAdditions() map[string]string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.added)
}

// prunePosts erases from the log's memory the posts and additions whose contacts have been saved since, or removed.
func (d *Desk) prunePosts() {
	for _, p := range d.Knocks.Posts() {
		if s := d.Inbox.Standing(p.Contact); !s.Exists || (p.Shown && !s.Unsaved) {
			d.Knocks.ErasePost(p)
		}
	}

	for addition, id := range d.shownAdditions() {
		if !d.Inbox.Standing(id).Unsaved {
			d.Knocks.Erase(addition)
			d.mu.Lock()
			delete(d.added, addition)
			d.mu.Unlock()
		}
	}
}

// keepTending calls Tend once a round, until ctx ends.
func (d *Desk) keepTending(ctx context.Context, slots quiet.Slots) {
	n := d.Network
	for {
		sleep.Until(ctx, d.Clock.Now, n.Deadline(d.Clock.Round()), n.Period())
		if !sleep.For(ctx, n.Period()/3) { // then the lines write least
			return
		}
		d.Tend(func() { slots.Await(ctx) })
	}
}

// Tend saves one round's share of the sources: those that have waited longest. One that cannot be saved
// tells the user, and is the first in the next round.
func (d *Desk) Tend(pace func()) {
	pace()
	sources := d.Inbox.Sources()
	slices.SortFunc(sources, func(a, b *contact.Contact) int {
		return cmp.Or(cmp.Compare(a.Now().Tended, b.Now().Tended), cmp.Compare(a.ID(), b.ID()))
	})
	for _, c := range sources[:(len(sources)+TendEvery-1)/TendEvery] {
		pace()
		c.Tend(d.posts.Load().to(c))
	}
}

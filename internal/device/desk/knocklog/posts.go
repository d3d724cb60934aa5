package knocklog

// Besides requests, the log holds what sources send to a conversation that the desk knows already: pieces
// of posts, repeated knocks, and additions to tips. Each box still adds at most one entry, so they
// need no writes of their own.

import (
	"cmp"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// maxUnfinished is how many unfinished posts one contact can have. An honest source has one, but boards
// can come out of order.
const maxUnfinished = 16

// A Post is a copy of what the log holds of one post. A repeated knock counts as a whole post without pieces.
type Post struct {
	Contact string
	Round   uint64 // of its latest box
	Whole   bool
	Pieces  []convo.PostPiece // only if it is whole
	Shown   bool              // see MarkShown

	of *post
}

type post struct {
	entries []*logEntry
	round   uint64
	shown   bool
}

func (e *logEntry) postPiece() convo.PostPiece { return convo.PostPiece(e.body[:]) }

func (e *logEntry) isAddition() bool {
	_, is := convo.AdditionTo(convo.Note(e.body[:]))
	return is
}

func (p *post) whole() bool {
	return p.entries[0].kind == repeatedKnock || len(p.entries) == p.entries[0].postPiece().Count()
}

func (p *post) includes(e *logEntry) bool {
	first := p.entries[0]
	return first.kind == e.kind && first.postPiece().Post() == e.postPiece().Post() && first.postPiece().Count() == e.postPiece().Count()
}

// addToPost reports whether an entry is new. The caller must hold l.mu.
func (l *Log) addToPost(e *logEntry) bool {
	id := e.contact()
	i := slices.IndexFunc(l.posts[id], func(p *post) bool { return p.includes(e) })
	if i < 0 {
		if unfinished := slices.DeleteFunc(slices.Clone(l.posts[id]), (*post).whole); len(unfinished) >= maxUnfinished {
			l.erasePost(id, unfinished[0])
		}
		l.posts[id] = append(l.posts[id], &post{entries: []*logEntry{e}, round: e.round})
		return true
	}

	p := l.posts[id][i]
	if slices.ContainsFunc(p.entries, func(other *logEntry) bool { return other.postPiece().Index() == e.postPiece().Index() }) {
		return false
	}
	p.entries = append(p.entries, e)
	p.round = max(p.round, e.round)
	return true
}

// AddPostPiece adds a piece that a contact has on a round's board, unless it is known.
func (l *Log) AddPostPiece(contact string, round uint64, p convo.PostPiece) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &logEntry{kind: postPiece, round: round}
	copy(e.body[:], p[:])
	l.append(contact, e)
}

// CancelPost erases the pieces of a contact's post, unless that is whole.
func (l *Log) CancelPost(contact string, number uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.posts[contact], func(p *post) bool { return !p.whole() && p.entries[0].postPiece().Post() == number })
	if i >= 0 {
		l.erasePost(contact, l.posts[contact][i])
	}
}

// AddRepeatedKnock adds a contact's knock, unless the log still has an earlier one.
func (l *Log) AddRepeatedKnock(contact string, round uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.append(contact, &logEntry{kind: repeatedKnock, round: round})
}

// Posts lists the posts and repeated knocks, oldest first.
func (l *Log) Posts() (list []Post) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for contact, posts := range l.posts {
		for _, p := range posts {
			copied := Post{Contact: contact, Round: p.round, Whole: p.whole(), Shown: p.shown, of: p}
			for _, e := range p.entries {
				if copied.Whole && e.kind == postPiece {
					copied.Pieces = append(copied.Pieces, e.postPiece())
				}
			}
			list = append(list, copied)
		}
	}
	slices.SortFunc(list, func(a, b Post) int { return cmp.Compare(a.Round, b.Round) })
	return list
}

// MarkShown notes, in memory only, that a post's contact has been given it.
func (l *Log) MarkShown(p Post) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.of.shown = true
}

// ErasePost removes a post, if it is still there.
func (l *Log) ErasePost(p Post) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.erasePost(p.Contact, p.of)
}

func (l *Log) erasePost(contact string, p *post) {
	l.erase(p.entries)
	p.entries = nil
	l.posts[contact] = slices.DeleteFunc(l.posts[contact], func(other *post) bool { return other == p })
	if len(l.posts[contact]) == 0 {
		delete(l.posts, contact)
	}
}

// Additions lists the additions to tips that are no longer arriving, oldest first, without their pieces.
// Next never returns an addition.
func (l *Log) Additions() (list []Knock) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id := range l.additions {
		if head := l.sources[id].head; head.kind != ArrivingTip {
			list = append(list, head.knock())
		}
	}
	slices.SortFunc(list, func(a, b Knock) int { return cmp.Compare(a.Round, b.Round) })
	return list
}

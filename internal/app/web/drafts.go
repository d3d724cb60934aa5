package web

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/harborline/deaddrop/messenger"
)

// maxDraft leaves room for a text that is too long to send, so that it can still be edited.
const maxDraft = 256 << 10

// tipDraft stands for the contact in the key of a tip's draft.
const tipDraft = "tip"

// drafts holds what each user has typed and not yet sent. They are kept in this process's
// memory only: they survive a reload of the page, and reach neither the browser's storage nor
// the disk.
type drafts struct {
	mu    sync.Mutex
	texts map[draftKey]draft
	saves uint64 // numbers the revisions
	// closed has the origin of the last draft whose tab has closed. Its earlier requests may still come.
	closed map[draftKey]uint32

	sent map[draftKey]SentDrafts
	wake chan struct{} // closed when a draft is sent
}

type draft struct {
	Text string `json:"text"`
	// Origin is a random number that a tab chooses when it begins or loads a draft, and keeps through its edits.
	Origin   uint32 `json:"origin"`
	Revision uint64 `json:"revision"`
}

// SentDrafts tells a user's other tabs that a conversation's draft has been sent. It says nothing
// of the text, because it outlasts a disappearing message.
type SentDrafts struct {
	Count uint64 `json:"count"`
	// Revision is that of the saved draft whose text was sent last, or zero if another text was sent.
	Revision uint64 `json:"revision"`
	// Origin is that of the draft that was sent last, and Parent the revision that its tab had loaded, if any.
	Origin uint32 `json:"origin"`
	Parent uint64 `json:"parent"`
}

type draftKey struct {
	journalist string // empty for the owner
	contact    messenger.ID
}

func (a *api) saveDraft(r Request) (any, error) {
	c, err := a.as(r).Contact(r.id)
	if err != nil {
		return nil, err
	}
	if len(r.Text) > maxDraft {
		return nil, messenger.ErrTooLong
	}
	revision := a.drafts.put(draftKey{r.journalist, r.id}, r)

	rounds, _ := a.as(r).Rounds(r.id, r.Text) // a text that cannot be sent takes none, and sending it says why
	answer := map[string]any{"rounds": rounds, "revision": revision}
	if c.Offline == nil || !c.Offline.Answered {
		return answer, nil
	}

	answer["needsLine"] = a.as(r).NeedsLine(r.id, r.Text)
	if c.Offline.CanPost {
		if cost, err := a.as(r).PostCostOf(r.id, r.Text); err == nil {
			answer["post"] = cost
		}
	}
	return answer, nil
}

// saveTip keeps the draft of a tip, which has no contact yet, and answers with what it would cost.
func (a *api) saveTip(r Request) (any, error) {
	if len(r.Text) > maxDraft {
		return nil, messenger.ErrTipTooLong
	}
	revision := a.drafts.put(draftKey{contact: tipDraft}, r)

	cost, err := a.m.TipCost(r.Text)
	if err != nil {
		return map[string]string{"refusal": err.Error()}, nil
	}
	return map[string]any{"tip": cost, "stripped": messenger.Stripped(r.Text), "revision": revision}, nil
}

// put saves a request's text, and returns its revision. It saves no copy of an earlier draft, which
// another tab may have changed or sent since.
func (d *drafts) put(key draftKey, r Request) (revision uint64) {
	if r.Copy {
		return 0
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	if d.isClosed(key, r.Origin) {
		return 0
	}
	return d.set(key, r.Text, r.Origin)
}

// putLast saves the draft of a tab that has closed, without any part of it that has been sent.
func (d *drafts) putLast(key draftKey, last lastDraft) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sent[key].Origin == last.Origin {
		last.Text = strings.TrimPrefix(last.Text, last.Sending)
	}
	d.set(key, last.Text, last.Origin)

	if d.closed == nil {
		d.closed = map[draftKey]uint32{}
	}
	d.closed[key] = last.Origin
}

func (d *drafts) isClosed(key draftKey, origin uint32) bool {
	return origin != 0 && d.closed[key] == origin
}

// set needs d.mu held.
func (d *drafts) set(key draftKey, text string, origin uint32) (revision uint64) {
	if d.texts == nil {
		d.texts = map[draftKey]draft{}
	}
	d.saves++
	if d.texts[key].Text != text {
		d.texts[key] = draft{Text: text, Origin: origin, Revision: d.saves}
	}
	if text == "" {
		delete(d.texts, key)
	}
	return d.texts[key].Revision
}

// markSent drops a draft whose final form has been sent.
func (d *drafts) markSent(key draftKey, r Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	sent := SentDrafts{Count: d.sent[key].Count + 1, Origin: r.Origin, Parent: r.Parent}
	if d.texts[key].Text == r.Text {
		sent.Revision = d.texts[key].Revision
	}
	rest := "" // an open tab saves for itself what was typed during the send
	if d.isClosed(key, r.Origin) {
		rest = strings.TrimPrefix(d.texts[key].Text, r.Text)
	}
	d.set(key, rest, r.Origin)

	if d.sent == nil {
		d.sent = map[draftKey]SentDrafts{}
	}
	d.sent[key] = sent
	if d.wake != nil {
		close(d.wake)
		d.wake = nil
	}
}

// nextSent returns a channel that is closed when a draft is sent.
func (d *drafts) nextSent() <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.wake == nil {
		d.wake = make(chan struct{})
	}
	return d.wake
}

// sentBy returns which drafts one user has sent.
func (d *drafts) sentBy(journalist string) map[messenger.ID]SentDrafts {
	d.mu.Lock()
	defer d.mu.Unlock()
	own := map[messenger.ID]SentDrafts{}
	for key, sent := range d.sent {
		if key.journalist == journalist {
			own[key.contact] = sent
		}
	}
	return own
}

// of returns one user's drafts.
func (d *drafts) of(journalist string) map[messenger.ID]draft {
	d.mu.Lock()
	defer d.mu.Unlock()
	own := map[messenger.ID]draft{}
	for key, draft := range d.texts {
		if key.journalist == journalist {
			own[key.contact] = draft
		}
	}
	return own
}

// otherAuthors lists the journalists, besides the given one, who have a draft for a contact.
func (d *drafts) otherAuthors(journalist string, contact messenger.ID) (names []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key := range d.texts {
		if key.contact == contact && key.journalist != journalist && key.journalist != "" {
			names = append(names, key.journalist)
		}
	}
	slices.Sort(names)
	return names
}

func (d *drafts) dropAuthor(journalist string) {
	d.drop(func(key draftKey) bool { return strings.EqualFold(key.journalist, journalist) })
}

func (d *drafts) dropContacts(contacts ...messenger.ID) {
	d.drop(func(key draftKey) bool { return slices.Contains(contacts, key.contact) })
}

func (d *drafts) drop(unwanted func(draftKey) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.texts, func(key draftKey, _ draft) bool { return unwanted(key) })
	maps.DeleteFunc(d.closed, func(key draftKey, _ uint32) bool { return unwanted(key) })
	maps.DeleteFunc(d.sent, func(key draftKey, _ SentDrafts) bool { return unwanted(key) })
}

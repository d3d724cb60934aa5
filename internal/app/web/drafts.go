package web

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/harborline/deaddrop/messenger"
)

// maxDraft leaves room for a text that is too long to send, so that it can still be edited.
const maxDraft = 256 << 10

// maxVersions is how many tabs can each keep their own text of one draft.
const maxVersions = 16

// tipDraft stands for the contact in the key of a tip's draft. A note's draft has noteSuffix after its contact.
const (
	tipDraft   = "tip"
	noteSuffix = ".note"
)

// drafts holds what each user has typed and not yet sent. They are kept in this process's
// memory only: they survive a reload of the page, and reach neither the browser's storage nor
// the disk.
type drafts struct {
	mu    sync.Mutex
	texts map[draftKey][]draft // one for each tab that has written one, the newest last
	saves uint64               // numbers the revisions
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

	tab uint32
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

// conversation is the contact that a draft is for, or whose note it is.
func (k draftKey) conversation() messenger.ID {
	return messenger.ID(strings.TrimSuffix(string(k.contact), noteSuffix))
}

func (a *api) listDrafts(w http.ResponseWriter, r *http.Request) {
	tab, _ := strconv.ParseUint(r.FormValue("tab"), 10, 32) // a caller that names no tab gets the newest
	reply(w, http.StatusOK, a.drafts.of(userOf(r).journalist, uint32(tab)))
}

func (a *api) saveDraft(r Request) (any, error) {
	key := draftKey{r.journalist, r.id}
	c, err := a.as(r).Contact(key.conversation())
	if err != nil {
		return nil, err
	}
	if len(r.Text) > maxDraft {
		return nil, messenger.ErrTooLong
	}
	revision := a.drafts.put(key, r)
	if r.id != c.ID {
		return map[string]any{"revision": revision}, nil
	}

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

func (a *api) addNote(r Request) (any, error) {
	number, err := a.as(r).AddNote(r.id, r.Text)
	if err == nil && r.Draft {
		a.drafts.markSent(draftKey{r.journalist, r.id + noteSuffix}, r)
	}
	return map[string]uint64{"number": number}, err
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
	return d.set(key, draft{Text: r.Text, Origin: r.Origin, tab: r.Tab}, r.Replaces)
}

// putLast saves the draft of a tab that has closed, without any part of it that has been sent. That becomes
// the newest, so that a reload finds it.
func (d *drafts) putLast(key draftKey, last lastDraft) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if last.Saved {
		if i := slices.IndexFunc(d.texts[key], func(v draft) bool { return v.Revision == last.Replaces }); i >= 0 {
			d.set(key, d.texts[key][i], 0)
		}
		return
	}

	if d.sent[key].Origin == last.Origin {
		last.Text = strings.TrimPrefix(last.Text, last.Sending)
	}
	d.set(key, draft{Text: last.Text, Origin: last.Origin, tab: last.Tab}, last.Replaces)

	if d.closed == nil {
		d.closed = map[draftKey]uint32{}
	}
	d.closed[key] = last.Origin
}

func (d *drafts) isClosed(key draftKey, origin uint32) bool {
	return origin != 0 && d.closed[key] == origin
}

// set replaces a tab's text, and the revision that it was made from. What other tabs have written stays.
// It needs d.mu held.
func (d *drafts) set(key draftKey, next draft, replaces uint64) (revision uint64) {
	if same := d.find(key, func(v draft) bool { return v.Text == next.Text }); same.Text != "" {
		next.Origin = same.Origin
		next.Revision = same.Revision
	} else if next.Text != "" {
		d.saves++
		next.Revision = d.saves
	}

	versions := slices.DeleteFunc(d.texts[key], func(v draft) bool {
		return v.tab == next.tab || v.Revision == replaces || v.Text == next.Text
	})
	if next.Text != "" {
		versions = append(versions, next)
	}

	if d.texts == nil {
		d.texts = map[draftKey][]draft{}
	}
	d.texts[key] = versions[max(len(versions)-maxVersions, 0):]
	if len(versions) == 0 {
		delete(d.texts, key)
	}
	return next.Revision
}

// find returns the zero draft if none matches. It needs d.mu held.
func (d *drafts) find(key draftKey, matches func(draft) bool) draft {
	if i := slices.IndexFunc(d.texts[key], matches); i >= 0 {
		return d.texts[key][i]
	}
	return draft{}
}

// markSent drops a draft whose final form has been sent.
func (d *drafts) markSent(key draftKey, r Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	sent := SentDrafts{Count: d.sent[key].Count + 1, Origin: r.Origin, Parent: r.Parent}
	sent.Revision = d.find(key, func(v draft) bool { return v.Text == r.Text }).Revision
	rest := draft{Origin: r.Origin, tab: r.Tab} // an open tab saves for itself what was typed during the send
	if d.isClosed(key, r.Origin) {
		rest.Text = strings.TrimPrefix(d.find(key, func(v draft) bool { return v.tab == r.Tab }).Text, r.Text)
	}
	d.set(key, rest, r.Replaces)
	d.set(key, rest, sent.Revision)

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

// of returns one user's drafts: those that a tab wrote, and otherwise the newest.
func (d *drafts) of(journalist string, tab uint32) map[messenger.ID]draft {
	d.mu.Lock()
	defer d.mu.Unlock()
	own := map[messenger.ID]draft{}
	for key, versions := range d.texts {
		if key.journalist == journalist {
			own[key.contact] = cmp.Or(d.find(key, func(v draft) bool { return v.tab == tab }), versions[len(versions)-1])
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
	d.drop(func(key draftKey) bool { return slices.Contains(contacts, key.conversation()) })
}

func (d *drafts) drop(unwanted func(draftKey) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.texts, func(key draftKey, _ []draft) bool { return unwanted(key) })
	maps.DeleteFunc(d.closed, func(key draftKey, _ uint32) bool { return unwanted(key) })
	maps.DeleteFunc(d.sent, func(key draftKey, _ SentDrafts) bool { return unwanted(key) })
}

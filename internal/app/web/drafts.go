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
	texts map[draftKey]string
}

type draftKey struct {
	journalist string // empty for the owner
	contact    messenger.ID
}

func (a *api) saveDraft(r Request) (any, error) {
	if _, err := a.m.Contact(r.id); err != nil {
		return nil, err
	}
	if len(r.Text) > maxDraft {
		return nil, messenger.ErrTooLong
	}
	a.drafts.put(draftKey{r.journalist, r.id}, r.Text)

	rounds, _ := a.m.Rounds(r.id, r.Text) // a text that cannot be sent takes none, and sending it says why
	return map[string]int{"rounds": rounds}, nil
}

// saveTip keeps the draft of a tip, which has no contact yet, and answers with what it would cost.
func (a *api) saveTip(r Request) (any, error) {
	if len(r.Text) > maxDraft {
		return nil, messenger.ErrTipTooLong
	}
	a.drafts.put(draftKey{contact: tipDraft}, r.Text)

	cost, err := a.m.TipCost(r.Text)
	if err != nil {
		return map[string]string{"refusal": err.Error()}, nil
	}
	return map[string]messenger.TipCost{"tip": cost}, nil
}

func (d *drafts) put(key draftKey, text string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.texts == nil {
		d.texts = map[draftKey]string{}
	}
	d.texts[key] = text
	if text == "" {
		delete(d.texts, key)
	}
}

// of returns one user's drafts.
func (d *drafts) of(journalist string) map[messenger.ID]string {
	d.mu.Lock()
	defer d.mu.Unlock()
	own := map[messenger.ID]string{}
	for key, text := range d.texts {
		if key.journalist == journalist {
			own[key.contact] = text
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

func (d *drafts) dropContact(contact messenger.ID) {
	d.drop(func(key draftKey) bool { return key.contact == contact })
}

func (d *drafts) drop(unwanted func(draftKey) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.texts, func(key draftKey, _ string) bool { return unwanted(key) })
}

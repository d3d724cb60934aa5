package messenger

// A restriction is about a source, and a source can come back: by knocking again after a removal, or by reconnecting,
// which starts a conversation that claims to continue the old one. We call such a conversation an heir.
//
// An heir copies its readers when it appears, or when its claim arrives, from the earlier conversation or from what was
// kept at that one's removal. The source's other conversations may narrow those (family.go). An heir that has no record does so again at every start. So it is saved before
// whatever it copied from is changed.

import (
	"cmp"
	"slices"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const (
	// maxFormerSources is of how many removed sources a desk keeps the readers. Only restricted ones count, so no flood adds to them.
	maxFormerSources = 10_000
	// maxDeclinedClaims is how many declined requests a conversation remembers.
	maxDeclinedClaims = 8
)

// A formerSource is all that stays of a restricted source. It has no time, and never expires, since the source can come back at any time.
type formerSource struct {
	ID ID // the localID of its conversation
	contact.Restriction
	Continues, Family ID `json:",omitzero"` // as in its snapshot
}

func (m *Messenger) formerSources() []formerSource {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.settings.Restrictions
}

func (m *Messenger) formerRestriction(name convo.ID) *contact.Restriction {
	id := m.localID(name)
	for _, former := range m.formerSources() {
		if former.ID == id {
			return &former.Restriction
		}
	}
	return nil
}

// restrictionsAfter returns the former sources as they are once some contacts have been removed.
func (m *Messenger) restrictionsAfter(gone []*contact.Contact) []formerSource {
	kept := slices.Clone(m.formerSources())
	for _, c := range gone {
		s := c.Now()
		if !s.Restricted && len(kept) == 0 {
			continue
		}
		name := m.sourceOf(s)
		if name == "" {
			continue
		}

		id := m.localID(name)
		kept = slices.DeleteFunc(kept, func(former formerSource) bool { return former.ID == id })
		if s.Restricted {
			old := inbox{m}.Contact(string(s.Continues))
			follows := s.Note != nil && old != nil && s.FollowsReadersOf(old.Now())
			kept = append(kept, formerSource{id, contact.Restriction{Readers: s.Readers, Own: !follows}, s.Continues, s.Family})
		}
	}
	return kept[max(0, len(kept)-maxFormerSources):]
}

// sourceOf returns the ID of a conversation that began with a knock at this desk, and nothing for any other.
func (m *Messenger) sourceOf(s *contact.Snapshot) (name convo.ID) {
	if s.Accepted && s.Talk != nil {
		name = s.Talk.ID()
	} else if s.Note != nil && m.desk != nil {
		name, _ = m.desk.Keys().Request(*s.Note)
	}
	return name
}

// recall adds to a new request what the desk knows from an earlier one of the same source.
func (m *Messenger) recall(content contact.TipContent, k desk.Knock) contact.TipContent {
	content.Former = m.formerRestriction(k.Name)
	content.Family.ID = cmp.Or(content.Family.ID, m.formerFamily(k.Name))
	knocker := m.knocker(k.Note)
	for _, c := range m.all() {
		if !slices.Contains(c.Now().Declined, knocker) {
			continue
		}
		old := *c.Now()
		content.Family = m.family(ID(k.ID), c.ID(), convo.Claim{})
		if content.Former != nil && content.Former.Own {
			old.Restricted = false // they were chosen when the claim was known, so they stand
			content.Family.Readers = nil
		} else {
			content.Former = nil // it goes on following, through any change that it has missed
		}
		content.Continues = c.ID()
		content.Earlier = &old
	}
	return content
}

// knocker is the same for every knock with one note, unlike the IDs of their requests.
func (m *Messenger) knocker(note convo.Note) ID { return m.localID(convo.ID(note[:])) }

// passOnReaders gives a conversation's new readers to the requests that have followed its old ones, and to their heirs
// in turn, as far as the caller could have restricted each by itself. The other heirs keep what they have.
func (m *Messenger) passOnReaders(id ID, before *contact.Snapshot, readers []string) error {
	if err := m.saveRelatives(id); err != nil {
		return err
	}

	var following []*contact.Contact
	contacts := m.all()
	for changed := []ID{id}; len(changed) > 0; changed = changed[1:] {
		for _, c := range contacts {
			switch s := c.Now(); {
			case s.Continues != changed[0] || c.ID() == id:
			case s.Note != nil && s.FollowsReadersOf(before) && !m.isColleagues(s):
				following = append(following, c)
				changed = append(changed, c.ID())
			case s.Unsaved:
				if err := m.saveAccess(c, func(*contact.Snapshot) error { return nil }); err != nil {
					return err
				}
			}
		}
	}

	for _, c := range slices.Backward(following) {
		err := m.saveAccess(c, func(s *contact.Snapshot) error {
			if !m.isColleagues(s) {
				setReaders(s, readers)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// bequeath prepares the removal of some contacts. Their heirs keep the readers and the journalist that they have from them.
func (m *Messenger) bequeath(gone []*contact.Contact) (err error) {
	removed := map[ID]bool{}
	for _, c := range gone {
		removed[c.ID()] = true
	}

	for _, c := range m.all() {
		s := c.Now()
		if !removed[s.Continues] || removed[c.ID()] {
			continue
		}
		if (s.Unsaved && s.Restricted) || m.responsible(s) != m.assignee(s) {
			err = cmp.Or(err, m.saveAccess(c, func(s *contact.Snapshot) error {
				s.Assignee = cmp.Or(m.responsible(s), s.Assignee)
				return nil
			}))
		}
	}
	if err == nil {
		m.rememberClaims(gone)
	}
	return err
}

// rememberClaims notes which conversations some requests claim to continue, in case they knock again. If that
// cannot be saved, they are declined all the same, because that is how the user frees room in a full store.
func (m *Messenger) rememberClaims(declined []*contact.Contact) {
	for _, c := range declined {
		request := c.Now()
		old := inbox{m}.Contact(string(request.Continues))
		if request.Note == nil || old == nil || slices.Contains(old.Now().Declined, m.knocker(*request.Note)) {
			continue
		}
		old.Update(func(s *contact.Snapshot) error {
			s.Declined = append([]ID{m.knocker(*request.Note)}, s.Declined[:min(len(s.Declined), maxDeclinedClaims-1)]...)
			return nil
		})
	}
}

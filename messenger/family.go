package messenger

// A source's conversations with one desk form a family: the first, and all that descend from it by reconnecting. The desk may
// lack some of them, and the source may reconnect from any. So an heir is also hidden from whoever may not read another
// conversation of its family. Only those that it descends from do not count, because its predecessor's readers replace theirs.
//
// A claim can only ever hide its own request. It changes no other conversation's readers.

import (
	"cmp"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A relative is what a desk knows of a present or a former conversation.
type relative struct {
	continues, family ID
	restricts         bool // its readers do not merely follow those of its predecessor
	readers           []string
}

type relatives map[ID]relative

func (m *Messenger) relatives() relatives {
	all := relatives{}
	for _, f := range m.formerSources() {
		all[f.ID] = relative{f.Continues, f.Family, f.Own, f.Readers}
	}
	for _, c := range m.all() {
		s := c.Now()
		all[c.ID()] = relative{s.Continues, s.Family, s.Restricted && (s.Note == nil || s.OwnReaders), s.Readers}
		if former, ok := all[s.Family]; ok && s.Continues == "" && s.Family != c.ID() { // it has knocked again, and speaks for itself
			former.restricts = false
			all[s.Family] = former
		}
	}
	return all
}

// first returns the ID that names a conversation's family. An earlier release did not store that, so it also follows claims.
func (all relatives) first(id ID) ID {
	for range maxEarlier {
		id = cmp.Or(all[id].family, all[id].continues, id)
	}
	return id
}

// family is contact.Env.Family.
func (m *Messenger) family(claimant, earlier ID, claim convo.Claim) contact.Family {
	all := m.relatives()
	earlier = cmp.Or(earlier, m.localID(claim.Earlier))
	known := all.first(earlier)
	f := contact.Family{ID: known}
	if claim.First != "" {
		f.ID = all.first(m.localID(claim.First))
	}

	skipped := map[ID]bool{claimant: true}
	for id := earlier; id != "" && !skipped[id]; id = all[id].continues {
		skipped[id] = true
	}
	for id, r := range all {
		if r.restricts && !skipped[id] && (all.first(id) == f.ID || all.first(id) == known) {
			f.Readers = append(f.Readers, r.readers)
		}
	}
	return f
}

// formerFamily returns the family of a new request that has made no claim yet.
func (m *Messenger) formerFamily(name convo.ID) ID {
	id := m.localID(name)
	for _, former := range m.formerSources() {
		if former.ID == id {
			return cmp.Or(former.Family, id)
		}
	}
	return id
}

// saveRelatives saves the heirs in a conversation's family, which would otherwise take their readers anew at the next start.
func (m *Messenger) saveRelatives(id ID) error {
	all := m.relatives()
	family := all.first(id)
	for _, c := range m.all() {
		if s := c.Now(); s.Unsaved && s.Continues != "" && c.ID() != id && all.first(c.ID()) == family {
			if err := m.saveAccess(c, func(*contact.Snapshot) error { return nil }); err != nil {
				return err
			}
		}
	}
	return nil
}

package messenger

import (
	"cmp"
	"slices"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
)

// A Match is a message that Search has found.
type Match struct {
	Contact ID      `json:"contact"`
	Message Message `json:"message"`
}

// Search returns the messages whose text or file name holds a query, ignoring case and accents. The newest come
// first, and there are at most limit, unless that is zero. It leaves out a disappearing message whose lifetime
// has not started.
func (m *Messenger) Search(query string, limit int) []Match {
	type hit struct {
		c *contact.Contact
		s *contact.Snapshot
		e *history.Entry
	}
	var hits []hit
	now := m.clock.Now()
	finder := plaintext.NewFinder(query)
	for _, c := range m.visible() {
		s := c.Now()
		for e := range s.Backward() {
			text := e.Text
			if e.File != nil {
				text = e.File.Name
			}
			if !e.Expired(now) && !s.Sealed(e) && finder.In(text) {
				hits = append(hits, hit{c, s, e})
			}
		}
	}

	slices.SortFunc(hits, func(a, b hit) int {
		return cmp.Or(b.e.At.Compare(a.e.At), cmp.Compare(a.c.ID(), b.c.ID()), cmp.Compare(b.e.Number, a.e.Number))
	})
	if limit > 0 {
		hits = hits[:min(len(hits), limit)]
	}
	matches := make([]Match, len(hits))
	for i, h := range hits {
		matches[i] = Match{h.c.ID(), m.describe(h.c, h.s, h.e).withContent(h.e)}
	}
	return matches
}

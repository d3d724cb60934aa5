package messenger

import "github.com/harborline/deaddrop/internal/protocol/convo"

// NeedsLine reports whether a text is too long to pass between a source and a desk without a line. It is
// for a warning before Send, and leaves out the few bytes of a lifetime. Message.NeedsLine is exact.
func (m *Messenger) NeedsLine(id ID, text string) bool {
	c, err := m.find(id)
	if err != nil {
		return false
	}
	_, packed, err := m.prepare(text)
	if s := c.Now(); s.Fingerprint == "" {
		return err == nil && s.IsSource() && len(packed) > convo.MaxRowBody
	}
	return err == nil && len(packed) > convo.MaxPostBody
}

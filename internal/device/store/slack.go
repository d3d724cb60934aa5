package store

// The slack is a few pages that ordinary writes cannot take. It lets the user protect
// something, or prepare a removal, after a flood or a full disk has used up all other room.

const (
	slackRecord = "\x01" // owns the pages, and never has a value
	slackPages  = 16
)

// KeepSlack tops the slack up from the free pages, and never grows the files. Like Reserve, it lasts until Close.
func (v *Store) KeepSlack() {
	slack := v.record(slackRecord)
	slack.mu.Lock()
	defer slack.mu.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	movePages(&v.free, &slack.pages, min(slackPages-len(slack.pages), len(v.free)))
}

// Urgently calls write. Meanwhile a Put of the named record takes pages from the slack, if there are no others.
// The store may be nil, for a messenger that keeps its records in a vault.
func (v *Store) Urgently(name string, write func() error) error {
	if v == nil {
		return write()
	}
	r := v.record(name)
	r.urgent.Add(1)
	defer r.urgent.Add(-1)
	return write()
}

// drawOnSlack reports whether it has given a record all the pages that it needs. The caller must hold r.mu, and
// write those pages next, because they may still have the key from before a ChangeSecret.
func (v *Store) drawOnSlack(r *record, need int) bool {
	if r.urgent.Load() == 0 {
		return false
	}

	slack := v.record(slackRecord)
	slack.mu.Lock()
	defer slack.mu.Unlock()
	lacking := need - len(r.pages)
	if lacking > len(slack.pages)-slack.dirty {
		return false
	}
	movePages(&slack.pages, &r.pages, lacking)
	return true
}

// movePages moves the last so many pages of one list to the end of another.
func movePages(from, to *[]int, count int) {
	rest := len(*from) - count
	*to = append(*to, (*from)[rest:]...)
	*from = (*from)[:rest]
}

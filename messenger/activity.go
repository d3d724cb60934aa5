package messenger

import (
	"cmp"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk"
)

// ActivityDays is for how many days a desk keeps an Activity.
const ActivityDays = desk.ActivityDays

// An Activity counts what one person did at a desk on one day, in UTC. By is empty for the owner.
// It holds nothing about any source.
type Activity = desk.Activity

// An Action is something that an Activity counts.
type Action = desk.Action

// The actions.
const (
	RemovedConversation  Action = "removed"
	DeclinedRequest      Action = "declined"
	DeletedMessage       Action = "deletedMessages"
	DeletedNote          Action = "deletedNotes"
	ExportedConversation Action = "exported"
	SavedFile            Action = "savedFiles"
	MadeBackup           Action = "backups"
	ChoseReaders         Action = "restricted"
	LiftedRestriction    Action = "unrestricted"
	RevokedJournalist    Action = "revoked"
)

// Activity returns a desk's activity log, oldest first. Only the owner may read it.
func (m *Messenger) Activity() (list []Activity, err error) {
	err = m.manageNewsroom(func() error {
		list = m.activity.List(m.clock.Now())
		return nil
	})
	return list, err
}

// MarkExported notes in a desk's activity log that the caller exports a conversation. The messenger cannot
// tell that from reading it.
func (m *Messenger) MarkExported(id ID) error {
	return m.with(id, func(*contact.Contact) error {
		m.logAction(ExportedConversation)
		return nil
	})
}

func (m *Messenger) logAction(action Action) { m.logActions(map[Action]int{action: 1}) }

// logActions must run within m.do. A messenger that is not a desk keeps no log.
func (m *Messenger) logActions(counts map[Action]int) {
	if m.origin.Desk != "" && len(counts) > 0 {
		m.activity.Add(m.clock.Now(), cmp.Or(m.newsroom.Named(m.journalist), m.journalist), counts)
	}
}

// removals says what the removal of some contacts counts as.
func removals(gone []*contact.Contact) map[Action]int {
	counts := map[Action]int{}
	for _, c := range gone {
		if c.Now().Note != nil {
			counts[DeclinedRequest]++
		} else {
			counts[RemovedConversation]++
		}
	}
	return counts
}

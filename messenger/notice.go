package messenger

import (
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A notice is what the user must be told about a conversation's past. It is saved
// in the write that causes it, and is part of Contact.Problem until Dismiss.
type notice struct {
	Restored     convo.Restored `json:",omitzero"`
	PartnerUntil uint64         `json:",omitzero"` // the earliest Events.PartnerUntil so far
	// Messages have failed because the partner may have had them before a restore,
	// or because the invitation ran out.
	FailedAsRepeat bool `json:",omitzero"`
	FailedToMeet   bool `json:",omitzero"`
}

// Dismiss says that the user has read a contact's Problem. The part of it that is
// about the past is not shown again, unless it happens again.
func (m *Messenger) Dismiss(id ID) error {
	return m.edit(id, func(s *snapshot) error {
		s.Notice = notice{}
		return nil
	})
}

// noteRestore records that the two sides' histories differ.
func (s *snapshot) noteRestore(events convo.Events) {
	s.Notice.Restored |= events.Restored
	until := events.PartnerUntil
	if until != 0 && (s.Notice.PartnerUntil == 0 || until < s.Notice.PartnerUntil) {
		s.Notice.PartnerUntil = until
	}

	// A restored store may have lost the setting for disappearing messages.
	resynchronised := events.Restored&(convo.RestoredHere|convo.RestoredThere) != 0
	if resynchronised && s.Expiry != 0 && s.Setting == 0 {
		s.setExpiry(s.Expiry)
	}
}

// noteFailures marks the messages that have left the queue without being delivered.
func (s *snapshot) noteFailures() {
	if s.Talk == nil {
		return
	}
	pending := s.Talk.Pending()
	dropped := func(item uint64) bool {
		return item != 0 && !slices.ContainsFunc(pending, func(p convo.Progress) bool { return p.Number == item })
	}

	for i := range s.Recent {
		e := &s.Recent[i]
		if !dropped(e.Item) {
			continue
		}
		e.Item = 0
		e.Failed = true
		if s.state() == Expired {
			s.Notice.FailedToMeet = true
		} else {
			s.Notice.FailedAsRepeat = true
		}
	}

	if dropped(s.Setting) {
		s.Setting = 0
		s.setExpiry(s.Expiry) // saying a setting twice does no harm
	}
}

// explain puts a contact's notice into sentences, together with any sign that two
// copies of a store are running now.
func (m *Messenger) explain(s *snapshot) string {
	var sentences []string
	say := func(text string) { sentences = append(sentences, text) }

	n := s.Notice
	here := n.Restored&convo.RestoredHere != 0
	there := n.Restored&convo.RestoredThere != 0
	if here {
		say("This store seems to have been restored from a backup, or a copy of it has been used. Messages that only the other copy sent or received are missing here. Ask them to repeat anything recent.")
	}
	if there {
		say("Their store seems to have been restored from a backup, or they are using a copy of it.")
	}
	if n.PartnerUntil != 0 {
		say(m.explainLoss(s))
	}
	if n.Restored != 0 && !here && !there {
		say("Your store or theirs has been restored from a backup, or copied, so one of you may be missing messages. The conversation recovers by itself while you are both online.")
	}
	if n.Restored != 0 {
		say("If there are two copies, keep one and delete the other. If neither of you restored or copied anything, someone else may have a copy: start a new conversation.")
	}

	if s.Talk != nil && s.Talk.Crowded() {
		say("Two copies of your store, or of theirs, seem to be running at the same time. They block each other, and the servers can notice it. Stop all but one.")
	}
	if n.FailedAsRepeat {
		say("The messages marked as failed are not sent, because they may have arrived before the restore and would then be shown twice. Send them again if they still matter.")
	}
	if n.FailedToMeet {
		say("The messages marked as failed were not sent, because the invitation ran out. If this store was restored from a backup, they may have been sent before that.")
	}
	return strings.Join(sentences, " ")
}

// explainLoss says which of our delivered messages the partner's store may lack.
func (m *Messenger) explainLoss(s *snapshot) string {
	until := m.net.Deadline(s.Notice.PartnerUntil)
	if until.Before(s.Added) {
		return "It may lack every message of yours from before that, even those marked as delivered. Send again what still matters."
	}
	when := until.UTC().Format("2 January 2006, 15:04 MST")
	return "It may lack your messages from " + when + " until the restore, even those marked as delivered. Send again what still matters."
}

// longSilence is how long messages wait for a silent partner before the user is told
// that the partner may never answer.
const longSilence = 24 * time.Hour

// neverAnswers warns of the one kind of restore that the protocol cannot detect: a backup from
// before the partners met has no key to the mailbox that the other side now uses.
const neverAnswers = "Nothing has been heard from them for over a day. They may be offline. " +
	"But if either of you has restored a backup from before you first met, or they have removed this contact, no message will arrive: start a new conversation."

// waitedLong reports whether a message or a meeting has waited for longSilence, with
// nothing heard from the partner in that time.
func (m *Messenger) waitedLong(s *snapshot) bool {
	if s.Talk == nil || s.Line == 0 {
		return false
	}
	long := func(t time.Time) bool { return time.Since(t) > longSilence }
	if s.state() != Active {
		return long(time.Unix(0, s.AssignedAt))
	}

	waiting := slices.ContainsFunc(s.Recent, func(e entry) bool { return e.Item != 0 && long(e.At) })
	return waiting && long(m.net.Deadline(s.Talk.LastHeard()))
}

package messenger

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A notice is what the user must be told about a conversation's past. It is saved
// in the write that causes it, and is part of Contact.Problem until Dismiss.
type notice struct {
	Restored    convo.Restored `json:",omitzero"`
	PartnerLost bool           `json:",omitzero"` // the partner's store went back to before something that it had stored
	FromBackup  bool           `json:",omitzero"` // it began before Restore made this store, and the partner has not been heard since
	Unreadable  bool           `json:",omitzero"` // see convo.Events
	// Messages have failed because the partner may have had them before a restore,
	// or because the invitation ran out.
	FailedAsRepeat bool `json:",omitzero"`
	FailedToMeet   bool `json:",omitzero"`
}

// Dismiss says that the user has read a contact's Problem. The part of it that is
// about the past is not shown again, unless it happens again.
func (m *Messenger) Dismiss(id ID) error { return m.DismissShown(id, "") }

var errNoticeChanged = errors.New("the notice has changed; read it again")

// DismissShown is like Dismiss, but fails if it would clear something that is not in shown, the
// Problem that the user has read. An empty text stands for whatever the Problem is now.
func (m *Messenger) DismissShown(id ID, shown string) error {
	return m.edit(id, func(s *snapshot) error {
		cleared := m.explain(s)
		if s.missedTip() {
			cleared = s.explainTip() + " " + cleared
		}
		if shown != "" && !strings.Contains(shown, strings.Join(strings.Fields(cleared), " ")) {
			return errNoticeChanged
		}

		s.Notice = notice{}
		if s.missedTip() {
			s.Tip = Tip{}
		}
		return nil
	})
}

// noteRestore records that the two sides' histories differ.
func (s *snapshot) noteRestore(events convo.Events) {
	s.Notice.Restored |= events.Restored
	if events.Restored != 0 {
		s.AfterRestore = s.Count + 1
	}
	if events.PartnerHas == nil {
		return
	}

	s.Notice.PartnerLost = true
	var missing []uint64
	for _, e := range slices.Concat(s.history, s.Recent) {
		if s.mayBeMissing(e) || !events.PartnerHas.Covers(e.Receipt) {
			missing = append(missing, e.Number)
		}
	}
	slices.Sort(missing)
	s.Missing = missing
}

func (s *snapshot) mayBeMissing(e entry) bool {
	_, found := slices.BinarySearch(s.Missing, e.Number)
	return found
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
		if e.Cancelled {
			continue
		}
		e.Failed = true
		if s.state() == Expired {
			s.Notice.FailedToMeet = true
		} else {
			s.Notice.FailedAsRepeat = true
		}
	}
}

// explain puts a contact's notice into sentences, together with any sign that two
// copies of a store are running now.
func (m *Messenger) explain(s *snapshot) string {
	var sentences []string
	say := func(text string) { sentences = append(sentences, text) }

	n := s.Notice
	if n.FromBackup && s.state() != Active {
		say("This conversation comes from a backup that was made before you were first both online. If that has happened since, it may be unable to go on.")
	} else if n.FromBackup {
		say("This conversation comes from a backup, and they have not been heard since. If its keys have had their daily renewal since the backup was made, it cannot go on. " +
			"Otherwise it goes on within minutes of your both being online.")
	}
	if n.FromBackup {
		say(s.wayBack())
	}
	here := n.Restored&convo.RestoredHere != 0
	there := n.Restored&convo.RestoredThere != 0
	if here {
		say("This store seems to have been restored from a backup, or a copy of it has been used. Messages that only the other copy sent or received are missing here. Ask them to repeat anything recent. " +
			"If their store has ever been restored too, it may also lack messages that are shown here as delivered.")
	}
	if there {
		say("Their store seems to have been restored from a backup, or they are using a copy of it.")
	}
	if n.PartnerLost && !there {
		say("Their messenger could not confirm that it still has some of your delivered messages, so those are marked as possibly missing. Send again what still matters.")
	} else if n.PartnerLost {
		say("It may lack messages of yours that had been delivered. Those that you still have are marked as possibly missing. " +
			"If this store has ever been restored too, others may be missing as well. Send again what still matters.")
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
	if n.Unreadable {
		say("They sent a message that was damaged, or that expands to more than a message may hold. It has been discarded. An unmodified messenger never sends one.")
	}
	if n.FailedAsRepeat {
		say("The messages marked as failed are not sent, because they may have arrived before the restore and would then be shown twice. Send them again if they still matter.")
	}
	if n.FailedToMeet {
		say("The messages marked as failed were not sent, because the invitation ran out. If this store was restored from a backup, they may have been sent before that.")
	}
	return strings.Join(sentences, " ")
}

// wayBack says how to start a new conversation with the same person.
func (s *snapshot) wayBack() string {
	switch {
	case s.Fingerprint != "":
		return "To be sure of reaching this newsroom, start a new conversation with its card, and say that you wrote before."
	case s.Accepted:
		return "Only the source can start a new conversation. Their messenger tells them to after a day of silence."
	}
	return "To be sure of reaching them, start a new conversation with a new invitation."
}

// longSilence is how long messages wait for a silent partner before the user is told
// that the partner may never answer.
const longSilence = 24 * time.Hour

// neverAnswers warns of the one kind of restore that the protocol cannot detect: a backup from
// before the partners met, or last renewed their keys, has no key to the mailbox that the other
// side now uses.
const neverAnswers = "Nothing has been heard from them for over a day. They may be offline. " +
	"But if either of you has restored a backup that is older than this conversation's latest keys, or they have removed this contact, " +
	"no message will arrive, and they may lack some that were delivered: start a new conversation."

// waitedLong reports whether a message or a meeting has waited for longSilence, with
// nothing heard from the partner in that time. The silence alone is enough, except at a desk,
// whose sources are usually away.
func (m *Messenger) waitedLong(s *snapshot) bool {
	if s.Talk == nil || s.Line == 0 {
		return false
	}
	long := func(t time.Time) bool { return m.now().Sub(t) > longSilence }
	if s.state() != Active {
		return long(time.Unix(0, s.AssignedAt))
	}

	waiting := slices.ContainsFunc(s.Recent, func(e entry) bool { return e.Item != 0 && long(e.At) })
	missed := !s.Accepted && s.Talk.Absent()
	return (waiting || missed) && long(m.net.Deadline(s.Talk.LastHeard()))
}

package contact

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A Notice is what the user must be told about a conversation's past. It is saved
// in the write that causes it, and is part of Problem until Dismiss.
type Notice struct {
	Restored    convo.Restored `json:",omitzero"`
	PartnerLost bool           `json:",omitzero"` // the partner's store went back to before something that it had stored
	FromBackup  bool           `json:",omitzero"` // it began before Restore made this store, and the partner has not been heard since
	Unreadable  bool           `json:",omitzero"` // see convo.Events
	NoRoom      bool           `json:",omitzero"` // we have refused one of the partner's files for lack of room
	// Messages have failed because the partner may have had them before a restore,
	// or because the invitation ran out.
	FailedAsRepeat bool `json:",omitzero"`
	FailedToMeet   bool `json:",omitzero"`
	// FailedAndGone says that a message has failed, which will disappear whether or not the user has seen that.
	FailedAndGone bool `json:",omitzero"`
	// KnockedAgain is the hour in which an accepted source last knocked, if it has not been heard since.
	KnockedAgain time.Time `json:",omitzero"`
}

var errNoticeChanged = errors.New("the notice has changed; read it again")

// Problem is what the user should know or fix about one of the contact's snapshots, in sentences.
func (c *Contact) Problem(s *Snapshot) string {
	tip := cmp.Or(s.explainTip(), c.explainLostText(s)) // if both are lost, the advice is the same
	return strings.Join(strings.Fields(c.problem(s)+" "+c.explainNext(s)+" "+tip+" "+s.explain()), " ")
}

// Dismissible reports whether some of the Problem is about the past.
func (s *Snapshot) Dismissible() bool { return s.Notice != Notice{} || s.missedTip() }

// Dismiss clears the part of the Problem that is about the past. Unless shown is empty, it fails if
// that holds anything which is not in shown.
func (s *Snapshot) Dismiss(shown string) error {
	cleared := s.explain()
	if s.missedTip() {
		cleared = s.explainTip() + " " + cleared
	}
	if shown != "" && !strings.Contains(shown, strings.Join(strings.Fields(cleared), " ")) {
		return errNoticeChanged
	}

	s.Notice = Notice{}
	if s.missedTip() {
		s.Tip = Tip{}
	}
	return nil
}

func (c *Contact) problem(s *Snapshot) string {
	_, unread := s.Unread(c.env.Clock.Now())
	switch state := s.State(); {
	case c.failing.Load() || len(s.Files.Tail) >= maxTail:
		return "This conversation could not be saved, and waits until it can be. Check that the disk has room."
	case state == Expired && s.Talk == nil:
		return "This conversation's keys and latest messages were lost to damage in the store. What is shown is intact. To go on, start a new one."
	case s.Withdrawn:
		return "This invitation was ended when a journalist's access was revoked, because they may have kept it. Remove this contact, and hand over a new invitation."
	case state == Expired:
		return "The invitation ran out before you were both online. Remove this contact, and start again with a new invitation."
	case s.AfterRestore > 0 && s.Talk != nil && slices.ContainsFunc(s.Talk.Pending(), func(p convo.Progress) bool { return p.Held }):
		return "Messages that were waiting in the backup are held, since you may have cancelled them later. Confirm or cancel each one."
	case unread >= MaxUnread:
		return "So much is unread that this conversation waits until you have looked at it."
	case c.env.Lineless && (state == Active || c.awaitsFirstAnswer(s)) && !c.env.Listed(s.Fingerprint):
		return "This desk is no longer listed, so its answers cannot reach you here."
	case s.OnlyTipped && s.Parked() && (state == Active || c.awaitsFirstAnswer(s)) && !c.env.Listed(s.Fingerprint):
		return "This desk is not listed, so its answers come only on a line, which this conversation gets when you write in it."
	case state == Active && s.Talk.LineDue():
		return "The desk's answers cannot be read, perhaps because it has restored a backup. For up to a day, meeting on a line can repair that. Keep this conversation on a line, and post nothing meanwhile."
	case c.CutOff(s):
		return "The desk has published nothing that you can read since it was last heard. It may have restored an older backup, removed this conversation, or have no room for it. " +
			"So it may lack even messages that were delivered: start a new conversation with its card, and repeat what still matters."
	case state == Active && s.Talk.Stalled() && !c.waitedLong(s):
		return "When last heard, their messenger was running but was not storing what you send. Their disk may be full, or they may have too much unread. " +
			"Your messages wait, and none is lost."
	case state == Waiting && !s.Talk.Posted() && s.Talk.TooEarly(c.env.Clock.Round()):
		return "Nothing has been sent, because this was written while the computer's clock was days ahead. Copy your text, remove this contact, and start again."
	case state == Waiting && !s.Talk.Posted():
		return "The knock may not have reached the desk, and is not tried again unless you ask."
	case state == Waiting && c.env.Clock.Since(s.Knocked) > client.BoardsKept:
		advice := "The desk has not answered for a day. It may be busy, or may never have seen your knock, which is gone by now. Knock again. " +
			"If the desk had already answered and you have since restored a backup, remove this contact and knock afresh."
		if s.OnlyTipped && s.Parked() && !c.env.Lineless {
			advice += " A desk that has too many sources answers only on a line, which this conversation gets when you write in it."
		}
		return advice
	case state == Invited && c.waitedLong(s):
		return "Nobody has used this invitation for over a day. If it had been used and you have since restored a backup, make a new one."
	case state == Joining && s.Accepted && c.waitedLong(s):
		return "The source has not come back for over a day. If this desk's store has been copied or restored, another copy may have answered them first, and this one never will."
	case (state == Active || state == Joining) && c.waitedLong(s):
		return neverAnswers
	case state == Joining && s.Line > 0 && c.env.Clock.Confirmed() > s.From+4*PresentFor && !c.env.AtDesk:
		return "Nobody has answered yet. You must both be online. An invitation works once, so if someone else has used this one, ask for another."
	case s.Talk != nil && s.Talk.LifetimeUnconfirmed() && c.env.Listed(s.Fingerprint):
		return "The desk has not confirmed your choice of how long messages stay, and its answers follow that only once it has it. Your choice goes with any post after the desk has accepted you, or when you both have a line."
	}
	return ""
}

// awaitsFirstAnswer reports whether a source's knock is on the boards, and the desk has not been heard.
func (c *Contact) awaitsFirstAnswer(s *Snapshot) bool {
	return s.State() == Waiting && s.Talk.Posted() && c.env.Clock.Since(s.Knocked) <= client.BoardsKept
}

// explain puts a contact's notice into sentences, together with any sign that two
// copies of a store are running now.
func (s *Snapshot) explain() string {
	var sentences []string
	say := func(text string) { sentences = append(sentences, text) }

	n := s.Notice
	if !n.KnockedAgain.IsZero() {
		say("This source has come back and knocked again, so they had not seen an answer then. Unless this desk is listed, they get one only while they have a line and you are both online.")
	}
	if n.FromBackup && s.State() != Active {
		say("This conversation comes from a backup that was made before you were first both online. If that has happened since, it may be unable to go on.")
	} else if n.FromBackup {
		say("This conversation comes from a backup, and they have not been heard since. If its keys have had their daily renewal since the backup was made, it cannot go on. " +
			"Otherwise it goes on within minutes of your both being online.")
	}
	if n.FromBackup && s.OnlyTipped && s.Parked() {
		say("If you wrote in it after the backup was made, resume it, because it then needs a line to recover.")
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
	if n.NoRoom {
		say("A file from them was refused, because their files take all the room that one contact may use, or the store is too full. Save and delete some, and ask them to send it again.")
	}
	if n.FailedAsRepeat {
		say("The messages marked as failed are not sent, because they may have arrived before the restore and would then be shown twice. Send them again if they still matter.")
	}
	if n.FailedToMeet {
		say("The messages marked as failed were not sent, because the invitation ran out. If this store was restored from a backup, they may have been sent before that.")
	}
	if n.FailedAndGone {
		say("A disappearing message or file of yours was not delivered. It is marked as failed until it disappears here too. Send it again if it still matters.")
	}
	return strings.Join(sentences, " ")
}

// wayBack says how to start a new conversation with the same person.
func (s *Snapshot) wayBack() string {
	switch {
	case s.Fingerprint != "":
		return "To be sure of reaching this newsroom, start a new conversation with its card, and say that you wrote before."
	case s.Accepted:
		return "Only the source can start a new conversation. Their messenger tells them to after a day of silence."
	}
	return "To be sure of reaching them, start a new conversation with a new invitation."
}

// LongSilence is how long messages wait for a silent partner before the user is told
// that the partner may never answer.
const LongSilence = 24 * time.Hour

// neverAnswers warns of the one kind of restore that the protocol cannot detect: a backup from
// before the partners met, or last renewed their keys, has no key to the mailbox that the other
// side now uses.
const neverAnswers = "Nothing has been heard from them for over a day. They may be offline. " +
	"But if either of you has restored a backup that is older than this conversation's latest keys, or they have removed this contact, " +
	"no message will arrive, and they may lack some that were delivered: start a new conversation."

// waitedLong reports whether a message or a meeting has waited for LongSilence, with
// nothing heard from the partner in that time. The silence alone is enough, except at a desk,
// whose sources are usually away.
func (c *Contact) waitedLong(s *Snapshot) bool {
	if s.Talk == nil || s.Parked() || c.HasRow(s) { // an answer in a row waits for any time, and a desk cannot see it being read
		return false
	}
	long := func(t time.Time) bool { return c.env.Clock.Since(t) > LongSilence }
	if s.State() != Active {
		return long(time.Unix(0, s.AssignedAt))
	}

	waiting := slices.ContainsFunc(s.Recent, func(e history.Entry) bool { return e.Item != 0 && long(e.At) })
	missed := !s.Accepted && s.Talk.Absent()
	return (waiting || missed) && long(s.Heard) && long(c.env.Network.Deadline(s.Talk.LastHeard()))
}

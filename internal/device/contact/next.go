package contact

// This file decides what moves each knock, tip, post and message next. The commands, the page and the site show
// its answer, and add no judgement of their own.

import (
	"errors"
	"slices"

	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A Step is what moves something next. Package messenger documents each.
type Step string

// The steps.
const (
	Goes         Step = "goes"
	AwaitPartner Step = "partner"
	AwaitPost    Step = "later"

	Confirm    Step = "confirm"
	FreeLine   Step = "freeLine"
	Resume     Step = "resume"
	KnockAgain Step = "knock"
	Post       Step = "post"
	Renew      Step = "renew"
	Receipt    Step = "receipt"
	Reconnect  Step = "reconnect"
	StartAgain Step = "startAgain"
)

// NeedsUser reports whether the step is an action of the user's.
func (s Step) NeedsUser() bool { return s != "" && s != Goes && s != AwaitPartner && s != AwaitPost }

// A Supply says whether a contact without a line could borrow one.
type Supply uint8

// The supplies, worst first.
const (
	LinesTaken Supply = iota
	LineSoon          // a line is borrowed, and so comes free without the user
	LineFree
)

// WantsLine reports whether the contact has something to post that its user has sent, and no line for it.
func (s *Snapshot) WantsLine() bool {
	return s.Line == 0 && s.Talk != nil && (s.Posting() || (s.InQueue && s.Talk.Knocking()))
}

// Next returns the first action that the conversation needs. Otherwise it returns the step of its knock, its post or
// its oldest unfinished message, or none.
func (c *Contact) Next(s *Snapshot) Step {
	if s.Talk == nil {
		return ""
	}

	steps := []Step{c.NextOfKnock(s)}
	var transits map[uint64]history.Transit
	for i := range s.Recent {
		if e := &s.Recent[i]; e.Item != 0 {
			if transits == nil {
				transits = c.Transits(s)
			}
			steps = append(steps, c.NextOf(s, e, transits[e.Item]))
		}
	}
	steps = append(steps, c.nextOfAnswers(s))

	steps = slices.DeleteFunc(steps, func(step Step) bool { return step == "" })
	if len(steps) == 0 {
		return ""
	}
	return steps[max(0, slices.IndexFunc(steps, Step.NeedsUser))]
}

// NextOfKnock is the step of the knock, tip or post that has yet to reach the boards, or none.
func (c *Contact) NextOfKnock(s *Snapshot) Step {
	if s.Talk == nil || s.Fingerprint == "" {
		return ""
	}

	t, tip := s.Talk, s.TipProgress()
	unanswered := s.State() == Knocking || s.State() == Waiting
	switch {
	case s.reconnectionFailed():
		return StartAgain
	case tip != nil && tip.State == TipHeld:
		return Confirm
	case s.WantsLine() && c.env.Supply() == LinesTaken:
		return FreeLine
	case s.WantsLine(), s.Line > 0 && (t.Knocking() || s.Posting()):
		return Goes
	case !unanswered && s.Reconnecting():
		return Resume
	case !unanswered:
		return ""
	case !t.Posted() && t.TooEarly(c.env.Clock.Round()):
		return StartAgain
	case t.Knocking(), !t.Announced(), tip != nil && tip.State != TipPosted:
		return KnockAgain
	}
	return ""
}

// NextOf is the step of one message, or none if that is finished.
func (c *Contact) NextOf(s *Snapshot, e *history.Entry, t history.Transit) Step {
	state := s.Fate(e, t).State
	if !slices.Contains([]history.State{history.Queued, history.Held, history.Sending, history.Posted, history.Published}, state) || s.Talk == nil {
		return ""
	}

	knock := c.NextOfKnock(s)
	post, _ := s.Talk.Posting()
	tip, _ := s.Talk.Tip()
	followsKnock := post.Item == e.Item || (s.Talk.IsTip(e.Item) && (tip.Sending || knock.NeedsUser()))
	switch {
	case state == history.Held:
		return Confirm
	case state == history.Posted, state == history.Published:
		return AwaitPartner
	case knock != "" && followsKnock:
		return knock
	case s.Present(c.env.Clock.Round()):
		return Goes
	case c.HasRow(s) && !t.NeedsLine:
		return AwaitPartner // its place in the row may have to wait for the source's receipt
	case s.Fingerprint == "" || !c.env.Listed(s.Fingerprint) || t.NeedsLine:
		return c.nextOnLine(s)
	case knock.NeedsUser():
		return knock
	}
	return c.nextOfPost(s, PostWish{Number: e.Number}, Post)
}

// nextOnLine is the step of something that only a line can carry, while the partner is away.
func (c *Contact) nextOnLine(s *Snapshot) Step {
	if !s.Parked() {
		return AwaitPartner
	}
	if c.env.Lineless {
		return StartAgain
	}
	return Resume
}

// nextOfPost returns the action that starts a post, or else whatever must come before that.
func (c *Contact) nextOfPost(s *Snapshot, wish PostWish, action Step) Step {
	if s.Talk.Row().Advice == convo.AdviseReconnect {
		return Reconnect
	}

	_, err := c.PlanPost(s, wish)
	switch {
	case errors.Is(err, convo.ErrPosting):
		return AwaitPost
	case errors.Is(err, convo.ErrKnockFirst):
		return KnockAgain
	case errors.Is(err, convo.ErrRenewFirst):
		return c.nextOfPost(s, PostWish{Renew: true}, Renew)
	case errors.Is(err, ErrCannotPost):
		return c.nextOnLine(s)
	case err != nil: // the desk's next row lets it be posted
		return AwaitPartner
	case s.Line > 0:
		return action
	}
	return map[Supply]Step{LinesTaken: FreeLine, LineSoon: AwaitPost, LineFree: action}[c.env.Supply()]
}

// nextOfAnswers is the step of the desk's answers, if the source must do something to get them.
func (c *Contact) nextOfAnswers(s *Snapshot) Step {
	if s.Fingerprint == "" || s.Present(c.env.Clock.Round()) {
		return ""
	}
	if !c.env.Listed(s.Fingerprint) {
		if s.State() == Waiting && s.Parked() && !c.env.Lineless && c.NextOfKnock(s) == "" {
			return Resume // its knock may have borrowed a line, but the answer needs one of its own
		}
		return ""
	}
	if !s.Talk.ConfirmDue() && s.Talk.Row().Advice != convo.AdviseReconnect {
		return ""
	}
	return c.nextOfPost(s, PostWish{}, Receipt)
}

// explainNext puts the steps into words that no button or other sentence explains.
func (c *Contact) explainNext(s *Snapshot) string {
	if s.Fingerprint == "" {
		return ""
	}

	switch next := c.Next(s); {
	case next == FreeLine && s.WantsLine():
		return "Every line is taken, so nothing has left yet. Park another conversation or add a line, and this goes out by itself."
	case next == FreeLine:
		return "Every line is taken, so nothing can be posted here. Park another conversation or add a line, and then post."
	case next == KnockAgain && s.Talk.Knocking():
		return "This conversation was parked before its knock or tip was posted, so nothing is being sent. Knock again to go on."
	case next == KnockAgain && c.NextOfKnock(s) == "":
		return "A flooded desk may have dropped your brief tip, so your next message waits. Knock again and then post it, or wait for the desk's answer."
	}
	return ""
}

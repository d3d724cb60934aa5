package messenger

// A source reaches a desk that gives it no line by posting on the boards. That spends the knock budget, so
// only the calls in this file start a post, and nothing that arrives does.

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// Errors of Post, Renew and their costs.
var (
	ErrCannotPost     = contact.ErrCannotPost
	ErrPosting        = convo.ErrPosting
	ErrNeedsLine      = convo.ErrNeedsLine
	ErrNotQueued      = convo.ErrNotQueued
	ErrNotAnswered    = convo.ErrNoRow
	ErrUnconfirmed    = convo.ErrUnconfirmed
	ErrRenewFirst     = convo.ErrRenewFirst
	ErrCannotRenew    = convo.ErrCannotRenew
	ErrCostChanged    = errors.New("this post now costs more than was shown; look at its cost again")
	ErrPostOverBudget = errors.New("what is left of this store's knock budget cannot hide this post, so nothing was posted; shorten it")

	errOtherDesk = errors.New("this card is of another desk than the one that you wrote to")
)

// Offline describes how a source and a desk reach each other without a line.
type Offline struct {
	// Answered says that the desk's answers wait for this source: the desk is listed and, as
	// far as this side can know, has a row for it.
	Answered bool `json:"answered"`

	// The other fields are set only at the source. CanPost says that a short text could be posted now.
	CanPost bool     `json:"canPost,omitempty"`
	Posting *Posting `json:"posting,omitempty"`
	// PostFailed says that the latest post ended before all of it was on the boards.
	PostFailed bool `json:"postFailed,omitempty"`
	// MoreAnswers is how many texts follow once a post has confirmed those that have come.
	// NeedLine is how many files and long texts come only on a line.
	MoreAnswers int `json:"moreAnswers,omitempty"`
	NeedLine    int `json:"needLine,omitempty"`
	// ConfirmDue says that answers are held up until any post. ReconnectDue says that none can come; see Reconnect.
	ConfirmDue   bool `json:"confirmDue,omitempty"`
	ReconnectDue bool `json:"reconnectDue,omitempty"`
	// BlockMissing says that the last read could not have brought this desk's answers. Whoever withheld
	// them, and has seized the desk, could recognise the source by its next post. Warn before one.
	BlockMissing bool `json:"blockMissing,omitempty"`
}

// A Posting is a post that is under way, at one piece a round.
type Posting struct {
	Number uint64        `json:"number"` // of its message, or 0
	Pieces int           `json:"pieces"`
	Total  int           `json:"total"`
	Left   time.Duration `json:"left"`
}

func (m *Messenger) offline(c *contact.Contact, s *contact.Snapshot) *Offline {
	if s.IsSource() {
		return &Offline{Answered: c.HasRow(s) && m.listed(m.desk.Keys().Fingerprint())}
	}
	if s.Fingerprint == "" || s.Usable() != nil {
		return nil
	}

	row := s.Talk.Row()
	_, err := m.planPost(c, s, contact.PostWish{Packed: []byte("text")})
	o := &Offline{
		Answered: m.listed(s.Fingerprint), CanPost: err == nil, MoreAnswers: row.Unfit + row.Unopened, NeedLine: row.NeedLine,
		PostFailed: s.Talk.PostFailed(), ConfirmDue: s.Talk.ConfirmDue(), ReconnectDue: row.Advice == convo.AdviseReconnect,
	}
	o.BlockMissing = o.Answered && row.Issue > 0 && !slices.Contains(m.reads.Load().Served, s.Fingerprint)

	if p, ok := s.Talk.Posting(); ok && c.NextOfKnock(s) == Goes {
		o.Posting = &Posting{Pieces: p.Posted, Total: p.Pieces, Left: time.Duration(p.Pieces-p.Posted) * m.net.Period()}
		for _, e := range s.Recent {
			if e.Item != 0 && e.Item == p.Item {
				o.Posting.Number = e.Number
			}
		}
	}
	return o
}

// A PostCost is what a post takes. Each piece of it counts as a knock.
type PostCost struct {
	TipCost
	Renews     bool `json:"renews"`     // it also renews the conversation's keys
	Addition   bool `json:"addition"`   // it adds to a tip that the desk has not answered, which costs about 25 knocks more
	BudgetLeft int  `json:"budgetLeft"` // how many knocks the budget covers before this post
}

// PostCost says what Post would take, and sends nothing. The first call takes about a second.
func (m *Messenger) PostCost(id ID, number uint64) (PostCost, error) {
	return m.costOfWish(id, contact.PostWish{Number: number})
}

// PostCostOf is PostCost for a text that has not been given to Send.
func (m *Messenger) PostCostOf(id ID, text string) (PostCost, error) {
	if _, err := m.find(id); err != nil {
		return PostCost{}, err
	}
	_, packed, err := m.prepare(text)
	if err != nil {
		return PostCost{}, err
	}
	return m.costOfWish(id, contact.PostWish{Packed: packed})
}

// RenewCost is PostCost for Renew.
func (m *Messenger) RenewCost(id ID) (PostCost, error) {
	return m.costOfWish(id, contact.PostWish{Renew: true})
}

// Post puts one of a source's queued messages on the boards, where the desk finds it without a line. Every post
// also confirms the answers that have come, and with the number zero it does only that. The message
// stays queued until the desk confirms it, and is shown once even if it also goes on a line.
//
// Call it only when the user has seen PostCost, and pass that. A conversation has one post at a time.
// A parked one stays parked, and borrows a free line. As with a tip, do not stop the messenger when the post ends.
func (m *Messenger) Post(id ID, number uint64, agreed PostCost) error {
	return m.post(id, contact.PostWish{Number: number}, agreed)
}

// Renew posts new keys, which shut out someone who has an old copy of either store. Post does that once a week.
func (m *Messenger) Renew(id ID, agreed PostCost) error {
	return m.post(id, contact.PostWish{Renew: true}, agreed)
}

// planPost also checks that there is a line for the post.
func (m *Messenger) planPost(c *contact.Contact, s *contact.Snapshot, wish contact.PostWish) (contact.PostPlan, error) {
	plan, err := c.PlanPost(s, wish)
	if err != nil || s.Line > 0 {
		return plan, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if freeLine(m.lines) == nil {
		return plan, ErrNoLine
	}
	return plan, nil
}

func (m *Messenger) costOfWish(id ID, wish contact.PostWish) (PostCost, error) {
	c, err := m.find(id)
	if err != nil {
		return PostCost{}, err
	}
	plan, err := c.PlanPost(c.Now(), wish)
	if err != nil {
		return PostCost{}, err
	}

	cost := PostCost{Renews: plan.Renew, Addition: plan.Addition}
	cost.TipCost, cost.BudgetLeft, err = m.affordable(plan.Usual, plan.Most)
	if errors.Is(err, ErrTipOverBudget) || errors.Is(err, ErrTipNotCovered) {
		err = ErrPostOverBudget
	}
	if err != nil {
		return PostCost{}, err
	}
	if plan.Addition {
		cost.Time += m.payingTime()
	}
	return cost, nil
}

func (m *Messenger) post(id ID, wish contact.PostWish, agreed PostCost) error {
	if _, err := m.costOfWish(id, wish); err != nil { // the first call is slow, so it holds no lock
		return err
	}

	defer m.writer.Begin()()
	return m.doExclusive(func() error {
		c, err := m.find(id)
		if err != nil {
			return err
		}
		cost, err := m.costOfWish(id, wish) // another post may have taken the budget
		if err != nil {
			return err
		}
		return m.startOnLine(c, func(s *contact.Snapshot) error {
			if c.Now().Line == 0 {
				s.Talk.StopKnocking() // as planned
			}
			plan, err := c.PlanPost(s, wish) // a row may have come
			if err != nil {
				return err
			}
			if plan.Most > min(agreed.MostKnocks, cost.MostKnocks) {
				return ErrCostChanged
			}
			return c.StartPost(s, plan)
		})
	})
}

// reconnectText is the tip that begins a new conversation. It is fixed, so that its cost is.
const reconnectText = "(This source can no longer read your answers, and asks to continue an earlier conversation.)"

// ReconnectCost is TipCost for Reconnect.
func (m *Messenger) ReconnectCost() (TipCost, error) {
	return m.affordableKnocks(convo.ContinuationKnocks(m.pack(reconnectText)))
}

// Reconnect starts a new conversation with the desk of an old one, after a restore has left the two sides with
// different keys. It posts a tip that claims to continue the old one, so show ReconnectCost first.
// Nothing is merged, since a thief with an old copy of either store could make the same claim.
func (m *Messenger) Reconnect(id ID, card string) (ID, error) {
	c, err := m.find(id)
	if err != nil {
		return "", err
	}
	old := c.Now()
	desk, err := convo.ParseCard(m.net, card)
	if err = cmp.Or(err, old.Continuable()); err != nil {
		return "", err
	}
	if desk.Fingerprint != old.Fingerprint {
		return "", errOtherDesk
	}
	if _, err := m.ReconnectCost(); err != nil {
		return "", err
	}
	talk, err := convo.KnockToContinue(m.net, card, m.pack(reconnectText), old.Talk, m.clock.Round())
	if err != nil {
		return "", err
	}
	talk.InheritLifetime(old.Talk.LifetimeChoice())
	if m.Status().FreeLines == 0 { // the old conversation has no more use for its line
		if err := m.Park(id); err != nil {
			return "", err
		}
	}

	s := contact.Snapshot{Fingerprint: desk.Fingerprint, Continues: id}
	if old.Parked() { // so is the new one, and for the same reason
		s.OnlyTipped, s.Borrows = old.OnlyTipped, !old.OnlyTipped
	}
	s.Add(history.Entry{Mine: true, Text: reconnectText, Item: convo.TipItem}, m.clock.Now())
	next, err := m.add(old.Name, desk.Name, s, desk, func() (*convo.Conversation, error) { return talk, nil })
	if err != nil && !old.Parked() {
		err = errors.Join(err, m.Resume(id))
	}
	return next, err
}

package appcmd

// The parts of the knock command that post a tip.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/messenger"
)

// A checkedKnock is what knock --check prints.
type checkedKnock struct {
	web.Inspection
	Tip *messenger.TipCost `json:"tip,omitempty"`
}

// readTip returns the tip, or nothing if none was asked for.
func (c *knockCommand) readTip(ctx context.Context) (string, error) {
	switch {
	case c.Tip == "" && c.Wait > 0:
		return "", errors.New("--wait is for a tip; give --tip too")
	case c.Tip == "" && c.Brief:
		return "", errors.New("--brief is for a tip; give --tip too")
	case c.Tip == "":
		return "", nil
	case c.Again != "":
		return "", errors.New("a tip goes only with a first knock; leave out --tip or --again")
	case c.Tip == "-" && (c.Card == "" || c.Card == "-"):
		return "", errors.New("the card and the tip cannot both come from standard input; put one in a file")
	}

	text, err := readText(ctx, c.Tip, "tip")
	switch {
	case err != nil:
		return "", err
	case strings.TrimSpace(text) == "":
		return "", errors.New("the tip is empty")
	}
	noteStripped(messenger.Stripped(text))
	return text, nil
}

func (c *knockCommand) knockAgain(s *store) (cli.Answer, error) {
	to, err := s.find(c.Again)
	if err != nil {
		return cli.Answer{}, err
	}
	var cost messenger.AgainCost
	if err := s.post("contacts/"+string(to.ID)+"/knockcost", web.Request{}, &cost); err != nil {
		return cli.Answer{}, err
	}
	if cost.Tip && !c.agrees(s.ctx, "This posts your tip once more. "+describeCost("tip", cost.TipCost)) {
		return cli.Answer{}, errNotPosted
	}
	return s.change(string(to.ID), "knock", web.Request{})
}

func describeCrowd(crowd messenger.Crowd) string {
	if crowd.At.IsZero() {
		return "How many others use this network is not known until deaddrop chat has run for a few rounds. If they are few, being online can identify you."
	}
	clients := "clients were"
	if crowd.Clients == 1 {
		clients = "client was"
	}
	text := fmt.Sprintf("About %d %s in a recent round, as of %s.", crowd.Clients, clients, crowd.At.Local().Format(time.DateOnly))
	if crowd.Small {
		text = "Warning: the crowd is small, so being online can identify you, whatever the cover traffic. " + text
	}
	return text + " You hide among that many at most, because an adversary can add clients of its own. Each further visit in which you post narrows the crowd."
}

func (c *knockCommand) describeTipCost(cost messenger.TipCost) string {
	if !c.Brief {
		return describeCost("tip", cost)
	}
	return describeCost("brief tip", cost) + " A future quantum computer could read it, and what you and the desk write until your keys are renewed." +
		" It has no proof of work, so a flooded desk may drop it."
}

func describeCost(what string, cost messenger.TipCost) string {
	knocks := "knocks"
	if cost.Knocks == 1 {
		knocks = "knock"
	}
	text := fmt.Sprintf("The %s takes %d %s and about %v online, or up to %d knocks if rounds fail.",
		what, cost.Knocks, knocks, cost.Time.Round(time.Second), cost.MostKnocks)
	if !cost.Hidden {
		return text + " This network has too little cover traffic to hide that you sent it."
	}
	return text + fmt.Sprintf(" It costs ε = %s of your knock budget.", showEpsilon(cost.Epsilon))
}

func describeTip(t messenger.Tip) string {
	text := fmt.Sprintf("; tip %s", t.State)
	if t.Brief {
		text = fmt.Sprintf("; brief tip %s", t.State)
	}
	if !t.KeptUntil.IsZero() {
		text += fmt.Sprintf(", for the desk to collect until %s (if it has not answered by then, use knock --again)",
			t.KeptUntil.Local().Format("2006-01-02 15:04 MST"))
	}
	return text
}

// awaitTip waits until all of a contact's tip is on the boards, and returns the contact.
func (s *store) awaitTip(c messenger.Contact, wait time.Duration) (messenger.Contact, error) {
	sending := func() bool { return c.Tip != nil && c.Tip.State == messenger.TipSending }
	exists, delivered := true, false
	_, err := s.await(c.ID, wait, func(state web.State) bool {
		i := slices.IndexFunc(state.Contacts, func(other messenger.Contact) bool { return other.ID == c.ID })
		if exists = i >= 0; exists {
			c = state.Contacts[i]
		}
		delivered = slices.ContainsFunc(state.Messages, func(m messenger.Message) bool { return m.Number == 1 && m.State == messenger.Delivered })
		return !exists || !sending()
	})

	posted := c.Tip != nil && c.Tip.State == messenger.TipPosted
	switch {
	case err != nil:
		return c, fmt.Errorf("the tip is saved, so do not send it again, but it is not all posted yet: %w", err)
	case posted || delivered:
		return c, nil
	case exists && c.Tip != nil:
		return c, errors.New(strings.TrimSpace("the tip has not been posted. It is saved and may yet arrive, " +
			"so do not send it again unless you remove this contact first. " + c.Problem))
	}
	return c, errors.New(strings.TrimSpace("the tip has not been posted. " + c.Problem))
}

package appcmd

// The commands that make, change and end a contact. With --json each prints the
// contact, as package messenger defines it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/messenger"
)

// add makes a contact by one of the API's endpoints.
func (s *store) add(endpoint string, r web.Request) (c messenger.Contact, err error) {
	if err = s.post(endpoint, r, &c); err == nil {
		s.warnIfOffline(c)
	}
	return c, err
}

// change posts to the local API's endpoint contacts/ID/verb, and returns the contact as it then
// is. Package web lists the verbs.
func (s *store) change(who, verb string, r web.Request) (cli.Answer, error) {
	c, err := s.find(who)
	if err == nil {
		err = s.post("contacts/"+string(c.ID)+"/"+verb, r, nil)
	}
	if err != nil {
		return cli.Answer{}, err
	}
	if verb == "remove" {
		return cli.Answer{Value: map[string]messenger.ID{"removed": c.ID}, Text: "Removed " + c.Name + "."}, nil
	}
	if c, err = s.find(string(c.ID)); err == nil && verb != "park" {
		s.warnIfOffline(c)
	}
	// Only a command that starts a message's lifetime may print it.
	if m := c.Last; m != nil && !m.Mine && m.Lifetime > 0 && m.Expires.IsZero() {
		m.Text = ""
	}
	return cli.Answer{Value: c, Text: describe(c)}, err
}

type inviteCommand struct {
	Name  string `arg:"" help:"What to call the person. It stays on this machine."`
	Again bool   `help:"Make a new contact although one has this name."`
	storeFlags
}

func (*inviteCommand) Help() string {
	return `Prints an invitation, and draws it as a QR code on standard error. It works once, for whoever uses it first, so hand it over in private, and afterwards compare the safety numbers that inbox shows.

Example:

  deaddrop invite Bob > invitation.txt`
}

func (c *inviteCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		earlier, _ := s.find(c.Name)
		made, err := s.add("invite", web.Request{Name: c.Name, Once: !c.Again})
		if err == nil && made.ID == earlier.ID {
			cli.Notice("You have already invited %s, and this is the same invitation. For someone else, choose another name, or add --again.", made.Name)
		}
		if err != nil || c.JSON {
			return cli.Answer{Value: made}, err
		}
		code, err := drawQR(made.Invitation, cli.IsTerminal(os.Stderr))
		cli.Notice("%sGive this invitation to one person, in private.", code)
		return cli.Answer{Text: made.Invitation}, err
	})
}

type joinCommand struct {
	Name       string `arg:"" help:"What to call the person who invited you. It stays on this machine."`
	Invitation string `arg:"" optional:"" help:"The invitation, or a file that holds it. Leave it out to use standard input, which keeps it from ps and the shell's history."`
	storeFlags
}

func (*joinCommand) Help() string {
	return `You meet once both of you have deaddrop chat running.

Example:

  deaddrop join Alice invitation.txt`
}

func (c *joinCommand) Run(ctx context.Context) error {
	invitation, err := readToken(ctx, c.Invitation, "invitation")
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		made, err := s.add("join", web.Request{Name: c.Name, Invitation: invitation})
		return cli.Answer{Value: made, Text: describe(made)}, err
	})
}

type cardCommand struct{ storeFlags }

func (*cardCommand) Help() string {
	return `The card is public, and includes the network's configuration, so it is the only file that a source needs. Put it where sources can be sure that it is yours, and replace it from time to time: its keys are dated, and each new copy lasts longer.

Example:

  deaddrop card --store desk > newsroom.card`
}

func (c *cardCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		var out map[string]string
		err := s.get("card", &out)
		if err == nil && !c.JSON {
			cli.Notice("Publish its fingerprint in other places too: %s", out["fingerprint"])
		}
		return cli.Answer{Value: out, Text: out["card"]}, err
	})
}

type knockCommand struct {
	Card  string        `arg:"" optional:"" help:"The desk's card, or a file that holds it. Leave it out to use standard input."`
	Name  string        `help:"What to call the desk. The default is the name on its card."`
	Check bool          `xor:"check" help:"Only show the card's name and fingerprint, and the size of the crowd."`
	Again string        `xor:"check" placeholder:"CONTACT" help:"Knock once more at a desk that has not answered, and post the tip again, if there is one."`
	Tip   string        `nonempty:"" placeholder:"FILE" help:"Post the text in this file, or - for standard input, as a tip of up to 4,000 characters. With --check, only show its cost."`
	Brief bool          `help:"Post the tip as a brief one, of up to about 400 characters. It takes minutes, but a future quantum computer could read it, and a flooded desk may drop it."`
	Wait  time.Duration `placeholder:"TIME" help:"Wait this long for all of the tip to be posted, and fail if it is not. Posting goes on when the time runs out."`
	storeFlags
}

func (*knockCommand) Help() string {
	return `Without a tip, the desk learns only that somebody has knocked. You can send at once: messages wait until it accepts. Knocks have a far smaller privacy budget than messages, so do not knock in a loop.

A tip is a first message that needs nobody at the desk. It is posted as one knock a round while deaddrop chat runs: about 36 for 1,000 characters. Others can see when chat runs, so decide how long to stay online before you write, and do not stop when the tip is posted.

Anybody can make a card with a newsroom's name. Compare its fingerprint with the one that the newsroom gives somewhere else. On a terminal you are asked to; a script should use --check first.

Example:

  deaddrop knock newsroom.card --check
  deaddrop knock newsroom.card --name Newsroom
  deaddrop knock newsroom.card --name Newsroom --tip tip.txt --wait 1h
  deaddrop knock newsroom.card --name Newsroom --tip tip.txt --brief`
}

func (c *knockCommand) Run(ctx context.Context) error {
	tip, err := c.readTip(ctx)
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}
	if c.Again != "" {
		if c.Card != "" {
			return c.Print(cli.Answer{}, errors.New("give a card or --again, not both"))
		}
		return c.use(ctx, func(s *store) (cli.Answer, error) { return c.knockAgain(s) })
	}
	card, err := readToken(ctx, c.Card, "card")
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		var checked checkedKnock
		err := s.post("inspect", web.Request{Card: card}, &checked.Inspection)
		text := describeClaim(checked.Claim) + "\n" + describeCrowd(checked.Crowd)
		if err == nil && tip != "" {
			checked.Tip = new(messenger.TipCost)
			err = s.post("tipcost", web.Request{Text: tip, Brief: c.Brief}, checked.Tip)
			text += "\n" + c.describeTipCost(*checked.Tip)
		}
		if err != nil || c.Check {
			return cli.Answer{Value: checked, Text: text}, err
		}

		cli.Notice("%s", text)
		if c.canAsk() && !cli.Confirm(ctx, "Does the newsroom give the same fingerprint?") {
			return cli.Answer{}, errors.New("no knock was sent")
		}
		made, err := s.add("knock", web.Request{Name: c.Name, Card: card, Text: tip, Brief: c.Brief})
		if err == nil && c.Wait > 0 {
			made, err = s.awaitTip(made, c.Wait)
		}
		return cli.Answer{Value: made, Text: describe(made)}, err
	})
}

func describeClaim(claim messenger.Claim) string {
	return fmt.Sprintf("The card says that it is from %q. Its fingerprint is %s", claim.Name, claim.Fingerprint)
}

// contactArgs are for a command that takes one contact.
type contactArgs struct {
	Contact string `arg:"" help:"A name or an ID, as inbox shows them."`
	storeFlags
}

func (c *contactArgs) do(ctx context.Context, verb string, r web.Request) error {
	return c.use(ctx, func(s *store) (cli.Answer, error) { return s.change(c.Contact, verb, r) })
}

// on runs a command on the contact.
func (c *contactArgs) on(ctx context.Context, command func(*store, messenger.Contact) (cli.Answer, error)) error {
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		contact, err := s.find(c.Contact)
		if err != nil {
			return cli.Answer{}, err
		}
		return command(s, contact)
	})
}

type renameCommand struct {
	contactArgs
	Name string `arg:"" help:"The new name. It stays on this machine."`
}

func (*renameCommand) Help() string {
	return "Example:\n\n  deaddrop rename 6ee18067407e \"Port source\""
}

func (c *renameCommand) Run(ctx context.Context) error {
	return c.do(ctx, "rename", web.Request{Name: c.Name})
}

type disappearCommand struct {
	contactArgs
	After time.Duration `arg:"" help:"How long a message stays once delivered or read, such as 5m or 168h. 0 is for ever."`
}

func (*disappearCommand) Help() string {
	return "It holds for later messages and files, on both sides. Nothing stops the other person from keeping a copy.\n\nExample:\n\n  deaddrop disappear Bob 24h"
}

func (c *disappearCommand) Run(ctx context.Context) error {
	seconds := int32(c.After / time.Second)
	if c.After < 0 || time.Duration(seconds)*time.Second != c.After {
		return c.Print(cli.Answer{}, errors.New("give a time in whole seconds and of at most some years, such as 5m or 168h, or 0 to keep messages"))
	}
	return c.do(ctx, "expiry", web.Request{Seconds: seconds})
}

type acceptCommand struct {
	contactArgs
	Name   string `help:"What to call the source from now on."`
	Parked bool   `help:"Give it no line, even if one is free."`
}

func (*acceptCommand) Help() string {
	return `The source takes one of the desk's lines, until you park or remove it. If none is free it starts parked. A listed desk still answers and hears a parked source, only more slowly; see deaddrop listing.

Example:

  deaddrop inbox --requests --wait 1h
  deaddrop accept 6ee18067407e --name "Port source"`
}

func (c *acceptCommand) Run(ctx context.Context) error {
	return c.do(ctx, "accept", web.Request{Name: c.Name, Parked: c.Parked})
}

type declineCommand struct {
	Contacts []string `arg:"" help:"Names or IDs, as inbox shows them."`
	storeFlags
}

func (*declineCommand) Help() string {
	return `The sources are not told, and go on waiting. If one of the contacts is no request, none is declined.

Example:

  deaddrop decline 6ee18067407e
  deaddrop decline $(deaddrop inbox --requests --json | jq -r '.contacts[].id')`
}

func (c *declineCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		var state web.State
		if err := s.get("state", &state); err != nil {
			return cli.Answer{}, err
		}
		var ids []messenger.ID
		var lines []string
		for _, who := range c.Contacts {
			contact, err := findIn(state.Contacts, who)
			if err != nil {
				return cli.Answer{}, err
			}
			if !slices.Contains(ids, contact.ID) {
				ids = append(ids, contact.ID)
				lines = append(lines, "Removed "+contact.Name+".")
			}
		}
		err := s.post("decline", web.Request{IDs: ids}, nil)
		return cli.Answer{Value: map[string]any{"removed": ids[0], "declined": ids}, Text: strings.Join(lines, "\n")}, err
	})
}

type parkCommand struct{ contactArgs }

func (*parkCommand) Help() string {
	return `The line goes on sending, so the network sees no change. But the contact sees that you have gone, and whoever gets the line sees when it came free. Never park someone because they fell silent just now: an attacker can make them.

A source and a listed desk can still exchange texts while either has parked the other.

Example:

  deaddrop park Bob`
}

func (c *parkCommand) Run(ctx context.Context) error { return c.do(ctx, "park", web.Request{}) }

type resumeCommand struct{ contactArgs }

func (*resumeCommand) Help() string {
	return "It needs a free line.\n\nExample:\n\n  deaddrop park Bob\n  deaddrop resume Carol"
}

func (c *resumeCommand) Run(ctx context.Context) error { return c.do(ctx, "resume", web.Request{}) }

type dismissCommand struct{ contactArgs }

func (*dismissCommand) Help() string {
	return "A notice about a restored store, or about messages that failed, stays in the contact's problem until you dismiss it.\n\nExample:\n\n  deaddrop dismiss Bob"
}

// Run prints the notice, because it may have changed since the user last read it.
func (c *dismissCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		before, err := s.find(c.Contact)
		if err != nil {
			return cli.Answer{}, err
		}
		if before.Dismissible {
			cli.Notice("Dismissing: %s", before.Problem)
		}
		return s.change(string(before.ID), "dismiss", web.Request{Text: cmp.Or(before.Problem, "No notice.")})
	})
}

type removeCommand struct{ contactArgs }

func (*removeCommand) Help() string {
	return "Its messages and keys are deleted from this store, and its line is free.\n\nExample:\n\n  deaddrop remove Bob"
}

func (c *removeCommand) Run(ctx context.Context) error { return c.do(ctx, "remove", web.Request{}) }

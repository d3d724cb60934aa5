package appcmd

// The commands with which a source reaches a desk that has given it no line.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/messenger"
)

type postCommand struct {
	contactArgs
	Number  uint64        `arg:"" optional:"" help:"A queued message's number, as inbox shows it. The default is the oldest."`
	Receipt bool          `xor:"content" help:"Post no message, and only confirm the answers that have come. Every post does that too."`
	Renew   bool          `xor:"content" help:"Post no message, and renew the conversation's keys. A post does that once a week."`
	Check   bool          `xor:"check" help:"Only show the cost."`
	Wait    time.Duration `xor:"check" placeholder:"TIME" help:"Wait this long for all of it to be posted, and fail if it is not. Posting goes on when the time runs out."`
}

func (*postCommand) Help() string {
	return `A queued message goes for free while the desk is online for you. A post reaches the desk at any time, as one knock a round while deaddrop chat runs: about 11 for 1,000 characters. Until the desk has answered, it is an addition to your tip, and takes about 25 more. One post goes at a time.

It prints its cost first, and on a terminal it asks. Do not stop deaddrop chat when the post ends.

Example:

  deaddrop post Newsroom --check
  deaddrop post Newsroom 4 --wait 1h`
}

func (c *postCommand) Run(ctx context.Context) error {
	noMessage := c.Receipt || c.Renew
	if noMessage && c.Number != 0 {
		return c.Print(cli.Answer{}, errors.New("--receipt and --renew post no message; leave out its number"))
	}
	return c.on(ctx, func(s *store, to messenger.Contact) (_ cli.Answer, err error) {
		wish := web.Request{Number: c.Number, Renew: c.Renew}
		if !noMessage && c.Number == 0 {
			if wish.Number, err = s.oldestQueued(to); err != nil {
				return cli.Answer{}, err
			}
		}
		cost, err := s.postCost(to, wish)
		value := struct {
			Contact messenger.ID       `json:"contact"`
			Number  uint64             `json:"number"`
			Cost    messenger.PostCost `json:"cost"`
		}{to.ID, wish.Number, cost}
		if err != nil || c.Check {
			return cli.Answer{Value: value, Text: describePostCost(to, cost)}, err
		}

		if !c.agrees(ctx, describePostCost(to, cost)) {
			return cli.Answer{}, errNotPosted
		}
		if err := s.startPost(to, wish, cost); err != nil {
			return cli.Answer{}, err
		}
		if c.Wait > 0 {
			return cli.Answer{Value: value, Text: "It is posted."}, s.awaitPost(to, wish.Number, c.Wait)
		}
		s.warnIfOffline(to)
		return cli.Answer{Value: value, Text: "It is being posted."}, nil
	})
}

var errNotPosted = errors.New("nothing was posted")

// agrees shows a cost. On a terminal it also asks, and elsewhere the command itself is the consent.
func (f *storeFlags) agrees(ctx context.Context, cost string) bool {
	cli.Notice("%s", cost)
	return !f.canAsk() || cli.Confirm(ctx, "Post it?")
}

func (f *storeFlags) canAsk() bool { return cli.IsTerminal(os.Stdin) && !f.JSON }

func (s *store) oldestQueued(c messenger.Contact) (uint64, error) {
	var messages []messenger.Message
	if err := s.get("contacts/"+string(c.ID)+"/messages", &messages); err != nil {
		return 0, err
	}
	if c.Offline != nil && c.Offline.Posting != nil {
		return 0, messenger.ErrPosting
	}

	i := slices.IndexFunc(messages, func(m messenger.Message) bool { return m.CanPost })
	if i < 0 { // asking for its cost then says why it cannot be posted
		i = slices.IndexFunc(messages, func(m messenger.Message) bool { return m.State == messenger.Queued })
	}
	if i < 0 {
		return 0, errors.New("no message is queued for this contact; write one with deaddrop send --post")
	}
	return messages[i].Number, nil
}

func (s *store) postCost(to messenger.Contact, wish web.Request) (cost messenger.PostCost, err error) {
	err = s.post("contacts/"+string(to.ID)+"/postcost", wish, &cost)
	return cost, err
}

func (s *store) startPost(to messenger.Contact, wish web.Request, agreed messenger.PostCost) error {
	wish.Knocks = agreed.MostKnocks
	return s.post("contacts/"+string(to.ID)+"/post", wish, nil)
}

// awaitPost waits until a contact's post has ended, and fails unless it is on the boards then.
func (s *store) awaitPost(c messenger.Contact, number uint64, wait time.Duration) error {
	state, err := s.await(c.ID, wait, func(state web.State) bool {
		now, _ := findIn(state.Contacts, string(c.ID))
		return now.Offline == nil || now.Offline.Posting == nil
	})
	if err != nil {
		return fmt.Errorf("the post is saved, so do not repeat it, but it is not all posted yet: %w", err)
	}
	if c, err = findIn(state.Contacts, string(c.ID)); err != nil {
		return err
	}

	for _, m := range state.Messages {
		if m.Number == number && onBoards(m) {
			return nil
		} else if m.Number == number {
			return fmt.Errorf("message %d was not posted in full. %s", number, cmp.Or(c.Problem, "It is "+m.Label+"."))
		}
	}
	if c.Offline == nil || c.Offline.PostFailed {
		return errors.New("it was not posted in full, because it was cancelled or too many rounds failed")
	}
	return nil
}

func onBoards(m messenger.Message) bool {
	return m.State == messenger.Posted || m.State == messenger.Delivered
}

func describePostCost(to messenger.Contact, cost messenger.PostCost) string {
	text := describeCost("post", cost.TipCost)
	if cost.Hidden {
		text += fmt.Sprintf(" The budget has %d knocks left.", cost.BudgetLeft)
	}
	if cost.Renews {
		text += " It renews the conversation's keys."
	}
	if cost.Addition {
		text += " Once the desk has answered, a post costs far less."
	}
	if to.Offline != nil && to.Offline.BlockMissing {
		text += "\nWarning: this desk's answers were missing when deaddrop last looked. If someone has seized the desk and " +
			"is keeping them from you, a post helps them to find you. It is safer to wait until this warning has gone."
	}
	return text
}

// adviseOffline says how a source and a desk reach each other without a line, and what the user can do now.
func adviseOffline(c conversation, table *messenger.TableStatus) (lines []string) {
	add := func(format string, args ...any) { lines = append(lines, "  "+fmt.Sprintf(format, args...)) }
	if c.Continues != "" && c.Fingerprint == "" {
		add("It claims to continue conversation %s. Anyone with an old copy of either store could claim that.", c.Continues)
	}
	o := c.Offline
	if o == nil || c.Present {
		return lines
	}

	if o.Answered && table != nil {
		add("%s", describeDelay(*table))
	}
	if o.NeedLine > 0 {
		add("Files or long messages that come only on a line: %d.", o.NeedLine)
	}
	switch {
	case o.Posting != nil:
		add("A post is under way, with about %v left.", o.Posting.Left.Round(time.Second))
	case o.ReconnectDue:
		add("The desk's answers can no longer be read. To start a new conversation, run: deaddrop reconnect %s CARD", c.ID)
	case slices.ContainsFunc(c.Messages, func(m messenger.Message) bool { return m.CanPost }):
		add("To send a queued message without waiting for a line, run: deaddrop post %s", c.ID)
	case c.Next == messenger.AwaitPost:
		add("Another post is under way. You can post here once it has ended.")
	case o.ConfirmDue:
		add("Further answers wait until you post. If you have nothing to write, run: deaddrop post %s --receipt", c.ID)
	}
	return lines
}

func describeDelay(t messenger.TableStatus) string {
	return fmt.Sprintf("Without a line, an answer is ready %v to %v after it is written. The source looks when it starts, and every %v.",
		t.MinDelay, t.MaxDelay, t.ReadEvery)
}

type reconnectCommand struct {
	contactArgs
	Card  string `arg:"" optional:"" help:"The desk's newest card, or a file that holds it. Leave it out to use standard input."`
	Check bool   `help:"Only show the cost."`
}

func (*reconnectCommand) Help() string {
	return `Use it when inbox says that a desk's answers can no longer be read, as after a restore on either side. It posts a short tip that asks to continue. The desk sees a new request, and the old conversation keeps its messages.

Example:

  deaddrop reconnect Newsroom newsroom.card`
}

func (c *reconnectCommand) Run(ctx context.Context) (err error) {
	var card string
	if !c.Check {
		if card, err = readToken(ctx, c.Card, "card"); err != nil {
			return c.Print(cli.Answer{}, err)
		}
	}
	return c.on(ctx, func(s *store, old messenger.Contact) (cli.Answer, error) {
		var cost messenger.TipCost
		err := s.post("reconnectcost", web.Request{}, &cost)
		if err != nil || c.Check {
			return cli.Answer{Value: map[string]any{"tip": cost}, Text: describeCost("tip", cost)}, err
		}
		if !c.agrees(ctx, describeCost("tip", cost)) {
			return cli.Answer{}, errNotPosted
		}

		made, err := s.add("contacts/"+string(old.ID)+"/reconnect", web.Request{Card: card})
		return cli.Answer{Value: made, Text: describe(made)}, err
	})
}

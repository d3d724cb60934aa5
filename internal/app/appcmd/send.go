package appcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
	"github.com/harborline/deaddrop/messenger"
)

type sendCommand struct {
	contactArgs
	Text  string        `arg:"" optional:"" default:"-" help:"Up to 10,000 characters. Leave it out to use standard input, which keeps it from ps and the shell's history; line ends that close it are then dropped."`
	Again bool          `help:"Send it although the same text or file is on its way to this contact, or was just sent."`
	Post  bool          `help:"Also post the text, so that it reaches a desk that is not online for you. That spends some of the knock budget; see deaddrop post."`
	Wait  time.Duration `placeholder:"TIME" help:"Wait this long for it to be delivered, or with --post to be posted, and fail if it is not. It stays in the queue when the time runs out."`
	fileFlags
}

func (*sendCommand) Help() string {
	return `Puts a message in the queue, on the disk. It travels about 70 compressed bytes a round, while both of you have deaddrop chat running. A listed desk's text also waits for a source that is offline or has no line. Such a source writes back, or adds to its tip, with --post.

Of a file, only its visible text or its pixels are sent, without its name, its authors, its comments or its location. Look at the preview first: what a file shows can still identify you. Twenty pages take about two hours, and messages overtake them.

Example:

  deaddrop send Bob "The file is real."
  deaddrop send Bob --wait 10m --json < note.txt
  deaddrop send Newsroom --post --wait 1h < reply.txt
  deaddrop send Newsroom --file memo.docx --preview memo.txt
  deaddrop send Newsroom --file gate.jpg --grey --black-out 60,0,100,25 --wait 6h`
}

func (c *sendCommand) Run(ctx context.Context) (err error) {
	r := web.Request{Text: c.Text}
	switch {
	case c.givenWithoutFile():
		err = errors.New("that option is for a file, and nothing was sent; give --file too")
	case c.File != "" && c.Text != "-":
		err = errors.New("give a text or --file, not both; a message that you send next overtakes the file")
	case c.File != "" && c.Post:
		err = errors.New("a file cannot be posted, and nothing was sent; leave out --post, and ask the desk for a line")
	case c.File != "":
		r, err = c.convert(ctx)
	case c.Text == "-":
		r.Text, err = readText(ctx, "-", "message")
	case looksLikeFile(c.Text):
		err = errors.New("that looks like the name of a file, and nothing was sent. " +
			"To send the file, use --file. To send these very characters, put them on standard input")
	}
	if err == nil {
		err = plaintext.Check(r.Text) // before JSON encoding, which silently changes invalid UTF-8
	}
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}
	return c.on(ctx, func(s *store, to messenger.Contact) (cli.Answer, error) {
		if c.Preview != "" {
			return c.preview(s, to, r)
		}
		return c.send(s, to, r)
	})
}

func noteStripped(count int) {
	if count > 0 {
		cli.Notice("Invisible characters removed: %d. They can mark one person's copy of a document. So can its wording, so it is safer to use your own words.", count)
	}
}

// looksLikeFile reports whether an argument is more likely a file's path than a message. A plain
// word is a message, even if a file has that name.
func looksLikeFile(arg string) bool {
	if _, err := os.Stat(arg); err == nil {
		return strings.ContainsAny(strings.TrimRight(arg, "./"), `./\`)
	}
	return pathWithExtension.MatchString(arg)
}

var pathWithExtension = regexp.MustCompile(`^(~|\.{0,2}|[A-Za-z]:)[/\\]\S+\.\w{2,4}$`)

func (c *sendCommand) send(s *store, to messenger.Contact, r web.Request) (cli.Answer, error) {
	verb := "/send"
	if c.File != "" {
		verb = "/sendfile"
	}
	var cost messenger.PostCost
	if c.Post { // before anything is queued, so that a refusal changes nothing
		var err error
		if cost, err = s.postCost(to, r); err != nil {
			return cli.Answer{}, err
		}
		if !c.agrees(s.ctx, describePostCost(to, cost)) {
			return cli.Answer{}, errNotPosted
		}
	}

	r.Once = !c.Again
	var sent messenger.Message
	if err := s.post("contacts/"+string(to.ID)+verb, r, &sent); err != nil {
		return cli.Answer{}, err
	}
	noteStripped(messenger.Stripped(r.Text))
	if to.Fingerprint != "" && to.Parked { // only now can it say what the message needs
		if now, err := s.find(string(to.ID)); err == nil {
			to = now
		}
	}
	s.warnIfOffline(to)
	wait := c.Wait
	if c.Post {
		if err := c.post(s, to, sent.Number, cost); err != nil {
			return cli.Answer{}, err
		}
		wait = 0
	}
	return c.follow(s, to, sent, wait)
}

func (c *sendCommand) post(s *store, to messenger.Contact, number uint64, agreed messenger.PostCost) error {
	if err := s.startPost(to, web.Request{Number: number}, agreed); err != nil {
		return fmt.Errorf("message %d is saved, so do not send it again, but it is not posted; try deaddrop post: %w", number, err)
	}
	if c.Wait > 0 {
		return s.awaitPost(to, number, c.Wait)
	}
	return nil
}

// follow reports on a message that has been queued, after waiting for its delivery.
func (c *sendCommand) follow(s *store, to messenger.Contact, sent messenger.Message, wait time.Duration) (cli.Answer, error) {
	problem, erased := "", false
	reported := -1 // the twentieths of a file that had been sent at the last report
	settled := func(state web.State) bool {
		i := slices.IndexFunc(state.Messages, func(m messenger.Message) bool { return m.Number == sent.Number })
		if erased = i < 0; erased {
			return true
		}
		sent = state.Messages[i]
		if i := slices.IndexFunc(state.Contacts, func(c messenger.Contact) bool { return c.ID == to.ID }); i >= 0 {
			problem = state.Contacts[i].Problem
		}
		if step := 20 * sent.Sent / max(sent.Total, 1); c.Wait > 0 && sent.File != nil && step > reported {
			reported = step
			cli.Notice("Message %d: %s.", sent.Number, progress(sent))
		}
		return sent.State == messenger.Delivered || sent.State == messenger.Failed || sent.State == messenger.Cancelled
	}
	if wait > 0 {
		adviseToPost(to, c.File == "")
	}
	state, err := s.await(to.ID, wait, settled)
	if err != nil {
		return cli.Answer{}, fmt.Errorf("message %d is saved, so do not send it again, but it is not known to be delivered: %w", sent.Number, err)
	}
	if erased {
		return cli.Answer{}, fmt.Errorf("message %d has been erased, or its contact removed, so no more of it is sent; it is not known to be delivered", sent.Number)
	}
	if sent.State == messenger.Failed {
		return cli.Answer{}, fmt.Errorf("message %d has failed, and will not be delivered. %s", sent.Number, cmp.Or(problem, "It is "+sent.Label+"."))
	}
	if sent.State == messenger.Cancelled {
		return cli.Answer{}, fmt.Errorf("message %d was %s", sent.Number, progress(sent))
	}
	if problem != "" {
		cli.Notice("%s", problem)
	}
	if wait <= 0 {
		adviseToPost(to, sent.CanPost)
	}
	if table := state.Status.Table; answered(to) && !to.Present && sent.State != messenger.Delivered && table != nil {
		if sent.NeedsLine {
			cli.Notice("A file or a text of this length moves only on a line, while you are both online.")
		} else if to.Accepted {
			cli.Notice("%s", describeDelay(*table))
		}
	}
	return cli.Answer{Value: struct {
		Contact messenger.ID `json:"contact"`
		messenger.Message
	}{to.ID, sent}, Text: fmt.Sprintf("Message %d to %s: %s.", sent.Number, to.Name, progress(sent))}, nil
}

func adviseToPost(to messenger.Contact, fits bool) {
	if fits && answered(to) && to.Offline.CanPost && !to.Present {
		cli.Notice("The desk is not online for you, so this waits until it is. To send it now, run: deaddrop post %s", to.ID)
	}
}

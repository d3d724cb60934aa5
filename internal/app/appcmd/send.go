package appcmd

import (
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
	Again bool          `help:"Send it although the same text is on its way to this contact, or was just sent."`
	Wait  time.Duration `placeholder:"TIME" help:"Wait this long for it to be delivered, and fail if it is not. It stays in the queue when the time runs out."`
}

func (*sendCommand) Help() string {
	return `Puts a message in the queue, on the disk. It travels about 70 compressed bytes a round, while both of you have deaddrop chat running.

Example:

  deaddrop send Bob "The file is real."
  deaddrop send Bob --wait 10m --json < note.txt`
}

func (c *sendCommand) Run(ctx context.Context) (err error) {
	if c.Text == "-" {
		c.Text, err = readText(ctx, "-", "message")
	} else if looksLikeFile(c.Text) {
		err = errors.New("that looks like the name of a file, and nothing was sent: deaddrop carries only text. " +
			"To send a text file's contents, or these very characters, put them on standard input")
	}
	if err == nil {
		err = plaintext.Check(c.Text) // before JSON encoding, which silently changes invalid UTF-8
	}
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}
	return c.use(ctx, c.send)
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

func (c *sendCommand) send(s *store) (cli.Answer, error) {
	to, err := s.find(c.Contact)
	if err != nil {
		return cli.Answer{}, err
	}
	var sent messenger.Message
	if err := s.post("contacts/"+string(to.ID)+"/send", web.Request{Text: c.Text, Once: !c.Again}, &sent); err != nil {
		return cli.Answer{}, err
	}
	noteStripped(messenger.Stripped(c.Text))
	s.warnIfOffline(to)
	problem := ""
	settled := func(state web.State) bool {
		if i := slices.IndexFunc(state.Messages, func(m messenger.Message) bool { return m.Number == sent.Number }); i >= 0 {
			sent = state.Messages[i]
		}
		if i := slices.IndexFunc(state.Contacts, func(c messenger.Contact) bool { return c.ID == to.ID }); i >= 0 {
			problem = state.Contacts[i].Problem
		}
		return sent.State == messenger.Delivered || sent.State == messenger.Failed || sent.State == messenger.Cancelled
	}
	if _, err := s.await(to.ID, c.Wait, settled); err != nil {
		return cli.Answer{}, fmt.Errorf("message %d is saved, so do not send it again, but it is not known to be delivered: %w", sent.Number, err)
	}
	if sent.State == messenger.Failed {
		return cli.Answer{}, fmt.Errorf("message %d has failed, and will not be delivered. %s", sent.Number, problem)
	}
	if sent.State == messenger.Cancelled {
		return cli.Answer{}, fmt.Errorf("message %d was %s", sent.Number, progress(sent))
	}
	if problem != "" {
		cli.Notice("%s", problem)
	}
	return cli.Answer{Value: struct {
		Contact messenger.ID `json:"contact"`
		messenger.Message
	}{to.ID, sent}, Text: fmt.Sprintf("Message %d to %s: %s.", sent.Number, to.Name, progress(sent))}, nil
}

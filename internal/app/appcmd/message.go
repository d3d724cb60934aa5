package appcmd

// The commands that act on messages that are already stored.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
	"github.com/harborline/deaddrop/messenger"
)

// messageArgs are for a command that takes one message.
type messageArgs struct {
	contactArgs
	Number uint64 `arg:"" help:"The message's number, as inbox shows it."`
}

// act posts to the endpoint contacts/ID/verb. The answer says that the message is now in a state.
func (c *messageArgs) act(ctx context.Context, verb, state string) error {
	return c.on(ctx, func(s *store, contact messenger.Contact) (cli.Answer, error) {
		path := "contacts/" + string(contact.ID) + "/"
		if err := s.post(path+verb, web.Request{Number: c.Number}, nil); err != nil {
			return cli.Answer{}, err
		}

		var messages []messenger.Message
		err := s.get(path+"messages", &messages)
		value := map[string]any{"contact": contact.ID, state: c.Number}
		if i := slices.IndexFunc(messages, func(m messenger.Message) bool { return m.Number == c.Number }); i >= 0 {
			state = messages[i].Label
		}
		return cli.Answer{Value: value, Text: fmt.Sprintf("Message %d is %s.", c.Number, state)}, err
	})
}

type deleteCommand struct{ messageArgs }

func (*deleteCommand) Help() string {
	return "It is overwritten in this store. The other person keeps their copy, and so does any backup.\n\nExample:\n\n  deaddrop delete Bob 3"
}

func (c *deleteCommand) Run(ctx context.Context) error { return c.act(ctx, "delete", "deleted") }

type cancelCommand struct{ messageArgs }

func (*cancelCommand) Help() string {
	return "Sending stops, and the other person's messenger discards the part that it has. If the last piece has already left, the message may still arrive; inbox says so. It says the same of a message from before the messenger was last started, since a copy of the store could have sent that.\n\nExample:\n\n  deaddrop cancel Bob 3"
}

func (c *cancelCommand) Run(ctx context.Context) error { return c.act(ctx, "cancel", "cancelled") }

type confirmCommand struct {
	contactArgs
	Number uint64 `arg:"" optional:"" help:"The message's number, as inbox shows it."`
	All    bool   `help:"Send every message that is held for the contact."`
}

func (*confirmCommand) Help() string {
	return "A restored store holds the messages that were queued in its backup, since you may have cancelled them later. This sends one. If it had already arrived, the other person is not shown it again.\n\nExample:\n\n  deaddrop confirm Bob 3"
}

func (c *confirmCommand) Run(ctx context.Context) error {
	if c.All == (c.Number != 0) {
		return c.Print(cli.Answer{}, errors.New("give either a message's number or --all"))
	}
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		return s.change(c.Contact, "confirm", web.Request{Number: c.Number})
	})
}

type exportCommand struct {
	contactArgs
	Files string `nonempty:"" placeholder:"DIR" help:"Also save the conversation's files in this folder, each under its message's number."`
}

func (*exportCommand) Help() string {
	return `The text is not encrypted, and deaddrop cannot erase it later. It gives each message's date but not its time, because the times at which a source was online can identify them. Notes are left out.

Example:

  deaddrop export "Port source" --files port > port.txt`
}

func (c *exportCommand) Run(ctx context.Context) error {
	return c.on(ctx, func(s *store, contact messenger.Contact) (cli.Answer, error) {
		messages, err := s.showAll(contact)
		if err == nil {
			// An error would withhold the text just when the disk fails, and an export may be the last way to save it.
			if err := s.post("contacts/"+string(contact.ID)+"/exported", web.Request{}, nil); err != nil {
				cli.Notice("The export could not be added to the activity log: %v.", err)
			}
			err = c.saveFiles(s, contact, messages)
		}
		text := transcript(contact, messages)
		return cli.Answer{Value: map[string]string{"name": contact.Name, "text": text}, Text: text}, err
	})
}

func (c *exportCommand) saveFiles(s *store, contact messenger.Contact, messages []messenger.Message) (failed error) {
	for _, m := range messages {
		if m.File == nil {
			continue
		}
		if c.Files == "" {
			cli.Notice("The export only names the conversation's files. To save them too, add --files DIR.")
			return nil
		}

		file, err := s.file(contact, m.Number)
		if err == nil {
			err = durable.MkdirAll(c.Files)
		}
		path := filepath.Join(c.Files, file.Name)
		if _, noLink := os.Readlink(path); err == nil && noLink == nil {
			err = fmt.Errorf("%s is a link, which could lead out of the folder; choose another folder", path)
		}
		if err == nil {
			err = writeSaved(path, file)
		}
		if err != nil { // one damaged file must not keep the others back
			failed = errors.Join(failed, fmt.Errorf("message %d: %w", m.Number, err))
		} else if err := s.post("contacts/"+string(contact.ID)+"/saved", web.Request{Number: m.Number}, nil); err != nil {
			cli.Notice("The file of message %d could not be marked as saved: %v.", m.Number, err)
		}
	}
	return failed
}

// transcript prefixes each line of a message, so that no text can pass for a heading.
func transcript(c messenger.Contact, messages []messenger.Message) string {
	parts := []string{"Conversation with " + plaintext.Isolate(c.Name) + "\nDates are in UTC."}
	for _, m := range messages {
		author := plaintext.Isolate(c.Name)
		if m.Mine {
			author = fmt.Sprintf("%s (%s)", cmp.Or(m.By, "You"), m.Label)
		}
		body := plaintext.Quote("| ", m.Text)
		if m.File != nil {
			body = fmt.Sprintf("Message %d is the %s", m.Number, describeFile(*m.File))
		}
		parts = append(parts, fmt.Sprintf("%s, %s\n%s", m.At.UTC().Format(time.DateOnly), author, body))
	}
	return strings.Join(parts, "\n\n")
}

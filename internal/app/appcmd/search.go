package appcmd

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
	"github.com/harborline/deaddrop/messenger"
)

type searchCommand struct {
	Text  string `arg:"" nonempty:"" help:"What to look for, whatever its case and accents."`
	Limit uint16 `default:"50" help:"The most messages to show (50)."`
	storeFlags
}

func (*searchCommand) Help() string {
	return `Looks in the texts of messages and the names of files, and shows the newest first. It marks nothing as read, and leaves out a disappearing message that has not been shown.

Example:

  deaddrop search ferry`
}

type found struct {
	Contact messenger.ID `json:"contact"`
	Name    string       `json:"name"`
	messenger.Message
}

func (c *searchCommand) Run(ctx context.Context) error {
	if c.Limit == 0 {
		return c.Print(cli.Answer{}, errors.New("--limit must be at least 1"))
	}
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		var state web.State
		var matches []messenger.Match
		if err := s.post("search", web.Request{Text: c.Text, Number: uint64(c.Limit)}, &matches); err != nil {
			return cli.Answer{}, err
		}
		if err := s.get("state", &state); err != nil {
			return cli.Answer{}, err
		}
		names := map[messenger.ID]string{}
		for _, contact := range state.Contacts {
			names[contact.ID] = contact.Name
		}

		list := []found{}
		var lines []string
		for _, m := range matches {
			list = append(list, found{m.Contact, names[m.Contact], m.Message})
			lines = append(lines, plaintext.Isolate(names[m.Contact])+" ("+string(m.Contact)+")", describeMessage(m.Message))
		}
		return cli.Answer{Value: map[string]any{"matches": list}, Text: cmp.Or(strings.Join(lines, "\n"), "Nothing matches.")}, nil
	})
}

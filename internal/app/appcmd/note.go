package appcmd

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/protocol/plaintext"
	"github.com/harborline/deaddrop/messenger"
)

type noteCommand struct {
	Add    noteAddCommand    `cmd:"" help:"Write a note on a conversation."`
	List   noteListCommand   `cmd:"" help:"Show a conversation's notes."`
	Delete noteDeleteCommand `cmd:"" help:"Delete a note."`
}

func (*noteCommand) Help() string {
	return `Notes are never sent to the source. Everyone who can read the conversation sees them, and so does whoever seizes the desk.

Example:

  deaddrop note add "Port source" "Dates match the gate records."`
}

type noteAddCommand struct {
	contactArgs
	Text string `arg:"" optional:"" default:"-" help:"Leave it out to use standard input, which keeps it from ps and the shell's history."`
}

func (*noteAddCommand) Help() string {
	return "Example:\n\n  deaddrop note add \"Port source\" < note.txt"
}

func (c *noteAddCommand) Run(ctx context.Context) (err error) {
	if c.Text == "-" {
		c.Text, err = readText(ctx, "-", "note")
	}
	if err = cmp.Or(err, plaintext.Check(c.Text)); err != nil {
		return c.Print(cli.Answer{}, err)
	}
	return c.on(ctx, func(s *store, contact messenger.Contact) (cli.Answer, error) {
		var added messenger.Note
		err := s.post("contacts/"+string(contact.ID)+"/note", web.Request{Text: c.Text}, &added)
		return cli.Answer{Value: map[string]any{"contact": contact.ID, "number": added.Number}, Text: fmt.Sprintf("Saved as note %d.", added.Number)}, err
	})
}

type noteListCommand struct{ contactArgs }

func (*noteListCommand) Help() string { return "Example:\n\n  deaddrop note list \"Port source\"" }

func (c *noteListCommand) Run(ctx context.Context) error {
	return c.on(ctx, func(s *store, contact messenger.Contact) (cli.Answer, error) {
		var state web.State
		err := s.get("state?open="+string(contact.ID), &state)
		var lines []string
		for _, n := range state.Notes {
			lines = append(lines, fmt.Sprintf("%d. %s, %s", n.Number, n.At.Local().Format(time.DateOnly), cmp.Or(n.By, "you")), plaintext.Quote("| ", n.Text))
		}
		value := map[string]any{"contact": contact.ID, "notes": append([]messenger.Note{}, state.Notes...)}
		return cli.Answer{Value: value, Text: cmp.Or(strings.Join(lines, "\n"), "No notes.")}, err
	})
}

type noteDeleteCommand struct {
	contactArgs
	Number uint64 `arg:"" help:"The note's number, as note list shows it."`
}

func (*noteDeleteCommand) Help() string {
	return "Example:\n\n  deaddrop note delete \"Port source\" 2"
}

func (c *noteDeleteCommand) Run(ctx context.Context) error {
	return c.on(ctx, func(s *store, contact messenger.Contact) (cli.Answer, error) {
		err := s.post("contacts/"+string(contact.ID)+"/unnote", web.Request{Number: c.Number}, nil)
		return cli.Answer{Value: map[string]any{"contact": contact.ID, "deleted": c.Number}, Text: fmt.Sprintf("Note %d is deleted.", c.Number)}, err
	})
}

package servercmd

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/ops/site"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// SiteCommand writes the readers' static site.
type SiteCommand struct {
	Out     string   `arg:"" help:"The folder to write: a new one, or one with an earlier site."`
	More    []string `arg:"" optional:"" name:"card" help:"Further cards, so that --card can be followed by several."`
	Network string   `required:"" placeholder:"FILE" help:"The network's configuration, which must list WebSockets."`
	Card    []string `required:"" sep:"none" placeholder:"FILE" help:"The card of a listed desk to which visitors can write."`
	Source  string   `placeholder:"DIR" help:"deaddrop's source. The default is the folder from which this program was built, or else the working folder."`
	cli.JSONFlag
}

func (SiteCommand) Help() string {
	return "Every visitor of the site is a reader, and can send a tip. Serve it over HTTPS, from an origin of its own; see docs/readers.md. " +
		"It is compiled from deaddrop's source, so this needs Go, and takes about two minutes. " +
		"The same source, Go and files give the same hash, which you should publish.\n\n" +
		"Example:\n\n\tdeaddrop-server site www --network network.toml --card newsroom.card"
}

func (c SiteCommand) Run(ctx context.Context) error { return c.Print(c.write(ctx)) }

func (c SiteCommand) write(ctx context.Context) (cli.Answer, error) {
	inputs, err := c.inputs()
	if err != nil {
		return cli.Answer{}, err
	}
	if err := site.CheckFolder(c.Out); err != nil {
		return cli.Answer{}, err
	}
	s, err := site.Build(ctx, inputs)
	if err != nil {
		return cli.Answer{}, err
	}

	cli.Notice("Compiled the source in %s. Compressing it takes a minute or two.", inputs.Source)
	size, err := s.Write(ctx, c.Out)
	if err != nil {
		return cli.Answer{}, err
	}

	text := fmt.Sprintf("Wrote the site to %s. A first visit loads %.2f MB of its .br files.\nsite     %s\nprogram  %s", c.Out, float64(size)/1e6, s.Hash(), s.ProgramHash())
	for _, desk := range s.Desks {
		text += fmt.Sprintf("\nThe card of %q (%s) ends on %s. Build the site again before then.", desk.Name, desk.Fingerprint, desk.Until.Format(time.DateOnly))
	}
	return cli.Answer{Text: text, Value: map[string]any{"hash": s.Hash(), "program_hash": s.ProgramHash(), "compressed_bytes": size, "desks": s.Desks}}, nil
}

func (c SiteCommand) inputs() (in site.Inputs, err error) {
	if in.Network, err = netconf.ReadFile(c.Network); err != nil {
		return in, err
	}
	for _, file := range append(c.Card, c.More...) {
		text, err := os.ReadFile(file)
		if err != nil {
			return in, err
		}
		in.Cards = append(in.Cards, site.Card{File: file, Text: string(text)})
	}
	in.Source, err = site.FindSource(c.Source)
	return in, err
}

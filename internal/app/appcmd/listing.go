package appcmd

import (
	"context"
	"fmt"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/messenger"
)

type listingCommand struct {
	Sources int `placeholder:"N" help:"Ask for room for at least this many sources, up to 3,840. The default is a quarter more than the desk has, and at least 240."`
	storeFlags
}

func (*listingCommand) Help() string {
	return `A desk that the network's operators have listed can answer and hear sources that hold no line. This prints the line that they need, KEY:ROWS, which is public. Standard error says whether the desk is listed, and how much room it has left.

Example:

  deaddrop listing --store desk --sources 2000 > gazette.listing`
}

func (c *listingCommand) Run(ctx context.Context) error {
	if most := table.Capacity(table.MaxBlockRows); c.Sources < 0 || c.Sources > most {
		return c.Print(cli.Answer{}, fmt.Errorf("--sources must be between 0 and %d", most))
	}
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		var l messenger.Listing
		if err := s.get("listing", &l); err != nil {
			return cli.Answer{}, err
		}
		for table.Capacity(l.WantedRows) < c.Sources {
			l.WantedRows += table.RowStep
		}

		if !c.JSON {
			cli.Notice("%s, fingerprint %s\n%s", l.Name, l.Fingerprint, describeListing(l))
		}
		return cli.Answer{Value: l, Text: fmt.Sprintf("%s:%d", l.Key, l.WantedRows)}, nil
	})
}

func describeListing(l messenger.Listing) (text string) {
	const layout = "2006-01-02 15:04 MST"
	switch {
	case l.State == messenger.NoTable:
		return "This network has no table servers, so only sources that hold a line get answers."
	case l.State == messenger.NotListed:
		return "It is not listed, so only sources that hold a line get answers. Send this line to the network's operators."
	case !l.From.IsZero():
		text = "It is listed from " + l.From.Local().Format(layout) + "."
	case l.State == messenger.Served:
		text = "Its answers have been served since " + l.ServedSince.Local().Format(layout) + "."
	default:
		text = "It is listed, and has not seen its answers served yet."
	}

	text += fmt.Sprintf(" It uses %d of its %d places for sources.", l.Used, l.Room)
	if l.WantedRows > l.Rows {
		text += " For more room, send this line to the network's operators."
	}
	if l.Err != "" {
		text += fmt.Sprintf("\nIts last answers were not published: %q.", l.Err) // a server chooses some of it
	}
	return text
}

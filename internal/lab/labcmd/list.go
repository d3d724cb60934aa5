//go:build unix

package labcmd

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

type listCommand struct {
	Desks   []string `arg:"" name:"listing" help:"What deaddrop listing prints: a desk's key, a colon and its rows. With 0 rows, the desk is removed."`
	Network string   `required:"" type:"existingfile" placeholder:"FILE" help:"The network.toml that dev printed."`
}

func (listCommand) Help() string {
	return `It makes an edition as all three operators. A listed desk hears and answers sources
that hold none of its lines.

Example:

  deaddrop-lab list --network /tmp/deaddrop-dev-1234/network.toml $(deaddrop listing --store gazette)`
}

func (c listCommand) Run(ctx context.Context) error {
	desks, err := netconf.ParseDesks(c.Desks...)
	if err != nil {
		return err
	}
	running, err := cluster.Attach(c.Network)
	if err != nil {
		return fmt.Errorf("%s is not in the folder of a running deaddrop-lab dev: %w", c.Network, err)
	}

	from, err := running.List(ctx, desks...)
	if err != nil {
		return err
	}
	fmt.Printf("Edition %d begins in %v.\n", running.Net.Newest().Edition, time.Until(running.Net.Deadline(from-1)).Round(time.Second))
	return nil
}

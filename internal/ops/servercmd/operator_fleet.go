package servercmd

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/ops/sizing"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

type operatorSizeCommand struct {
	Clients int `required:"" placeholder:"N" help:"The most clients that are connected at once."`
	Noise   int `default:"300000" placeholder:"N" help:"Mean noise onions a position."`
	cli.JSONFlag
}

func (operatorSizeCommand) Help() string {
	return examples("It needs no folder. The machines keep a 30 s round within 15 s while one zone of three is lost. "+
		"Steady clients stay connected; of short visits, 15% are new in each round. docs/operating.md has the rule.", "size --clients 2000000")
}

func (c operatorSizeCommand) Run() error {
	plan, err := sizing.For(c.Clients, c.Noise)
	return c.Print(cli.Answer{Value: plan, Text: plan.String()}, err)
}

// adviseOn says what a valid draft may lack.
func adviseOn(d netconf.Configuration) {
	for i := range d.Positions {
		if err := sizing.Shortfall(d, i+1); err != nil {
			cli.Notice("Check the size with deaddrop-server operator size: %v.", err)
		}
	}
	if len(d.Positions[0].Tables) == 0 {
		cli.Notice("This network has no table servers, so a desk's answer will not wait for a source who is offline. See docs/operating.md.")
	}
}

type operatorNodesCommand struct {
	Targets bool `help:"Print targets.yml for Prometheus instead."`
	folderFlags
}

func (operatorNodesCommand) Help() string {
	return examples("Each line has a node's name, host, port and metrics address, as your inventory gives them. Lost nodes are left out.",
		"nodes --targets")
}

func (c operatorNodesCommand) Run(ctx context.Context) error {
	return c.use(ctx, func(o *operator.Operator) (cli.Answer, error) {
		nodes, err := o.Placements()
		if err != nil {
			return cli.Answer{}, err
		}

		var lines []string
		for _, n := range nodes {
			switch {
			case !c.Targets:
				lines = append(lines, strings.TrimSpace(fmt.Sprintln(n.Name, n.Host, n.Port, n.Metrics)))
			case n.Metrics == "":
				cli.Notice("%s has no metrics address, so Prometheus will not watch it.", n.Name)
			default:
				lines = append(lines, fmt.Sprintf("- targets: [%q] # %s", n.Metrics, n.Name))
			}
		}
		if len(lines) == 0 {
			err = errors.New("no node has a metrics address; add one for each to the inventory and to its node.toml")
		}
		return cli.Answer{Value: map[string]any{"nodes": nodes}, Text: strings.Join(lines, "\n")}, err
	})
}

package servercmd

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"golang.org/x/term"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/ops/status"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// StatusCommand shows the health of one position.
type StatusCommand struct {
	File string `arg:"" default:"node.toml" help:"The node.toml in the operator's folder."`
	Once bool   `help:"Print one view and stop, as it does when the output is no terminal."`
	JSON bool   `help:"Print one view as JSON."`
}

func (StatusCommand) Help() string {
	return "It asks each of your position's nodes, so it works with no majority too. " +
		"One view ends with status 1 if the position is stalled. docs/alerts.md explains the columns.\n\n" +
		"Example:\n\n\tdeaddrop-server status harborline/node.toml"
}

func (c StatusCommand) Run(ctx context.Context) error {
	cfg, err := config.Load(c.File)
	if err != nil {
		return err
	}
	if cfg.ID.Role != netconf.Operator {
		return fmt.Errorf("%s is the file of %v; give the node.toml in the operator's own folder", c.File, cfg.ID)
	}
	client := rpc.Connect(cfg)
	if err := status.CheckCertificate(ctx, cfg, client); err != nil {
		return err
	}
	look := func() status.View {
		answers := status.Survey(ctx, cfg, client)
		return status.Summarize(cfg.Net, cfg.ID.Position, time.Now(), answers)
	}
	terminal := term.IsTerminal(int(os.Stdout.Fd()))
	colour := terminal && os.Getenv("NO_COLOR") == ""
	if terminal && !c.Once && !c.JSON {
		for view := look(); ctx.Err() == nil; view = look() {
			fmt.Print("\x1b[H\x1b[2J" + view.Text(colour))
			sleep.For(ctx, 2*time.Second)
			if text, err := netconf.ReadFile(cfg.Network); err == nil {
				cfg.Net.Adopt(text) // a bad file leaves the edition that it has
			}
		}
		return nil
	}
	view := look()
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(view)
	} else {
		_, err = fmt.Print(view.Text(colour))
	}
	if err == nil && view.State == status.Stalled {
		err = fmt.Errorf("position %d is stalled; see DeaddropStalled in docs/alerts.md", view.Position)
	}
	return err
}

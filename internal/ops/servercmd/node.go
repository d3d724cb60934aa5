package servercmd

import (
	"context"
	"os"

	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/node"
)

// NodeCommand runs one server process.
type NodeCommand struct {
	File string `arg:"" help:"The node's TOML file. Its certificate says which node this is."`
}

func (NodeCommand) Help() string {
	return "Example:\n\n\tdeaddrop-server node /etc/deaddrop/worker0/node.toml"
}

func (c NodeCommand) Run(ctx context.Context) error {
	cfg, err := config.Load(c.File)
	if err != nil {
		return err
	}
	log, err := cfg.Logger(os.Stderr)
	if err != nil {
		return err
	}
	return node.Run(ctx, cfg, log)
}

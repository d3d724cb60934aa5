package node

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/harborline/deaddrop/internal/host/lockfile"
	"github.com/harborline/deaddrop/internal/server/config"
)

// lockName is the empty file that a running node keeps locked in its data folder.
const lockName = "node.lock"

// lockData keeps other nodes out of the data folder. Two nodes in one folder would delete each other's files,
// and would pass for two copies of what is stored once.
//
// A node whose disk is full or read-only still serves what it has, so it runs without a lock that it cannot create.
func lockData(cfg *config.Node, log *slog.Logger) (unlock func(), err error) {
	if cfg.Data == "" { // an operator's certificate, for which runOnce has the better error
		return func() {}, nil
	}

	lock, err := lockfile.Exclusive(filepath.Join(cfg.Data, lockName))
	switch {
	case errors.Is(err, lockfile.ErrHeld):
		return nil, fmt.Errorf("another node is running in the data folder %s; stop it if it is also %v, or else give each node a folder of its own", cfg.Data, cfg.ID)
	case err != nil:
		log.Warn("could not lock the data folder; check the disk", "node", cfg.ID.String(), "err", err)
		return func() {}, nil
	}
	return func() { lock.Close() }, nil
}

package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
)

func nodeIn(folder string, role netconf.Role, index int) *config.Node {
	return &config.Node{File: config.File{Data: folder}, ID: netconf.ID{Position: 1, Role: role, Index: index}}
}

// Promise P17: two copies are on two disks.
func TestNoNodeStartsInTheFolderOfARunningOne(t *testing.T) {
	folder := t.TempDir()
	log := slog.New(slog.DiscardHandler)
	unlock, err := lockData(nodeIn(folder, netconf.Worker, 0), log)
	if err != nil {
		t.Fatal(err)
	}

	for role := range roles {
		err := Run(context.Background(), nodeIn(folder, role, 1), log)
		if err == nil || !strings.Contains(err.Error(), "another node is running in the data folder "+folder) {
			t.Errorf("a %v got %v", role, err)
		}
	}

	unlock()
	unlock, err = lockData(nodeIn(folder, netconf.Worker, 0), log)
	if err != nil {
		t.Fatalf("a restart got %v", err)
	}
	unlock()
}

func TestANodeRunsWithoutALockThatItCannotCreate(t *testing.T) {
	folder := t.TempDir()
	if err := os.Symlink(filepath.Join(folder, "missing", "file"), filepath.Join(folder, lockName)); err != nil {
		t.Fatal(err)
	}

	var logged strings.Builder
	unlock, err := lockData(nodeIn(folder, netconf.Worker, 0), slog.New(slog.NewTextHandler(&logged, nil)))
	if err != nil || !strings.Contains(logged.String(), "could not lock the data folder") {
		t.Fatalf("got %v, and the log %q", err, &logged)
	}
	unlock()
}

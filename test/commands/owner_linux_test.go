package commands

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/node"
)

func TestALedgerThatRootMakesBelongsToTheReplicasUser(t *testing.T) { initLedgerAsRoot(t, false) }

func TestALedgerFolderOfRootsStaysRoots(t *testing.T) { initLedgerAsRoot(t, true) }

// initLedgerAsRoot runs ledger init in a user's data folder, which may already hold a ledger folder of root's.
func initLedgerAsRoot(t *testing.T, rootHasFolder bool) {
	effort.SkipUnlessFull(t)
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const user = 65534
	c := testnet.Files(t, cluster.Config{Period: 2 * time.Second, Noise: 200, Clients: 100})
	file := c.Node(netconf.ID{Position: 1, Role: netconf.Replica}).Config()
	replica := checked(config.Load(file))
	checked(0, os.RemoveAll(node.LedgerDir(replica)))
	owner := uint32(user)
	if rootHasFolder {
		owner = 0
		checked(0, os.Mkdir(node.LedgerDir(replica), 0o700))
	}
	checked(0, os.Chown(replica.Data, user, user))
	for dir := filepath.Dir(replica.Data); len(dir) > len(os.TempDir()); dir = filepath.Dir(dir) {
		checked(0, os.Chmod(dir, 0o755))
	}

	command := exec.Command("deaddrop-server", "ledger", "init", filepath.Base(file))
	command.Dir = filepath.Dir(file)
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	checked(0, filepath.Walk(node.LedgerDir(replica), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != owner {
			t.Errorf("%s does not belong to the replica's user", path)
		}
		return err
	}))
}

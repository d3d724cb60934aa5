package ledger

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// It must not pass for an empty disk, which would leave the operator with a ledger that never starts.
func TestALedgerInTheEarlierFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Mkdir(filepath.Join(dir, "v2-from-7"), 0o700))

	_, _, atStart := latestEpoch(dir)
	for _, err := range []error{atStart, Init(dir, 8)} {
		if err == nil || !strings.Contains(err.Error(), "earlier format") {
			t.Errorf("got %v", err)
		}
	}
}

// In a container, the command can run only beside its replica.
func TestAWaitingReplicaNoticesItsFirstLedger(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.start(0)
	c.eventually("the replica waits", func() bool { return c.node(0).ownStatus().Phase == waiting })
	c.init(0, 0)
	c.eventually("the replica has a ledger", func() bool { return c.node(0).ownStatus().Disk.Valid })
}

// A running replica may have begun to write its log since Init looked for one.
func TestInitRemovesNothingFromTheSameLedger(t *testing.T) {
	dir := t.TempDir()
	begun := filepath.Join(dataDir(dir, 0), "member", "wal.tmp")
	check(t, os.MkdirAll(begun, 0o700))
	check(t, Init(dir, 0))
	_, err := os.Stat(begun)
	check(t, err)
}

package ledger

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Promise: replacing a ledger loses no commit that any replica had, and calls no earlier round aborted.
// Replica 0 has missed the last commit, and replica 1 has lost its disk.
func TestAReplacedLedgersCommitsAreKept(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3, 45) // a thief has written the second
	if err := Replace(c.cfg[0].Dir, 50, 40, 100); err == nil || !strings.Contains(err.Error(), "still running") {
		t.Fatalf("replacing the ledger of a running replica: %v", err)
	}
	c.stop(0)
	c.commit(2, 5)
	c.stop(1, 2)
	check(t, os.RemoveAll(c.cfg[1].Dir))
	check(t, os.Rename(dataDir(c.cfg[2].Dir, 0), filepath.Join(c.cfg[2].Dir, previousPrefix+"0")))

	// A second replacement must not lose what the first has kept.
	for _, epoch := range []uint64{50, 60} {
		for i := range replicas {
			check(t, Replace(c.cfg[i].Dir, epoch, 40, 100))
		}
		c.start(c.all...)
		check(t, c.node(0).Close(c.within(patience), epoch+2, 100))
		c.wantOutcomes(epoch+1, map[uint64]string{3: committed, 4: unknown, 5: committed, 45: unknown, 49: unknown, epoch: aborted})
		c.stop(c.all...)
	}
}

// A replica that has not been told joins the new ledger by itself, and may have the only copy of a commit.
// While it is down, the others wait for it, but not for ever.
func TestTheOnlyCopyOfAnEarlierCommitIsWaitedFor(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(2, 3)
	c.stop(c.all...)
	c.init(50, 0, 1)
	c.start(c.all...)
	check(t, c.node(0).Close(c.within(patience), 52, 100))
	c.wantOutcomes(51, map[uint64]string{3: committed, 4: unknown})

	c.stop(2)
	if _, err := c.node(0).Wait(c.within(300*time.Millisecond), 3, outcomeKind); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while the replica with the commit is down: %v", err)
	}
	check(t, c.node(0).Close(c.within(patience), 50+netconf.Retention, 100))
	if _, err := c.node(0).Wait(c.within(patience), 4, outcomeKind); !errors.Is(err, ErrGone) {
		t.Errorf("long after it went down: %v", err)
	}
}

// Every replica is killed after a commit has reached its log, and before it has reached its database.
func TestACommitThatIsOnlyInTheLogsOutlastsAReplacement(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(c.all...)
	before := map[int][]byte{}
	for i := range replicas {
		before[i] = nt.Must(os.ReadFile(databaseOf(c, i)))
	}
	c.start(c.all...)
	c.commit(0, 3)
	c.stop(c.all...)

	for i := range replicas {
		check(t, os.WriteFile(databaseOf(c, i), before[i], 0o600))
		check(t, Replace(c.cfg[i].Dir, 50, 40, 100))
	}
	c.start(c.all...)
	check(t, c.node(0).Close(c.within(patience), 52, 100))
	c.wantOutcomes(51, map[uint64]string{3: committed})
}

// A replica lists the ledger's own commits before it commits a round, so a dead replica must not hold that up.
func TestALedgersOwnCommitsWaitForNoReplica(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(2, 3)
	c.stop(c.all...)
	c.init(50, 0, 1)
	c.start(c.all...)
	c.commit(0, 50)
	c.stop(2)

	list, err := c.node(0).Commits(c.within(patience), 0)
	if err != nil || !slices.Equal(list.Rounds, []uint64{50}) {
		t.Errorf("the list is %+v, and the error %v", list, err)
	}
}

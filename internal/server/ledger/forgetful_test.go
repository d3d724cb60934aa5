package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/server/health"
)

// asks waits until a replica says that it needs a command.
func (c *cluster) asks(i int, command health.LedgerCommand) {
	c.t.Helper()
	c.eventually("the replica asks for the command "+string(command), func() bool { return c.node(i).Needs() == command })
}

// vouch waits until a replica asks whether a disk was restored, and says that none was.
func (c *cluster) vouch(i int) {
	c.t.Helper()
	c.eventually("the replica asks", func() bool {
		_, err := os.Stat(filepath.Join(c.cfg[i].Dir, stalledFile))
		return err == nil
	})
	check(c.t, Resume(c.within(patience), c.cfg[i].Dir))
}

// joinedOrVouched is for damage that may show before a cold start, which then needs the operator, or only after it.
func (c *cluster) joinedOrVouched(i int) {
	c.t.Helper()
	c.eventually("the replica joins or asks", func() bool { return c.node(i).Healthy() || c.node(i).Needs() == health.Resume })
	if !c.node(i).Healthy() {
		c.vouch(i)
	}
}

// commitWithout commits round 1 while some replicas lag, and stops all. It returns an earlier copy of one disk.
func (c *cluster) commitWithout(lagging []int, copied int) (old string) {
	c.stop(copied)
	old = c.backup(copied)
	c.start(copied)
	c.joined(copied)
	c.stop(lagging...)
	c.commit(copied, 1)
	c.stop(c.all...)
	return old
}

// Every letter is a replica: v has a valid disk, n a new folder without a log, e an empty or damaged one, and s is silent.
func TestAColdStartCountsTheDisksThatCanRemember(t *testing.T) {
	const starts, waits = "starts", ""
	for _, test := range []struct {
		disks               string
		ownZones            bool
		byItself, onTheWord health.LedgerCommand
	}{
		{"vvv", true, starts, starts},
		{"vvn", true, starts, starts},
		{"nnn", true, starts, starts},
		{"vve", true, health.Resume, starts},
		{"nne", true, health.Resume, starts},
		{"vee", true, health.Replace, health.Replace},
		{"vvs", true, waits, waits},
		{"vvvve", true, starts, starts},
		{"vvvve", false, starts, starts},
		{"vvvvs", true, starts, starts},
		{"vvvvs", false, health.Resume, starts},
		{"vvves", true, health.Resume, starts},
		{"vvvee", false, health.Resume, starts},
		{"vveee", false, health.Replace, health.Replace},
		{"vvees", true, waits, waits},
		{"vvvss", true, waits, waits},
	} {
		var all []status
		for _, letter := range test.disks {
			s := map[rune]status{
				'v': {Phase: waiting, Disk: disk{Valid: true, Term: 2, Index: 9}},
				'n': {Phase: waiting, Disk: disk{Valid: true}},
				'e': {Phase: waiting},
				's': {Phase: silent},
			}[letter]
			s.OwnZones = test.ownZones
			all = append(all, s)
		}
		for _, want := range []health.LedgerCommand{test.byItself, test.onTheWord} {
			mv := next(0, all)
			if (mv.action == startFirst) != (want == starts) || (want != starts && mv.needs != want) {
				t.Errorf("%+v, vouched for: %v: the move is %+v", test, all[1].Vouched != nil, mv)
			}
			all[1].Vouched = processesOf(all)
		}
	}
}

// Promise: a lost zone and one old disk make no committed round pass for aborted. Here they leave no copy of
// the commit, so the ledger waits until it is replaced, and then does not know the round's outcome.
func TestALostZoneAndAnOldDiskDoNotAbortACommittedRound(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for name, test := range map[string]struct {
		zones         []string
		lost, lagging []int
	}{
		"three":               {[]string{"a", "b", "c"}, []int{0}, []int{1}},
		"five in three zones": {threeZones, []int{0, 1}, []int{2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := bootClusterOf(t, len(test.zones), test.zones...)
			last := len(c.all) - 1
			c.restore(last, c.commitWithout(test.lagging, last))
			for _, i := range test.lost {
				c.restore(i, "")
			}
			c.start(c.all...)
			c.stalls(2, c.all...)
			c.asks(last, health.Resume)

			c.stop(c.all...)
			for _, i := range c.all {
				check(t, Replace(c.cfg[i].Dir, 100, 96, i))
			}
			c.start(c.all...)
			c.wantOutcomes(1, map[uint64]string{1: unknown})
		})
	}
}

// Promise: the same holds for five replicas in five zones, while the only one that has the commit is silent.
func TestFourWithAnEmptyDiskWaitForTheFifth(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	c.restore(1, c.commitWithout([]int{3, 4}, 1))
	c.restore(0, "")
	c.start(0, 1, 3, 4)
	c.stalls(2, 0, 1, 3, 4)
	c.start(2)
	c.wantOutcomes(1, map[uint64]string{1: committed})
}

// Promise: if no disk is old, the operator's word ends the stall and nothing is lost.
func TestTheOperatorEndsTheStallAfterALostZone(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commitWithout([]int{1}, 2)
	c.restore(0, "")
	c.start(c.all...)
	c.asks(0, health.Resume)
	c.vouch(0)
	c.wantOutcomes(1, map[uint64]string{1: committed})
	if needs := c.node(0).Needs(); needs != "" {
		t.Errorf("the replica has joined, and still asks for %q", needs)
	}

	// The emptied disk has caught up, so the next power cut needs nobody.
	c.stop(c.all...)
	c.start(c.all...)
	c.joined(c.all...)
}

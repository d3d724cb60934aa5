package ledger

import (
	"encoding/json"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
)

// Promise P18: an abort is known for a day, however few commits the retention keeps.
func TestAnAbortOutlastsTheCommitsAroundIt(t *testing.T) {
	t.Parallel()
	c := bootCluster(t)
	day := uint64(c.cfg[0].Node.Net.CommitsKept())

	c.commit(0, 2, 5, 6, 20, 21)
	c.closeAll(21, 100)
	c.closeAll(22, 2)
	c.commit(0, 22)
	c.closeAll(23, 2)
	c.stop(2)
	c.start(2)
	c.wantOutcomes(22, map[uint64]string{1: aborted, 2: unknown, 3: aborted, 4: aborted, 5: unknown, 19: aborted, 20: unknown, 21: committed})

	c.commit(0, day+10)
	c.closeAll(day+11, 2)
	c.wantOutcomes(day+10, map[uint64]string{4: unknown, 7: aborted, 19: aborted, 21: unknown})
}

// Promise P4. The replica that closes the rounds has not seen a commit that its own transaction deletes.
func TestALaggingCloseCallsNoCommitAborted(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	l := c.node(0)
	c.closeAll(2, 1)
	c.commit(0, 4, 5)

	var stale clientv3.Op
	l.update(func() { stale = l.closeOp(7, 1) })
	c.commit(0, 3)
	nt.Must(l.runningMember().client.Do(c.within(patience), stale))
	c.wantOutcomes(6, map[uint64]string{1: aborted, 3: unknown, 4: unknown, 5: committed})
}

// replaceAfterLoss replaces the ledger, after all disks but the last have been lost.
func (c *cluster) replaceAfterLoss(epoch uint64) {
	c.stop(c.all...)
	c.restore(0, "")
	c.restore(1, "")
	for _, i := range c.all {
		check(c.t, Replace(c.cfg[i].Dir, epoch, epoch-5, i))
	}
	c.start(c.all...)
}

// Promise P18: the aborts that one surviving disk shows outlast a replacement, and a second one.
func TestAbortsOutlastAReplacement(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 2, 5)
	c.closeAll(6, 2)
	c.commit(0, 7)
	c.closeAll(10, 2)

	c.replaceAfterLoss(50)
	c.closeAll(52, 100)
	c.wantOutcomes(51, map[uint64]string{1: aborted, 3: aborted, 5: committed, 6: aborted, 9: aborted, 10: unknown, 49: unknown})

	const later = 100_000 // the stall lasts for days
	c.replaceAfterLoss(later)
	c.commit(0, later, later+1)
	c.closeAll(later+2, 1)
	c.wantOutcomes(later+1, map[uint64]string{2: unknown, 5: unknown, 6: aborted, 10: unknown, 51: aborted, 52: unknown, later: unknown})
}

// Promise P18. Round 10 was open when the disks were lost, and no worker has stored its replies.
func TestARoundThatALostLedgerLeftOpenIsCalledAborted(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.closeAll(10, 100)
	c.put(0, 10, "open", "open")
	c.withWitnesses(api.Testimony{NoneFrom: 10})
	c.replaceAfterLoss(50)
	c.closeAll(52, 100)

	c.wantOutcomes(51, map[uint64]string{9: aborted, 10: aborted, 49: aborted})
}

// Promise P18. The same, but the workers have restarted since that round.
func TestBugAnOpenRoundIsCalledAbortedAfterTheWorkersRestart(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	if knownbug.Fails(t, "round 10 is unknown, want aborted") {
		return
	}
	c := bootCluster(t)
	c.closeAll(10, 100)
	c.put(0, 10, "open", "open")
	c.withWitnesses(api.Testimony{NoneFrom: 12})
	c.replaceAfterLoss(50)
	c.closeAll(52, 100)

	c.wantOutcomes(51, map[uint64]string{10: aborted})
}

func TestAnyDoubtKeepsAnAbortFromBeingImported(t *testing.T) {
	closed := func(epoch, below uint64, aborted ...record.Span) saved {
		return saved{evidence: evidence{Last: closedRounds{epoch, below, aborted}}}
	}
	whole := record.Spans{{3, 5}, {6, 10}}
	survivor := closed(2, 10, whole...)

	for name, test := range map[string]struct {
		other saved
		want  record.Spans
	}{
		"is empty":                 {saved{}, whole},
		"lags":                     {closed(2, 4, record.Span{3, 4}), whole},
		"has a commit":             {saved{commits: commitRecords{7: nil}}, record.Spans{{3, 5}, {6, 7}, {8, 10}}},
		"shows fewer aborts":       {closed(2, 8, record.Span{3, 4}), record.Spans{{3, 4}, {8, 10}}},
		"shows more aborts":        {closed(2, 10, record.Span{0, 10}), whole},
		"has an earlier ledger":    {closed(0, 1000, record.Span{1, 1000}), whole},
		"has closed future rounds": {closed(2, 1000, whole[0], record.Span{6, 1000}), record.Spans{{3, 5}, {6, 50}}},
		"reports a theft":          {saved{evidence: evidence{Stolen: []int{2}}}, nil},
	} {
		got := mergeAborts([]saved{survivor, test.other, {}}, 50)
		for round := range uint64(1001) {
			if got.Has(round) != test.want.Has(round) {
				t.Errorf("beside a replica that %s, the aborts are %v, want %v", name, got, test.want)
				break
			}
		}
	}
}

// Evidence that did not fit would keep a new ledger from starting.
func TestTheEvidenceFitsOneAnswer(t *testing.T) {
	var all record.Spans
	for round := uint64(1 << 33); len(all) < 2*maxSpans; round += 2 {
		all = append(all, record.Span{round, round + 1})
	}
	dir := t.TempDir()
	check(t, saved{evidence: evidence{Aborted: all, Last: closedRounds{1 << 33, 1 << 34, all}}}.write(dir))

	e := nt.Must(readSaved(dir)).evidence
	if size := len(nt.Must(json.Marshal(response{Evidence: e}))); size > api.Rejoin.MaxAnswer || !slices.Equal(e.Last.Aborted, all[maxSpans:]) {
		t.Errorf("%d spans take %d bytes", len(e.Last.Aborted), size)
	}
}

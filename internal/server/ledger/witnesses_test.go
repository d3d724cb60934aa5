package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// testify plays the workers, by index. A nil one is silent. Each answer has at most two commits.
func testify(workers []*api.Testimony) func(context.Context, rpc.Call) ([]byte, error) {
	return func(_ context.Context, call rpc.Call) ([]byte, error) {
		all := workers[call.To.Index]
		if all == nil {
			return nil, errors.New("down")
		}
		var from uint64
		fmt.Sscanf(call.Path, "/witness/%d", &from)
		page := api.Testimony{Commits: commitRecords{}, NoneFrom: all.NoneFrom}
		for _, round := range commitRecords(all.Commits).rounds() {
			if round >= from && len(page.Commits) < 2 {
				page.Commits[round] = all.Commits[round]
			}
		}
		return json.Marshal(page)
	}
}

// withWitnesses makes every worker say the same.
func (c *cluster) withWitnesses(all api.Testimony) {
	for _, i := range c.all {
		c.cfg[i].CallWorker = testify(slices.Repeat([]*api.Testimony{&all}, len(c.cfg[i].Node.Net.All(1, netconf.Worker))))
	}
}

// Promise P17. Replica 2 is down while round 4 commits. Replica 0's zone is then lost, and replica 1 gets an old disk.
func TestACommitOutlastsALostZoneAndAnOldDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3)
	c.closeAll(4, 100)
	c.stop(1)
	old := c.backup(1)
	c.start(1)
	c.joined(1)
	c.stop(2)
	c.commit(0, 4)
	c.stop(0, 1)
	c.restore(0, "")
	c.restore(1, old)

	commit := record.Outcome.Encode(record.Ended{Committed: true})
	c.withWitnesses(api.Testimony{Commits: commitRecords{3: commit, 4: commit}})
	c.replace()
	c.wantOutcomes(51, map[uint64]string{2: aborted, 3: committed, 4: committed, 5: unknown})
}

// In each history rounds commit on two workers in different zones, and then workers restart, fall silent, or get old or
// empty disks. No commit may be called aborted, and none may be lost while a worker that answers has it. If at most one
// zone has failed, the rounds after the last that was stored must be called aborted.
func TestWitnessesNeverDenyACommit(t *testing.T) {
	const stopped, epoch = 20, 30
	for seed := range uint64(effort.Pick(300, 3000)) {
		bubble.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 1122))
			zones := []string{"abc", "abcabc", "aabbc", "aaabbcd"}[r.IntN(4)]
			n, _ := nt.Found(func(d *netconf.Configuration) {
				d.Genesis = time.Now()
				d.Positions[0].Workers = nt.Zoned(zones, 1).Positions[0].Workers
			})
			time.Sleep(time.Until(n.Deadline(stopped + 2)))

			workers := make([]*api.Testimony, len(zones))
			for k := range workers {
				workers[k] = &api.Testimony{Commits: commitRecords{}, NoneFrom: 1}
			}
			truth := commitRecords{}
			for round := uint64(1); round < stopped; round++ {
				a, b := r.IntN(len(zones)), r.IntN(len(zones))
				workers[a].NoneFrom, workers[b].NoneFrom = round+1, round+1
				if zones[a] == zones[b] {
					continue
				}
				truth[round] = record.Outcome.Encode(record.Ended{Committed: true, ReplyReplicas: [][2]int{{a, b}}})
				for _, w := range workers {
					if r.IntN(4) == 0 { // the others never heard of it, or have lost the file
						w.Commits[round] = truth[round]
					}
				}
			}

			failed, answering := map[byte]bool{}, map[byte]bool{}
			for k := range workers {
				switch r.IntN(8) {
				case 0:
					workers[k] = nil
				case 1:
					workers[k] = &api.Testimony{}
				case 2:
					workers[k].NoneFrom = stopped + 3
				}
				if workers[k] == nil || workers[k].NoneFrom == 0 || workers[k].NoneFrom > stopped {
					failed[zones[k]] = true
				}
				if workers[k] != nil {
					answering[zones[k]] = true
				}
			}

			l := &Ledger{cfg: Config{Node: &config.Node{Net: n}, CallWorker: testify(workers)}}
			commits := commitRecords{}
			aborts, err := l.addWitnessed(t.Context(), epoch, make([]saved, replicas), commits, nil)
			if (err != nil) != (len(answering) < 2) {
				t.Fatalf("seed %d: %d zones answer, and the error is %v", seed, len(answering), err)
			}
			for round := uint64(1); round < epoch && err == nil; round++ {
				known := slices.ContainsFunc(workers, func(w *api.Testimony) bool { return w != nil && w.Commits[round] != nil })
				switch {
				case truth[round] != nil && aborts.Has(round):
					t.Errorf("seed %d: round %d committed, and is called aborted", seed, round)
				case known != (commits[round] != nil), known && !bytes.Equal(commits[round], truth[round]):
					t.Errorf("seed %d: round %d has %s, want %s", seed, round, commits[round], truth[round])
				case round >= stopped && len(failed) <= 1 && !aborts.Has(round):
					t.Errorf("seed %d: round %d is not called aborted", seed, round)
				}
			}
		})
	}
}

func TestWitnessesAreNotBelievedAgainstOthers(t *testing.T) {
	n, _ := nt.Found()
	commit := record.Outcome.Encode(record.Ended{Committed: true})
	other := record.Outcome.Encode(record.Ended{Committed: true, Empty: true})
	says := func(outcome []byte) *api.Testimony {
		return &api.Testimony{Commits: commitRecords{4: outcome}, NoneFrom: 1}
	}
	agreeing := []*api.Testimony{says(commit), says(commit), says(commit)}

	for name, c := range map[string]struct {
		replica saved
		workers []*api.Testimony
	}{
		"a replica was stolen":        {saved{evidence: evidence{Stolen: []int{1}}}, agreeing},
		"a replica saw the abort":     {saved{evidence: evidence{Aborted: record.Spans{{4, 5}}}}, agreeing},
		"a worker has another record": {saved{}, []*api.Testimony{says(commit), says(other), says(commit)}},
	} {
		l := &Ledger{cfg: Config{Node: &config.Node{Net: n}, CallWorker: testify(c.workers)}}
		commits := commitRecords{}
		aborts, err := l.addWitnessed(t.Context(), 50, []saved{c.replica, {}, {}}, commits, nil)
		if err != nil || len(commits) > 0 || aborts.Has(4) {
			t.Errorf("if %s, the commits are %v, the aborts %v, and the error %v", name, commits.rounds(), aborts, err)
		}
	}
}

// Rounds ran up to 40 while all the clocks were fast. They were set back to round 20, so the workers started afresh, and
// the commits from then on were dropped as forged.
func TestWitnessesDenyNoRoundThatADatabaseHasClosed(t *testing.T) {
	n, _ := nt.Found()
	afresh := &api.Testimony{NoneFrom: 21}
	l := &Ledger{cfg: Config{Node: &config.Node{Net: n}, CallWorker: testify([]*api.Testimony{afresh, afresh, afresh})}}
	all := []saved{{evidence: evidence{Last: closedRounds{Below: 41, Aborted: record.Spans{{25, 26}}}}}, {}, {}}

	for _, epoch := range []uint64{30, 41, 50} {
		aborts, err := l.addWitnessed(t.Context(), epoch, all, commitRecords{}, mergeAborts(all, epoch))
		check(t, err)
		for round := uint64(1); round < epoch; round++ {
			if want := round == 25 || round >= 41; aborts.Has(round) != want {
				t.Errorf("in a ledger from round %d, round %d is called aborted: %v", epoch, round, !want)
			}
		}
	}
}

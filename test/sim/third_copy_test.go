package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// thirdOf returns the worker that makes the third copy of what two others store of round 1.
func (w *world) thirdOf(keepers [2]*node) *node {
	id, _ := record.ThirdHolder(w.net, 1, [2]int{keepers[0].id.Index, keepers[1].id.Index})
	return w.nodes[id]
}

// loseThirdCopy empties that worker's disk, for a test of what two copies must do. The lock must be held.
func (w *world) loseThirdCopy(keepers [2]*node) {
	third := w.thirdOf(keepers)
	w.stop(third)
	clear(third.files)
	w.start(third)
}

// spoil does one kind of damage to all of a worker's tables and pages.
func spoil(n *node, how string) {
	n.unreadable = map[string]bool{}
	for name, data := range n.files {
		if !strings.HasPrefix(name, entry.RepliesFile) && !strings.HasPrefix(name, boardstore.PageFile) {
			continue
		}
		switch how {
		case "zeroed":
			n.files[name] = make([]byte, len(data))
		case "truncated":
			n.files[name] = data[:len(data)/2]
		case "old":
			delete(n.files, name)
		case "unreadable":
			n.unreadable[name] = true
		}
	}
}

// Promise P17. A zone's workers are lost, and at the same moment a disk in another zone is damaged or old. Before that, the
// same may have happened to another zone, which has had time to recover. No gateway has the board.
func TestRepliesAndBoardsOutlastALostZoneAndABadDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 1120))
				zones := pick(r, []string{"abc", "abcabc", "aabbc", "abcd"})
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: seed, zones: zones, machines: [3]int{len(zones), 3, 3}, shards: [3]int{1 + r.IntN(3), 2, 2}})
				defer w.finish(t, cancel)
				parcel, knock, outcome := serversUpload(w, true)
				wantStatus(t, "the upload", (<-outcome).Status, wire.Replied)
				w.sleepUntil(period + period/2 + between(r, 0, 2*period))

				for left := 1 + r.IntN(2); left > 0; left-- {
					having := serversHolders(w, durable.Name(entry.RepliesFile, 1, parcel.shard), nil)
					if r.IntN(2) == 0 {
						having = serversHolders(w, boardstore.PageFile, knock[:])
					}
					if len(having) < 2 {
						t.Fatalf("%d copies are left", len(having))
					}
					slices.SortFunc(having, func(a, b *node) int { return a.id.Index - b.id.Index })
					r.Shuffle(len(having), func(i, j int) { having[i], having[j] = having[j], having[i] })
					how, returns := pick(r, []string{"zeroed", "truncated", "old", "unreadable"}), left > 1 || r.IntN(2) == 0
					t.Logf("zones %s: that of %v is lost (returns: %v), and the disk of %v is %s", zones, having[0].id, returns, having[1].id, how)

					w.position1(netconf.Worker, func(n *node) {
						if zones[n.id.Index] == zones[having[0].id.Index] {
							w.stop(n)
							clear(n.files)
							if returns {
								w.start(n)
							}
						}
					})
					w.change(func() { spoil(having[1], how) })
					if left > 1 {
						w.change(func() { clear(having[1].unreadable) })
						time.Sleep(10 * period)
					}
				}

				w.wipeGateways()
				time.Sleep(10 * period)
				wantStatus(t, "the claim", w.claimAnew(1, parcel), wire.Replied)
				reading, stop := context.WithTimeout(ctx, 2*period)
				defer stop()
				if boxes, err := w.newReader().Read(reading, 1); !bytes.Contains(boxes, knock[:]) {
					t.Errorf("the board lacks the knock: %v", err)
				}
			})
		})
	}
}

// The links carry a round's replies before the lull, and the next round's uploads after it.
func TestThirdCopiesAreMadeOnlyInTheLull(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, zones: "abcabc", machines: [3]int{6, 3, 3}, shards: [3]int{1, 2, 2}})
		defer w.finish(t, cancel)
		parcel, _, outcome := serversUpload(w, true)
		<-outcome
		wantCopies := func(at time.Time, want int) {
			t.Helper()
			time.Sleep(time.Until(at))
			if got := len(serversHolders(w, entry.RepliesFile+"-1-", nil)); got != want {
				t.Errorf("%v after genesis, there are %d copies, want %d", at.Sub(w.net.Genesis), got, want)
			}
		}

		begins, ends := record.Lull(w.net, 2)
		wantCopies(begins.Add(-time.Millisecond), 2)
		wantCopies(ends, 3)

		_, keepers := serversKeepers(w, parcel)
		keptCase{world: w}.wipe(w.thirdOf(keepers))
		wantCopies(begins.Add(period-time.Millisecond), 2)
		wantCopies(ends.Add(period), 3)
	})
}

// Every worker can give a new ledger the commits, even after it has lost its disk, and tells it of no round that it may have stored.
func TestEveryWorkerIsAWitnessOfTheCommits(t *testing.T) {
	afterUnfetchedCommit(t, fewCommits, func(*world, [2]*node) {}, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, _ *sender) {
		keptCase{world: w}.wipe(keepers[0])
		w.change(func() {
			keepers[1].files[durable.Name(entry.CommitFile, 1, 0)] = []byte("damaged")
		})
		w.sleepUntil(6*period + period/3)

		for _, id := range w.net.All(1, netconf.Worker) {
			var p *process
			w.do(func() { p = w.nodes[id].process })
			var testimony api.Testimony
			if err := json.Unmarshal(rpctest.Call(ctx, p.handler, w.net.All(1, netconf.Replica)[0], api.Witness.Path(0), nil), &testimony); err != nil {
				t.Fatal(err)
			}
			w.do(func() {
				for round := uint64(1); round <= 6; round++ {
					logged := w.value(1, round, string(record.Outcome))
					if !bytes.Equal(testimony.Commits[round], logged) {
						t.Errorf("%v has %s for round %d, and the ledger %s", id, testimony.Commits[round], round, logged)
					}
					isNamed := func(pair [2]int) bool { return slices.Contains(pair[:], id.Index) }
					if logged != nil && testimony.NoneFrom <= round && slices.ContainsFunc(nt.Must(record.Outcome.Decode(logged)).ReplyReplicas, isNamed) {
						t.Errorf("%v denies having stored round %d", id, round)
					}
				}
				if testimony.NoneFrom == 0 || testimony.NoneFrom > 7 {
					t.Errorf("%v denies only the rounds from %d", id, testimony.NoneFrom)
				}
			})
		}

		w.commitOnions(ctx, fewCommits+1)
		time.Sleep(2 * period)
		w.do(func() {
			if left := w.filesOf(netconf.Worker, entry.CommitFile+"-1-"); len(left) > 0 {
				t.Errorf("%v outlast the ledger's record", left)
			}
		})
	})
}

// Promise P17. Both faults come after the commit, and before the lull in which the third copy would be made.
func TestBugAReplyOutlastsTwoFaultsJustAfterItsCommit(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "want replied") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{1, 2, 2}})
		defer w.finish(t, cancel)
		parcel, _, outcome := serversUpload(w, false)
		<-outcome

		_, keepers := serversKeepers(w, parcel)
		w.change(func() { spoil(keepers[0], "zeroed") })
		keptCase{world: w}.wipe(keepers[1])
		time.Sleep(4 * period)
		wantStatus(t, "the claim", w.claimAnew(1, parcel), wire.Replied)
	})
}

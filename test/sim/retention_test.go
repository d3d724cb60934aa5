package sim

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/health"
)

// All three workers of a reply lose their disks. They must say so, and its client must stop waiting without being told
// that its onion was left out. When one of the disks comes back after all, the reply must get both copies again.
func TestALostReplyIsReportedAndEndsItsClientsWait(t *testing.T) {
	var disk map[string][]byte
	wipeAll := func(w *world, keepers [2]*node) {
		disk = maps.Clone(keepers[0].files)
		for _, n := range keepers {
			w.stop(n)
			clear(n.files)
			n.recorder = health.NewRecorder(n.net, n.id)
			w.start(n)
		}
		w.loseThirdCopy(keepers)
	}
	afterUnfetchedCommit(t, 0, wipeAll, func(ctx context.Context, t *testing.T, w *world, keepers [2]*node, client *sender) {
		time.Sleep(2 * period)
		wantStatus(t, "a client that kept asking", client.told(), wire.Expired)
		for _, n := range keepers {
			if lost := n.recorder.Report().LostFiles; lost < 2 {
				t.Errorf("%v reports %d lost files, and lacks a table and a page", n.id, lost)
			}
		}
		w.do(func() {
			if !slices.ContainsFunc(w.trace, func(line string) bool { return strings.Contains(line, "every copy of a stored file is lost") }) {
				t.Error("nobody logged the loss")
			}
			maps.Copy(keepers[0].files, disk)
		})

		wantStatus(t, "with one disk back", w.claimAnew(1, client.parcel), wire.Replied)
		time.Sleep(9 * period)
		for _, n := range keepers {
			if lost := n.recorder.Report().LostFiles; lost > 0 {
				t.Errorf("%v still reports %d lost files", n.id, lost)
			}
		}
	})
}

// Promise: a board that is a week old is kept exactly as long as its commit record, on its workers and on its homes, however
// little room the gateways have for extra copies, and however long the network stalls.
func TestABoardLapsesOnlyWithItsCommitRecord(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2}, commitsKept: fewCommits, gateways: gatewayLimits{boardRoom: 1}})
		defer w.finish(t, cancel)
		wantCopies := func(when string, onWorkers, onGateways int) {
			w.do(func() {
				workers, gateways := w.filesOf(netconf.Worker, boardstore.PageFile+"-1-"), w.filesOf(netconf.Gateway, boardstore.PageFile+"-1-")
				if len(workers) != onWorkers || len(gateways) != onGateways {
					t.Errorf("%s, the workers have %v, and the gateways %v", when, workers, gateways)
				}
			})
		}

		w.knockInBulk(1, 40)
		w.sleepUntil(period + period/2)
		w.skip(netconf.BoardsArchived + time.Hour)
		w.wipeGateways()
		time.Sleep(4 * period)
		w.commitOnions(ctx, fewCommits-1)
		time.Sleep(2 * period)
		wantCopies("one commit before it lapses", 6, 2)
		if err := w.read(ctx, w.newReader(), 1); err != nil {
			t.Errorf("one commit before it lapses, a reader got %v", err)
		}

		w.commitOnions(ctx, 1)
		time.Sleep(3 * period)
		wantCopies("afterwards", 0, 0)
		if err := w.read(ctx, w.newReader(), 1); err != fetch.ErrExpired {
			t.Errorf("afterwards, a reader got %v", err)
		}
	})
}

// storedReplies counts the replies on a node's disk, of one round or else of all. The lock must be held.
func (n *node) storedReplies(only uint64) (replies int) {
	for name, data := range n.files {
		if round, isTable := durable.RoundOf(name, entry.RepliesFile); isTable && (only == 0 || round == only) {
			replies += len(data) / intake.RowSize
		}
	}
	return replies
}

func (p *process) diskIsFull() (full bool) {
	p.w.do(func() { full = p.replyRoom > 0 && p.storedReplies(0) >= p.replyRoom })
	return full
}

// knockAndCount has some clients knock in a round, and returns how many of them it committed with, or -1 if it aborted.
func (w *world) knockAndCount(round uint64, clients int) (replies int) {
	time.Sleep(time.Until(w.net.Opens(round).Add(period / 2)))
	w.knockInBulk(round, clients)
	time.Sleep(time.Until(w.net.Deadline(round).Add(period / 3)))
	w.do(func() {
		for _, id := range w.net.All(1, netconf.Worker) {
			replies += w.nodes[id].storedReplies(round)
		}
		replies /= 2
		if committed, _ := w.committed(round); !committed {
			replies = -1
		}
	})
	return replies
}

// Promise: full disks delete nothing early, and recover by themselves. A few rounds fill these, so all that they
// hold is among the latest commits with onions, which no number of empty rounds would make lapse.
func TestFullDisksRefuseUploadsUntilOldRoundsHaveLapsed(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const clients, gateways, room = 80, 3, 100
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{gateways, 3, 3}, shards: [3]int{3, 2, 2}, commitsKept: fewCommits})
		defer w.finish(t, cancel)
		w.position1(netconf.Worker, func(n *node) { n.replyRoom = room })
		first := w.sendOne(ctx, 1, false)

		// Clients fall into shards at random, so it takes two rounds or three until no two disks have room.
		twoHaveRoom := func() bool {
			roomy := 0
			w.position1(netconf.Worker, func(n *node) {
				if n.storedReplies(0) < room {
					roomy++
				}
			})
			return roomy >= 2
		}
		large := uint64(2)
		for ; twoHaveRoom(); large++ {
			if got := w.knockAndCount(large, clients); got != clients {
				t.Fatalf("round %d took %d of %d uploads, although there was room", large, got, clients)
			}
		}
		w.knockAndCount(large, clients) // it may have been assigned before the disks were full
		for round := large + 1; round <= fewCommits; round++ {
			if got := w.knockAndCount(round, 2*gateways); got < 1 || got > gateways {
				t.Fatalf("with full disks, round %d committed with %d uploads, want at most one for each gateway", round, got)
			}
		}
		wantStatus(t, "the oldest reply, while the disks are full", w.claimAnew(1, first.parcel), wire.Replied)

		recovered := large + fewCommits + 4
		for round := uint64(fewCommits + 1); round < recovered; round++ {
			w.knockAndCount(round, gateways)
		}
		if got := w.knockAndCount(recovered, clients); got != clients {
			t.Errorf("after the large rounds had lapsed, a round took %d of %d uploads", got, clients)
		}
	})
}

// One full disk must cost no client its round, and must not fill any further.
func TestAWorkerWithAFullDiskIsLeftOut(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const clients = 20
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		full := w.nodes[netconf.ID{Position: 1, Role: netconf.Worker}]
		w.do(func() { full.replyRoom = 1 })

		w.knockAndCount(1, clients)
		got := w.knockAndCount(3, clients)
		w.do(func() {
			if got != clients || full.storedReplies(3) > 0 {
				t.Errorf("the round took %d of %d uploads, and the full disk has %d of their replies", got, clients, full.storedReplies(3))
			}
		})
	})
}

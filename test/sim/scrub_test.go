package sim

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// Promise: when every worker is ready, another may lose its disk. A table is damaged in its first block while
// the workers are down. When they start, its round is old, and its turn to be scrubbed has just passed.
func TestAWorkerReadsItsOldTablesBeforeItIsReady(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{1, 2, 2}})
		defer w.finish(t, cancel)
		w.knockInBulk(1, 60)
		w.sleepUntil(period + period/3)
		w.commitOnions(ctx, netconf.RecentRounds+1)
		w.each(w.stop)

		name := durable.Name(entry.RepliesFile, 1, 0)
		damaged := serversHolders(w, name, nil)[0]
		var intact []byte
		w.do(func() { intact = damaged.files[name] })
		if len(intact) < 5000 || serversFlip(w, damaged, name, intact[:200]) != 1 {
			t.Fatalf("the table has only one block, or was not found: %d bytes", len(intact))
		}
		w.sleepUntil(35 * period)
		w.each(w.start)

		keptCase{world: w, t: t}.awaitCaughtUp()
		w.do(func() {
			if !bytes.Equal(damaged.files[name], intact) {
				t.Error("every worker is ready, and the table is still damaged")
			}
		})
	})
}

// A worker has found its copy damaged, and cannot fetch another. It must not say that the other may be restarted.
func TestAWorkerWithADamagedCopyIsNotReady(t *testing.T) {
	withKeptFile(t, func(c keptCase) {
		named := c.having()
		between := &cut{blocks: func(from, to netconf.ID) bool {
			return from == named[0].id && to.Position == 1 && to.Role == netconf.Worker && to != from
		}}
		c.change(func() { c.cuts[between] = true })
		serversFlip(c.world, named[0], c.kind, c.wanted)
		time.Sleep(4 * period)

		var k *worker.Worker
		c.do(func() { k = named[0].process.handler.(*worker.Worker) })
		if k.CaughtUp() {
			c.t.Error("the worker is ready")
		}

		c.change(func() { delete(c.cuts, between) })
		c.awaitCaughtUp()
		if having := c.having(); !slices.Contains(having, named[0]) || !slices.Contains(having, named[1]) {
			c.t.Errorf("the workers are ready, and a holder lacks its copy; %d are intact", len(having))
		}
	})
}

// Promise: when every worker is ready, another may lose its disk. This worker's disk takes writes, but no read returns.
func TestAWorkerWhoseReadsHangIsNotReadyAndRefusesLookups(t *testing.T) {
	withKeptFile(t, func(c keptCase) {
		holder := c.having()[0]
		var k *worker.Worker
		c.do(func() { k = holder.process.handler.(*worker.Worker) })
		holder.readsHang.Store(true)
		time.Sleep(3 * period)
		if k.CaughtUp() {
			c.t.Error("the worker is ready")
		}

		// Each lookup that waited for the disk would keep one of the process's threads.
		answered := make(chan []byte, 1)
		lookup := api.Lookup.Call(api.ShardArgs{Round: 1}, make([]byte, intake.IDSize))
		go func() { answered <- rpctest.Call(c.ctx, k, c.net.All(1, netconf.Gateway)[0], lookup.Path, lookup.Body) }()
		time.Sleep(2 * period)
		if len(answered) == 0 {
			c.t.Error("a lookup still waits for the disk")
		}

		holder.readsHang.Store(false)
		c.awaitCaughtUp()
	})
}

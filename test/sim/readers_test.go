package sim

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/boardstore"
)

// Promise: readers cause no call to a worker, and cannot keep a desk from its board.
// The hostile ones ask again and again for the last byte of the last page.
// e2e has a test of this name with real processes, and with other attacks.
func TestHostileReadersCannotStarveADesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const pages, parts, readersEach = 60, 2, 400
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{pages, 2, parts}, gateways: gatewayLimits{connections: 1000}})
		gateways := len(w.net.All(1, netconf.Gateway))
		w.knockInBulk(1, 10)
		w.sleepUntil(period + period/3)

		attack, stopAttack := context.WithCancel(ctx)
		for i := range gateways * readersEach {
			w.running.Go(func() {
				w.fetchForever(attack, i%gateways, "GET "+wire.BoardPath(1)+" HTTP/1.1\r\nHost: gateway\r\nRange: bytes=-1\r\n\r\n")
			})
		}
		time.Sleep(time.Second)

		reading, stop := context.WithTimeout(ctx, period/3)
		defer stop()
		if err := w.read(reading, w.newReader(), 1); err != nil {
			t.Errorf("a desk did not get its board: %v", err)
		}
		stopAttack()

		w.do(func() {
			if w.boardCalls != gateways*parts {
				t.Errorf("the gateways called workers %d times; want %d, once for each page that has a part", w.boardCalls, gateways*parts)
			}
		})
		w.finish(t, cancel)
	})
}

func (w *world) fetchForever(ctx context.Context, gateway int, request string) {
	for sleep.For(ctx, 100*time.Millisecond) {
		conn, err := w.dial(ctx, gateway)
		if err != nil {
			continue
		}

		release := context.AfterFunc(ctx, func() { conn.Close() })
		for responses := bufio.NewReader(conn); err == nil; {
			io.WriteString(conn, request)
			var response *http.Response
			if response, err = http.ReadResponse(responses, nil); err == nil {
				_, err = io.Copy(io.Discard, response.Body)
			}
		}
		release()
		conn.Close()
	}
}

// Promise: a gateway with an empty or old disk never calls a board expired or absent,
// even while it cannot reach the workers. It then fetches what it lacks.
func TestAGatewayCatchesUpOnBoards(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const pages, rounds = 3, 4
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{pages, 2, 2}})
		g := w.nodes[netconf.ID{Position: 1, Role: netconf.Gateway}]
		onlyThere := func(ctx context.Context, _ int) (net.Conn, error) { return w.dial(ctx, g.id.Index) }

		var old map[string][]byte
		w.knockInBulk(1, 10)
		w.sleepUntil(period + period/3)
		w.do(func() { old = maps.Clone(g.files) })
		w.knockInBulk(2, 10)
		w.sleepUntil(rounds*period + period/6)

		for _, files := range []map[string][]byte{old, {}} {
			w.change(func() {
				w.stop(g)
				g.files = files
				w.cuts[&cut{func(from, to netconf.ID) bool { return from == g.id && to.Role == netconf.Worker }}] = true
				w.start(g)
			})
			cutOff, stop := context.WithTimeout(ctx, period/4)
			if err := w.read(cutOff, w.readerThrough(onlyThere), 2); err == nil || errors.Is(err, fetch.ErrExpired) {
				t.Errorf("a gateway that cannot have the board answered: %v", err)
			}
			stop()

			w.change(func() { clear(w.cuts) })
			for round := uint64(1); round <= rounds; round++ {
				if err := w.read(ctx, w.readerThrough(onlyThere), round); err != nil {
					t.Errorf("round %d: %v", round, err)
				}
			}
		}

		w.sleepUntil((rounds+2)*period + period/3)
		w.change(func() {
			w.stop(g)
			w.boardCalls = 0
			w.start(g)
		})
		time.Sleep(period / 3)
		w.do(func() {
			if w.boardCalls > 0 {
				t.Errorf("a gateway that had every board made %d calls after a restart", w.boardCalls)
			}
		})
		w.finish(t, cancel)
	})
}

// Promise: when the boards no longer fit on one gateway, the gateways divide them, and
// a desk still finds the one that it wants.
func TestGatewaysShareBoardsThatOutgrowOne(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	// A board here takes a little over 8 KiB, so a gateway has room for 11.
	const rounds, room = 20, 100 << 10
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{8, 3, 3}, shards: [3]int{2, 2, 2}, gateways: gatewayLimits{boardRoom: room}})
		w.sleepUntil(rounds*period + period/3)

		w.do(func() {
			if copies := w.filesOf(netconf.Gateway, boardstore.PageFile+"-1-"); len(copies) != 2 {
				t.Errorf("the oldest board has %d copies on gateways; want 2", len(copies))
			}
		})
		reader := w.newReader()
		for round := uint64(1); round <= rounds; round++ {
			if err := w.read(ctx, reader, round); err != nil {
				t.Errorf("round %d: %v", round, err)
			}
		}
		w.finish(t, cancel)
	})
}

// Promise: a reader gets the board that was committed, even if a worker's disk has lost or changed a page.
// The damage does not spread to a worker that is repairing its disk.
func TestADamagedPageIsNotCopied(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 4}})
		w.knockInBulk(1, 40)
		w.sleepUntil(period + period/6)

		page := durable.Name(boardstore.PageFile, 1, 0)
		var damaged, intact *node
		var file []byte
		w.do(func() {
			ended, _ := record.Outcome.Decode(w.value(1, 1, string(record.Outcome)))
			ids := record.Workers(ended.ReplyReplicas[0][:]...)
			damaged, intact = w.nodes[ids[0]], w.nodes[ids[1]]
			file = slices.Clone(damaged.files[page])
			file[len(file)-1] ^= 1
		})
		for _, bad := range [][]byte{nil, file} { // lost, and then changed
			w.do(func() { damaged.files[page] = bad })
			for range 8 { // each gateway chooses at random which worker to ask first
				w.wipeGateways()
				if err := w.read(ctx, w.newReader(), 1); err != nil {
					t.Errorf("with one bad copy, of %d bytes: %v", len(bad), err)
				}
			}
		}

		w.change(func() {
			w.stop(intact)
			damaged.files[page] = file // it has been repaired meanwhile
			clear(intact.files)
			w.start(intact)
			w.loseThirdCopy([2]*node{damaged, intact})
		})
		w.wipeGateways()
		if boxes, err := w.newReader().Read(ctx, 1); boxes != nil || err != fetch.ErrExpired {
			t.Errorf("a board whose only copy is damaged must count as lost, but gave %d bytes and %v", len(boxes), err)
		}
		w.do(func() {
			if intact.files[page] != nil {
				t.Error("a worker copied the damaged page")
			}
		})
		w.finish(t, cancel)
	})
}

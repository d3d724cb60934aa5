package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
)

// withClients runs a scenario on a network of the given size while every client plays.
func withClients(t *testing.T, machines int, scenario func(t *testing.T, w *world)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		size := [onion.Positions]int{machines, 3, 3}
		w := newWorld(ctx, schedule{seed: 1, machines: size, shards: size})
		for client := range mailboxes {
			w.running.Go(func() { w.play(client, rand.New(rand.NewPCG(1, uint64(client)))) })
		}
		scenario(t, w)
		cancel()
		w.running.Wait()
		time.Sleep(3 * period)
	})
}

// The network drops every answer from a worker to a gateway, with or without those to pings.
// Clients then try other gateways. If pings are answered, gateways also resend
// their batches, which they do not to a backup that seems to be dead. An onion must still be in one
// shard only, or the time that its bucket takes would show where it went.
func TestLostAcknowledgementsPutNoOnionInTwoShards(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	t.Run("pings are answered", func(t *testing.T) { testLostAcknowledgements(t, true) })
	t.Run("nothing is answered", func(t *testing.T) { testLostAcknowledgements(t, false) })
}

func testLostAcknowledgements(t *testing.T, pingsPass bool) {
	const machines, round = 6, 2
	withClients(t, machines, func(t *testing.T, w *world) {
		w.sleepUntil(round*period - period*2/3)
		w.change(func() {
			w.pingsPass = pingsPass
			w.cuts[&cut{func(from, to netconf.ID) bool { return from.Role == netconf.Worker && to.Role == netconf.Gateway }}] = true
		})
		w.sleepUntil(round*period + time.Second)

		logs := map[string][]int{} // by onion
		w.each(func(n *node) {
			for log := range machines * netconf.LogsPerShard {
				for o := range slices.Chunk(n.files[fmt.Sprintf("%s-%d-%d", entry.IntakeFile, round, log)], intake.StoredSize) {
					o = o[:onion.Size]
					if !slices.Contains(logs[string(o)], log) {
						logs[string(o)] = append(logs[string(o)], log)
					}
				}
			}
		})
		resent := 0
		for _, in := range logs {
			if len(in) > 1 {
				resent++
			}
			if slices.ContainsFunc(in, func(log int) bool { return log%machines != in[0]%machines }) {
				t.Errorf("an onion is in the logs %v, which belong to several shards", in)
			}
		}
		if len(logs) == 0 || (pingsPass && resent == 0) {
			t.Error("no onion was logged or none was resent, so the scenario shows nothing")
		}
	})
}

// Although an onion has only one shard, the smallest position accepts every upload
// after any one of its workers has died.
func TestEveryShardOutlivesAnyOneWorker(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const machines, round = 3, 2
	for dead := range machines {
		withClients(t, machines, func(t *testing.T, w *world) {
			w.sleepUntil(round*period - period*2/3)
			w.change(func() { w.stop(w.nodes[netconf.ID{Position: 1, Role: netconf.Worker, Index: dead}]) })
			w.sleepUntil(round*period + period/3)

			w.do(func() {
				for at, u := range w.uploads {
					early := at[0] == round && u.sent.Before(w.net.Deadline(round).Add(-time.Second))
					if early && (u.outcome == nil || u.outcome.Status != wire.Replied) {
						t.Errorf("with worker %d dead, client %d got %v", dead, at[1], u.outcome)
					}
				}
			})
		})
	}
}

// All of position 2 is restored from a snapshot that is older than a round whose
// keys the clients already have. It plans that round again, under a new key.
func TestPositionsThatDisagreeOnKeysAbortLoudly(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	const round = 3
	withClients(t, 3, func(t *testing.T, w *world) {
		w.sleepUntil(round*period - period*3/4)
		w.change(func() {
			for k := range w.ledgers[1].values {
				if k.round >= round {
					delete(w.ledgers[1].values, k)
				}
			}
			for _, n := range w.nodes {
				if n.id.Position == 2 {
					w.stop(n)
					n.files = map[string][]byte{}
					w.start(n)
				}
			}
		})
		w.sleepUntil((round + 1) * period)

		w.do(func() {
			if committed, ended := w.committed(round); committed || !ended {
				t.Errorf("the round did not abort (committed: %v)", committed)
			}
			for position := 1; position <= onion.Positions; position++ {
				complained := slices.ContainsFunc(w.trace, func(line string) bool {
					return strings.Contains(line, "level=ERROR") && strings.Contains(line, "different keys") && strings.Contains(line, fmt.Sprint(".p", position))
				})
				if !complained {
					t.Errorf("no node of position %d logged the disagreement", position)
				}
			}
		})
	})
}

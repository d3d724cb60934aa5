package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Two of a position's three machines cannot reach each other. A majority of the replicas hears each, and vouches for it.
// The capacity is what three machines are sized for, so a backup is costly.
func TestACutBetweenTwoMachinesCostsNoRound(t *testing.T) {
	effort.SkipUnlessFull(t)
	for position := 1; position <= onion.Positions; position++ {
		t.Run(fmt.Sprint("position ", position), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				s := schedule{seed: 1, capacity: 750_000, zones: "abc", machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 3}}
				w := newWorld(ctx, s)
				defer w.finish(t, cancel)

				const round = 2
				client := w.sendOne(ctx, round, true)
				w.sleepUntil(round*period - 200*time.Millisecond)
				a, b := s.machine(position, 0), s.machine(position, 1)
				w.change(func() {
					w.cuts[&cut{func(from, to netconf.ID) bool {
						return (slices.Contains(a, from) && slices.Contains(b, to)) || (slices.Contains(b, from) && slices.Contains(a, to))
					}}] = true
				})

				wantStatus(t, "the onion", <-client.outcome, wire.Replied)
				if took := time.Since(w.net.Deadline(round)); took > 8*time.Second {
					t.Errorf("the round took %v", took)
				}
			})
		})
	}
}

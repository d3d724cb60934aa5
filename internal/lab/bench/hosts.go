package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/machines"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

// playHosts applies a [machine] table's gentle start, and withholds cores, until ctx ends. The workload's
// seed fixes which machines are slow, and when.
func (b *Bench) playHosts(ctx context.Context, spec load.Spec) error {
	limits := b.workload.Machine
	if limits == nil || (!limits.Withholds() && len(limits.GentleStart) == 0) {
		return nil
	}
	n := b.Cluster.Net
	all := b.Cluster.Hosts()
	speeds := slices.Repeat([]float64{1}, len(all))
	r := rand.New(rand.NewPCG(b.workload.Seed, 0))

	for k := 0; ctx.Err() == nil; k++ {
		if err := widenTunnels(all, limits.GentleStart, k); err != nil {
			return fmt.Errorf("make a gentle start: %w", err)
		}

		begins := n.Deadline(spec.First + uint64(k)).Add(-workload.WithholdingLead(n.Period))
		for at := time.Duration(0); at < n.Period && sleep.For(ctx, time.Until(begins.Add(at))); at += workload.WithholdingStep {
			for i, m := range all {
				speed := limits.Withheld.Next(r, k+1-b.workload.Warmup, speeds[i])
				if speed == speeds[i] {
					continue
				}
				speeds[i] = speed
				if err := m.SetSpeed(speed); err != nil {
					return fmt.Errorf("withhold cores: %w", err)
				}
			}
		}
		sleep.For(ctx, time.Until(begins.Add(n.Period)))
	}
	return nil
}

// widenTunnels sets the tunnels for a run's round k, counted from 0 with the warm-up.
func widenTunnels(all []*machines.Machine, gentleStart []float64, k int) error {
	if len(gentleStart) == 0 || k > len(gentleStart) {
		return nil
	}
	times := 1.0
	if k < len(gentleStart) {
		times = gentleStart[k]
	}

	for _, m := range all {
		if err := m.WidenTunnel(times); err != nil {
			return err
		}
	}
	return nil
}

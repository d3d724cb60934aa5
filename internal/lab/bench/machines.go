package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/machines"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// MachineFigures is what a round of a workload with [machine] adds to its Row.
type MachineFigures struct {
	// HostIdle is how many of the host's cores were idle, on average, while the round was mixed.
	HostIdle *float64     `json:"host_idle_cores,omitempty"`
	Machines []MachineUse `json:"machines,omitempty"`
}

// MachineUse is what one machine used in a period.
type MachineUse struct {
	Position int     `json:"position"`
	Index    int     `json:"index"`
	CPU      Seconds `json:"cpu_s"` // without its replica, which has no limit
	machines.Traffic
}

// minHostIdle is the idle cores below which the host, and not the machines' limits, may have set a round's speed.
const minHostIdle = 0.5

// followMachines returns the figures of the measured rounds, as far as it got. Their periods are those of measure.
func (b *Bench) followMachines(ctx context.Context, spec load.Spec) (rounds []MachineFigures, err error) {
	if b.workload.Machine == nil {
		return nil, nil
	}
	n := b.Cluster.Net
	await := func(t time.Time) bool { return sleep.For(ctx, time.Until(t)) }

	await(n.Prepare(spec.Measured()))
	before, err := b.machineUse()
	for round := spec.Measured(); err == nil && round <= spec.Last() && await(n.Start(round)); round++ {
		began, idleBefore := time.Now(), idleSeconds()
		await(n.Deadline(round).Add(n.Period * 3 / 10))
		idle := math.Round(10*(idleSeconds()-idleBefore)/time.Since(began).Seconds()) / 10

		await(n.Prepare(round + 1))
		var after []MachineUse
		after, err = b.machineUse()
		used := slices.Clone(after)
		for k := range used {
			used[k].CPU -= before[k].CPU
			used[k].Traffic = used[k].Since(before[k].Traffic)
		}
		rounds = append(rounds, MachineFigures{HostIdle: &idle, Machines: used})
		before = after
	}
	return rounds, err
}

// machineUse is what each machine has used since it was made.
func (b *Bench) machineUse() (all []MachineUse, err error) {
	for position := 1; position <= onion.Positions; position++ {
		for index := range b.workload.Topology().MachinesIn(position) {
			nodes := b.Cluster.Machine(position, index)
			if len(nodes) == 0 {
				continue
			}
			use := MachineUse{Position: position, Index: index, CPU: limitedCPU(nodes)}
			if use.Traffic, err = nodes[0].Host().Traffic(); err != nil {
				return nil, err
			}
			all = append(all, use)
		}
	}
	return all, nil
}

func limitedCPU(nodes []*cluster.Node) (sum Seconds) {
	for _, n := range nodes {
		if n.ID.Role != netconf.Replica {
			sum += Seconds(n.Usage().CPU.Seconds())
		}
	}
	return sum
}

// idleSeconds is for how long the cores that this process may use have been idle, together.
func idleSeconds() (sum float64) {
	var stat procfs.Stat
	if host, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = host.Stat() // without it the host counts as busy
	}
	for _, core := range proc.Cores() {
		sum += stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait
	}
	return sum
}

// machineLines shows the most that any machine of each position used in a round, and warns of a busy host.
func machineLines(rows []Row) string {
	var most [onion.Positions]MachineUse
	var idle []float64
	for _, row := range rows {
		for _, use := range row.Machines {
			m := &most[use.Position-1]
			m.CPU = max(m.CPU, use.CPU)
			m.BytesIn = max(m.BytesIn, use.BytesIn)
			m.BytesOut = max(m.BytesOut, use.BytesOut)
			m.Dropped = max(m.Dropped, use.Dropped)
		}
		if row.HostIdle != nil {
			idle = append(idle, *row.HostIdle)
		}
	}
	if len(idle) == 0 {
		return ""
	}

	var s strings.Builder
	s.WriteString("machines    the most that one used in a round:\n")
	for i, m := range most {
		fmt.Fprintf(&s, "            p%d: %.2f CPU-seconds, %.1f MB in, %.1f MB out, %d packets dropped\n",
			i+1, m.CPU, float64(m.BytesIn)/1e6, float64(m.BytesOut)/1e6, m.Dropped)
	}
	fmt.Fprintf(&s, "host        idle cores while each round was mixed: %.1f", idle)
	if slices.Min(idle) < minHostIdle {
		s.WriteString("; too few to trust the times, so use more cores or a smaller model")
	}
	return s.String() + "\n"
}

package bench

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/oracle"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Every run checks the noise from the ledgers, which needs no taps on the links. A position
// logs the length of each input shard, and those shards are the previous position's output.
// Anyone on the link sees the same lengths, so reading them needs nothing new from the
// servers, and costs one small call a round.

// An Output is how many onions left a position in a round, as the next position logged.
type Output struct {
	Round    uint64
	Position int
	Onions   int
}

// FollowOutputs reads each round's input record with the keys of a worker of position 2 or
// 3, and passes its size to note, from several goroutines.
func FollowOutputs(ctx context.Context, worker *config.Node, first, last uint64, note func(Output)) {
	followRecords(ctx, worker, record.Input, first, last, func(round uint64, input mix.Input) {
		output := Output{Round: round, Position: worker.ID.Position - 1}
		for i := range input.Shards {
			output.Onions += input.Source(i).Len
		}
		note(output)
	})
}

// followRecords waits for one kind of record in each round, in a worker's own position. It
// returns when ctx ends, or soon after the last round.
func followRecords[T any](ctx context.Context, worker *config.Node, kind record.Kind[T], first, last uint64, note func(round uint64, value T)) {
	n := worker.Net
	replicas := replicaclient.New(n, worker.ID.Position, rpc.Connect(worker))
	read := func(round uint64) {
		// A round that aborts early may never have the record.
		ctx, cancel := context.WithDeadline(ctx, n.Cutoff(round+1))
		defer cancel()
		if value, err := replicaclient.Get(ctx, replicas, kind, round); err == nil {
			note(round, value)
		}
	}

	var reads sync.WaitGroup
	defer reads.Wait()
	for round := first; round <= last; round++ {
		if !sleep.For(ctx, time.Until(n.Start(round))) {
			return
		}
		reads.Go(func() { read(round) })
	}
}

// ledgerReadings is what the three ledgers of a local cluster showed.
type ledgerReadings struct {
	outputs []Output
	commits []Commit
}

// followLedgers is FollowCommits and FollowOutputs for a local cluster.
func followLedgers(ctx context.Context, c *cluster.Cluster, spec load.Spec, committed func(round uint64)) (read ledgerReadings, err error) {
	var workers []*config.Node
	for position := 1; position <= onion.Positions; position++ {
		id := c.Net.All(position, netconf.Worker)[0]
		cert, err := c.Identity(id)
		if err != nil {
			return read, err
		}
		workers = append(workers, &config.Node{ID: id, Net: c.Net, TLS: cert})
	}

	var mu sync.Mutex
	noteCommit := func(commit Commit) {
		committed(commit.Round)
		mu.Lock()
		defer mu.Unlock()
		read.commits = append(read.commits, commit)
	}
	noteOutput := func(output Output) {
		mu.Lock()
		defer mu.Unlock()
		read.outputs = append(read.outputs, output)
	}

	var followers sync.WaitGroup
	followers.Go(func() { FollowCommits(ctx, workers[0], spec.First, spec.Last(), noteCommit) })
	for _, worker := range workers[1:] {
		followers.Go(func() { FollowOutputs(ctx, worker, spec.First, spec.Last(), noteOutput) })
	}
	followers.Wait()
	return read, nil
}

// A NoiseCheck says how much of a run was checked for its noise.
type NoiseCheck struct {
	Outputs int      // that were counted
	NotRun  []string // what could not be
}

// CheckNoise adds a violation to the report for each output that is short of noise. An output may be
// listed more than once.
func CheckNoise(n *netconf.Network, report *check.Report, outputs []Output) NoiseCheck {
	type key struct {
		round    uint64
		position int
	}
	onions := map[key]int{}
	for _, o := range outputs {
		onions[key{o.Round, o.Position}] = o.Onions
	}

	var result NoiseCheck
	for position := 1; position < onion.Positions; position++ {
		unseen := 0
		for _, r := range report.Rounds {
			count, seen := onions[key{r.Round, position}]
			if !seen {
				if r.Verdict == check.Committed {
					unseen++
				}
				continue
			}

			result.Outputs++
			edition := n.At(r.Round)
			in := oracle.Input{Least: r.Honest.Accepted, Most: math.MaxInt} // hostile uploads are not all recorded
			if oracle.Noise(edition.Distribution, edition.Noise, position, in, count) != nil {
				report.AddBetween(tap.ShortOfNoise, r.Round, fmt.Sprintf("output of position %d", position))
			}
		}
		if unseen > 0 {
			why := fmt.Sprintf("the noise of position %d in %d committed rounds: the size of its output could not be read", position, unseen)
			result.NotRun = append(result.NotRun, why)
		}
	}
	return result
}

// AddNoise records how much of the run was checked for its noise.
func (r *Result) AddNoise(c NoiseCheck) {
	if c.Outputs == 0 && len(c.NotRun) == 0 {
		c.NotRun = []string{"the noise: no position's whole output was seen"}
	}
	r.NoiseChecked = c.Outputs
	r.NotRun = append(r.NotRun, c.NotRun...)
}

package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

type devCommand struct {
	Period  time.Duration `default:"3s" help:"Time between deadlines."`
	Clients int           `default:"100" help:"Simulated clients in the crowd."`
	Noise   int           `default:"200" help:"Mean noise onions a position."`
}

func (*devCommand) Help() string {
	return `Every node is a process of its own, with its own keys, ports and folder. The
network is new each time, and is deleted when it stops.

Example:

  deaddrop dev --period 5s`
}

func (c *devCommand) Run(ctx context.Context) error {
	if c.Clients < 1 || c.Clients > cluster.MaxConnections {
		return fmt.Errorf("--clients must be between 1 and %d; for more, use bench", cluster.MaxConnections)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "deaddrop-dev-")
	if err != nil {
		return err
	}
	nodes, err := cluster.New(cluster.Config{Binary: binary, Dir: dir, Period: c.Period, Noise: c.Noise, Clients: c.Clients})
	if err != nil {
		os.RemoveAll(dir)
		return err
	}
	err = c.show(ctx, nodes)
	nodes.Stop()
	if ctx.Err() == nil {
		return fmt.Errorf("%w\nevery node's log is in %s", err, dir)
	}
	fmt.Println("\nStopped every node.")
	return os.RemoveAll(dir)
}

// show runs the network until ctx ends or something fails.
func (c *devCommand) show(ctx context.Context, nodes *cluster.Cluster) error {
	dir := filepath.Dir(nodes.NetworkFile)
	fmt.Printf("Starting three positions, %d processes in all, in %s\n", len(nodes.Nodes()), dir)
	if err := nodes.Start(ctx); err != nil {
		return err
	}
	program := os.Args[0]
	if strings.Contains(program, "go-build") {
		program = "go run ./cmd/deaddrop"
	}
	fmt.Printf(`
This network is for trying things out. Its noise of %d onions a position is far
too small to hide anyone, and one machine holds all three positions' keys.

To chat, run these in two other terminals. The first prints an invitation; paste it into the second.

  %[2]s talk --network %[3]s --state %[4]s
  %[2]s talk --network %[3]s --state %[5]s -

A round closes every %[6]v, with a crowd of %[7]d simulated clients. Ctrl-C stops it all.

`, c.Noise, program, nodes.NetworkFile, filepath.Join(dir, "alice"), filepath.Join(dir, "bob"), c.Period, c.Clients)

	w := workload.Default()
	w.Clients, w.Rounds = c.Clients, math.MaxInt32-w.Warmup
	spec := load.Spec{Workload: w, Network: nodes.NetworkFile, To: c.Clients, First: nodes.Net.RoundAt(time.Now().Add(c.Period / 2))}
	ended := make(chan error, 1)
	go func() { ended <- load.Run(ctx, spec, func(p load.Progress) { fmt.Println(p) }) }()
	select {
	case err := <-ended:
		return err
	case err := <-nodes.Failed():
		return err
	}
}

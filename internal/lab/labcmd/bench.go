//go:build unix

package labcmd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/machines"
	"github.com/harborline/deaddrop/internal/lab/readers"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

type benchCommand struct {
	File     string         `arg:"" optional:"" placeholder:"FILE.toml" help:"A workload file; see workloads/README.md. Flags override it."`
	Clients  *int           `placeholder:"N" help:"Simulated clients (5000)."`
	Rounds   *int           `placeholder:"R" help:"Rounds to measure, after the warm-up (4)."`
	Period   *time.Duration `placeholder:"D" help:"Time between deadlines (6s)."`
	Noise    *int           `placeholder:"M" help:"Mean noise onions a position (3000)."`
	Knocks   *float64       `placeholder:"S" help:"Share of clients that knock in each round (0.001, or what the file says)."`
	TLSShare *float64       `name:"tls-share" placeholder:"S" help:"Share of clients that use TLS; the others use datagrams (0.1)."`
	Tables   *int           `placeholder:"N" help:"Table servers a position, from which the clients read waiting answers (3)."`
	// Direct saves the gateways' and the clients' share of one machine. It is off by default, because it
	// leaves out the gateways, and so does not measure the whole system. Turn it on to study the workers
	// alone. Two million clients then needed 10.8 to 13.0 GB; the saving was not measured by itself. See
	// journal/earlier-runs.md and journal/datagram-load.md.
	Direct *bool `help:"Have the load generator play the gateways, so that millions of onions fit on one machine."`
	JSON   bool  `help:"End standard output with one JSON object."`
	// Keep leaves the evidence of a good run. It is off by default, because the folder can be large. Turn
	// it on to study such a run. Its gain was not measured, and it has no journal entry;
	// journal/checker.md says how the records are judged.
	Keep bool `help:"Keep the folder of logs and records even if all went well."`
}

func (*benchCommand) Help() string {
	return `Exits with status 1 if a promise was broken. A check that could not be made is listed under
"not run" (not_run in JSON). docs/bench.md says what a run can and cannot see.

Example:

  deaddrop-lab bench --clients 5000 --rounds 4 --period 6s --noise 3000 --json`
}

func (c *benchCommand) Run(ctx context.Context) (err error) {
	w := workload.Default()
	w.Knock.Share = workload.UsualKnocks
	if c.File != "" {
		if w, err = workload.Load(c.File); err != nil {
			return err
		}
	}
	cli.Override(&w.Clients, c.Clients)
	cli.Override(&w.Rounds, c.Rounds)
	cli.Override(&w.Period, c.Period)
	cli.Override(&w.Noise, c.Noise)
	cli.Override(&w.Knock.Share, c.Knocks)
	cli.Override(&w.TLSShare, c.TLSShare)
	cli.Override(&w.Direct, c.Direct)
	w.Table.Servers = cmp.Or(c.Tables, w.Table.Servers)
	if w.Machine != nil {
		if err := w.WithTable().Validate(); err != nil {
			return err
		}
		if err := machines.Isolate(); err != nil {
			return err
		}
	}

	binary, err := os.Executable()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "deaddrop-bench-")
	if err != nil {
		return err
	}
	b, err := bench.New(w.WithTable(), binary, dir)
	if err != nil {
		os.RemoveAll(dir)
		return err
	}
	result, err := b.Run(ctx, os.Stderr)
	if c.Keep || (ctx.Err() == nil && (err != nil || result.Violations > 0)) {
		fmt.Fprintln(os.Stderr, "logs and records are in", dir)
	} else {
		os.RemoveAll(dir)
	}
	switch {
	case ctx.Err() != nil:
		return errors.New("interrupted")
	case err != nil:
		return err
	case c.JSON:
		fmt.Fprintln(os.Stderr, result)
		err = json.NewEncoder(os.Stdout).Encode(result)
	default:
		fmt.Println(result)
	}
	if result.Violations > 0 {
		return fmt.Errorf("promises were broken %d times", result.Violations)
	}
	return err
}

// loadCommand is one of the load processes that bench starts.
type loadCommand struct {
	Spec string `arg:"" help:"The JSON file that says which clients to play."`
}

func (*loadCommand) Help() string { return "Example:\n\n  deaddrop-lab load load0.json" }

func (c *loadCommand) Run(ctx context.Context) error { return load.RunFile(ctx, c.Spec, os.Stdout) }

// readCommand is one of the processes that bench starts for the visitors' reads of the table.
type readCommand struct {
	Spec string `arg:"" help:"The JSON file that says whose reads to make."`
}

func (*readCommand) Help() string { return "Example:\n\n  deaddrop-lab read read0.json" }

func (c *readCommand) Run(ctx context.Context) error {
	return readers.VisitFile(ctx, c.Spec, os.Stdout)
}

//go:build unix

package labcmd

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/lab/fleet"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

type fleetCommand struct {
	Plan  fleetPlanCommand  `cmd:"" help:"Write a folder for each host."`
	Run   fleetRunCommand   `cmd:"" help:"Start, or restart, this host's nodes or load."`
	Judge fleetJudgeCommand `cmd:"" help:"Check every promise in the hosts' gathered output."`
}

func (fleetCommand) Help() string {
	return "See docs/bench.md.\n\nExample:\n\n\tdeaddrop-lab fleet plan hosts.toml workloads/calm.toml plan"
}

type fleetPlanCommand struct {
	Hosts    string        `arg:"" help:"The list of hosts."`
	Workload string        `arg:"" help:"A workload file."`
	Dir      string        `arg:"" help:"The folder to make."`
	Within   time.Duration `default:"2m" help:"The time that you need to copy the folders and start every host."`
}

func (fleetPlanCommand) Help() string {
	return "Example:\n\n\tdeaddrop-lab fleet plan hosts.toml workloads/calm.toml plan --within 5m"
}

func (c fleetPlanCommand) Run() error {
	hosts, err := fleet.LoadHosts(c.Hosts)
	if err != nil {
		return err
	}
	w, err := workload.Load(c.Workload)
	if err != nil {
		return err
	}
	t, err := fleet.Plan(hosts, w.WithTable(), c.Dir, c.Within)
	if err != nil {
		return err
	}
	const form = "2006-01-02T15:04:05.000Z07:00"
	fmt.Printf("start every host by %s\nrounds %d to %d are measured; the first closes at %s\nthe load ends at about %s\n",
		t.StartBy.Format(form), t.First, t.Last, t.FirstDeadline.Format(form), t.Ends.Format(form))
	return nil
}

type fleetRunCommand struct {
	Dir  string `arg:"" help:"This host's folder of the plan."`
	Data string `required:"" placeholder:"DIR" help:"The folder for the nodes' state."`
	Out  string `required:"" placeholder:"DIR" help:"The folder for logs and records."`
}

func (fleetRunCommand) Help() string {
	return "A load host ends by itself; a server runs until it is stopped. After a crash, give the same command.\n\n" +
		"Example:\n\n\tdeaddrop-lab fleet run plan/a1.example --data /var/lib/deaddrop --out out"
}

func (c fleetRunCommand) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return fleet.Run(ctx, fleet.Paths{Binary: binary, Plan: c.Dir, Data: c.Data, Out: c.Out})
}

type fleetJudgeCommand struct {
	Dir      string `arg:"" help:"The plan, or any host's folder of it."`
	Gathered string `arg:"" help:"A folder that holds each host's output, at any depth."`
	JSON     bool   `help:"End standard output with one JSON object."`
}

func (fleetJudgeCommand) Help() string {
	return "Exits with status 1 if a promise was broken, or a node died unasked.\n\n" +
		"Example:\n\n\tdeaddrop-lab fleet judge plan gathered --json"
}

func (c fleetJudgeCommand) Run() error {
	result, err := fleet.Judge(c.Dir, c.Gathered)
	if err != nil {
		return err
	}
	if c.JSON {
		fmt.Fprintln(os.Stderr, result)
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		fmt.Println(result)
	}
	switch {
	case result.Violations > 0:
		return fmt.Errorf("promises were broken %d times", result.Violations)
	case len(result.Deaths) > 0:
		return fmt.Errorf("nodes died:\n%s", strings.Join(result.Deaths, "\n"))
	}
	return err
}

package servercmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/harborline/deaddrop/internal/ops/doctor"
)

// DoctorCommand checks a node's configuration and machine.
type DoctorCommand struct {
	File string `arg:"" help:"The node's TOML file, or the operator's."`
	JSON bool   `help:"Print one JSON object in place of the list."`
}

func (DoctorCommand) Help() string {
	return "It checks keys, clock, disk, file limit, processor, swap, core dumps, kernel settings and the reach of peers, " +
		"and says what to do about each. Run it as the node's user and under its limits; the node may be running. " +
		"It exits with 1 if a check fails, but not for a warning.\n\n" +
		"Example:\n\n\tdeaddrop-server doctor /etc/deaddrop/worker0/node.toml"
}

func (c DoctorCommand) Run(ctx context.Context) error {
	report := doctor.Examine(ctx, c.File)
	if c.JSON {
		if err := json.NewEncoder(os.Stdout).Encode(map[string]any{"ok": !report.Failed(), "findings": report}); err != nil {
			return err
		}
	} else {
		for _, f := range report {
			fmt.Printf("%-5s %-12s %s\n", f.Level, f.Check, f.Found)
			if f.Advice != "" {
				fmt.Printf("%18s -> %s\n", "", f.Advice)
			}
		}
	}
	if report.Failed() {
		return errors.New("a check failed")
	}
	return nil
}

//go:build unix

// Package labcmd implements the commands of the deaddrop-lab program. They start
// and signal server processes, so they run on Unix systems only.
package labcmd

import (
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/ops/servercmd"
)

// commands has a field for each subcommand.
type commands struct {
	Dev     devCommand         `cmd:"" help:"Run a whole network, a source and a desk on this machine, to try things out."`
	List    listCommand        `cmd:"" help:"List another desk on the network that dev runs."`
	Bench   benchCommand       `cmd:"" help:"Load a local network, and check every promise."`
	Fleet   fleetCommand       `cmd:"" help:"Do what bench does on many hosts."`
	Version cli.VersionCommand `cmd:"" help:"Print the version."`

	// The program starts copies of itself as load generators and as servers, so
	// that no other program has to be built first.
	Load     loadCommand               `cmd:"" hidden:""`
	Read     readCommand               `cmd:"" hidden:""`
	Operator servercmd.OperatorCommand `cmd:"" hidden:""`
	Node     servercmd.NodeCommand     `cmd:"" hidden:""`
	Ledger   servercmd.LedgerCommand   `cmd:"" hidden:""`
	Doctor   servercmd.DoctorCommand   `cmd:"" hidden:""`
	Status   servercmd.StatusCommand   `cmd:"" hidden:""`
}

// Main runs the command that the process's arguments name.
func Main() {
	cli.Run("deaddrop-lab", "Whole deaddrop networks, for trying and measuring.", new(commands))
}

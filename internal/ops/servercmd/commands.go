// Package servercmd implements the commands of the deaddrop-server program. The
// command types are exported because deaddrop-lab embeds them.
package servercmd

import "github.com/harborline/deaddrop/internal/host/cli"

// commands has a field for each subcommand.
type commands struct {
	Operator OperatorCommand    `cmd:"" help:"Set up and change one organisation's position."`
	Node     NodeCommand        `cmd:"" help:"Run one replica, worker or gateway."`
	Ledger   LedgerCommand      `cmd:"" help:"Start a position's ledger."`
	Doctor   DoctorCommand      `cmd:"" help:"Check that a node can work on this machine."`
	Status   StatusCommand      `cmd:"" help:"Show how your position is doing, live."`
	Site     SiteCommand        `cmd:"" help:"Write the static site for a newsroom's readers."`
	Version  cli.VersionCommand `cmd:"" help:"Print the version."`
}

// Main runs the command that the process's arguments name.
func Main() {
	cli.Run("deaddrop-server", "The servers of a deaddrop network, and their operators' tools."+cli.WhereTheManualIs("deaddrop-server"), new(commands))
}

// Deaddrop is a messenger in which nobody learns who talks to whom: its servers,
// its client, and the tools to try and to measure them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands has a field for each subcommand, and each has a file of its own.
type commands struct {
	Node    nodeCommand    `cmd:"" help:"Run one replica, worker or gateway."`
	Ledger  ledgerCommand  `cmd:"" help:"Start a position's ledger."`
	Dev     devCommand     `cmd:"" help:"Run a whole network on this machine, to try things out."`
	Bench   benchCommand   `cmd:"" help:"Load a local network, and check every promise."`
	Fleet   fleetCommand   `cmd:"" help:"Do what bench does on many hosts."`
	Load    loadCommand    `cmd:"" hidden:"" help:"Play some of a bench's clients."`
	Talk    talkCommand    `cmd:"" help:"Trade lines of text with one other person."`
	Privacy privacyCommand `cmd:"" help:"Work out how long the noise hides a conversation."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second Ctrl-C ends the process at once
	command := kong.Parse(new(commands),
		kong.Name("deaddrop"),
		kong.Description("A messenger in which nobody learns who talks to whom."),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "deaddrop:", err)
		os.Exit(1)
	}
}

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

// commands has a field for each subcommand.
type commands struct {
	Chat    chatCommand    `cmd:"" group:"Messenger" help:"Run the messenger, with a page for your browser."`
	Init    initCommand    `cmd:"" group:"Messenger" help:"Make a store for contacts and messages."`
	Invite  inviteCommand  `cmd:"" group:"Messenger" help:"Make a one-time invitation, as text and a QR code."`
	Join    joinCommand    `cmd:"" group:"Messenger" help:"Take up an invitation."`
	Knock   knockCommand   `cmd:"" group:"Messenger" help:"Ask a desk, by its card, to talk to you."`
	Send    sendCommand    `cmd:"" group:"Messenger" help:"Send a message."`
	Inbox   inboxCommand   `cmd:"" group:"Messenger" help:"Show contacts, knocks and messages."`
	Park    parkCommand    `cmd:"" group:"Messenger" help:"Take a contact off its line, and keep the conversation."`
	Resume  resumeCommand  `cmd:"" group:"Messenger" help:"Put a parked contact back on a line."`
	Dismiss dismissCommand `cmd:"" group:"Messenger" help:"Say that you have read a contact's notice."`
	Remove  removeCommand  `cmd:"" group:"Messenger" help:"Delete one contact."`
	Wipe    wipeCommand    `cmd:"" group:"Messenger" help:"Destroy the store."`
	Card    cardCommand    `cmd:"" group:"Desk" help:"Print the desk's card, for sources to knock with."`
	Accept  acceptCommand  `cmd:"" group:"Desk" help:"Answer a source's knock."`
	Decline declineCommand `cmd:"" group:"Desk" help:"Drop a source's knock."`

	Trials   trialCommands   `embed:""`
	Operator operatorCommand `cmd:"" group:"Network" help:"Set up and change one organisation's position."`
	Node     nodeCommand     `cmd:"" group:"Network" help:"Run one replica, worker or gateway."`
	Ledger   ledgerCommand   `cmd:"" group:"Network" help:"Start a position's ledger."`
	Doctor   doctorCommand   `cmd:"" group:"Network" help:"Check that a node can work on this machine."`
	Status   statusCommand   `cmd:"" group:"Network" help:"Show how your position is doing, live."`
	Privacy  privacyCommand  `cmd:"" group:"Network" help:"Work out how long the noise hides a conversation."`

	Version versionCommand `cmd:"" help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second Ctrl-C ends the process at once
	command := kong.Parse(new(commands),
		kong.Name("deaddrop"),
		kong.Description("A messenger in which nobody learns who talks to whom."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "deaddrop:", err)
		os.Exit(1)
	}
}

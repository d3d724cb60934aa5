// Package appcmd implements the commands of the deaddrop program, which sources
// and desks install. It must not import server code.
package appcmd

import "github.com/harborline/deaddrop/internal/host/cli"

// commands has a field for each subcommand.
type commands struct {
	Chat      chatCommand      `cmd:"" group:"Messenger" help:"Run the messenger, with a page for your browser."`
	Init      initCommand      `cmd:"" group:"Messenger" help:"Make a store for contacts and messages."`
	Invite    inviteCommand    `cmd:"" group:"Messenger" help:"Make a one-time invitation, as text and a QR code."`
	Join      joinCommand      `cmd:"" group:"Messenger" help:"Take up an invitation."`
	Knock     knockCommand     `cmd:"" group:"Messenger" help:"Ask a desk, by its card, to talk to you."`
	Send      sendCommand      `cmd:"" group:"Messenger" help:"Send a message or a file."`
	Post      postCommand      `cmd:"" group:"Messenger" help:"Send a queued message to a desk that is not online for you."`
	Reconnect reconnectCommand `cmd:"" group:"Messenger" help:"Start again with a desk whose answers can no longer be read."`
	Save      saveCommand      `cmd:"" group:"Messenger" help:"Write a message's file to the disk."`
	Inbox     inboxCommand     `cmd:"" group:"Messenger" help:"Show contacts, knocks and messages."`
	Status    statusCommand    `cmd:"" group:"Messenger" help:"Check that the messenger is doing its job, and change nothing."`
	Search    searchCommand    `cmd:"" group:"Messenger" help:"Find messages."`
	Rename    renameCommand    `cmd:"" group:"Messenger" help:"Change what you call a contact."`
	Disappear disappearCommand `cmd:"" group:"Messenger" help:"Make later messages disappear after a time."`
	Park      parkCommand      `cmd:"" group:"Messenger" help:"Take a contact off its line, and keep the conversation."`
	Resume    resumeCommand    `cmd:"" group:"Messenger" help:"Put a parked contact back on a line."`
	Dismiss   dismissCommand   `cmd:"" group:"Messenger" help:"Say that you have read a contact's notice."`
	Remove    removeCommand    `cmd:"" group:"Messenger" help:"Delete one contact."`
	Cancel    cancelCommand    `cmd:"" group:"Messenger" help:"Stop sending a message or a file."`
	Refuse    refuseCommand    `cmd:"" group:"Messenger" help:"Stop a file that is arriving."`
	Confirm   confirmCommand   `cmd:"" group:"Messenger" help:"Send a message that is held after a restore."`
	Delete    deleteCommand    `cmd:"" group:"Messenger" help:"Delete one message."`
	Export    exportCommand    `cmd:"" group:"Messenger" help:"Print a conversation as plain text."`

	Lines      linesCommand      `cmd:"" group:"Store" help:"Change the number of lines."`
	Lock       lockCommand       `cmd:"" group:"Store" help:"Hide everything until the passphrase is given, and keep the lines running."`
	Unlock     unlockCommand     `cmd:"" group:"Store" help:"Unlock a running messenger."`
	Passphrase passphraseCommand `cmd:"" group:"Store" help:"Change the passphrase, or suggest one."`
	Backup     backupCommand     `cmd:"" group:"Store" help:"Write an encrypted backup."`
	Restore    restoreCommand    `cmd:"" group:"Store" help:"Make a store from a backup."`
	Wipe       wipeCommand       `cmd:"" group:"Store" help:"Destroy the store."`

	Serve      serveCommand      `cmd:"" group:"Desk" help:"Run a desk unattended, as a service."`
	Journalist journalistCommand `cmd:"" group:"Desk" help:"Give, list or revoke journalists' access."`
	Activity   activityCommand   `cmd:"" group:"Desk" help:"Show who removed, exported, restricted or revoked something."`
	Assign     assignCommand     `cmd:"" group:"Desk" help:"Make a journalist responsible for a conversation."`
	Restrict   restrictCommand   `cmd:"" group:"Desk" help:"Let only some journalists read a conversation."`
	Note       noteCommand       `cmd:"" group:"Desk" help:"Add, list or delete private notes on a source."`
	Card       cardCommand       `cmd:"" group:"Desk" help:"Print the desk's card, for sources to knock with."`
	Listing    listingCommand    `cmd:"" group:"Desk" help:"Print what the operators need to let answers wait for sources."`
	Accept     acceptCommand     `cmd:"" group:"Desk" help:"Answer a source's knock."`
	Decline    declineCommand    `cmd:"" group:"Desk" help:"Drop the knocks of one or more sources."`

	Cover   coverCommand       `cmd:"" help:"Join the crowd that sources hide in, with no store or passphrase."`
	Privacy privacyCommand     `cmd:"" help:"Work out how long the noise hides a conversation."`
	Version cli.VersionCommand `cmd:"" help:"Print the version."`
}

// Main runs the command that the process's arguments name.
func Main() {
	cli.Run("deaddrop", "A messenger in which nobody learns who talks to whom."+cli.WhereTheManualIs("deaddrop"), new(commands))
}

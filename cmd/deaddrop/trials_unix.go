//go:build unix

package main

// trialCommands start and signal servers, which run on Unix systems only.
type trialCommands struct {
	Dev   devCommand   `cmd:"" group:"Network" help:"Run a whole network, a source and a desk on this machine, to try things out."`
	Bench benchCommand `cmd:"" group:"Network" help:"Load a local network, and check every promise."`
	Fleet fleetCommand `cmd:"" group:"Network" help:"Do what bench does on many hosts."`
	Load  loadCommand  `cmd:"" hidden:"" help:"Play some of a bench's clients."`
}

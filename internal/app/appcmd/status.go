package appcmd

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/messenger"
)

var errNotWorking = errors.New("the messenger is not doing its job")

type statusCommand struct{ storeFlags }

func (*statusCommand) Help() string {
	return `Prints the messenger's state and warnings. It has exit status 1 unless the messenger runs, takes part in rounds and can save what comes, and unless a desk collects tips and publishes its answers. It changes nothing, shows no message and needs no passphrase, so a monitor can run it at any time. A messenger that has just started takes a moment to connect.

Example:

  deaddrop status
  deaddrop status --store desk --json`
}

func (c *statusCommand) Run(ctx context.Context) error {
	h, err := c.health(ctx)
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}

	lines := append([]string{explainState(h.Running, h.State, h.Err)}, h.Warnings...)
	if err := c.Print(cli.Answer{Value: h, Text: strings.Join(lines, "\n")}, nil); err != nil || h.Working {
		return err
	}
	return errNotWorking
}

// health never opens the store itself. That would write to it, and would hold up a messenger that is starting.
func (c *statusCommand) health(ctx context.Context) (h messenger.Health, _ error) {
	if !messenger.Exists(c.Store) {
		return h, c.noStore()
	}
	url, err := web.PeekAddress(c.Store)
	if err != nil {
		return messenger.Health{State: client.Offline, Warnings: []string{}}, nil
	}
	err = chatAt(ctx, url).get("health", &h)
	return h, err
}

func explainState(running bool, state client.State, why string) string {
	if !running {
		return "Not running: nothing comes or goes until deaddrop chat runs."
	}
	return map[client.State]string{
		client.Connecting: "Connecting.",
		client.Connected:  "Connected.",
		client.LeftOut:    "The network answers, but the last rounds have carried nothing for this messenger, so messages wait. If this lasts, check your connection or proxy, and ask the operators whether the network is down or overloaded.",
		client.Slow:       "Connected, but this round is slow.",
		client.Stalled:    "Rounds have stalled until servers come back. Messages wait.",
		client.Offline:    fmt.Sprintf("Offline, and still trying: %q.", why), // a gateway chooses some of it
	}[state]
}

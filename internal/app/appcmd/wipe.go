package appcmd

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/messenger"
)

type wipeCommand struct {
	Yes bool `short:"y" help:"Do not ask first."`
	storeFlags
}

func (*wipeCommand) Help() string {
	return `Destroys every contact, message and key, for good. It needs no passphrase, and stops the lines of a running chat. It cannot reach your partners' copies, backups, or old blocks that an SSD keeps; there, only the passphrase protects you.

Example:

  deaddrop wipe --yes`
}

func (c *wipeCommand) Run(ctx context.Context) error {
	return c.Print(cli.Answer{Value: map[string]string{"wiped": c.Store}, Text: "Wiped the store in " + c.Store + "."}, c.wipe(ctx))
}

func (c *wipeCommand) wipe(ctx context.Context) error {
	if !messenger.Exists(c.Store) {
		return fmt.Errorf("there is no store in %s, so nothing was wiped; name another folder with --store", c.Store)
	}
	if !c.Yes {
		if !cli.IsTerminal(os.Stdin) {
			return errors.New("nothing was wiped; add --yes if you mean it")
		}
		if !cli.Confirm(ctx, "Destroy everything in the store in "+c.Store+"?") {
			return errors.New("nothing was wiped")
		}
	}
	if s := runningChat(ctx, c.Store); s != nil {
		return s.post("wipe", web.Request{}, nil)
	}
	return messenger.Wipe(c.Store)
}

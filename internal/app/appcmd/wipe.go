package appcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/messenger"
)

// wipePatience is how long wipe waits for another process to answer, or to let go of the store.
const wipePatience = time.Second

type wipeCommand struct {
	// Yes saves the time that the question takes, which was not measured. It is off by default, because a
	// wipe cannot be undone. Give it in a script, or in an emergency. See journal/bugs/bug-40-wipe.md.
	Yes bool `short:"y" help:"Do not ask first."`
	storeFlags
}

func (*wipeCommand) Help() string {
	return `Destroys every contact, message and key, for good. It needs no passphrase, and stops the lines of a running chat. It destroys the store's key first, even if a process that does not answer holds the store, and then tells you to end that process. It cannot reach your partners' copies, backups, or old blocks that an SSD keeps; there, only the passphrase protects you.

Example:

  deaddrop wipe --yes`
}

func (c *wipeCommand) Run(ctx context.Context) error {
	return c.Print(cli.Answer{Value: map[string]string{"wiped": c.Store}, Text: "Wiped the store in " + c.Store + "."}, c.wipe(ctx))
}

func (c *wipeCommand) wipe(ctx context.Context) error {
	if !messenger.Remains(c.Store) {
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

	// The key goes first, because whoever holds the store may never answer.
	keyErr := messenger.DestroyKey(c.Store)
	var err error
	if !c.wipeThroughChat(ctx) {
		err = c.removeFiles()
	}
	if keyErr == nil {
		return err
	}

	if errors.Is(err, messenger.ErrInMemory) {
		err = messenger.ErrLocked // the other error would claim that the key is destroyed
	}
	return errors.Join(fmt.Errorf("the store's key could not be destroyed for certain, so only the passphrase may protect it: %w", keyErr), err)
}

// wipeThroughChat makes a running chat stop its lines, forget the store and remove its files. It
// reports whether one has done so.
func (c *wipeCommand) wipeThroughChat(ctx context.Context) bool {
	url, err := web.Address(c.Store)
	if err != nil {
		return false
	}

	// Overwriting a large store takes long, so only a chat that shows no sign of life is given up
	// on early. It is still sent the request, which a suspended chat finds when it is resumed.
	probe, cancel := context.WithTimeout(ctx, wipePatience)
	defer cancel()
	if chatAt(probe, url).get("alive", nil) != nil {
		ctx, cancel = context.WithTimeout(ctx, wipePatience)
		defer cancel()
	}
	return chatAt(ctx, url).post("wipe", web.Request{}, nil) == nil
}

// removeFiles finishes a wipe whose key is destroyed. It waits for a script's command, which
// holds the store only for a moment.
func (c *wipeCommand) removeFiles() error {
	for start := time.Now(); messenger.InUse(c.Store); time.Sleep(wipePatience / 20) {
		if time.Since(start) > wipePatience {
			return messenger.ErrInMemory
		}
	}
	web.Address(c.Store) // deletes the address of a chat that has let go of the store and could not remove it
	if err := messenger.Wipe(c.Store); !errors.Is(err, messenger.ErrNoStore) {
		return err
	}
	return nil // the key was all that there was
}

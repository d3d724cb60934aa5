package appcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/messenger"
)

type backupCommand struct {
	File string `arg:"" help:"The file to write. It must not exist."`
	storeFlags
}

func (*backupCommand) Help() string {
	return `Writes the whole store to one file, encrypted under the store's passphrase. A running messenger keeps running.

A thief who has the file and the passphrase reads every message in it, even those that you delete later, and holds each conversation's keys as they are now. From a desk's backup the thief can also read later tips, and pose as the desk. docs/newsroom.md has the details. A source is safest with no backup.

Example:

  deaddrop backup desk-2027-01-05.backup`
}

func (c *backupCommand) Run(ctx context.Context) error {
	if _, err := os.Lstat(c.File); err == nil {
		return c.Print(cli.Answer{}, fmt.Errorf("%s exists already, and a backup never replaces a file; choose another name", c.File))
	}
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		passphrase, err := c.passphrase(ctx, false)
		if err != nil {
			return cli.Answer{}, err
		}
		var backup fileAnswer
		if err := s.post("backup", web.Request{RawPassphrase: passphrase, Peek: true}, &backup); err != nil {
			return cli.Answer{}, err
		}
		if err := writeNew(c.File, backup.content); err != nil {
			return cli.Answer{}, fmt.Errorf("write the backup: %w", err)
		}
		if err := s.post("backedup", web.Request{}, nil); err != nil {
			cli.Notice("The backup could not be added to the activity log: %v.", err)
		}
		text := "Wrote " + c.File + ". Whoever has it and the passphrase has your messages and keys, so keep the two apart. " +
			"It can continue a conversation only until that conversation's keys are renewed, about once a day."
		value := map[string]any{"backup": c.File}
		if leftOut, _ := strconv.Atoi(backup.header.Get(web.LeftOutHeader)); leftOut > 0 {
			value["leftOut"] = leftOut
			text += fmt.Sprintf(" It leaves out the messages that have disappeared by this computer's clock, but that the store still holds: %d. "+
				"If the clock is ahead, set it and make another backup.", leftOut)
		}
		return cli.Answer{Value: value, Text: text}, nil
	})
}

// writeNew syncs a new file that only its owner can read, and removes it if that fails.
func writeNew(path string, data []byte) error {
	err := durable.WriteAt(path, os.O_CREATE|os.O_EXCL, 0, data)
	if err != nil {
		if !errors.Is(err, os.ErrExist) {
			os.Remove(path)
		}
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

type restoreCommand struct {
	File string `arg:"" help:"A file from deaddrop backup."`
	// Direct saves one start with --direct, which a service cannot easily give; that gain was not measured.
	// It is off by default, because a backup cannot know of a proxy that was first used after it was made.
	// Turn it on if the original never used one. See journal/bugs/bug-96-restore-forgets-the-proxy.md.
	Direct bool `help:"Say that the original was never used with --socks5. Otherwise the new store's first start needs --socks5 or --direct."`
	storeFlags
}

func (*restoreCommand) Help() string {
	return `Makes a new store from a backup, and never replaces one. It needs the passphrase that the store had when the backup was made. Messages from after the backup are missing, and journalists must be added again. A conversation whose keys were renewed after the backup, which happens about daily, cannot go on.

Never run the restored store and the original at the same time. To test a backup, restore it to a spare folder, look at it with inbox, and wipe it.

Example:

  deaddrop restore desk-2027-01-05.backup --store desk`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	text := "Restored the store in " + c.Store + ". Make sure that the original never runs again. Messages that were queued are held until you confirm them; inbox shows them."
	if !c.Direct {
		text += " Start it with --socks5 if you ever used the original through a proxy, and otherwise once with --direct."
	}
	return c.Print(cli.Answer{Value: map[string]string{"store": c.Store}, Text: text}, c.restore(ctx))
}

func (c *restoreCommand) restore(ctx context.Context) error {
	if messenger.Exists(c.Store) {
		return c.storeExists()
	}
	file, err := os.Open(c.File)
	if err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}
	defer file.Close()
	backup, err := io.ReadAll(io.LimitReader(file, web.MaxBackup))
	if err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}

	passphrase, err := c.passphrase(ctx, false)
	if err != nil {
		return err
	}
	if c.Direct {
		return messenger.RestoreDirect(c.Store, passphrase, backup)
	}
	return messenger.Restore(c.Store, passphrase, backup)
}

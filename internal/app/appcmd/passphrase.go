package appcmd

import (
	"context"
	"errors"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/messenger"
)

type passphraseCommand struct {
	NewFile string `xor:"suggest" placeholder:"FILE" help:"A file whose first line is the new passphrase. Otherwise it is asked for."`
	Suggest bool   `xor:"suggest" help:"Only print six random words, which make a strong passphrase."`
	storeFlags
}

func (*passphraseCommand) Help() string {
	return `A running messenger keeps running. Earlier backups keep the old passphrase.

The key that encrypts the store changes too, so an old copy of the folder and the old passphrase open no later copy. A large desk can take minutes.

Example:

  deaddrop passphrase --suggest
  deaddrop passphrase`
}

func (c *passphraseCommand) Run(ctx context.Context) error {
	if c.Suggest {
		words := messenger.SuggestPassphrase()
		return c.Print(cli.Answer{Value: map[string]string{"passphrase": words}, Text: words}, nil)
	}
	return c.use(ctx, func(s *store) (cli.Answer, error) {
		old, err := c.passphrase(ctx, false)
		if err != nil {
			return cli.Answer{}, err
		}
		var next []byte
		if c.NewFile != "" {
			next, err = readPassphraseFile(c.NewFile)
		} else {
			next, err = askPassphrase(ctx, true, "use --new-file")
		}
		if err == nil {
			err = messenger.CheckNewPassphrase(next) // before JSON encoding, which silently changes invalid UTF-8
		}
		if err == nil {
			err = s.post("passphrase", web.Request{RawPassphrase: old, Next: string(next)}, nil)
		}
		return cli.Answer{Value: map[string]string{"store": c.Store}, Text: "Changed the passphrase."}, err
	})
}

var errNotRunning = errors.New("no messenger is running on this store, so it is locked already; deaddrop chat opens it")

var errUnreachable = errors.New("another process has the store open and does not answer, so nothing was changed; end that process")

// whyNoChat is the error of a command that found no chat to talk to.
func (f *storeFlags) whyNoChat() error {
	if messenger.InUse(f.Store) {
		return errUnreachable
	}
	return errNotRunning
}

type lockCommand struct{ storeFlags }

func (*lockCommand) Help() string {
	return `The page and the commands show nothing until you unlock. The lines keep sending and receiving, so the network sees no change, and journalists keep their access. The keys therefore stay in memory: if the computer may be seized, turn it off.

Example:

  deaddrop lock`
}

func (c *lockCommand) Run(ctx context.Context) error {
	s := runningChat(ctx, c.Store)
	if s == nil {
		return c.Print(cli.Answer{}, c.whyNoChat())
	}
	err := s.post("lock", web.Request{}, nil)
	return c.Print(cli.Answer{Value: map[string]bool{"locked": true}, Text: "Locked. The lines keep running."}, err)
}

type unlockCommand struct{ storeFlags }

func (*unlockCommand) Help() string { return "Undoes deaddrop lock.\n\nExample:\n\n  deaddrop unlock" }

func (c *unlockCommand) Run(ctx context.Context) error {
	s := runningChat(ctx, c.Store)
	if s == nil {
		return c.Print(cli.Answer{}, c.whyNoChat())
	}
	passphrase, err := c.passphrase(ctx, false)
	if err == nil {
		err = s.post("unlock", web.Request{RawPassphrase: passphrase}, nil)
	}
	return c.Print(cli.Answer{Value: map[string]bool{"locked": false}, Text: "Unlocked."}, err)
}

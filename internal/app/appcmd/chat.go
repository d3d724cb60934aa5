package appcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/device/socks"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/messenger"
)

// newStoreFlags are the settings that a store is made with.
type newStoreFlags struct {
	Network string `placeholder:"FILE" help:"The network's signed configuration. A new store needs it or --card, and one that exists adopts it if it is newer."`
	// Fingerprint keeps out a forged configuration; that gain was not measured. It is off by default,
	// because the user must get it from the operators by another way. Give it whenever they publish one.
	// See journal/set-up.md.
	Fingerprint *string `placeholder:"TEXT" help:"Refuse any network but the one with this fingerprint, which its operators publish."`
	Desk        string  `placeholder:"NAME" help:"For a new store: make it a desk of this name, at which sources can knock."`
	Lines       *int    `placeholder:"N" help:"For a new store: how many conversations it can hold at once (1, or 32 for a desk). Every line always sends."`
}

func (f *newStoreFlags) options() (o messenger.Options, err error) {
	o.Desk = f.Desk
	cli.Override(&o.Lines, f.Lines)
	if f.Lines != nil && (o.Lines < 1 || o.Lines > messenger.MaxLines) {
		return o, fmt.Errorf("--lines must be between 1 and %d", messenger.MaxLines)
	}
	if f.Fingerprint != nil {
		if o.Fingerprint = *f.Fingerprint; o.Fingerprint == "" {
			return o, errors.New("--fingerprint is empty; give the one that the network's operators publish")
		}
	}
	if f.Network == "" {
		return o, nil
	}
	var n *client.Network
	if o.Network, err = netconf.ReadFile(f.Network); err == nil {
		n, err = client.ParseNetwork(o.Network)
	}
	if err == nil && o.Fingerprint != "" {
		err = n.Require(o.Fingerprint)
	}
	if err != nil {
		err = fmt.Errorf("--network: %w", err)
	}
	return o, err
}

var errNoNetwork = errors.New("a new store needs --network, the configuration that the network's operators publish, or --card, a newsroom's card file")

// transportFlags say how the lines reach the network.
type transportFlags struct {
	// Socks5 hides the user's address from the gateways, and the use of deaddrop from the local network.
	// It is off by default, because it needs a proxy that the user runs, and a slow circuit may cost a
	// round. Turn it on if merely using deaddrop is a risk. Its gain was not measured, and it was tested
	// against a SOCKS5 server, not against Tor. See journal/watching-a-messenger.md.
	Socks5 *string `name:"socks5" env:"DEADDROP_SOCKS5" placeholder:"HOST:PORT" help:"Connect only through this proxy, and require one from now on. Tor's is 127.0.0.1:9050, and Tor Browser's 127.0.0.1:9150. The default is the one in ALL_PROXY, HTTPS_PROXY or HTTP_PROXY, if any."`
	// Direct lets a store that requires a proxy connect while it has none; that gain was not measured. It
	// is off by default, because one such start ties the user's address to their sessions through Tor.
	// Turn it on only if that link does no harm. See journal/privacy-review.md.
	Direct bool `help:"Connect without a proxy this once, though the store requires one or the environment names one. That can tie your address to your sessions through Tor. After a restore, it says that the original never used a proxy."`
	// TLSOnly saves a line about 12 MB a month. It is off by default, because datagrams cost the servers
	// less. Turn it on if UDP is unwanted or blocked. client.Config has the figures, from
	// journal/tickets-and-datagrams.md and journal/gateway-second-pass.md.
	TLSOnly bool `name:"tls-only" help:"Send no UDP datagrams, and keep a TLS connection for each line. A proxy implies this, and so does a network that blocks UDP."`
}

func (f *transportFlags) config() (web.Config, error) {
	cfg := web.Config{Direct: f.Direct, TLSOnly: f.TLSOnly}
	switch {
	case f.Direct && f.Socks5 != nil:
		return cfg, errors.New("give --direct or a proxy, not both; DEADDROP_SOCKS5 names one too")
	case f.Direct:
		return cfg, nil
	case f.Socks5 == nil:
		dial, err := client.DialFromEnvironment()
		if err != nil {
			return cfg, fmt.Errorf("%w; name a SOCKS5 proxy with --socks5, or unset the variable to connect without one", err)
		}
		if dial != nil {
			cli.Notice("Connecting only through the proxy that the environment names. The store requires a proxy from now on.")
			cfg.Dial = dial
		}
		return cfg, nil
	}

	// An empty value is more likely a slip in a script than a wish to go without Tor.
	proxy := socks.Proxy(*f.Socks5)
	if err := proxy.Check(); err != nil {
		return cfg, fmt.Errorf("--socks5: %w", err)
	}
	cfg.Dial = proxy.Dial
	return cfg, nil
}

type chatCommand struct {
	newStoreFlags
	Card   []string `placeholder:"FILE" sep:"none" help:"A newsroom's card file, for the page to offer. It also brings a new store its network. May be repeated."`
	Listen string   `placeholder:"HOST:PORT" help:"Where to serve the page, on loopback only. The default, a new address each time, is safest: another user of this machine can lie in wait at a fixed one."`
	// Ask keeps the passphrase out of the browser at the start; that gain was not measured. It is off by
	// default, because it needs a terminal, and the page can guide a new user. Turn it on if the browser
	// has extensions, or offers to save passphrases. See journal/page.md.
	Ask bool `help:"Ask for the passphrase on the terminal, and not on the page."`
	transportFlags
	storeFlags
}

func (*chatCommand) Help() string {
	return `Prints the address of a page to paste into your browser. Clicking it, or handing it to a command, shows its secret to this machine's other users. From the moment that the store is unlocked until Ctrl-C, every line sends in every round, whether the page is open or not. Leave it running: when you start and stop it is not hidden. docs/sources.md says what else is not.

While it runs, invite, knock, send, inbox and the others work through it, and need no passphrase.

Example:

  deaddrop chat --card newsroom.card
  deaddrop chat --socks5 127.0.0.1:9050`
}

// surviveClosedOutput makes a write to a broken pipe fail. Go would end the process, if that is its standard output or error.
func surviveClosedOutput() { signal.Ignore(syscall.SIGPIPE) }

const pasteNotice = "Copy this address, and paste it into a browser on this machine. Do not click it: that shows\n" +
	"its secret to the machine's other users. Give it to nobody. Ctrl-C quits; then close the tab."

func (c *chatCommand) Run(ctx context.Context) error {
	surviveClosedOutput()
	server, err := c.start(ctx)
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}
	cli.Notice(pasteNotice)
	// A closed output is no reason to stop the lines.
	c.Print(cli.Answer{Value: map[string]string{"url": server.URL()}, Text: server.URL()}, nil)
	if err := server.Wait(); err != nil {
		return c.Print(cli.Answer{}, err)
	}
	return nil
}

func (c *chatCommand) start(ctx context.Context) (*web.Server, error) {
	cfg, err := c.config()
	if err != nil {
		return nil, err
	}
	cfg.Dir = c.Store
	cfg.Listen = c.Listen
	if cfg.Options, err = c.options(); err != nil {
		return nil, err
	}
	for _, arg := range c.Card {
		card, err := readText(ctx, arg, "card")
		if err != nil {
			return nil, err
		}
		cfg.Cards = append(cfg.Cards, card)
	}
	if runningChat(ctx, c.Store) != nil { // or else only the page would say so, at unlocking
		return nil, messenger.ErrLocked
	}
	fresh := !messenger.Exists(c.Store)
	if cfg.Passphrase, err = c.givenPassphrase(); c.Ask {
		cfg.Passphrase, err = c.passphrase(ctx, fresh)
	}
	if err != nil {
		return nil, err
	}
	if fresh && cfg.Passphrase != nil && c.Network == "" && len(c.Card) == 0 {
		return nil, errNoNetwork
	}
	if !fresh && (c.Desk != "" || c.Lines != nil) {
		cli.Notice("The store in %s keeps the desk and lines that it has.", c.Store)
	}
	return web.Start(ctx, cfg)
}

type initCommand struct {
	newStoreFlags
	Card string `placeholder:"FILE" help:"A newsroom's card file, which brings the network's configuration with it."`
	storeFlags
}

func (*initCommand) Help() string {
	return `The store holds your contacts and messages, encrypted under a passphrase that nobody can reset. The chat page can make one too.

Example:

  deaddrop init --card newsroom.card --fingerprint k7q2m-x4dwa-…
  deaddrop init --network network.toml --store desk --desk "The Harbor Times" --lines 100`
}

func (c *initCommand) Run(ctx context.Context) error {
	o, err := c.options()
	if err == nil && o.Network == nil && c.Card != "" {
		o.Network, err = networkOfCard(ctx, c.Card)
	}
	if err == nil {
		err = c.create(ctx, o)
	}
	if err != nil {
		return c.Print(cli.Answer{}, err)
	}
	n, _ := client.ParseNetwork(o.Network) // the store was made from it
	text := fmt.Sprintf("Made a store in %s.\nThe network's fingerprint is %s.", c.Store, n.Fingerprint())
	return c.Print(cli.Answer{Value: map[string]string{"store": c.Store, "network": n.Fingerprint()}, Text: text}, nil)
}

// networkOfCard returns the configuration in a card file, and shows the card's fingerprint.
func networkOfCard(ctx context.Context, path string) ([]byte, error) {
	text, err := readText(ctx, path, "card")
	if err != nil {
		return nil, err
	}
	claim, network, err := messenger.ReadCardFile(text)
	if err != nil {
		return nil, err
	}
	cli.Notice("%s", describeClaim(claim))
	return network, nil
}

func (c *initCommand) create(ctx context.Context, o messenger.Options) error {
	switch {
	case o.Network == nil:
		return errNoNetwork
	case messenger.Exists(c.Store):
		return c.storeExists()
	}
	passphrase, err := c.passphrase(ctx, true)
	if err != nil {
		return err
	}
	if o.Desk != "" {
		o.Lines = cmp.Or(o.Lines, web.DeskLines)
	}
	return messenger.Create(c.Store, passphrase, o)
}

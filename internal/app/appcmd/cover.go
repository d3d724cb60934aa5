package appcmd

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/device/socks"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/reader"
)

type coverCommand struct {
	Network     string  `required:"" nonempty:"" placeholder:"FILE" help:"The network's signed configuration."`
	Fingerprint *string `placeholder:"TEXT" help:"Refuse any network but the one with this fingerprint, which its operators publish."`
	// These two are off by default for the reasons in transportFlags.
	Socks5  string `name:"socks5" env:"DEADDROP_SOCKS5" nonempty:"" placeholder:"HOST:PORT" help:"Connect only through this proxy. The default is the one in ALL_PROXY, HTTPS_PROXY or HTTP_PROXY, if any."`
	TLSOnly bool   `name:"tls-only" help:"Send no UDP datagrams, and keep a TLS connection. A proxy implies this."`
	Rounds  uint32 `placeholder:"N" help:"Stop after taking part in this many rounds. The default is to run until Ctrl-C."`
	cli.JSONFlag
}

func (*coverCommand) Help() string {
	return `Sends in every round and reads the table, as a messenger with one line and nothing to say does. Whoever watches your connection cannot tell the two apart, so the more people run this, the less it means that a source is connected. It writes no file. It uses about 140 MB a month. docs/readers.md says what it does not hide.

Example:

  deaddrop cover --network network.toml`
}

func (c *coverCommand) Run(ctx context.Context) error {
	surviveClosedOutput()
	return c.Print(c.cover(ctx))
}

func (c *coverCommand) cover(ctx context.Context) (cli.Answer, error) {
	r, err := c.newReader()
	if err != nil {
		return cli.Answer{}, err
	}
	cli.Notice("Joining the crowd of network %s. Ctrl-C stops it.", r.Status().Network)

	ended := make(chan error)
	go func() { ended <- r.Run() }()
	s := c.watch(ctx, r)
	r.Stop()
	return cli.Answer{Value: s, Text: fmt.Sprintf("Rounds: %d. Reads of the table: %d.", s.Rounds, s.Reads)}, <-ended
}

func (c *coverCommand) newReader() (*reader.Reader, error) {
	network, err := (&newStoreFlags{Network: c.Network, Fingerprint: c.Fingerprint}).options()
	if err != nil {
		return nil, err
	}
	if c.Socks5 == "" {
		proxy, err := socks.FromEnvironment(os.Environ())
		if err != nil {
			return nil, fmt.Errorf("%w; name a SOCKS5 proxy with --socks5, or unset the variable to connect without one", err)
		}
		c.Socks5 = string(proxy)
	}
	return reader.New(&reader.Config{Network: network.Network, Proxy: c.Socks5, TLSOnly: c.TLSOnly})
}

// watch prints each change of state or warning, and returns the last status when it is time to stop.
func (c *coverCommand) watch(ctx context.Context, r *reader.Reader) *reader.Status {
	said := ""
	for {
		s := r.Status()
		if news := strings.TrimSpace("State: " + s.State + ". " + s.Warning); news != said {
			cli.Notice("%s", news)
			said = news
		}
		if c.Rounds > 0 && s.Rounds >= int64(c.Rounds) {
			return s
		}
		if !sleep.For(ctx, time.Second) {
			return r.Status()
		}
	}
}

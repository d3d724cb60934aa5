//go:build unix

package labcmd

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/devsite"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/webcert"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/ops/site"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/messenger"
)

// devPassphrase guards nothing: the stores last only as long as the network.
const devPassphrase = "only for trying"

type devCommand struct {
	Period  time.Duration `default:"3s" help:"Time between deadlines."`
	Clients int           `default:"100" help:"Simulated clients in the crowd."`
	Noise   int           `default:"200" help:"Mean noise onions a position."`
}

func (*devCommand) Help() string {
	return `Every node is a process of its own, with its own keys, ports and folder. A source
and a desk are on the network from the start, each with a chat page. The desk is
listed, and deaddrop-lab list lists others. It also serves the readers' site,
which it compiles with Go at the first visit. All is new each time,
and is deleted when it stops. It keeps running until Ctrl-C.

Example:

  deaddrop-lab dev --period 5s`
}

func (c *devCommand) Run(ctx context.Context) error {
	if c.Clients < 1 || c.Clients > cluster.MaxConnections {
		return fmt.Errorf("--clients must be between 1 and %d; for more, use bench", cluster.MaxConnections)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "deaddrop-dev-")
	if err != nil {
		return err
	}
	nodes, err := cluster.New(cluster.Config{
		Binary: binary, Dir: dir, Period: c.Period, Noise: c.Noise, Clients: c.Clients,
		Tables: netconf.MinTableServers, TableRounds: netconf.MinTableRounds, WebSockets: true,
		NewDesk: func(network []byte) (netconf.Desk, error) { return createDesk(filepath.Join(dir, "desk"), network) },
	})
	if err != nil {
		os.RemoveAll(dir)
		return err
	}
	err = c.show(ctx, nodes)
	nodes.Stop()
	if ctx.Err() == nil {
		return fmt.Errorf("%w\nevery node's log is in %s", err, dir)
	}
	fmt.Println("\nStopped every node.")
	return os.RemoveAll(dir)
}

// show runs the network until ctx ends or something fails.
func (c *devCommand) show(ctx context.Context, nodes *cluster.Cluster) error {
	dir := filepath.Dir(nodes.NetworkFile)
	fmt.Printf("Starting three positions, %d processes in all, in %s\n", len(nodes.Nodes()), dir)
	if err := nodes.Start(ctx); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait() // the stores are closed before their folders go
	defer stop()
	ended := make(chan error, 4)
	start := func(name string, cfg web.Config) (url string, err error) {
		cfg.Dir = filepath.Join(dir, name)
		cfg.Passphrase = []byte(devPassphrase)
		if cfg.Network, err = os.ReadFile(nodes.NetworkFile); err != nil {
			return "", err
		}
		server, err := web.Start(ctx, cfg)
		if err != nil {
			return "", fmt.Errorf("start the %s: %w", name, err)
		}
		tasks.Go(func() { ended <- server.Wait() })
		return server.URL(), nil
	}
	desk, err := start("desk", web.Config{})
	if err != nil {
		return err
	}
	card, err := fetchCard(ctx, desk)
	if err != nil {
		return fmt.Errorf("fetch the desk's card: %w", err)
	}
	source, err := start("source", web.Config{Cards: []string{card}})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return fmt.Errorf("start the readers' site: %w", err)
	}
	readers := &http.Server{Handler: readersSite(ctx, nodes, card), ReadHeaderTimeout: time.Minute}
	defer readers.Close()
	go func() { ended <- readers.Serve(listener) }()
	c.greet(source, desk, "http://"+listener.Addr().String()+"/", nodes.NetworkFile)

	w := workload.Default()
	w.Clients = c.Clients
	w.RealHandshakes = 1
	w.Rounds = math.MaxInt32 - w.Warmup
	spec := load.Spec{Workload: w, Network: nodes.NetworkFile, To: c.Clients, First: nodes.Net.RoundAt(time.Now().Add(c.Period / 2))}
	spec.Sources = load.Sources(nodes.Net)
	go func() { ended <- load.Run(ctx, spec, progressPrinter(os.Stdout, cli.IsTerminal(os.Stdout))) }()
	select {
	case err := <-ended:
		return err
	case err := <-nodes.Failed():
		return err
	}
}

// readersSite serves a site whose visitors can write to the desk with this card.
func readersSite(ctx context.Context, nodes *cluster.Cluster, card string) http.Handler {
	return devsite.Handler(nodes.Net, webcert.Pool(nodes.WebRoot()), func() (*site.Site, error) {
		source, err := site.FindSource("")
		if err != nil {
			return nil, err
		}
		return site.Build(ctx, site.Inputs{Source: source, Network: nodes.Net.Text(), Cards: []site.Card{{File: "the desk's card", Text: card}}})
	})
}

// createDesk makes the desk's store, and returns its listing.
func createDesk(dir string, network []byte) (netconf.Desk, error) {
	options := messenger.Options{Network: network, Desk: "The Harbor Times", Lines: 4}
	if err := messenger.Create(dir, []byte(devPassphrase), options); err != nil {
		return netconf.Desk{}, err
	}
	desk, err := messenger.Open(dir, []byte(devPassphrase))
	if err != nil {
		return netconf.Desk{}, err
	}
	listing, err := desk.Listing()
	if err := errors.Join(err, desk.Close()); err != nil {
		return netconf.Desk{}, err
	}

	key, err := hex.DecodeString(listing.Key)
	return netconf.Desk{Key: key, Rows: listing.WantedRows}, err
}

// fetchCard returns the card of the desk whose chat page is at url.
func fetchCard(ctx context.Context, url string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"api/card", nil)
	if err != nil {
		return "", err
	}
	response, err := new(http.Transport).RoundTrip(request) // ignores HTTP_PROXY
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", errors.New(response.Status)
	}

	var published struct{ Card string }
	err = json.NewDecoder(response.Body).Decode(&published)
	return published.Card, err
}

// progressPrinter reports rounds without scrolling the two addresses off the screen.
// On a terminal it rewrites one line, with line wrapping turned off. Elsewhere it
// prints only the first round, which shows that the network works, and any round
// in which an upload got no reply.
func progressPrinter(w io.Writer, terminal bool) func(load.Progress) {
	var printed atomic.Bool
	return func(p load.Progress) {
		first := !printed.Swap(true)
		switch {
		case terminal:
			fmt.Fprintf(w, "\r\x1b[K\x1b[?7l%v\x1b[?7h", p)
		case first || p.Replied < p.Sent:
			fmt.Fprintln(w, p)
		}
	}
}

func (c *devCommand) greet(source, desk, reader, network string) {
	dir := filepath.Dir(network)
	program := "deaddrop"
	if strings.Contains(os.Args[0], "go-build") {
		program = "go run ./cmd/deaddrop"
	}
	fmt.Printf(`
This network is for trying things out. Its noise of %d onions a position hides
nobody, and one machine holds all three positions' keys.

Paste these into two browser windows; a click would show their secrets to this
machine's other users. Knock as the source, and accept as the desk.

  source  %s
  desk    %s

If you press the padlock, the passphrase of both is: %[10]s

The site for readers sends a tip from the browser alone. Its first visit waits
up to a minute, while Go compiles it.

reader    %[11]s

Or use a second terminal, or join as a third person:

  %[4]s inbox --store %[5]s
  %[4]s chat --store %[6]s --network %[7]s

A round closes every %[8]v, with a crowd of %[9]d simulated clients.
This command keeps running. Ctrl-C stops it all.

`, c.Noise, source, desk, program, filepath.Join(dir, "desk"), filepath.Join(dir, "guest"), network, c.Period, c.Clients, devPassphrase, reader)
}

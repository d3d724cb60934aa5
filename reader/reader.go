// Package reader runs what a newsroom's ordinary readers run, so that using deaddrop marks nobody as a source:
// one idle line, and the scheduled reads of the table in which desks' answers wait. It needs no passphrase,
// and holds no secret that outlasts a round. A source attaches a vault to it (messenger.Vault), which changes
// neither what it sends nor what it stores, as far as anyone without the passphrase can tell.
//
// On the wire a Reader is an idle messenger with one line, from the moment that it starts. Only a restart differs:
// a Reader claims no onion of an earlier run, and leaves out its first read if an earlier run has read that issue. It builds at most one
// onion for a round, whenever it is killed.
//
// Readers add nothing to the bound on what the servers learn, which comes from the noise. They make it
// ordinary to be connected. docs/readers.md says what that costs, and what it does not hide.
//
// The API passes only strings, bytes and numbers, apart from what a Dialer needs, so that an app in
// another language can wrap it. Under js/wasm, the package connects through the browser's WebSockets.
package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/lookup"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/device/socks"
	"github.com/harborline/deaddrop/internal/device/vault"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// Config is what a Reader needs. Only Network must be set.
type Config struct {
	// Network is the text of the network's signed configuration. A newer edition in Storage takes its place.
	Network []byte
	// Storage outlasts the Reader. Without it, each run starts from Network, reads the table, and is kept from a
	// second onion only by the clock: it skips the round that is open when it starts.
	Storage Storage
	// Desks has the fingerprints, joined by commas, of the only desks that a vault may write to. Set it if the app offers
	// only some of the listed ones. Otherwise storage that points to another would show that it is no source's.
	Desks string

	// Proxy is the HOST:PORT of a SOCKS5 proxy, such as Tor's. If it is set, nothing is sent by another way.
	Proxy string
	// TLSOnly turns datagrams off, as a proxy does. client.Config says what that gains and costs.
	TLSOnly bool
	// Dialer, if set, replaces the system's network. It cannot be combined with Proxy.
	Dialer Dialer

	// Rand is the source of keys and timing, as in client.Config. The default is crypto/rand.Reader.
	Rand io.Reader
}

// A Dialer makes connections, as net.Dialer does. The Reader adds TLS. It sends datagrams only if the Dialer also has
// the method Listen() (client.Socket, error).
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// A Reader runs once. To go on, make a new one with the same Storage. Its methods are safe for concurrent use.
type Reader struct {
	cfg     Config
	net     *client.Network
	records *records

	life    context.Context
	stop    context.CancelFunc
	started atomic.Bool

	line         atomic.Pointer[client.Line] // the latest
	lineSaved    atomic.Pointer[time.Time]   // when it last began to store its record
	chosen       atomic.Pointer[vault.State] // the one whose row the latest attempt to read was for
	attached     atomic.Pointer[attachment]
	rounds       atomic.Int64
	reads        atomic.Int64
	readFailures atomic.Int64 // since the last good read
}

// New loads a Reader's records. It connects to nothing until Run.
func New(cfg *Config) (*Reader, error) {
	if cfg.Proxy != "" && cfg.Dialer != nil {
		return nil, errors.New("a reader takes a proxy or a dialer, not both")
	}
	if cfg.Proxy != "" {
		if err := socks.Proxy(cfg.Proxy).Check(); err != nil {
			return nil, err
		}
	}
	n, err := client.ParseNetwork(cfg.Network)
	if err != nil {
		return nil, fmt.Errorf("read the network's configuration: %w", err)
	}
	stored, err := loadRecords(cfg.Storage)
	if err != nil {
		return nil, err
	}

	// An edition that is damaged, or of another network, is replaced when the Reader runs.
	n.Restore(stored.edition)

	r := &Reader{cfg: *cfg, net: n, records: stored}
	r.life, r.stop = context.WithCancel(context.Background())
	r.Attach(nil)
	return r, nil
}

// Run sends in every round until Stop, and returns nil once it no longer uses the Storage.
// Failures of the network and of the Storage do not end it; they show in Status.
func (r *Reader) Run() error {
	if r.started.Swap(true) {
		return errors.New("the reader has run before; make a new one")
	}

	// A messenger's traffic waits at a gate while it works on secrets. An observer sees those pauses, so a Reader makes them too.
	slots := quiet.NewSlots(r.net.Period())
	dial, listen := r.transport()
	dial, listen = quiet.Gate(slots.Gate).Transport(r.life, 0, dial, listen)

	var tasks sync.WaitGroup
	tasks.Go(func() { r.runLine(slots, dial, listen) })
	tasks.Go(func() { r.readTable(slots, dial) })
	tasks.Go(func() { r.keepVault(slots) })
	tasks.Go(r.keepRecords)
	tasks.Go(r.keepEdition)
	tasks.Wait()
	return nil
}

// Network returns the configuration that the Reader keeps up to date, for a Dialer that needs it, such as client/websocket's.
func (r *Reader) Network() *client.Network { return r.net }

// Stop ends Run, even one that has yet to begin. It does not wait.
func (r *Reader) Stop() { r.stop() }

func (r *Reader) transport() (dial quiet.DialFunc, listen quiet.ListenFunc) {
	switch {
	case r.cfg.Proxy != "":
		dial = socks.Proxy(r.cfg.Proxy).Dial
	case r.cfg.Dialer != nil:
		dial = r.cfg.Dialer.DialContext
	default:
		dial = usualDial(r.net)
	}
	if datagrams, ok := r.cfg.Dialer.(interface{ Listen() (client.Socket, error) }); ok {
		listen = datagrams.Listen
	}
	return quiet.Defaults(dial, listen, r.cfg.TLSOnly)
}

// runLine keeps a line going. Only a failing Storage stops one, since a round that cannot be recorded gets no onion.
func (r *Reader) runLine(slots quiet.Slots, dial quiet.DialFunc, listen quiet.ListenFunc) {
	cfg := client.Config{
		Network: r.net, Store: lineStore{r, slots}, Rand: r.cfg.Rand,
		Compose: func(round uint64) *client.Message { return r.compose(slots, round) },
		Report:  func(result client.Result) { r.report(slots, result) },
		Dial:    dial, Listen: listen, Proxied: r.cfg.Proxy != "", AwaitQuiet: slots.Await,
		Resends: true, // as in a messenger, since gateways can tell
		Forgets: true,
	}
	for r.life.Err() == nil {
		line, err := client.New(cfg)
		if err != nil && r.records.line.trouble() == nil && r.records.line.forget() {
			continue // it was damaged, or of another network; a line skips the open round anyway
		}
		if err == nil {
			r.line.Store(line)
			line.Run(r.life)
		}
		sleep.For(r.life, quiet.RestartPause(r.net.Period()))
	}
}

func (r *Reader) report(slots quiet.Slots, result client.Result) {
	if result.Outcome == client.Idle || result.Outcome == client.Posted {
		r.rounds.Add(1)
	}
	r.call(slots, vault.Call{Result: &result})
}

// readTable reads the row that the stored vault points to whenever a messenger would read.
func (r *Reader) readTable(slots quiet.Slots, dial quiet.DialFunc) {
	servers := lookup.New(lookup.Config{
		Net: r.net.Configuration(), Dial: dial, Proxied: r.cfg.Proxy != "", AwaitQuiet: slots.Await, Random: r.cfg.Rand,
		ByLocator: true,
	})
	servers.Run(r.life, lookup.Hooks{
		Has:    func(issue uint64) bool { return r.records.issue.begins(issueRecord(r.net, issue)) },
		Choose: r.choose,
		Got: func(result lookup.Result) {
			r.noteRead(slots, result)
			r.call(slots, vault.Call{})
		},
	})
}

// choose selects among the listed desks, and not among the heads, since a corrupt position can withhold those.
func (r *Reader) choose(heads []table.Head) (block int, locator []byte) {
	state, _ := r.records.vault.state()
	r.chosen.Store(state)
	desk, row := state.Row(vault.Choices(r.net.Configuration(), r.net.RoundAt(time.Now()), r.cfg.Desks))
	return slices.IndexFunc(heads, func(h table.Head) bool { return h.Desk == desk }), row[:]
}

func (r *Reader) noteRead(slots quiet.Slots, result lookup.Result) {
	if result.Err != nil {
		r.readFailures.Add(1)
		return
	}
	r.readFailures.Store(0)
	defer r.reads.Add(1)

	slots.Await(r.life)
	read := &vault.Read{Desk: result.Head.Desk, Issue: result.Head.Issue, Salt: result.Head.Salt, Cell: *cmp.Or(result.Cell, new(table.Cell))}
	for i, h := range result.Heads {
		read.Served[i] = h.Desk
	}

	// A conversation has had its turn even if its block is missing. The read is sealed for the state that chose it,
	// since a later one may have erased that conversation.
	state, _ := r.records.vault.state()
	if len(result.Heads) > 0 {
		state = r.chosen.Load()
		read.Locator = state.Pointer().Locator()
	}
	if sealed, err := state.SealRead(read); err == nil {
		r.records.issue.Save(append(issueRecord(r.net, result.Issue), sealed...)) // if this fails, keepRecords tries again
	}
}

// keepRecords repeats the saves that have failed, once a period. The vault's copies are written that often anyway.
func (r *Reader) keepRecords() {
	for sleep.For(r.life, r.net.Period()) {
		r.records.issue.retry()
		r.records.line.retry()
	}
}

// keepEdition stores each new edition, and tries again once a period while that fails.
func (r *Reader) keepEdition() {
	for r.life.Err() == nil {
		r.net.Keep(r.life, r.records.edition)
		sleep.For(r.life, r.net.Period())
	}
}

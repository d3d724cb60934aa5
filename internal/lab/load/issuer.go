package load

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A handshake costs as much as ten rounds, and leaves nothing behind at the gateway. So in a large run the
// generator gives most datagram clients their first Welcome itself, as a copy of a real one that has a new
// ticket in it. It gets the key for that from the replicas, as any gateway does. Such a client's state
// machine is the real one, and every later handshake is real too.

// IssuerFile must lie beside the network's file if the workload issues tickets. It holds a
// certificate for IssuerID, and its key.
const IssuerFile = "issuer.pem"

// IssuerID is the gateway in whose name the generator asks for the key.
var IssuerID = netconf.ID{Position: 1, Role: netconf.Gateway}

// keyTimeout is how long the replicas may take to supply a key that a gateway already has.
const keyTimeout = time.Minute

// An issuer makes tickets. It is safe for concurrent use.
type issuer struct {
	net     *netconf.Network
	client  *rpc.Client
	samples chan wire.Welcome // from real handshakes
	model   atomic.Pointer[model]
}

// A model is a real Welcome, with what its ticket holds.
type model struct {
	welcome wire.Welcome
	state   ticket.State
	epoch   *ticket.Epoch
	homes   shardHomes
}

func newIssuer(n *netconf.Network, dir string) (*issuer, error) {
	path := filepath.Join(dir, IssuerFile)
	cert, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load the identity with which to issue tickets: %w", err)
	}
	client := rpc.Connect(&config.Node{ID: IssuerID, Net: n, TLS: cert})
	return &issuer{net: n, client: client, samples: make(chan wire.Welcome, 1)}, nil
}

// observe takes a real Welcome. A nil issuer ignores it.
func (i *issuer) observe(w *wire.Welcome) {
	if i == nil || i.ready() {
		return
	}
	select {
	case i.samples <- *w:
	default:
	}
}

// prepare waits for a real Welcome, and then makes the issuer ready. It returns nil if ctx ends first.
func (i *issuer) prepare(ctx context.Context) error {
	var sample wire.Welcome
	select {
	case sample = <-i.samples:
	case <-ctx.Done():
	}

	replicas := i.net.All(1, netconf.Replica)
	giveUp := time.Now().Add(keyTimeout)
	for try := 0; ctx.Err() == nil; try++ {
		model, err := i.open(ctx, sample, replicas[try%len(replicas)])
		if err == nil {
			i.model.Store(model)
			return nil
		}
		if time.Now().After(giveUp) {
			return fmt.Errorf("fetch the key for tickets: %w; real_handshakes = 1.0 runs without it", err)
		}
		sleep.For(ctx, tick)
	}
	return nil
}

// open opens a ticket with one replica's keys.
func (i *issuer) open(ctx context.Context, sample wire.Welcome, replica netconf.ID) (*model, error) {
	ctx, cancel := context.WithTimeout(ctx, keyTimeout/10)
	defer cancel()
	body, err := i.client.Do(ctx, api.Poll.Call(api.None{}, nil).At(replica))
	if err != nil {
		return nil, err
	}
	var answer api.PollAnswer
	if err := json.Unmarshal(body, &answer); err != nil {
		return nil, err
	}
	keys, err := api.DecodeTicketKeys(answer.TicketKeys)
	if err != nil {
		return nil, err
	}

	for _, listed := range keys {
		if listed.Statement.KeyHash == sample.Statement.KeyHash {
			m := &model{welcome: sample, epoch: ticket.NewEpoch(listed.Statement.Epoch, &listed.Secret), homes: newShardHomes(i.net.Current())}
			var state [1]ticket.State
			m.epoch.Issuer(rand.Reader).Read(state[:], []ticket.Ticket{sample.Credential.Ticket}, i.net.RoundAt(time.Now()))
			m.state = state[0]
			return m, nil
		}
	}
	return nil, errors.New("the replica lists no key that opens a gateway's ticket")
}

func (i *issuer) ready() bool { return i.model.Load() != nil }

// joinsPerPass keeps a pass short, however many clients have waited for the issuer.
const joinsPerPass = 1024

// startJoining starts the clients whose first handshake is not to be real.
func (l *loop) startJoining() {
	if len(l.joining) == 0 || !l.pool.issuer.ready() {
		return
	}
	clients := l.joining[:min(len(l.joining), joinsPerPass)]
	l.joining = l.joining[len(clients):]

	for k, welcome := range l.issue(clients, time.Now()) {
		if c := clients[k]; !c.started && !c.vacant {
			l.issued++
			l.start(c, l.firstGateway(c), welcome)
		}
	}
}

// issue yields the Welcome that a handshake would bring each client now. That would ask for the next round's keys,
// which clients share, so the Welcome says only whether they are to be had.
func (l *loop) issue(clients []*client, now time.Time) iter.Seq2[int, *wire.Welcome] {
	m := l.pool.issuer.model.Load()
	if l.tickets == nil {
		l.tickets = m.epoch.Issuer(l.sealer.Random)
	}
	open := l.g.net.RoundAt(now)
	states := make([]ticket.State, len(clients))
	for k, c := range clients {
		serial := m.homes.serialFor(l.firstGateway(c), l.g.numbers.inRecord(int(c.number)))
		states[k] = ticket.State{Serial: serial, Prefix: m.state.Prefix, Handshake: open}
		if source := l.source(c); source.IsValid() {
			states[k].Prefix = ticket.PrefixOf(source)
		}
	}
	credentials := make([]ticket.Credential, len(clients))
	l.tickets.Issue(credentials, states)

	w := m.welcome
	w.HasKeys = l.pool.knownRoute(open+1) != nil
	return func(yield func(int, *wire.Welcome) bool) {
		for k, c := range clients {
			w.Credential = credentials[k]
			w.Serial = states[k].Serial
			w.Shard = m.homes.pick(l.firstGateway(c), l.g.numbers.inRecord(int(c.number)))
			if !yield(k, &w) {
				return
			}
		}
	}
}

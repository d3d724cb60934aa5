package load

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A handshake costs as much as twenty rounds, and leaves nothing behind at the gateway. So in a large
// run the generator answers most datagram clients' first dial itself, with a copy of a real greeting
// that has a new ticket in it. It gets the key for that from the replicas, as any gateway does.
//
// Such a client's state machine is the real one, and sees an ordinary handshake. It sends its probe
// to a real gateway, and hangs up. If it writes on the connection first, for example because datagrams
// are being lost, the connection is then really made. Every later dial is real too.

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
	samples chan wire.Ticket // from real greetings
	model   atomic.Pointer[modelTicket]
}

// A modelTicket is the ticket of a real greeting, with what it holds.
type modelTicket struct {
	frame    wire.Ticket
	contents ticket.Contents
	key      ticket.SealingKey
}

func newIssuer(n *netconf.Network, dir string) (*issuer, error) {
	path := filepath.Join(dir, IssuerFile)
	cert, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load the identity with which to issue tickets: %w", err)
	}
	client := rpc.Connect(&config.Node{ID: IssuerID, Net: n, TLS: cert})
	return &issuer{net: n, client: client, samples: make(chan wire.Ticket, 1)}, nil
}

// observe takes the ticket of a real greeting. A nil issuer ignores it.
func (i *issuer) observe(f wire.Ticket) {
	if i == nil {
		return
	}
	select {
	case i.samples <- f:
	default:
	}
}

// prepare waits for a real greeting, and then makes the issuer ready. It returns nil if ctx ends first.
func (i *issuer) prepare(ctx context.Context) error {
	var sample wire.Ticket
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
func (i *issuer) open(ctx context.Context, sample wire.Ticket, replica netconf.ID) (*modelTicket, error) {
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
	keys, err := record.DecodeTicketKeys(answer.TicketKeys)
	if err != nil {
		return nil, err
	}

	for _, listed := range keys {
		key := ticket.SealingKey{ID: listed.ID, Secret: listed.Secret}
		if contents, err := key.Open(&sample.Ticket); err == nil {
			return &modelTicket{frame: sample, contents: contents, key: key}, nil
		}
	}
	return nil, errors.New("the replica lists no key that opens a gateway's ticket")
}

func (i *issuer) ready() bool { return i.model.Load() != nil }

// issue returns the ticket that a handshake from an address would bring now. If the address is not
// valid, the client has the same one as the model's.
func (i *issuer) issue(source netip.Addr, now time.Time) wire.Ticket {
	model := i.model.Load()
	contents := model.contents
	rand.Read(contents.Key[:])
	rand.Read(contents.Serial[:])
	contents.Handshake = i.net.RoundAt(now)
	contents.Issued = contents.Handshake
	if source.IsValid() {
		contents.Prefix = ticket.PrefixOf(source)
	}

	f := model.frame
	f.Key = contents.Key
	f.Ticket = model.key.Seal(&contents)
	return f
}

// greetingsPerPass spreads the greetings that have waited for the issuer, so that their probes are no burst.
const greetingsPerPass = 128

// startGreetings answers the dials that are not to be real, as late as the clients' link would.
func (l *loop) startGreetings() {
	if len(l.greetings) == 0 || !l.pool.issuer.ready() {
		return
	}

	n := min(len(l.greetings), greetingsPerPass)
	for _, t := range l.greetings[:n] {
		roundTrip := oneWay(l.link) + oneWay(l.link)
		connected := time.Now().Add(2 * roundTrip) // one for TCP, and one for TLS
		l.at(connected, func() {
			l.tell(t, time.Now(), func(c *client, at time.Time) { c.machine.Connected(at) })
		})
		l.at(connected.Add(roundTrip), func() {
			l.tell(t, time.Now(), func(c *client, at time.Time) { l.greet(c, t, at) })
		})
	}
	clear(l.greetings[:n])
	l.greetings = l.greetings[n:]
}

// greet gives a client the frames of a gateway's greeting.
func (l *loop) greet(c *client, t *connection, at time.Time) {
	l.issued++
	from := core.Source{Gateway: t.gateway, Stream: true, Link: t.link}
	for _, f := range l.pool.greeting(l.source(c), at) {
		l.receiveFrame(c, &from, t.gateway, f, at)
	}
}

// greeting returns a new ticket, and the announcements of the rounds that have not closed.
func (c *clientPool) greeting(source netip.Addr, now time.Time) []wire.Frame {
	frames := []wire.Frame{c.issuer.issue(source, now)}
	open := c.g.net.RoundAt(now)
	for round := open; round <= open+core.Lookahead; round++ {
		if a, route := c.announcement(round); route != nil {
			frames = append(frames, wire.Announce{Announcement: a})
		}
	}
	return frames
}

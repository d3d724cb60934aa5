package gateway

import (
	"crypto/rand"
	"net/netip"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway/keyring"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/gateway/streams"
)

// batchSize is the most datagrams for one system call.
const batchSize = 64

// A peer is where a request came from: a TLS connection, or else a UDP address. It holds no pointer, so the
// garbage collector need not scan a table of them, and a table keeps no closed connection alive.
type peer struct {
	conn  streams.ID // zero for a datagram
	ip    [16]byte
	local [16]byte // the address of this machine that the datagram was sent to
	port  uint16
}

func peerOf(d *Datagram) peer {
	return peer{ip: d.Peer.Addr().As16(), port: d.Peer.Port(), local: d.Local.As16()}
}

func (p *peer) address() netip.Addr { return netip.AddrFrom16(p.ip).Unmap() }

// A requester is the sender of a request. It holds all that is needed to respond, now or later.
type requester struct {
	peer     peer
	exchange wire.Exchange
	epoch    uint8 // of its ticket
	ticket   ticket.State
}

// An outbox collects one goroutine's responses, so that they are sealed side by side and sent
// with one system call. Nothing leaves it before it is full or flushed.
type outbox struct {
	gateway *Gateway
	sealer  wire.Sealer
	issuer  *ticket.Issuer

	n         int
	to        [batchSize]peer
	messages  [batchSize][]byte
	buffers   [batchSize][max(wire.KeyHalfSize, wire.WelcomeSize)]byte
	datagrams [batchSize]Datagram

	// The Answers among the messages are made last, when their tickets are issued together.
	drafts      []draft
	states      [batchSize]ticket.State
	credentials [batchSize]ticket.Credential
	picker      relay.Picker
	pickerRound uint64

	requesters [batchSize]requester // scratch space for the outbox's user
}

// A draft is an Answer that lacks its ticket.
type draft struct {
	place     int
	exchange  wire.Exchange
	status    wire.Status
	keysRound uint64
	key       *keyring.Key // under which to issue it
}

func newOutbox(g *Gateway) *outbox {
	return &outbox{gateway: g, sealer: wire.Sealer{Random: rand.Reader}, issuer: ticket.NewIssuer(rand.Reader), drafts: make([]draft, 0, batchSize)}
}

// outbox returns an outbox, which the caller must release.
func (g *Gateway) outbox() *outbox { return g.outboxes.Get().(*outbox) }

// release sends what is left.
func (o *outbox) release() {
	o.flush()
	o.gateway.outboxes.Put(o)
}

// next returns the place of a new message.
func (o *outbox) next(to *peer) int {
	if o.n == batchSize {
		o.flush()
	}
	o.to[o.n] = *to
	o.n++
	return o.n - 1
}

// outcome adds the share to an Outcome, and sends it.
func (o *outbox) outcome(to *requester, outcome *wire.Outcome) {
	share, _ := o.gateway.shareForClients()
	outcome.Shed = wire.Everybody - share
	k := o.next(&to.peer)
	o.messages[k] = o.sealer.Outcome(o.buffers[k][:], &to.exchange, outcome)
}

// answer sends an Answer with the keys of a round, and with the requester's next ticket if the status brings one.
// key is that of its present ticket.
func (o *outbox) answer(to *requester, key *keyring.Key, status wire.Status, keysRound uint64) {
	// A thief of the old key reads this Answer, and must not get a ticket that outlasts the revocation.
	if newest := o.gateway.keys.Newest(); key.ReplacedIn == 0 && newest != nil {
		key = newest
	}

	k := o.next(&to.peer)
	o.states[len(o.drafts)] = to.ticket
	o.drafts = append(o.drafts, draft{k, to.exchange, status, keysRound, key})
}

// shareForClients returns an Answer's Share and Congested.
func (g *Gateway) shareForClients() (share uint8, congested bool) {
	share = g.load.announced()
	if share == api.Congested {
		return wire.Everybody, true
	}
	return share, share < wire.Everybody
}

// describe fills in what an Answer says to every client alike.
func (g *Gateway) describe(a *wire.Answer) {
	a.Share, a.Congested = g.shareForClients()
	a.Expected, a.Spread = g.spans()
	if a.Congested && g.load.overloaded() {
		// If its outcomes were only a little later than expected, every client would claim, and they would be later still.
		a.Expected = wire.SpanOf(2*a.Expected.AsExpected(g.Net.Period), g.Net.Period)
	}
	if g.load.link.congested.Load() {
		a.Expected = wire.SpanOf(g.Net.Period/2, g.Net.Period) // the longest that a client waits
	}
	a.Edition = uint8(g.Net.Newest().Edition)
	a.Crowd = wire.Count(g.load.crowd.Load())
}

// addKeys gives an Answer a round's keys, if they are known, and the shard that the client should name.
func (o *outbox) addKeys(a *wire.Answer, round uint64, serial ticket.Serial) {
	keys := o.gateway.keysOf(round)
	a.HasKeys = keys != nil
	if keys == nil {
		return
	}

	if o.pickerRound != round {
		o.picker = o.gateway.Relay.Picker(round)
		o.pickerRound = round
	}
	a.Keys = *keys
	a.Shard = o.picker.Pick(uint64(serial))
}

// finishDrafts issues the tickets, and makes the Answers.
func (o *outbox) finishDrafts() {
	for from, to := 0, 0; from < len(o.drafts); from = to {
		key := o.drafts[from].key
		for to < len(o.drafts) && o.drafts[to].key == key {
			to++
		}
		o.issuer.Use(key.Epoch)
		o.issuer.Issue(o.credentials[from:to], o.states[from:to])
	}

	var a wire.Answer
	o.gateway.describe(&a)
	for k := range o.drafts {
		d := &o.drafts[k]
		a.Status = d.status
		a.Credential = o.credentials[k]
		a.Open = d.keysRound
		a.RenewSoon = d.key.ReplacedIn != 0 && d.status.BringsTicket()
		a.RenewIn = o.gateway.renewIn(d.key, o.states[k].Serial)
		o.addKeys(&a, d.keysRound, o.states[k].Serial)
		o.messages[d.place] = o.sealer.Answer(o.buffers[d.place][:], &d.exchange, &a)
	}
	clear(o.drafts)
	o.drafts = o.drafts[:0]
}

// flush sends everything. It leaves no epoch's key behind, since an outbox may lie unused after that must be erased.
func (o *outbox) flush() {
	g := o.gateway
	if len(o.drafts) > 0 {
		o.finishDrafts()
	}
	o.issuer.Erase()
	o.pickerRound = 0
	o.sealer.Flush()

	datagrams := o.datagrams[:0]
	for k, message := range o.messages[:o.n] {
		if to := &o.to[k]; to.conn != 0 {
			g.streams.Write(to.conn, message)
		} else {
			datagrams = append(datagrams, Datagram{Peer: netip.AddrPortFrom(to.address(), to.port), Local: netip.AddrFrom16(to.local).Unmap(), Data: message})
		}
	}
	if len(datagrams) > 0 {
		g.Sockets[g.nextSocket.Add(1)%uint32(len(g.Sockets))].WriteBatch(datagrams)
	}
	o.n = 0
}

package gateway_test

import (
	"crypto/rand"
	"net"
	"net/netip"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// A nat gives its client a new port after a silence, and drops whatever comes to an old one.
// Only outgoing datagrams keep a mapping alive.
type nat struct {
	timeout  time.Duration // zero for a mapping that lasts
	address  netip.AddrPort
	lastSent time.Time
}

func (n *nat) expired() bool { return n.timeout > 0 && time.Since(n.lastSent) >= n.timeout }

// source returns the public address of an outgoing datagram.
func (n *nat) source() netip.AddrPort {
	if n.expired() {
		n.address = netip.AddrPortFrom(n.address.Addr(), n.address.Port()+1)
	}
	n.lastSent = time.Now()
	return n.address
}

// A realClient is the real client's state machine at real gateways, with a NAT and a clock of its own.
type realClient struct {
	*fixture
	core.Signatures
	servers []*server
	machine core.Machine
	conns   map[uint8]net.Conn
	nat     nat
	ahead   time.Duration // its clock's error
	// lossy drops the first copy of each outcome that passes the NAT.
	lossy     bool
	lostRound uint64

	announced map[uint64]bool
	latency   map[uint64]time.Duration // of each reply
	sent      int                      // datagrams
}

func (f *fixture) newRealClient(servers ...*server) *realClient {
	c := &realClient{
		fixture: f, Signatures: core.Signatures{Net: f.net}, servers: servers, nat: nat{address: addressOf(0)},
		conns: map[uint8]net.Conn{}, announced: map[uint64]bool{}, latency: map[uint64]time.Duration{},
	}
	c.machine = core.New(core.Config{Net: f.net, Verifier: c, Seed: 1}, time.Now())
	return c
}

// Keys is part of core.Verifier. The scripted position signs no keys, and puts the round in place of the noise.
func (c *realClient) Keys(round uint64, keys *wire.PackedKeys) bool {
	genuine := uint64(keys.Announcement(c.net.ID, round).Keys.Noise) == round
	c.announced[round] = c.announced[round] || genuine
	return genuine
}

func (c *realClient) now() time.Time { return time.Now().Add(c.ahead) }

func (c *realClient) runUntil(end time.Time) {
	const tick = 20 * time.Millisecond
	for c.now().Before(end) {
		for a := c.machine.Next(c.now()); a.Kind != core.Wait; a = c.machine.Next(c.now()) {
			c.do(a)
		}
		time.Sleep(tick)

		for link, conn := range c.conns {
			conn.SetReadDeadline(time.Now().Add(time.Millisecond))
			for message, err := wire.ToClient().Read(conn); err == nil; message, err = wire.ToClient().Read(conn) {
				c.receive(link, message)
			}
		}
		for _, s := range c.servers {
			for _, datagram := range s.sentTo(c.nat.address) {
				if !c.nat.expired() && !c.loses(datagram) {
					c.receive(core.Datagram, datagram)
				}
			}
		}
	}
}

func (c *realClient) loses(datagram []byte) bool {
	round := c.net.RoundAt(time.Now())
	if !c.lossy || len(datagram) != wire.OutcomeSize || c.lostRound == round {
		return false
	}
	c.lostRound = round
	return true
}

func (c *realClient) do(a core.Action) {
	encode := func() []byte {
		sealer := wire.Sealer{Random: rand.Reader}
		defer sealer.Flush()
		return c.machine.Encode(&sealer, make([]byte, wire.MaxDatagram), a)
	}

	switch a.Kind {
	case core.Dial:
		c.conns[a.Link] = c.servers[a.Gateway].dial(0)
		c.machine.Connected(c.now(), a.Link)
	case core.HangUp:
		c.conns[a.Link].Close()
		delete(c.conns, a.Link)
	case core.Write:
		conn, message := c.conns[a.Link], wire.AppendFramed(nil, encode())
		c.tasks.Go(func() { conn.Write(message) })
	case core.Send:
		c.sent++
		c.servers[a.Gateway].in <- gateway.Datagram{Peer: c.nat.source(), Data: core.Pad(encode(), c.nat.address.Addr())}
	}
}

func (c *realClient) receive(link uint8, message []byte) {
	var e core.Event
	if c.machine.Receive(c.now(), link, message, &e) && e.Done && e.Outcome.Status == wire.Replied {
		c.latency[e.Round] = time.Since(c.net.Deadline(e.Round))
	}
}

// runRound takes the steps of a client.Line that uploads at the given time after a round opens.
func (c *realClient) runRound(round uint64, offset time.Duration) {
	sendAt := c.net.Opens(round).Add(offset)
	c.runUntil(sendAt.Add(-period * 3 / 10))
	if !c.announced[round] {
		c.machine.Want(c.now(), round, sendAt)
	}
	c.runUntil(sendAt.Add(-period * 3 / 20))
	c.machine.Hold(c.now())
	hasKeys := c.announced[round]

	c.runUntil(sendAt)
	if hasKeys {
		c.machine.Deliver(c.now(), round, c.machine.Shard(2), upload(round).Onion, scriptedReplies{})
	}
}

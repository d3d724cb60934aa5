package gateway_test

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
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

// A natClient is the real client's state machine, behind a NAT, at two real gateways.
type natClient struct {
	*fixture
	servers []*server
	nat     nat
	machine core.Machine
	conn    *connection
	// lossy drops the first copy of each outcome that passes the NAT.
	lossy     bool
	lostRound uint64

	announced      map[uint64]bool
	latency        map[uint64]time.Duration
	sent, received int // datagrams
}

const natTick = 20 * time.Millisecond

func (c *natClient) runUntil(end time.Time) {
	for time.Now().Before(end) {
		c.act()
		if c.conn == nil {
			time.Sleep(natTick)
		} else {
			c.readConnection()
		}

		for _, s := range c.servers {
			for _, datagram := range s.sentTo(c.nat.address) {
				c.received++
				if !c.nat.expired() {
					c.receiveResponse(datagram)
				}
			}
		}
	}
}

func (c *natClient) readConnection() {
	c.conn.SetReadDeadline(time.Now().Add(natTick))
	for {
		f, err := wire.Read(c.conn.in)
		if err != nil {
			return
		}
		if sealed, ok := f.(wire.Sealed); ok {
			c.receiveResponse(sealed)
		} else {
			c.receiveFrame(&core.Source{Stream: true}, f)
		}
	}
}

func (c *natClient) act() {
	for a := c.machine.Next(time.Now()); a.Kind != core.Wait; a = c.machine.Next(time.Now()) {
		var id ticket.RequestID
		rand.Read(id[:])
		switch a.Kind {
		case core.Dial:
			conn := c.servers[a.Gateway].dial(0)
			c.conn = &connection{Conn: conn, in: bufio.NewReader(conn)}
			c.machine.Connected(time.Now())
		case core.HangUp:
			c.conn.Close()
			c.conn = nil
		case core.Write:
			conn := c.conn
			frame := c.machine.AppendRequest(nil, a, id)
			c.tasks.Go(func() { conn.Write(frame) })
		case core.Send:
			c.sent++
			c.servers[a.Gateway].in <- gateway.Datagram{Peer: c.nat.source(), Data: c.machine.AppendRequest(nil, a, id)}
		case core.Fail:
			c.Fatalf("round %d: %v", a.Round, a.Err)
		}
	}
}

func (c *natClient) receiveResponse(response []byte) {
	rest, from, ok := c.machine.Open(time.Now(), response)
	for ok && len(rest) > 0 {
		f, after, err := wire.Parse(rest)
		if err != nil {
			c.Fatal(err)
		}
		rest = after

		if outcome, is := f.(wire.Outcome); is && c.lossy && c.lostRound != outcome.Round {
			c.lostRound = outcome.Round
			return
		}
		c.receiveFrame(&from, f)
	}
}

func (c *natClient) receiveFrame(from *core.Source, f wire.Frame) {
	if announce, ok := f.(wire.Announce); ok {
		c.announced[announce.Keys.Round] = true
	}
	if c.machine.Receive(time.Now(), from, f) && f.(wire.Outcome).Status == wire.Replied {
		round := f.(wire.Outcome).Round
		c.latency[round] = time.Since(c.net.Deadline(round))
	}
}

// runRound takes the steps of a client.Line that uploads at the given time after a round opens.
func (c *natClient) runRound(round uint64, offset time.Duration) {
	sendAt := c.net.Opens(round).Add(offset)
	c.runUntil(sendAt.Add(-period * 3 / 20))
	c.machine.Hold(time.Now())

	c.runUntil(sendAt.Add(-period * 2 / 20))
	if !c.announced[round] {
		c.machine.Want(time.Now(), round)
	}

	c.runUntil(sendAt)
	u := upload(round)
	c.machine.Deliver(time.Now(), round, &u.Onion)
}

// A NAT must not delay an outcome, whether or not the first copy is lost, and must cost no
// datagram beyond the Upload and the hedged Claim.
func TestANATDelaysNoOutcome(t *testing.T) {
	const earliest, latest = period * 50 / 100, period * 85 / 100 // of a line's uploads
	for _, timeout := range effort.Pick([]time.Duration{20 * time.Second}, []time.Duration{0, 30 * time.Second, 20 * time.Second}) {
		for _, offset := range []time.Duration{earliest, latest} {
			for _, slower := range []time.Duration{0, 3500 * time.Millisecond} {
				for _, lossy := range []bool{false, true} {
					name := fmt.Sprintf("timeout=%v,upload=%v,commit=%v,lossy=%v", timeout, offset, commitTime+slower, lossy)
					t.Run(name, func(t *testing.T) {
						withFixture(t, 2, 1000, func(f *fixture) {
							f.slower = slower
							testNAT(f, timeout, offset, lossy)
						})
					})
				}
			}
		}
	}
}

func testNAT(f *fixture, timeout, offset time.Duration, lossy bool) {
	c := &natClient{fixture: f, lossy: lossy, announced: map[uint64]bool{}, latency: map[uint64]time.Duration{}}
	c.servers = []*server{f.start(0), f.start(1)}
	c.nat = nat{timeout: timeout, address: netip.MustParseAddrPort("10.0.0.1:1000")}
	c.machine = core.New(core.Config{Net: f.net, Seed: 1}, time.Now())

	const first, last = 1, 8
	for round := uint64(1); round <= last+1; round++ {
		c.runRound(round, offset)
		if round == first {
			c.sent = 0
			c.received = 0
		}
	}

	var worst time.Duration
	for round := uint64(first); round <= last; round++ {
		if c.latency[round] == 0 {
			f.Fatalf("round %d got no reply", round)
		}
		worst = max(worst, c.latency[round]-commitTime-f.slower)
	}
	sent := float64(c.sent) / (last - first + 1)
	received := float64(c.received) / (last - first + 1)
	f.Logf("at most %v late; %.2f datagrams up and %.2f down in each round", worst, sent, received)

	if worst > 300*time.Millisecond {
		f.Errorf("an outcome came %v after its round had committed", worst)
	}
	if sent != 2 {
		f.Errorf("the client sent %.2f datagrams in each round", sent)
	}
}

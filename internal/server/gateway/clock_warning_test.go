package gateway_test

import (
	"bufio"
	"crypto/rand"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// A knownSkewedClient is the real client's state machine, with a clock of its own, at a real gateway.
type knownSkewedClient struct {
	*server
	ahead     time.Duration
	machine   core.Machine
	conn      *connection
	announced map[uint64]bool
	replies   int
}

func (c *knownSkewedClient) now() time.Time { return time.Now().Add(c.ahead) }

func (c *knownSkewedClient) runUntil(end time.Time) {
	for c.now().Before(end) {
		for a := c.machine.Next(c.now()); a.Kind != core.Wait; a = c.machine.Next(c.now()) {
			c.do(a)
		}
		if c.conn == nil {
			time.Sleep(100 * time.Millisecond)
		} else {
			c.conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			for f, err := wire.Read(c.conn.in); err == nil; f, err = wire.Read(c.conn.in) {
				if sealed, ok := f.(wire.Sealed); ok {
					c.open(sealed)
				} else {
					c.receive(&core.Source{Stream: true}, f)
				}
			}
		}
		for _, datagram := range c.sentTo(addressOf(1)) {
			c.open(datagram)
		}
	}
}

func (c *knownSkewedClient) do(a core.Action) {
	var id ticket.RequestID
	rand.Read(id[:])
	switch a.Kind {
	case core.Dial:
		conn := c.dial(0)
		c.conn = &connection{Conn: conn, in: bufio.NewReader(conn)}
		c.machine.Connected(c.now())
	case core.HangUp:
		c.conn.Close()
		c.conn = nil
	case core.Write:
		conn, frame := c.conn, c.machine.AppendRequest(nil, a, id)
		c.tasks.Go(func() { conn.Write(frame) })
	case core.Send:
		c.in <- gateway.Datagram{Peer: addressOf(1), Data: c.machine.AppendRequest(nil, a, id)}
	}
}

func (c *knownSkewedClient) open(response []byte) {
	rest, from, _ := c.machine.Open(c.now(), response)
	for f, after, err := wire.Parse(rest); err == nil; f, after, err = wire.Parse(after) {
		c.receive(&from, f)
	}
}

func (c *knownSkewedClient) receive(from *core.Source, f wire.Frame) {
	if a, ok := f.(wire.Announce); ok && a.Keys.Round <= c.net.RoundAt(c.now())+core.Lookahead {
		c.announced[a.Keys.Round] = true
	}
	if c.machine.Receive(c.now(), from, f) && f.(wire.Outcome).Status == wire.Replied {
		c.replies++
	}
}

// runRounds takes the steps of a client.Line that uploads two thirds of the way through a round.
func (c *knownSkewedClient) runRounds(n int) {
	for range n {
		round := c.net.RoundAt(c.now()) + 1
		sendAt := c.net.Opens(round).Add(period * 2 / 3)
		c.runUntil(sendAt.Add(-period * 6 / 20))
		if !c.announced[round] {
			c.machine.Want(c.now(), round)
		}
		c.runUntil(sendAt.Add(-period * 3 / 20))
		hasKeys := c.announced[round]
		c.runUntil(sendAt)
		if u := upload(round); hasKeys {
			c.machine.Deliver(c.now(), round, &u.Onion)
		}
	}
}

// docs/scripts.md: clockWrong is true if, "according to the gateways, this machine's clock has been
// wrong for two and a half rounds". The clock jumps while the line runs. Either the line gets replies
// again, or the user must be told why it does not.
func TestAClockThatCostsEveryRoundIsReported(t *testing.T) {
	effort.SkipUnlessFull(t)
	var unreported []time.Duration
	for jump := -3 * period; jump <= 4*period; jump += 3 * time.Second {
		withFixture(t, 1, 1000, func(f *fixture) {
			c := &knownSkewedClient{server: f.start(0), announced: map[uint64]bool{}}
			c.machine = core.New(core.Config{Net: f.net, Seed: 1}, time.Now())
			if c.runRounds(5); c.replies == 0 {
				t.Fatal("a correct clock got no reply")
			}

			c.runUntil(f.net.Opens(f.net.RoundAt(time.Now()) + 1).Add(period / 6))
			c.ahead = jump
			c.runRounds(5)
			c.replies = 0
			c.runRounds(10)
			if c.replies == 0 && !c.machine.Status(c.now()).ClockWrong {
				unreported = append(unreported, jump)
			}
		})
	}
	if len(unreported) > 0 {
		t.Errorf("these jumps of the clock cost every round, and are not reported: %v", unreported)
	}
}

package load

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/clerk"
	"github.com/harborline/deaddrop/internal/frame"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/onion"
)

// sideLane, plus a try's number, stands in the record for the gateway of a
// connection that is not the courier's.
const sideLane = 0xff00

// pestering is how many frames a client that never reads adds to each upload, to
// fill its buffers. It is just too few for a gateway to hang up.
const pestering = 60

// trick sends an onion as no courier would, on a connection of its own. It
// reports whether the onion may be in the round with no outcome told. Only try 0
// plays the client's part; the others are plain retries.
func (c *client) trick(ctx context.Context, p *plan, o *onion.Onion, try int) (doubt bool) {
	part := p.parts[c.number]
	if try > 0 {
		part = workload.Part{}
	}
	conn := c.side(ctx, p.round, part.Reader == workload.Never)
	if conn == nil {
		return false
	}
	if part.Reader != workload.Never {
		defer socketOf(conn).Close()
		defer context.AfterFunc(ctx, func() { socketOf(conn).Close() })()
	}
	note := func(f frame.Frame) { c.g.recorder.saw(c.number, sideLane+try, f) }
	conn.SetDeadline(later(time.Now(), c.g.at(p.round, 0)).Add(2 * c.g.net.Period))

	wire := misframe(p.round, part, o)
	if hold := p.group(part).Withhold; hold > 0 {
		conn.Write(wire[:len(wire)-1])
		wire = wire[len(wire)-1:]
		clerk.Sleep(ctx, time.Until(c.g.at(p.round, part.Due+hold)))
	}
	note(frame.Upload{Round: p.round})
	if part.Reader == workload.Never {
		for range pestering {
			wire = frame.Append(wire, frame.Claim{}) // round 0 has always expired
		}
		_, err := conn.Write(wire)
		c.keepDeaf(ctx, conn, err == nil)
		clerk.Sleep(ctx, time.Until(c.g.at(p.round, 0.1)))
		return true
	}
	conn.Write(wire)
	return c.listen(ctx, p, part, conn, note)
}

// side connects, trying until a little after the deadline.
func (c *client) side(ctx context.Context, round uint64, deaf bool) (conn net.Conn) {
	if deaf {
		c.mu.Lock()
		conn, c.deaf = c.deaf, nil
		c.mu.Unlock()
	}
	ctx, cancel := context.WithDeadline(ctx, later(time.Now(), c.g.at(round, 0)).Add(c.g.net.Period/10))
	defer cancel()
	for conn == nil && ctx.Err() == nil {
		var err error
		if conn, err = c.dialTLS(ctx, c.pinned(c.nth(rand.Int()))); err != nil {
			clerk.Sleep(ctx, c.g.net.Period/30)
		} else if deaf {
			socketOf(conn).tcp().SetReadBuffer(1)
		}
	}
	return conn
}

func (c *client) keepDeaf(ctx context.Context, conn net.Conn, alive bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !alive || c.deaf != nil || ctx.Err() != nil {
		socketOf(conn).Close()
	} else {
		c.deaf = conn
	}
}

// misframe is an upload's bytes, with the part's fault.
func misframe(round uint64, part workload.Part, o *onion.Onion) []byte {
	if part.Act == workload.WrongRound {
		round = wrongRound(round, part)
	}
	wire := frame.Append(nil, frame.Upload{Round: round, Onion: *o})
	if part.Act == workload.WrongLength {
		right := len(wire) - frame.HeaderSize
		length := [...]int{right - 1, right + 1, 0, 1<<16 - 1}[part.Number%4]
		wire = append(wire, make([]byte, max(0, length-right))...)[:frame.HeaderSize+length]
		binary.BigEndian.PutUint16(wire[1:], uint16(length))
	}
	return wire
}

// listen reads a trick's answers. Whatever round they name, they are about the
// one onion that was sent.
func (c *client) listen(ctx context.Context, p *plan, part workload.Part, conn net.Conn, note func(frame.Frame)) (doubt bool) {
	var in io.Reader = conn
	if part.Reader == workload.Slowly {
		in = slowReader{ctx, conn, c.g.net.Period / time.Duration(p.Readers.Rate)}
	}
	for accepted := false; ; {
		f, err := frame.Read(in)
		if err != nil {
			return true
		}
		switch f := f.(type) {
		case frame.Accepted:
			if note(frame.Accepted{Round: p.round}); part.Act == workload.Many && !accepted {
				conn.Write(p.spoilers(c.g.From + c.number))
			}
			accepted = true
		case frame.Refused:
			if f.Round = p.round; !accepted {
				note(f)
				return false
			}
		case frame.Waiting:
			if note(f); f.State == frame.CutOff {
				return true
			}
		case frame.Outcome:
			f.Round = p.round
			note(f)
			return false
		}
	}
}

// spoilers is the uploads that follow a client's accepted one. The first and the
// last go to that one's mailbox with another body, so that its reply shows if
// they get in. The others are junk, which is cheaper.
func (p *plan) spoilers(client int) (wire []byte) {
	f := p.begin(client, quote{})
	f.random.Read(f.core[onion.MailboxSize:])
	for k := 1; k < p.Hostile.OnionsEach; k++ {
		next := *f
		if k == 1 || k == p.Hostile.OnionsEach-1 {
			next.wrap(p.route, 1)
		} else {
			f.random.Read(next.onion[:])
		}
		wire = frame.Append(wire, frame.Upload{Round: p.round, Onion: next.onion})
	}
	return wire
}

type slowReader struct {
	ctx     context.Context
	from    io.Reader
	perByte time.Duration
}

func (r slowReader) Read(b []byte) (int, error) {
	n, err := r.from.Read(b)
	clerk.Sleep(r.ctx, time.Duration(n)*r.perByte)
	return n, err
}

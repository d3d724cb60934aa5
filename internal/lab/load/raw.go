package load

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/sleep"
)

// rawStream, plus the number of the attempt, identifies in the record a connection that is not the
// session's.
const rawStream = 0xff00

// fillerFrames is how many frames a client that never reads adds to each upload, to fill its buffers.
// It is just too few for a gateway to close the connection.
const fillerFrames = 60

// sendRaw sends an onion on a separate connection, in a way that no Session would. It reports whether
// the onion may be in the round although no outcome arrived. Only attempt 0 misbehaves; the others are
// plain retries.
func (c *client) sendRaw(ctx context.Context, p *plan, o *onion.Onion, try int) (unknown bool) {
	part := p.parts[c.number]
	if try > 0 {
		part = workload.Part{}
	}
	conn := c.dialRaw(ctx, p.round, part.Reader == workload.Never)
	if conn == nil {
		return false
	}
	if part.Reader != workload.Never {
		defer socketOf(conn).Close()
		defer context.AfterFunc(ctx, func() { socketOf(conn).Close() })()
	}
	note := func(f wire.Frame) { c.g.recorder.saw(c.number, rawStream+try, f) }
	conn.SetDeadline(later(time.Now(), c.g.at(p.round, 0)).Add(2 * c.g.net.Period))

	encoded := encodeUpload(p.round, part, o)
	if hold := p.group(part).Withhold; hold > 0 {
		conn.Write(encoded[:len(encoded)-1])
		encoded = encoded[len(encoded)-1:]
		sleep.For(ctx, time.Until(c.g.at(p.round, part.Due+hold)))
	}
	note(wire.Upload{Round: p.round})
	if part.Reader == workload.Never {
		for range fillerFrames {
			encoded = wire.Append(encoded, wire.Claim{}) // round 0 has always expired
		}
		_, err := conn.Write(encoded)
		c.keepUnread(ctx, conn, err == nil)
		sleep.For(ctx, time.Until(c.g.at(p.round, 0.1)))
		return true
	}
	conn.Write(encoded)
	return c.readRaw(ctx, p, part, conn, note)
}

// dialRaw connects, trying until a little after the deadline.
func (c *client) dialRaw(ctx context.Context, round uint64, unread bool) (conn net.Conn) {
	if unread {
		c.mu.Lock()
		conn, c.unread = c.unread, nil
		c.mu.Unlock()
	}
	ctx, cancel := context.WithDeadline(ctx, later(time.Now(), c.g.at(round, 0)).Add(c.g.net.Period/10))
	defer cancel()
	for conn == nil && ctx.Err() == nil {
		var err error
		if conn, err = c.dialTLS(ctx, c.pinned(c.nth(rand.Int()))); err != nil {
			sleep.For(ctx, c.g.net.Period/30)
		} else if unread {
			socketOf(conn).tcp().SetReadBuffer(1)
		}
	}
	return conn
}

func (c *client) keepUnread(ctx context.Context, conn net.Conn, alive bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !alive || c.unread != nil || ctx.Err() != nil {
		socketOf(conn).Close()
	} else {
		c.unread = conn
	}
}

// encodeUpload encodes an upload, with the defect that the part asks for.
func encodeUpload(round uint64, part workload.Part, o *onion.Onion) []byte {
	if part.Act == workload.WrongRound {
		round = wrongRound(round, part)
	}
	encoded := wire.Append(nil, wire.Upload{Round: round, Onion: *o})
	if part.Act == workload.WrongLength {
		right := len(encoded) - wire.HeaderSize
		length := [...]int{right - 1, right + 1, 0, 1<<16 - 1}[part.Number%4]
		encoded = append(encoded, make([]byte, max(0, length-right))...)[:wire.HeaderSize+length]
		binary.BigEndian.PutUint16(encoded[1:], uint16(length))
	}
	return encoded
}

// readRaw reads the answers on a separate connection. Whatever round they name, they are about the one
// onion that was sent.
func (c *client) readRaw(ctx context.Context, p *plan, part workload.Part, conn net.Conn, note func(wire.Frame)) (unknown bool) {
	var in io.Reader = conn
	if part.Reader == workload.Slowly {
		in = slowReader{ctx, conn, c.g.net.Period / time.Duration(p.Readers.Rate)}
	}
	for accepted := false; ; {
		f, err := wire.Read(in)
		if err != nil {
			return true
		}
		switch f := f.(type) {
		case wire.Accepted:
			if note(wire.Accepted{Round: p.round}); part.Act == workload.Many && !accepted {
				conn.Write(p.extraUploads(c.g.From + c.number))
			}
			accepted = true
		case wire.Refused:
			if f.Round = p.round; !accepted {
				note(f)
				return false
			}
		case wire.Waiting:
			if note(f); f.State == wire.CutOff {
				return true
			}
		case wire.Outcome:
			f.Round = p.round
			note(f)
			return false
		}
	}
}

// extraUploads encodes the uploads that follow a client's accepted one. The first and the last go to
// the same mailbox with another body, so that the client's reply shows if they get in. The others are
// random bytes, which are cheaper.
func (p *plan) extraUploads(client int) (encoded []byte) {
	f := p.begin(client, quote{})
	f.random.Read(f.core[onion.MailboxSize:])
	for k := 1; k < p.Hostile.OnionsEach; k++ {
		next := *f
		if k == 1 || k == p.Hostile.OnionsEach-1 {
			next.wrap(p.route, 1)
		} else {
			f.random.Read(next.onion[:])
		}
		encoded = wire.Append(encoded, wire.Upload{Round: p.round, Onion: next.onion})
	}
	return encoded
}

type slowReader struct {
	ctx     context.Context
	from    io.Reader
	perByte time.Duration
}

func (r slowReader) Read(b []byte) (int, error) {
	n, err := r.from.Read(b)
	sleep.For(r.ctx, time.Duration(n)*r.perByte)
	return n, err
}

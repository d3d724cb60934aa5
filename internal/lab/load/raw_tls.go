package load

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// This file has what no real TLS client would do. It happens on a second connection, with a
// goroutine and a ticket of its own, and bypasses the client's state machine.

// rawStream, plus the number of the attempt, identifies in the record a request that is not the
// machine's.
const rawStream = 0xff00

// fillerFrames is how many frames a client that never reads adds to each upload, to fill its buffers.
// It is just too few for a gateway to close the connection.
const fillerFrames = 60

// A rawConn is a connection, and the ticket of its greeting.
type rawConn struct {
	net.Conn
	gateway int
	ticket  wire.Ticket
}

// dialRaw connects from a client's address, and reads the greeting up to its ticket.
func (c *clientPool) dialRaw(ctx context.Context, client int, to *account) (*rawConn, error) {
	gateway := c.drawGateway(client)
	conn, err := session.TLS(c.g.net, c.g.dialFrom(c.g.source(client, 0), to))(ctx, gateway)
	if err != nil {
		return nil, err
	}

	raw := &rawConn{Conn: conn, gateway: gateway}
	defer context.AfterFunc(ctx, raw.close)()
	for {
		f, err := wire.Read(conn)
		if err != nil {
			raw.close()
			return nil, err
		}
		if t, ok := f.(wire.Ticket); ok {
			raw.ticket = t
			return raw, nil
		}
	}
}

// drawGateway draws a gateway, unless the client is pinned to one.
func (c *clientPool) drawGateway(client int) int {
	if p := c.latest.Load(); p.parts[client].Pinned {
		return c.nth(p.Hostile.Gateway)
	}
	return c.nth(rand.Int())
}

func (c *rawConn) close() { socketOf(c.Conn).Close() }

// seal returns a request for each frame.
func (c *rawConn) seal(frames ...[]byte) (sealed []byte) {
	for _, frame := range frames {
		var id ticket.RequestID
		binary.BigEndian.PutUint64(id[:], rand.Uint64())
		request := ticket.AppendRequest(nil, &c.ticket.Ticket, &c.ticket.Key, c.gateway, id, frame, 0)
		sealed = wire.Append(sealed, wire.Sealed(request))
	}
	return sealed
}

// read returns the next frame. Of a response, that is the first.
func (c *rawConn) read(in io.Reader) (wire.Frame, error) {
	f, err := wire.Read(in)
	response, sealed := f.(wire.Sealed)
	if !sealed {
		return f, err
	}

	frames, err := ticket.OpenResponse(response, &c.ticket.Key, c.gateway)
	if err != nil {
		return nil, err
	}
	f, _, err = wire.Parse(frames)
	return f, err
}

// needsRawConn reports whether a TLS client sends its onion in a way that no machine would.
func needsRawConn(part *workload.Part, group workload.Group) bool {
	bad := part.Act == workload.WrongLength || part.Act == workload.WrongRound || part.Act == workload.Many
	return bad || part.Reader != workload.Prompt || group.Withhold > 0
}

// retryOnNewConnections schedules the retries of a TLS client that sends them elsewhere.
func (l *loop) retryOnNewConnections(c *client, p pendingOnion) {
	part := *p.part(c)
	if part.Act == workload.WrongLength || part.Act == workload.WrongRound {
		return
	}
	for k := 1; k <= p.plan.group(part).Retries; k++ {
		p.batch.left.Add(1)
		l.at(l.g.retryTime(p.plan, part, k), func() { l.uploadOnRawConn(c, p, k) })
	}
}

// A rawUpload is one attempt to send an onion on a rawConn.
type rawUpload struct {
	pendingOnion
	pool    *clientPool
	client  int
	stream  int
	part    workload.Part
	conn    *rawConn
	account *account
}

// uploadOnRawConn sends an onion, and has the machine claim it if no answer comes. Only attempt
// 0 misbehaves; the others are plain retries.
func (l *loop) uploadOnRawConn(c *client, p pendingOnion, attempt int) {
	u := &rawUpload{pendingOnion: p, pool: l.pool, client: int(c.number), stream: rawStream + attempt, account: c.account}
	if attempt == 0 {
		u.part = *p.part(c)
		u.conn = c.unread
		c.unread = nil
	}

	l.pool.tasks.Go(func() {
		unknown := u.send(l.ctx)
		l.post(func() {
			if u.conn != nil && c.unread == nil {
				c.unread = u.conn
			} else if u.conn != nil {
				u.conn.close()
			}
			if unknown && u.part.Act != workload.WrongLength && u.part.Act != workload.WrongRound {
				l.claim(c, p)
			} else {
				p.batch.finishOne()
			}
		})
	})
}

// send reports whether the onion may be in the round although no outcome arrived. Afterwards
// u.conn is nil, unless it is a connection that is never read, and is worth keeping.
func (u *rawUpload) send(ctx context.Context) (unknown bool) {
	g := u.pool.g
	round := u.plan.round
	if !u.connect(ctx) {
		return false
	}
	conn := u.conn
	u.conn = nil
	defer context.AfterFunc(ctx, conn.close)()
	conn.SetDeadline(later(time.Now(), g.at(round, 0)).Add(2 * g.net.Period))

	request := conn.seal(encodeUpload(round, u.part, u.onion))
	if hold := u.plan.group(u.part).Withhold; hold > 0 {
		conn.Write(request[:len(request)-1])
		request = request[len(request)-1:]
		sleep.For(ctx, time.Until(g.at(round, u.part.Due+hold)))
	}
	u.record(wire.Upload{Round: round})
	if u.part.Reader != workload.Never {
		defer conn.close()
		conn.Write(request)
		return u.readAnswers(ctx, conn)
	}

	for range fillerFrames {
		request = append(request, conn.seal(wire.Append(nil, wire.Claim{}))...) // round 0 has always expired
	}
	if _, err := conn.Write(request); err == nil {
		u.conn = conn
	} else {
		conn.close()
	}
	sleep.For(ctx, time.Until(g.at(round, 0.1)))
	return true
}

// connect tries until a little after the deadline, unless u has a connection already.
func (u *rawUpload) connect(ctx context.Context) bool {
	g := u.pool.g
	ctx, cancel := context.WithDeadline(ctx, later(time.Now(), g.at(u.plan.round, 0)).Add(g.net.Period/10))
	defer cancel()
	for u.conn == nil && ctx.Err() == nil {
		var err error
		u.conn, err = u.pool.dialRaw(ctx, u.client, u.account)
		if err != nil {
			sleep.For(ctx, g.net.Period/30)
		} else if u.part.Reader == workload.Never {
			socketOf(u.conn.Conn).tcp().SetReadBuffer(1)
		}
	}
	return u.conn != nil
}

// record files a frame under the round of the one onion that was sent, whatever round it names.
func (u *rawUpload) record(f wire.Frame) {
	u.pool.g.recorder.saw(u.client, u.stream, aboutRound(f, u.plan.round), time.Now())
}

// readAnswers has the result of send.
func (u *rawUpload) readAnswers(ctx context.Context, conn *rawConn) (unknown bool) {
	g := u.pool.g
	var in io.Reader = conn
	if u.part.Reader == workload.Slowly {
		in = slowReader{ctx, conn, g.net.Period / time.Duration(u.plan.Readers.Rate)}
	}

	for accepted := false; ; {
		f, err := conn.read(in)
		if err != nil {
			return true
		}
		switch f := f.(type) {
		case wire.Accepted:
			u.record(f)
			if u.part.Act == workload.Many && !accepted {
				conn.Write(conn.seal(u.plan.extraUploads(g.numbers.inRecord(u.client))...))
			}
			accepted = true
		case wire.Refused:
			if !accepted {
				u.record(f)
				return false
			}
		case wire.Waiting:
			u.record(f)
			if f.State == wire.CutOff {
				return true
			}
		case wire.Outcome:
			u.record(f)
			return false
		}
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
		present := min(length, ticket.MaxSize-ticket.RequestOverhead-wire.HeaderSize) // as much as a request holds
		encoded = append(encoded, make([]byte, max(0, present-right))...)[:wire.HeaderSize+present]
		binary.BigEndian.PutUint16(encoded[1:], uint16(length))
	}
	return encoded
}

// extraUploads encodes the uploads that follow a client's accepted one. The first and the last go to
// the same mailbox with another body, so that the client's reply shows if they get in. The others are
// random bytes, which are cheaper.
func (p *plan) extraUploads(client int) (frames [][]byte) {
	f := p.begin(client, quote{})
	f.random.Read(f.core[onion.MailboxSize:])
	for k := 1; k < p.Hostile.OnionsEach; k++ {
		next := *f
		if k == 1 || k == p.Hostile.OnionsEach-1 {
			next.wrap(p.route, 1)
		} else {
			f.random.Read(next.onion[:])
		}
		frames = append(frames, wire.Append(nil, wire.Upload{Round: p.round, Onion: next.onion}))
	}
	return frames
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

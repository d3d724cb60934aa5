package load

import (
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// This file has what no real TLS client would do. It happens on a second connection, with a
// goroutine and a ticket of its own, and bypasses the client's state machine.

// fillerClaims is how many claims a client that never reads adds to each upload, to fill its buffers.
// It is just too few for a gateway to close the connection.
const fillerClaims = 60

// A rawConn is a connection, and the ticket of its Welcome.
type rawConn struct {
	net.Conn
	gateway    int
	credential ticket.Credential
}

// dialRaw connects from a client's address, and gets a ticket.
func (c *clientPool) dialRaw(ctx context.Context, client, gateway int, to *account) (*rawConn, error) {
	conn, err := c.g.dialTLS(client, c.g.source(client, 0), to, wire.ALPN)(ctx, gateway)
	if err != nil {
		return nil, err
	}

	raw := &rawConn{Conn: conn, gateway: gateway}
	defer context.AfterFunc(ctx, raw.close)()
	welcome, err := wire.Greet(conn, c.g.net.RoundAt(time.Now()))
	if err != nil {
		raw.close()
		return nil, err
	}
	raw.credential = welcome.Credential
	return raw, nil
}

// drawGateway draws a gateway, unless the client is pinned to one.
func (c *clientPool) drawGateway(client int) int {
	if p := c.latest.Load(); p.parts[client].Pinned {
		return c.nth(p.Hostile.Gateway)
	}
	return c.nth(rand.Int())
}

func (c *rawConn) close() { socketOf(c.Conn).Close() }

// seal returns requests as they are to be written, and the exchange of the first.
func (c *rawConn) seal(requests ...wire.Request) (framed []byte, first wire.Exchange) {
	sealer := wire.Sealer{Random: crand.Reader}
	for k := range requests {
		x := wire.Exchange{Key: c.credential.Key, Nonce: sealer.NewNonce(), Gateway: uint16(c.gateway)}
		message := sealer.Request(make([]byte, wire.LongSize), &x, &c.credential.Ticket, &requests[k])
		sealer.Flush()
		framed = wire.AppendFramed(framed, message)
		if k == 0 {
			first = x
		}
	}
	return framed, first
}

// needsRawConn reports whether a TLS client sends its onion in a way that no machine would.
func needsRawConn(part *workload.Part, group workload.Group) bool {
	return part.BadRequest() || part.Act == workload.Many || part.Reader != workload.Prompt || group.Withhold > 0
}

// retryOnNewConnections schedules the retries of a TLS client that sends them elsewhere.
func (l *loop) retryOnNewConnections(c *client, p pendingOnion) {
	part := *p.part(c)
	if part.BadRequest() {
		return
	}
	for k := 1; k <= p.plan.group(part).Retries; k++ {
		p.batch.left.Add(1)
		l.at(l.g.retryTime(p.plan, part, k), c, func(c *client) { l.uploadOnRawConn(c, p, k) })
	}
}

// A rawUpload is one attempt to send an onion on a rawConn.
type rawUpload struct {
	pendingOnion
	pool    *clientPool
	client  int
	stream  int
	gateway int // or anyGateway
	part    workload.Part
	conn    *rawConn
	account *account
}

// uploadOnRawConn sends an onion, and has the machine claim it if no answer comes. Only attempt
// 0 misbehaves; the others are plain retries.
func (l *loop) uploadOnRawConn(c *client, p pendingOnion, attempt int) {
	u := &rawUpload{pendingOnion: p, pool: l.pool, client: int(c.number), stream: rawStream + attempt, gateway: anyGateway, account: c.account}
	if attempt == 0 {
		u.part = *p.part(c)
		u.gateway = l.usualGateway(c)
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
			if unknown && !u.part.BadRequest() {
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

	request, x := conn.seal(u.request(&u.part))
	if u.part.Act == workload.WrongLength {
		length := [...]int{wire.LongSize - 1, wire.LongSize + 1, 0, math.MaxUint16}[u.part.Number%4]
		binary.BigEndian.PutUint16(request, uint16(length))
		request = append(request, 0)[:wire.PrefixSize+min(length, wire.LongSize+1)]
	}
	if hold := u.plan.group(u.part).Withhold; hold > 0 {
		conn.Write(request[:len(request)-1])
		request = request[len(request)-1:]
		// If the handshake has outlasted the hold, the delay may be the gateway's, so the first date stands.
		if left := time.Until(g.at(round, u.part.Due+hold)); left > 0 {
			sleep.For(ctx, left)
			g.recorder.mark(round, u.client, check.Handed)
		}
	}
	g.recorder.sent(round, u.client, u.stream, wire.Upload, time.Now(), 0)
	if u.part.Reader != workload.Never {
		defer conn.close()
		conn.Write(request)
		return u.readResponses(ctx, conn, &x)
	}

	filler, _ := conn.seal(slices.Repeat([]wire.Request{fillerClaim()}, fillerClaims)...)
	if _, err := conn.Write(append(request, filler...)); err == nil {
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
		if u.gateway == anyGateway {
			u.gateway = u.pool.drawGateway(u.client)
		}
		u.conn, err = u.pool.dialRaw(ctx, u.client, u.gateway, u.account)
		u.gateway = anyGateway
		if err != nil {
			sleep.For(ctx, g.net.Period/30)
		} else if u.part.Reader == workload.Never {
			socketOf(u.conn.Conn).tcp().SetReadBuffer(1)
		}
	}
	return u.conn != nil
}

// readResponses has the result of send. It files responses under the round of the onion, whatever round was named.
func (u *rawUpload) readResponses(ctx context.Context, conn *rawConn, x *wire.Exchange) (unknown bool) {
	g := u.pool.g
	round := u.plan.round
	var in io.Reader = conn
	if u.part.Reader == workload.Slowly {
		in = slowReader{ctx, conn, g.net.Period / time.Duration(u.plan.Readers.Rate)}
	}

	for {
		response, err := wire.ToClient().Read(in)
		if err != nil {
			return true
		}

		if a, err := x.OpenAnswer(response); err == nil {
			g.recorder.answered(round, u.client, u.stream, a.Status, time.Now())
			if a.Status != wire.Accepted {
				return true
			}
			if u.part.Act == workload.Many {
				extra, _ := conn.seal(u.plan.extraUploads(g.numbers.inRecord(u.client), u.shard)...)
				conn.Write(extra)
			}
		} else if len(response) == wire.OutcomeSize && x.MayAnswer(response) {
			opener := outcomeOpener{recorder: g.recorder}
			o, e, authentic := opener.open(x, response, round, u.client, u.parcel)
			if !authentic && u.part.Act == workload.Many {
				continue // it may be for one of the further onions
			}
			if e.Kind != 0 && (u.part.Act != workload.WrongRound || o.Status == wire.Replied) {
				g.recorder.addOn(round, u.client, u.stream, e, time.Now())
			}
			return o.Status != wire.Replied
		}
	}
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

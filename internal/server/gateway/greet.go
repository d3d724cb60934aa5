package gateway

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/harborline/deaddrop/internal/connlimit"
)

const (
	handshakeTimeout = 10 * time.Second
	// maxHello is what a client may send before it is answered. A ClientHello
	// with a post-quantum key share is about 1,500 bytes.
	maxHello = 4 << 10
	// minAnswer is more than a request for another hello, and less than any
	// answer with a certificate.
	minAnswer = 384
)

// A greeter lies under TLS. Until the hello is answered, which is the costly part
// of a handshake, it lets TLS compute only while it holds one of the gateway's
// turns, and gives that up before it waits for the client. So a storm goes as
// fast as the processor really does, in order of arrival; a socket that says
// nothing never joins the queue; and one that hangs up leaves it at no cost.
type greeter struct {
	net.Conn
	gateway *Gateway
	limit   time.Time // for the answer, however the hello is cut up

	ahead    []byte
	heard    int
	turn     bool
	answered bool
}

func (g *Gateway) handshake(raw net.Conn) (*connlimit.Conn, error) {
	g.securing.Do(func() { g.secure = connlimit.NewPublicServer(g.TLS) })

	under := &greeter{Conn: raw, gateway: g, limit: time.Now().Add(max(g.Net.Period, handshakeTimeout))}
	defer under.release()
	raw.SetDeadline(time.Now().Add(handshakeTimeout))
	return g.secure.Handshake(under)
}

func (c *greeter) release() {
	if c.turn {
		c.turn = false
		<-c.gateway.turns
	}
}

func (c *greeter) Write(b []byte) (int, error) {
	if c.release(); !c.answered && len(b) >= minAnswer {
		c.answered = true
	}
	return c.Conn.Write(b)
}

func (c *greeter) Read(b []byte) (int, error) {
	if len(c.ahead) == 0 && c.answered {
		return c.Conn.Read(b)
	}
	if len(c.ahead) == 0 {
		c.release()
		if err := c.readAhead(maxHello / 2); err != nil {
			return 0, err
		}
	}
	// A second hello may have been read ahead with the first, and needs a turn too.
	if !c.turn && !c.answered {
		if err := c.queue(); err != nil {
			return 0, err
		}
	}
	n := copy(b, c.ahead)
	if c.ahead = c.ahead[n:]; len(c.ahead) == 0 {
		c.ahead = nil
	}
	return n, nil
}

func (c *greeter) readAhead(most int) error {
	buf := make([]byte, most)
	n, err := c.Conn.Read(buf)
	if c.ahead, c.heard = append(c.ahead, buf[:n]...), c.heard+n; c.heard > maxHello {
		return errors.New("the hello is too long")
	}
	return err
}

// queue waits for a turn. It reads meanwhile, which is the only way to learn
// that the client has given up.
func (c *greeter) queue() error {
	g := c.gateway
	select {
	case g.turns <- struct{}{}:
		c.turn = true
		return nil
	default:
	}
	ctx, leave := context.WithDeadline(g.ctx, c.limit)
	defer leave()
	c.SetDeadline(time.Time{})
	ended := make(chan error)
	go func() {
		var err error
		for err == nil {
			err = c.readAhead(64)
		}
		leave()
		ended <- err
	}()
	select {
	case g.turns <- struct{}{}:
		c.turn = true
	case <-ctx.Done():
	}
	c.SetReadDeadline(time.Now())
	if err := <-ended; !c.turn || !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return c.SetDeadline(time.Now().Add(handshakeTimeout))
}

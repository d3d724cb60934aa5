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

// A handshakeGate sits below TLS, and limits how many handshakes compute at once.
// Answering the ClientHello is the costly part, so until then TLS runs only while it
// holds a token of the gateway's semaphore, and returns the token before it waits for
// the client. A reconnect storm is thus served in order of arrival, as fast as the
// processor allows. A socket that sends nothing never joins the queue, and one that
// closes leaves it at no cost.
type handshakeGate struct {
	net.Conn
	gateway *Gateway
	limit   time.Time // for the answer, however the hello is cut up

	ahead    []byte
	received int
	hasToken bool
	answered bool
}

func (g *Gateway) handshake(raw net.Conn) (*connlimit.Conn, error) {
	g.securing.Do(func() { g.secure = connlimit.NewPublicServer(g.TLS) })

	under := &handshakeGate{Conn: raw, gateway: g, limit: time.Now().Add(max(g.Net.Period, handshakeTimeout))}
	defer under.release()
	raw.SetDeadline(time.Now().Add(handshakeTimeout))
	return g.secure.Handshake(under)
}

func (c *handshakeGate) release() {
	if c.hasToken {
		c.hasToken = false
		<-c.gateway.handshakes
	}
}

func (c *handshakeGate) Write(b []byte) (int, error) {
	c.release()
	if !c.answered && len(b) >= minAnswer {
		c.answered = true
	}
	return c.Conn.Write(b)
}

func (c *handshakeGate) Read(b []byte) (int, error) {
	if len(c.ahead) == 0 && c.answered {
		return c.Conn.Read(b)
	}
	if len(c.ahead) == 0 {
		c.release()
		if err := c.readAhead(maxHello / 2); err != nil {
			return 0, err
		}
	}
	// A second hello may have been read ahead with the first, and needs a token too.
	if !c.hasToken && !c.answered {
		if err := c.queue(); err != nil {
			return 0, err
		}
	}
	n := copy(b, c.ahead)
	c.ahead = c.ahead[n:]
	if len(c.ahead) == 0 {
		c.ahead = nil
	}
	return n, nil
}

func (c *handshakeGate) readAhead(most int) error {
	buf := make([]byte, most)
	n, err := c.Conn.Read(buf)
	c.ahead = append(c.ahead, buf[:n]...)
	c.received += n
	if c.received > maxHello {
		return errors.New("the hello is too long")
	}
	return err
}

// queue waits for a token. It reads meanwhile, which is the only way to learn
// that the client has given up.
func (c *handshakeGate) queue() error {
	g := c.gateway
	select {
	case g.handshakes <- struct{}{}:
		c.hasToken = true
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
	case g.handshakes <- struct{}{}:
		c.hasToken = true
	case <-ctx.Done():
	}
	c.SetReadDeadline(time.Now())
	if err := <-ended; !c.hasToken || !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return c.SetDeadline(time.Now().Add(handshakeTimeout))
}

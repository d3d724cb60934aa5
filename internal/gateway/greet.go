package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"time"
)

const (
	handshakeTimeout = 10 * time.Second
	// maxHello is what a client may send before it is answered. A ClientHello
	// with a post-quantum key share is about 1,500 bytes.
	maxHello = 4 << 10
)

// An early connection is one whose first bytes have been read ahead.
type early struct {
	net.Conn
	ahead []byte
}

func (e *early) Read(b []byte) (int, error) {
	if e.ahead == nil {
		return e.Conn.Read(b)
	}
	n := copy(b, e.ahead)
	if e.ahead = e.ahead[n:]; len(e.ahead) == 0 {
		e.ahead = nil
	}
	return n, nil
}

func (e *early) readAhead(limit int) error {
	if len(e.ahead) >= maxHello {
		return errors.New("the hello is too long")
	}
	buf := make([]byte, limit)
	n, err := e.Conn.Read(buf)
	e.ahead = append(e.ahead, buf[:n]...)
	return err
}

// handshake takes its turn at the gateway's pace. A socket that says nothing
// never joins the queue, and one that hangs up leaves it, so no turn is wasted.
func (g *Gateway) handshake(raw net.Conn) (net.Conn, error) {
	e := &early{Conn: raw}
	raw.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := e.readAhead(1); err != nil {
		return nil, err
	}
	if !g.pace.Allow() {
		if err := g.queue(e); err != nil {
			return nil, err
		}
		raw.SetDeadline(time.Now().Add(handshakeTimeout))
	}
	secure := tls.Server(e, g.TLS)
	return secure, secure.Handshake()
}

// queue waits for a turn, first come first served. It reads meanwhile, which is
// the only way to learn that the client has given up.
func (g *Gateway) queue(e *early) error {
	ctx, leave := context.WithTimeout(g.ctx, max(g.Net.Period, handshakeTimeout))
	defer leave()
	e.SetDeadline(time.Time{})
	turn := make(chan error, 1)
	go func() {
		var err error
		select {
		case g.head <- struct{}{}:
			err = g.pace.Wait(ctx)
			<-g.head
		case <-ctx.Done():
			err = ctx.Err()
		}
		e.SetReadDeadline(time.Now())
		turn <- err
	}()
	for {
		if err := e.readAhead(maxHello / 8); errors.Is(err, os.ErrDeadlineExceeded) {
			return <-turn
		} else if err != nil {
			return err
		}
	}
}

package connlimit

import (
	"context"
	"errors"
	"time"
)

// A client cannot tell a long queue of handshakes from a server that is paused, since the kernel accepts its connection
// either way. If it tries other servers meanwhile, a storm grows threefold. So a server may send the first byte of its
// response early, when a handshake has waited for a second. That byte is always the same, and any TLS library takes it.

const (
	announceAfter   = time.Second
	handshakeRecord = 22 // the first byte of such a record
)

var errAnnounced = errors.New("the handshake failed after its response had begun")

// AnnounceWaits makes the server tell a client whose handshake waits in a Queue. Call it before the first handshake.
// A refusal after that closes the connection without an alert.
func (s *Server) AnnounceWaits() { s.announces = true }

// An announcement is the state of that byte on one connection.
type announcement uint8

const (
	notAnnounced announcement = iota // and it will not be, or the response has followed it
	mayAnnounce
	announced
)

// awaitGrant returns the result of a request for a turn.
func (c *scheduledConn) awaitGrant(granted chan bool) bool {
	if c.announcement == mayAnnounce {
		select {
		case hasTurn := <-granted:
			return hasTurn
		case <-time.After(announceAfter):
		}
		c.announcement = announced
		c.Conn.Write([]byte{handshakeRecord}) // the response's write reports a failure
	}
	return <-granted
}

// writeRest writes what has not been announced.
func (c *scheduledConn) writeRest(b []byte) (int, error) {
	begun := c.announcement == announced
	c.announcement = notAnnounced
	switch {
	case !begun:
		return c.Conn.Write(b)
	case len(b) == 0 || b[0] != handshakeRecord:
		return 0, errAnnounced
	}
	n, err := c.Conn.Write(b[1:])
	return 1 + n, err
}

type waitKey struct{}

// OnWait returns a context for a client's handshake, which calls waiting if the server announces a wait.
// Nothing has authenticated the server by then.
func OnWait(ctx context.Context, waiting func()) context.Context {
	return context.WithValue(ctx, waitKey{}, waiting)
}

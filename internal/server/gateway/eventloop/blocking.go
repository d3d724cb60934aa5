package eventloop

import (
	"net"
	"sync"
)

// blockingReadSize is small because each reading goroutine has its own buffer.
const blockingReadSize = 1 << 10

// readBlocking serves a connection that no poller has.
func (c *Conn) readBlocking() {
	defer c.finish()

	buf := make([]byte, blockingReadSize)
	for {
		n, err := c.stream.Read(buf)

		c.mu.Lock()
		if n > 0 && c.reason == nil && !c.closing {
			c.mu.Unlock()
			c.handler.Receive(buf[:n], 0)
			c.mu.Lock()
		}
		if err != nil && !c.detached {
			c.closeLocked(err)
		}
		done := c.detached || c.reason != nil
		c.mu.Unlock()

		if done {
			return
		}
	}
}

// writeBlocking empties the queue of a connection that no poller has.
func (c *Conn) writeBlocking() {
	c.mu.Lock()
	defer c.mu.Unlock()

	c.writeUnlocked(c.socket.writeUnsent)
	for !c.queue.empty() {
		chunk := c.queue.pop()
		c.writeUnlocked(func() error {
			_, err := c.stream.Write(chunk)
			return err
		})
	}

	close(c.writer)
	c.writer = nil
	if c.closing {
		c.closeLocked(net.ErrClosed)
	}
}

// writeUnlocked releases c.mu for a write, and closes the connection if that fails.
func (c *Conn) writeUnlocked(write func() error) {
	c.startStallTimer()
	c.mu.Unlock()
	err := write()
	c.mu.Lock()
	c.stopStallTimer()

	if err != nil {
		c.closeLocked(err)
	}
}

// A detachedConn is the stream after Detach.
type detachedConn struct {
	net.Conn
	owner   *Conn
	flushed <-chan struct{} // closed when earlier output has been written; nil if there was none

	reading sync.Mutex
	unread  []byte
}

func (d *detachedConn) Read(b []byte) (int, error) {
	d.reading.Lock()
	n := copy(b, d.unread)
	d.unread = d.unread[n:]
	d.reading.Unlock()

	if n > 0 {
		return n, nil
	}
	return d.Conn.Read(b)
}

// Write obeys the write deadline while it waits, because the earlier output does.
func (d *detachedConn) Write(b []byte) (int, error) {
	if d.flushed != nil {
		<-d.flushed
	}
	return d.Conn.Write(b)
}

func (d *detachedConn) Close() error {
	d.owner.Close()
	return nil
}

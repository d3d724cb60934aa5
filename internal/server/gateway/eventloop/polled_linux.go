package eventloop

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// This file is a connection's side of polling. Except in takeTurn and expired, the
// caller of each method holds Conn.mu.

const (
	// chunksPerFlush bounds the work of one Send or one turn.
	chunksPerFlush = 4
	// kernelUnsent limits what the kernel holds and has not sent yet. Without it, the
	// kernel would take a whole copy of a shared slice for a peer that does not read.
	kernelUnsent = 32 << 10
)

// configureSocket ignores errors, since the loop works without these options.
func configureSocket(raw net.Conn) {
	control(raw, func(fd int) {
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, kernelUnsent)
	})
}

// control calls f if raw is an open TCP socket. A wrapper around one does not count,
// because using its descriptor would bypass whatever the wrapper does.
func control(raw net.Conn, f func(fd int)) {
	tcp, ok := raw.(*net.TCPConn)
	if !ok {
		return
	}
	if sys, err := tcp.SyscallConn(); err == nil {
		sys.Control(func(fd uintptr) { f(int(fd)) })
	}
}

// startPolling reports whether it moved the socket to a poller. It duplicates the
// descriptor and closes the original, or Go's own poller would wake for every packet too.
func (c *Conn) startPolling() bool {
	s := &c.socket
	fd := -1
	control(s.raw, func(original int) {
		if duplicate, err := unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			fd = duplicate
		}
	})
	if fd < 0 {
		return false
	}

	p, err := c.loop.pickPoller()
	if err == nil {
		err = p.add(int32(fd), c)
	}
	if err != nil {
		unix.Close(fd)
		return false
	}

	s.raw.Close()
	s.raw = nil
	s.poller = p
	s.fd = int32(fd)
	s.watchingWrite = true
	return true
}

// stopPolling gives the socket back to Go's own poller. If it fails, nothing has changed.
func (c *Conn) stopPolling() error {
	s := &c.socket
	duplicate, err := unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("detaching a connection: %w", err)
	}
	file := os.NewFile(uintptr(duplicate), "socket")
	defer file.Close()
	raw, err := net.FileConn(file)
	if err != nil {
		return fmt.Errorf("detaching a connection: %w", err)
	}
	raw.(*net.TCPConn).SetKeepAlive(false) // FileConn turns it on

	s.poller.remove(s.fd)
	unix.Close(int(s.fd))
	s.poller = nil
	s.raw = raw
	s.unread = bytes.Clone(s.unread)
	c.deadline.Store(0)
	return nil
}

func (c *Conn) closePolled() {
	s := &c.socket
	s.poller.remove(s.fd)
	unix.Close(int(s.fd))
	s.fd = -1
	s.unread = nil
	s.unsent = nil
}

func (c *Conn) expired(now time.Duration) bool {
	deadline := time.Duration(c.deadline.Load())
	return deadline != 0 && deadline <= now
}

// takeTurn reads once and writes a few chunks. It reports whether there may be more to do.
func (c *Conn) takeTurn(p *poller) (busy bool) {
	c.mu.Lock()
	defer c.mu.Unlock()

	s := &c.socket
	if c.reason != nil || s.poller != p {
		return false
	}

	c.receiving = true
	data, arrived, err := p.receive(s.fd)
	s.unread = data
	if streamErr := c.deliver(p.plaintext[:], arrived); streamErr != nil {
		err = streamErr
	}

	if !c.detached && c.reason == nil {
		s.unread = nil
		if err != nil {
			c.closeLocked(err)
		} else {
			c.writeWaiting()
		}
	}
	c.receiving = false

	if c.detached || c.reason != nil {
		go c.finish()
		return false
	}
	return len(data) == readSize || s.watchingWrite
}

// deliver passes on all that the stream can make of its input so far. Nothing may be left
// in the stream's own buffers, because epoll would not report it.
func (c *Conn) deliver(buf []byte, arrived time.Duration) error {
	for c.reason == nil && !c.detached {
		var filled int
		var err error
		for err == nil && filled < len(buf) {
			var n int
			n, err = c.stream.Read(buf[filled:])
			filled += n
		}

		if filled > 0 && !c.closing {
			handler := c.handler
			c.mu.Unlock()
			handler.Receive(buf[:filled], monotonicNow()-arrived)
			c.mu.Lock()
		}

		if err == (wouldBlock{}) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeWaiting continues with output for which the kernel had no room.
func (c *Conn) writeWaiting() {
	s := &c.socket
	if unsent := s.unsent; len(unsent) > 0 {
		n, err := s.writeSome(unsent)
		if err != nil {
			c.closeLocked(err)
			return
		}
		s.unsent = unsent[n:]
		if len(s.unsent) == 0 {
			s.unsent = nil
			c.stopStallTimer()
		}
	}

	c.writeQueued()
	if c.reason == nil {
		c.watchWrite(c.hasOutput())
	}
}

// flushPolled never stops watching for room, which would cancel a connection's first turn.
func (c *Conn) flushPolled() {
	c.writeQueued()
	if c.reason == nil && c.hasOutput() {
		c.watchWrite(true)
	}
}

func (c *Conn) writeQueued() {
	for range chunksPerFlush {
		if c.queue.empty() || len(c.socket.unsent) > 0 {
			break
		}
		c.stopStallTimer() // the peer has taken the previous chunk
		c.writePolled(c.queue.pop())
	}

	if c.hasOutput() {
		c.startStallTimer()
		return
	}
	c.stopStallTimer()
	if c.closing {
		c.closeLocked(net.ErrClosed)
	}
}

func (c *Conn) writePolled(chunk []byte) {
	if _, err := c.stream.Write(chunk); err != nil {
		c.closeLocked(err)
	}
}

func (c *Conn) watchWrite(on bool) {
	s := &c.socket
	if s.watchingWrite == on {
		return
	}
	s.watchingWrite = on

	events := uint32(unix.EPOLLIN)
	if on {
		events |= unix.EPOLLOUT
	}
	if err := s.poller.watch(unix.EPOLL_CTL_MOD, s.fd, events); err != nil {
		c.closeLocked(err)
	}
}

// writeOrKeep never reports a short write, which crypto/tls would treat as fatal.
func (s *socket) writeOrKeep(b []byte) (int, error) {
	written := 0
	if len(s.unsent) == 0 {
		var err error
		written, err = s.writeSome(b)
		if err != nil {
			return 0, err
		}
	}

	// The stream also writes on its own, for example to answer a TLS key update.
	if len(s.unsent) > 2*chunkSize {
		return 0, ErrQueueFull
	}
	s.unsent = append(s.unsent, b[written:]...)
	return len(b), nil
}

func (s *socket) writeSome(b []byte) (int, error) {
	n, err := unix.Write(int(s.fd), b)
	if err == unix.EAGAIN || err == unix.EINTR {
		return 0, nil
	}
	return n, os.NewSyscallError("write", err)
}

package tcp

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Poller wakes the readers of batched connections. It is safe for concurrent use.
type Poller struct {
	pace   Pace
	epoll  func() (int, error) // starts the polling goroutine at its first call
	closed atomic.Bool

	mu      sync.Mutex
	readers map[int32]chan struct{} // by descriptor
}

// NewPoller returns a Poller that calls pace after each pass.
func NewPoller(pace Pace) *Poller {
	p := &Poller{pace: pace, readers: map[int32]chan struct{}{}}
	p.epoll = sync.OnceValues(func() (int, error) {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err == nil {
			go p.run(epoll)
		}
		return epoll, err
	})
	return p
}

// Close ends the polling goroutine within a second. The connections must be closed first.
func (p *Poller) Close() { p.closed.Store(true) }

// idleAfter is how long there must have been no input before the poller waits for some.
// Such a wait costs more than many polls, for the reason that is given at instant.
const idleAfter = time.Second

func (p *Poller) run(epoll int) {
	defer unix.Close(epoll)
	events := make([]unix.EpollEvent, MaxPass)
	var lastInput time.Time
	for !p.closed.Load() {
		n, _ := instant(unix.SYS_EPOLL_PWAIT, epoll, unsafe.Pointer(&events[0]), len(events), 0)
		if n == 0 && time.Since(lastInput) > idleAfter {
			n, _ = unix.EpollWait(epoll, events, 1000)
		}
		if n > 0 {
			lastInput = time.Now()
		}

		p.mu.Lock()
		for _, event := range events[:max(n, 0)] {
			signal(p.readers[event.Fd])
		}
		p.mu.Unlock()

		events = events[:p.pace(max(n, 0), n == len(events))]
	}
}

// instant makes a system call that does not wait, and does not tell Go's scheduler. Telling it
// would wake its monitor thread, which then wakes every 20 µs for a millisecond.
func instant(number uintptr, fd int, data unsafe.Pointer, length, flags int) (int, error) {
	n, _, errno := unix.RawSyscall6(number, uintptr(fd), uintptr(data), uintptr(length), uintptr(flags), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// watch returns a copy of a descriptor, and signals ready whenever that has new input.
func (p *Poller) watch(original int, ready chan struct{}) (int, error) {
	epoll, err := p.epoll()
	if err != nil {
		return 0, err
	}
	fd, err := unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(fd)}
	if err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &event); err != nil {
		unix.Close(fd)
		return 0, err
	}
	p.readers[int32(fd)] = ready // it stays until the number is used again, which does no harm
	return fd, nil
}

// Wrap takes over a connection.
func (p *Poller) Wrap(tcp *net.TCPConn) Conn {
	tune(tcp)
	c := &conn{Conn: tcp, poller: p}
	c.control(func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
	return c
}

// A conn is an ordinary connection until Batch, and a bare descriptor after it. From then on
// a deadline applies only to the calls that begin after it is set.
type conn struct {
	net.Conn
	poller *Poller

	readBy  time.Time
	writeBy atomic.Int64  // in Unix nanoseconds, or zero; crypto/tls may write during a Read
	filled  atomic.Bool   // a write has found the socket full
	ready   chan struct{} // nil until Batch
	timer   *time.Timer

	mu     sync.RWMutex // keeps fd from being closed, and reused, during a call
	fd     int
	closed bool
}

// control calls f with the connection's descriptor, unless it is closed.
func (c *conn) control(f func(fd int)) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.ready != nil && !c.closed {
		f(c.fd)
	} else if raw, err := c.Conn.(*net.TCPConn).SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

// Batch leaves the connection as it is if it fails.
func (c *conn) Batch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return
	}

	ready := make(chan struct{}, 1)
	closed := raw.Control(func(fd uintptr) { c.fd, err = c.poller.watch(int(fd), ready) })
	if err == nil && closed == nil {
		c.ready = ready
		c.timer = time.NewTimer(0)
		c.Conn.Close() // this takes the socket out of Go's poller; the copy keeps it open
	}
}

func (c *conn) HasRoom() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.ready == nil || c.closed || c.filled.Load() {
		return false
	}
	return polled(c.fd, unix.POLLOUT)
}

func (c *conn) HungUp() (hungUp bool) {
	c.control(func(fd int) { hungUp = polled(fd, unix.POLLRDHUP) })
	return hungUp
}

// polled reports whether a socket has an event. It does not wait.
func polled(fd int, event int16) bool {
	asked := unix.PollFd{Fd: int32(fd), Events: event}
	var noWait unix.Timespec
	unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	return asked.Revents&event != 0
}

func (c *conn) Age() (age time.Duration) {
	const tick = 10 * time.Millisecond // the kernel counts in ticks of at most this length
	c.control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = max(0, time.Duration(info.Last_data_recv)*time.Millisecond-tick)
		}
	})
	return age
}

func (c *conn) Read(b []byte) (n int, err error) {
	if c.ready == nil {
		return c.Conn.Read(b)
	}
	for expired := false; ; {
		err = net.ErrClosed
		c.control(func(fd int) { n, err = instant(unix.SYS_RECVFROM, fd, unsafe.Pointer(unsafe.SliceData(b)), len(b), 0) })
		if n == 0 && err == nil {
			return 0, io.EOF
		}
		if !errors.Is(err, unix.EAGAIN) {
			return max(n, 0), err
		}
		if expired {
			return 0, os.ErrDeadlineExceeded
		}

		c.timer.Stop()
		if !c.readBy.IsZero() {
			c.timer.Reset(time.Until(c.readBy))
		}
		select {
		case <-c.ready:
		case <-c.timer.C:
			expired = true // but the poller may be behind, and input be waiting
		}
	}
}

// Write seldom finds the socket full, since messages are short. It then tries again at intervals.
func (c *conn) Write(b []byte) (written int, err error) {
	if c.ready == nil {
		return c.Conn.Write(b)
	}
	for written < len(b) {
		var n int
		err = net.ErrClosed
		c.control(func(fd int) {
			n, err = instant(unix.SYS_SENDTO, fd, unsafe.Pointer(&b[written]), len(b)-written, unix.MSG_NOSIGNAL)
		})
		if err == nil {
			written += n
			continue
		}
		if !errors.Is(err, unix.EAGAIN) {
			return written, err
		}

		c.filled.Store(true)
		if by := c.writeBy.Load(); by != 0 && time.Now().UnixNano() > by {
			return written, os.ErrDeadlineExceeded
		}
		time.Sleep(100 * time.Millisecond)
	}
	return written, nil
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	if c.ready == nil {
		return c.Conn.SetReadDeadline(t)
	}
	c.readBy = t
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	if c.ready == nil {
		return c.Conn.SetWriteDeadline(t)
	}
	if t.IsZero() {
		t = time.Unix(0, 0)
	}
	c.writeBy.Store(t.UnixNano())
	return nil
}

func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ready == nil || c.closed {
		return c.Conn.Close()
	}
	c.closed = true
	defer signal(c.ready)
	return unix.Close(c.fd)
}

package tcp

import (
	"io"
	"net"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Poller finds the sockets that have new input, with edge-triggered epoll. The zero value is
// ready. Only one goroutine may call Poll, and the other methods are safe for concurrent use.
type Poller struct {
	mu      sync.Mutex
	epoll   int
	sockets map[int32]*socket // by descriptor; nil until the first is watched, and after Close
	closed  bool
	events  [256]unix.EpollEvent
}

// Poll calls the ready function of each socket that has new input, and does not wait.
// It reports whether any socket depends on its being called again.
func (p *Poller) Poll() (watching bool) {
	p.mu.Lock()
	defer p.mu.Unlock()

	// Peers that send without a pause could otherwise keep this loop going.
	for left := len(p.sockets); left > 0; left -= len(p.events) {
		n, _ := instant(unix.SYS_EPOLL_PWAIT, p.epoll, unsafe.Pointer(&p.events[0]), len(p.events), 0)
		for _, event := range p.events[:n] {
			if s := p.sockets[event.Fd]; s != nil {
				s.readable = true
				s.hungUp = event.Events != unix.EPOLLIN
				s.ready()
			}
		}
		if n < len(p.events) {
			break
		}
	}
	return len(p.sockets) > 0
}

// Close releases the poller. Its sockets must be closed too.
func (p *Poller) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sockets != nil {
		unix.Close(p.epoll)
	}
	p.sockets = nil
	p.closed = true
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

// control calls f with a connection's descriptor, unless it is closed.
func control(conn *net.TCPConn, f func(fd int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}

// DelayAcks makes a connection's acknowledgements wait for its responses, until one is late. Linux
// otherwise acknowledges each of the first segments with a packet of its own.
func DelayAcks(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		control(tcp, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
	}
}

func limitUnsent(conn *net.TCPConn) {
	control(conn, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
}

// watch returns nil, and leaves the connection as it is, if the process is out of descriptors.
func (p *Poller) watch(conn *net.TCPConn, ready func()) Socket {
	s := &socket{poller: p, ready: ready, readable: true}
	err := net.ErrClosed
	control(conn, func(fd int) { s.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return nil
	}
	if p.add(s) != nil {
		unix.Close(s.fd)
		return nil
	}
	conn.Close() // this takes the socket out of Go's poller; the copy keeps it open
	return s
}

func (p *Poller) add(s *socket) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return net.ErrClosed
	}
	if p.sockets == nil {
		if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return err
		}
		p.sockets = map[int32]*socket{}
	}

	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.fd)}
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, s.fd, &event); err != nil {
		return err
	}
	p.sockets[int32(s.fd)] = s
	return nil
}

// A socket is a bare descriptor. Its only buffers are the kernel's.
type socket struct {
	poller *Poller
	ready  func()

	// These two belong to the goroutine that polls.
	readable bool // a read may find something
	hungUp   bool // and so may the one after a short read

	mu     sync.Mutex // keeps fd from being closed, and reused, during a call
	closed bool
	fd     int
}

// call makes a system call that reads or writes.
func (s *socket) call(number uintptr, b []byte, flags int) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return 0, net.ErrClosed
	}
	return instant(number, s.fd, unsafe.Pointer(unsafe.SliceData(b)), len(b), flags)
}

// Read makes one system call for a usual message, because a short read shows that the socket is empty.
func (s *socket) Read(b []byte) (int, error) {
	if !s.readable {
		return 0, ErrNoInput
	}
	n, err := s.call(unix.SYS_RECVFROM, b, 0)
	switch {
	case err == unix.EAGAIN:
		s.readable = false
		return 0, ErrNoInput
	case err != nil:
		return 0, net.ErrClosed // crypto/tls would take some of the kernel's errors for temporary
	case n == 0:
		return 0, io.EOF
	}
	s.readable = n == len(b) || s.hungUp
	return n, nil
}

func (s *socket) Write(b []byte) (int, error) {
	n, err := s.call(unix.SYS_SENDTO, b, unix.MSG_NOSIGNAL)
	if err == nil && n < len(b) {
		err = errUnread
	}
	s.delayAcks()
	return n, err
}

// delayAcks lets the next request's response carry its acknowledgement. An upload's Answer is always
// late in the sense of DelayAcks, so Linux would acknowledge the next claim with a packet of its own.
func (s *socket) delayAcks() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		var off int32
		unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(s.fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
	}
}

func (s *socket) Age() time.Duration {
	const tick = 10 * time.Millisecond // the kernel counts in ticks of at most this length

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return 0
	}
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return max(0, time.Duration(info.Last_data_recv)*time.Millisecond-tick)
}

// IsQueued goes by the memory of packets below TCP. Unlike SIOCOUTQ, that leaves out those that only wait for the peer.
func (s *socket) IsQueued() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return false
	}
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info[unix.SK_MEMINFO_WMEM_ALLOC] > 0
}

func (s *socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	s.closed = true

	s.poller.mu.Lock()
	delete(s.poller.sockets, int32(s.fd))
	s.poller.mu.Unlock()
	return unix.Close(s.fd)
}

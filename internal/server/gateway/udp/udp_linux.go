package udp

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/server/gateway"
)

const maxSockets = 4

func control(network, address string, raw syscall.RawConn) (err error) {
	// A socket that is bound to one address need not be told it with each datagram, in either direction.
	wildcard := 1
	if at, err := netip.ParseAddrPort(address); err == nil && !at.Addr().IsUnspecified() {
		wildcard = 0
	}
	level, localAddress := unix.IPPROTO_IP, unix.IP_PKTINFO
	if network == "udp6" { // it reports IPv4 addresses too, in their mapped form
		level, localAddress = unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	}
	failed := raw.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
			unix.SetsockoptInt(int(fd), level, localAddress, wildcard),
			// Responses are too short to need fragments, so the kernel need not number them.
			unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE),
		)
	})
	return errors.Join(failed, err)
}

// A socket is a blocking descriptor that Go's poller does not know. That poller would wake
// a thread for every datagram, even while the reader pauses to let them gather, and it lets
// only one goroutine write at a time. golang.org/x/net has these calls, but only through it.
type socket struct {
	fd       int
	ipv6     bool
	closed   atomic.Bool
	inUse    sync.RWMutex // keeps fd from being closed, and reused, during a call
	in       headers      // for the one reader
	lastRead time.Time    // when it last got a datagram

	onlyClaims bool // see steer
}

// idleAfter is how long a socket must have had no datagram before its reader waits for one.
// Until then the reader polls. A call that waits keeps Go's monitor thread busy for 10 ms,
// which costs more than many polls.
const idleAfter = time.Second

// newSocket takes the descriptor from conn, and closes conn.
func newSocket(conn *net.UDPConn) (gateway.Socket, error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := new(socket)
	failed := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(failed, err); err != nil {
		return nil, err
	}

	family, err := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err := errors.Join(err, unix.SetNonblock(s.fd, false)); err != nil {
		unix.Close(s.fd)
		return nil, err
	}
	s.ipv6 = family == unix.AF_INET6
	return s, nil
}

func (s *socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	unix.Shutdown(s.fd, unix.SHUT_RDWR) // it reports an error, but wakes the reader
	s.inUse.Lock()
	defer s.inUse.Unlock()
	return unix.Close(s.fd)
}

// LimitQueue makes the receive buffer hold about so many uploads. Zero restores its full size.
func (s *socket) LimitQueue(datagrams int) {
	const each = 640 // Linux doubles it
	size := BufferSize
	if datagrams > 0 {
		size = min(datagrams*each, size)
	}

	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if !s.closed.Load() {
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	}
}

// Unsent is the kernel's memory for the written datagrams that are still queued for the interface.
func (s *socket) Unsent() int {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.closed.Load() {
		return 0
	}
	bytes, _ := unix.IoctlGetInt(s.fd, unix.SIOCOUTQ) // zero after an error, so nothing waits
	return bytes
}

// Dropped is how many datagrams the kernel has dropped since the socket was opened,
// mostly because its receive buffer was full. It is zero if the kernel does not say.
func (s *socket) Dropped() uint64 {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.closed.Load() {
		return 0
	}

	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return uint64(info[unix.SK_MEMINFO_DROPS])
}

// A message is the kernel's struct mmsghdr.
type message struct {
	unix.Msghdr
	length uint32
}

// headers is the arguments of one recvmmsg or sendmmsg.
type headers struct {
	messages []message
	parts    []part
}

// A part is what one message points to.
type part struct {
	data    unix.Iovec
	address [unix.SizeofSockaddrInet6]byte
	// The kernel writes the control messages in this order. A send has only the second.
	control struct {
		timestamp unix.Cmsghdr
		arrived   unix.Timespec
		pktinfo   unix.Cmsghdr
		local     [24]byte // a struct in_pktinfo or in6_pktinfo, with its padding
	}
}

// localIPv4Offset is that of ipi_spec_dst in a struct in_pktinfo.
const localIPv4Offset = 4

var outHeaders = sync.Pool{New: func() any { return new(headers) }}

// point makes the k'th message refer to a buffer, and returns its other parts.
func (h *headers) point(k int, buffer []byte) *part {
	p := &h.parts[k]
	p.data.Base = unsafe.SliceData(buffer)
	p.data.SetLen(len(buffer))
	h.messages[k] = message{Msghdr: unix.Msghdr{Name: &p.address[0], Namelen: uint32(len(p.address)), Iov: &p.data, Iovlen: 1}}
	return p
}

func (h *headers) reserve(n int) {
	if len(h.messages) < n {
		h.messages = make([]message, n)
		h.parts = make([]part, n)
	}
}

// call tries a system call without waiting, and waits only if it must and may. The first try does not
// tell Go's scheduler, which would take the processor away during a call of this length. Handing
// processors from thread to thread cost more than the calls did.
func (s *socket) call(number uintptr, messages []message, flags int, mayWait bool) (int, error) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	fd := uintptr(s.fd)
	count := uintptr(len(messages))

	for !s.closed.Load() {
		n, _, errno := unix.RawSyscall6(number, fd, uintptr(unsafe.Pointer(&messages[0])), count, unix.MSG_DONTWAIT, 0, 0)
		if errno == unix.EAGAIN && !mayWait {
			return 0, nil
		}
		if errno == unix.EAGAIN {
			n, _, errno = unix.Syscall6(number, fd, uintptr(unsafe.Pointer(&messages[0])), count, uintptr(flags), 0, 0)
		}
		switch {
		case s.closed.Load(), errno == unix.EINTR:
		case errno != 0:
			return 0, errno
		default:
			return int(n), nil
		}
	}
	return 0, net.ErrClosed
}

func (s *socket) ReadBatch(datagrams []gateway.Datagram) (int, error) {
	h := &s.in
	h.reserve(len(datagrams))
	for k, d := range datagrams {
		p := h.point(k, d.Data[:cap(d.Data)])
		h.messages[k].Control = (*byte)(unsafe.Pointer(&p.control))
		h.messages[k].SetControllen(int(unsafe.Sizeof(p.control)))
	}

	mayWait := time.Since(s.lastRead) > idleAfter
	n, err := s.call(unix.SYS_RECVMMSG, h.messages[:len(datagrams)], unix.MSG_WAITFORONE, mayWait)
	now := time.Now()
	if n > 0 {
		s.lastRead = now
	}
	for k := range n {
		p := &h.parts[k]
		datagrams[k] = gateway.Datagram{Peer: s.decode(p.address[:]), Data: datagrams[k].Data[:h.messages[k].length]}
		filled := uintptr(h.messages[k].Controllen)
		if filled > unsafe.Offsetof(p.control.arrived) {
			datagrams[k].Age = now.Sub(time.Unix(p.control.arrived.Unix()))
		}
		if filled > unsafe.Offsetof(p.control.local) {
			datagrams[k].Local = s.localAddress(p)
		}
	}
	return n, err
}

func (s *socket) WriteBatch(datagrams []gateway.Datagram) {
	h := outHeaders.Get().(*headers)
	defer outHeaders.Put(h)
	h.reserve(len(datagrams))
	for k, d := range datagrams {
		p := h.point(k, d.Data)
		s.encode(p.address[:], d.Peer)
		if d.Local.IsValid() && !d.Local.IsUnspecified() {
			h.messages[k].Control = (*byte)(unsafe.Pointer(&p.control.pktinfo))
			h.messages[k].SetControllen(s.setLocalAddress(p, d.Local))
		}
	}

	for rest := h.messages[:len(datagrams)]; len(rest) > 0; {
		n, _ := s.call(unix.SYS_SENDMMSG, rest, 0, true)
		rest = rest[max(n, 1):] // one that cannot be sent is dropped
	}
}

func (s *socket) localAddress(p *part) netip.Addr {
	if s.ipv6 {
		return netip.AddrFrom16([16]byte(p.control.local[:])).Unmap()
	}
	return netip.AddrFrom4([4]byte(p.control.local[localIPv4Offset:]))
}

// setLocalAddress fills in the control message that chooses a source address, and returns its size.
func (s *socket) setLocalAddress(p *part, local netip.Addr) int {
	ip := local.As16()
	clear(p.control.local[:])
	size := unix.SizeofInet4Pktinfo
	if s.ipv6 {
		size = unix.SizeofInet6Pktinfo
		p.control.pktinfo = unix.Cmsghdr{Level: unix.IPPROTO_IPV6, Type: unix.IPV6_PKTINFO}
		copy(p.control.local[:], ip[:])
	} else {
		p.control.pktinfo = unix.Cmsghdr{Level: unix.IPPROTO_IP, Type: unix.IP_PKTINFO}
		copy(p.control.local[localIPv4Offset:], ip[12:])
	}
	p.control.pktinfo.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}

// A struct sockaddr_in or sockaddr_in6 has the family, the port, and then the IP address
// at one of these offsets.
const (
	portOffset = 2
	ipv4Offset = 4
	ipv6Offset = 8
)

func (s *socket) decode(address []byte) netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(address[ipv4Offset:]))
	if s.ipv6 {
		ip = netip.AddrFrom16([16]byte(address[ipv6Offset:])).Unmap()
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(address[portOffset:]))
}

func (s *socket) encode(address []byte, peer netip.AddrPort) {
	clear(address)
	binary.BigEndian.PutUint16(address[portOffset:], peer.Port())
	ip := peer.Addr().As16()
	if s.ipv6 {
		binary.NativeEndian.PutUint16(address, unix.AF_INET6)
		copy(address[ipv6Offset:], ip[:])
	} else {
		binary.NativeEndian.PutUint16(address, unix.AF_INET)
		copy(address[ipv4Offset:], ip[12:])
	}
}

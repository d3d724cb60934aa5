package load

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// manyLoopbacks is whether a socket may send from any address in 127.0.0.0/8.
const manyLoopbacks = true

// A udpSocket is shared by thousands of clients. It is not safe for concurrent use.
//
// It is polled, and is not registered with Go's network poller. On loopback the sender
// pays for waking a waiting reader, so a registered socket would add to the gateways'
// measured CPU time for every reply. The kernel stamps each packet as it arrives, so
// polling does not affect the measured latency. Calls that do not wait are hidden from Go's
// scheduler, which would otherwise hand the processor to another thread during each.
type udpSocket struct {
	fd   int
	ipv6 bool
	*udpScratch
}

// A udpScratch is the buffers of the system calls. Sockets that one goroutine uses may share it.
type udpScratch struct {
	in, out udpHeaders // apart, since handling one packet may send others
	data    [udpBatch][maxDatagram]byte
}

type udpHeaders struct {
	headers   [udpBatch]mmsghdr
	vectors   [udpBatch]unix.Iovec
	addresses [udpBatch]unix.RawSockaddrInet6 // large enough for either family
	controls  [udpBatch][2]controlMessage
}

// An mmsghdr is the kernel's struct for sendmmsg and recvmmsg.
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// A controlMessage has room for a timestamp or an address.
type controlMessage struct {
	unix.Cmsghdr
	data [16]byte
}

// openUDP returns a socket that tells its packets' local addresses apart if manyAddresses is set.
func openUDP(ipv6, manyAddresses bool, scratch *udpScratch) (*udpSocket, error) {
	family := unix.AF_INET
	var local unix.Sockaddr = &unix.SockaddrInet4{}
	if ipv6 {
		family = unix.AF_INET6
		local = &unix.SockaddrInet6{}
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a UDP socket: %w", err)
	}

	err = errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, udpBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, udpBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		// Requests are too short to need fragments, so the kernel need not number them.
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE),
		unix.Bind(fd, local),
	)
	if err == nil && manyAddresses {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("set up a UDP socket: %w", err)
	}
	return &udpSocket{fd: fd, ipv6: ipv6, udpScratch: scratch}, nil
}

// room is about how many outcomes the receive buffer holds.
func (s *udpSocket) room() int {
	size, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return size / 1024
}

// overflows is how many packets the kernel has dropped because the buffer was full.
func (s *udpSocket) overflows() int {
	var info [unix.SK_MEMINFO_VARS]uint32
	length := uint32(unsafe.Sizeof(info))
	unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0)
	return int(info[unix.SK_MEMINFO_DROPS])
}

func (s *udpSocket) close() { unix.Close(s.fd) }

// prepare points the k'th header at data, and at the k'th address.
func (s *udpHeaders) prepare(k int, data []byte) *mmsghdr {
	s.vectors[k].Base = unsafe.SliceData(data)
	s.vectors[k].SetLen(len(data))

	h := &s.headers[k]
	*h = mmsghdr{}
	h.Name = (*byte)(unsafe.Pointer(&s.addresses[k]))
	h.Namelen = unix.SizeofSockaddrInet6
	h.Iov = &s.vectors[k]
	h.SetIovlen(1)
	return h
}

// receive passes each waiting packet to handle, which must not keep its data. It does not wait.
func (s *udpSocket) receive(handle func(packet)) {
	// Most polls find nothing, so the first asks for only one packet.
	for want := 1; ; want = udpBatch {
		for k := range want {
			h := s.in.prepare(k, s.data[k][:])
			h.Control = (*byte)(unsafe.Pointer(&s.in.controls[k]))
			h.SetControllen(int(unsafe.Sizeof(s.in.controls[k])))
		}
		n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.in.headers)), uintptr(want), unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 {
			return
		}

		now := time.Now()
		for k := range int(n) {
			p := packet{data: s.data[k][:s.in.headers[k].length], peer: s.in.peer(k, s.ipv6), at: now}
			for i := range int(s.in.headers[k].Controllen) / int(unsafe.Sizeof(controlMessage{})) {
				s.in.controls[k][i].describe(&p)
			}
			handle(p)
		}
		if int(n) < want {
			return
		}
	}
}

// describe adds what a received control message says to its packet.
func (m *controlMessage) describe(p *packet) {
	switch {
	case m.Level == unix.SOL_SOCKET && m.Type == unix.SCM_TIMESTAMPNS:
		p.at = time.Unix((*unix.Timespec)(unsafe.Pointer(&m.data)).Unix())
	case m.Level == unix.IPPROTO_IP && m.Type == unix.IP_PKTINFO:
		p.local = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&m.data)).Addr)
	}
}

// send drops a packet that cannot be sent, as the network may.
func (s *udpSocket) send(packets []packet) {
	for len(packets) > 0 {
		batch := packets[:min(len(packets), udpBatch)]
		for k, p := range batch {
			h := s.out.prepare(k, p.data)
			s.out.setPeer(k, p.peer, s.ipv6)
			if p.local.IsValid() {
				setSource(h, &s.out.controls[k][0], p.local)
			}
		}

		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.out.headers)), uintptr(len(batch)), unix.MSG_DONTWAIT, 0, 0)
		if errno == unix.EAGAIN {
			n, _, errno = unix.Syscall6(unix.SYS_SENDMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.out.headers)), uintptr(len(batch)), 0, 0, 0)
		}
		switch errno {
		case 0:
			packets = packets[n:]
		case unix.EINTR:
		default:
			packets = packets[1:]
		}
	}
}

func setSource(h *mmsghdr, control *controlMessage, source netip.Addr) {
	control.Level = unix.IPPROTO_IP
	control.Type = unix.IP_PKTINFO
	control.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
	*(*unix.Inet4Pktinfo)(unsafe.Pointer(&control.data)) = unix.Inet4Pktinfo{Spec_dst: source.As4()}

	h.Control = (*byte)(unsafe.Pointer(control))
	h.SetControllen(unix.CmsgSpace(unix.SizeofInet4Pktinfo))
}

// port is the k'th address's port, which is big-endian and in the same place in both families.
func (s *udpHeaders) port(k int) []byte { return (*[2]byte)(unsafe.Pointer(&s.addresses[k].Port))[:] }

func (s *udpHeaders) setPeer(k int, peer netip.AddrPort, ipv6 bool) {
	if ipv6 {
		s.addresses[k] = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: peer.Addr().As16()}
	} else {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&s.addresses[k])) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: peer.Addr().As4()}
	}
	binary.BigEndian.PutUint16(s.port(k), peer.Port())
}

func (s *udpHeaders) peer(k int, ipv6 bool) netip.AddrPort {
	ip := netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&s.addresses[k])).Addr)
	if ipv6 {
		ip = netip.AddrFrom16(s.addresses[k].Addr).Unmap()
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(s.port(k)))
}

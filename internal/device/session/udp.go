package session

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const (
	lookupTimeout = 10 * time.Second
	// lookupLifetime is how long a name's address is used before it is looked up again.
	lookupLifetime = 10 * time.Minute
	// silentLifetime replaces that while nothing has come from the address since the last datagram to it.
	// The name may have moved to another machine.
	silentLifetime = 2 * time.Second
)

// ListenUDP opens a Socket on a random UDP port. It looks up host names with the system's
// resolver, so it must not be used together with a proxy.
func ListenUDP() (Socket, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	return &udpSocket{UDPConn: conn, dial: new(net.Dialer).DialContext, names: map[string]*lookup{}}, nil
}

// A udpSocket is not connected, so that one port serves for every gateway.
type udpSocket struct {
	*net.UDPConn
	dial func(ctx context.Context, network, address string) (net.Conn, error) // looks names up

	mu    sync.Mutex
	names map[string]*lookup // by host:port; only gateways' addresses get here
}

// A lookup is the cached address of a name.
type lookup struct {
	address netip.AddrPort // not valid until a lookup has succeeded
	found   time.Time
	silent  bool // nothing has come from the address since the last datagram to it
	running bool
	waiting [][]byte // the latest datagrams that could not be sent yet; a handshake sends two at once
}

// LookUpWith replaces the function that looks names up. A datagram that has waited for its address
// leaves as soon as that function returns. Call it before Send.
func (s *udpSocket) LookUpWith(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	s.dial = dial
}

func (s *udpSocket) Receive(buffer []byte) (int, error) {
	n, from, err := s.ReadFromUDPAddrPort(buffer)

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.names {
		if l.address.Addr().Unmap() == from.Addr().Unmap() && l.address.Port() == from.Port() {
			l.silent = false
		}
	}
	return n, err
}

func (s *udpSocket) Send(address string, datagram []byte) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		to = s.resolve(address, datagram)
	}
	if to.IsValid() {
		s.write(datagram, to)
	}
}

// write first cuts off the padding that only IPv6 needs, which a request for a name has.
func (s *udpSocket) write(datagram []byte, to netip.AddrPort) {
	if len(datagram) == wire.LongDatagram6 && to.Addr().Unmap().Is4() {
		datagram = datagram[:wire.LongDatagram4]
	}
	s.WriteToUDPAddrPort(datagram, to) // a failure counts as a lost datagram
}

// resolve returns a name's cached address, and refreshes it in the background when it is
// old. If there is none yet, the datagram is sent when the lookup ends.
func (s *udpSocket) resolve(name string, datagram []byte) netip.AddrPort {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.names[name]
	if l == nil {
		l = new(lookup)
		s.names[name] = l
	}

	if !l.address.IsValid() {
		l.waiting = append(l.waiting[max(len(l.waiting)-1, 0):], datagram)
	}

	lifetime := lookupLifetime
	if l.silent {
		lifetime = silentLifetime
	}
	l.silent = true
	if !l.running && time.Since(l.found) > lifetime {
		l.running = true
		go s.refresh(name, l)
	}
	return l.address
}

func (s *udpSocket) refresh(name string, l *lookup) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	// Dialing UDP sends nothing, and picks an address to which this machine has a route.
	conn, err := s.dial(ctx, "udp", name)

	s.mu.Lock()
	defer s.mu.Unlock()
	l.running = false
	if err != nil {
		return
	}
	defer conn.Close()

	l.address = conn.RemoteAddr().(*net.UDPAddr).AddrPort()
	l.found = time.Now()
	for _, datagram := range l.waiting {
		s.write(datagram, l.address)
	}
	l.waiting = nil
}

package link

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// maxStrangers is the most handshakes under way. One more ends the oldest, so
	// that idle sockets cannot keep a real peer out.
	maxStrangers = 512
	// maxGuests is the most connections of one other organisation.
	maxGuests = 2048

	handshakeTimeout = 10 * time.Second
)

// A listener is one that strangers cannot fill. A node that runs out of files
// cannot erase its shares, and its etcd dies; so connections that have proved
// nothing, and those of other organisations, each have a limit.
type listener struct {
	net.Listener
	config *tls.Config
	guest  func(tls.ConnectionState) int
	ready  chan net.Conn
	closed chan struct{}
	close  func() error

	mu        sync.Mutex
	strangers []net.Conn // oldest first
	guests    map[int]int
}

// newListener returns a listener whose connections are *tls.Conn, past the handshake.
// guest says which other organisation a peer belongs to, or 0 for our own.
func newListener(tcp net.Listener, config *tls.Config, guest func(tls.ConnectionState) int) net.Listener {
	l := &listener{Listener: tcp, config: config, guest: guest, ready: make(chan net.Conn), closed: make(chan struct{}), guests: map[int]int{}}
	l.close = sync.OnceValue(func() error {
		close(l.closed)
		return tcp.Close()
	})
	go l.run()
	return l
}

func (l *listener) Close() error { return l.close() }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.ready:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) run() {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			select {
			case <-l.closed:
				return
			case <-time.After(100 * time.Millisecond):
				continue
			}
		}
		l.mu.Lock()
		if l.strangers = append(l.strangers, raw); len(l.strangers) > maxStrangers {
			l.strangers[0].Close()
			l.strangers = l.strangers[1:]
		}
		l.mu.Unlock()
		go l.admit(raw)
	}
}

func (l *listener) admit(raw net.Conn) {
	seat := &seat{Conn: raw, leave: func() {}}
	c := tls.Server(seat, l.config)
	raw.SetDeadline(time.Now().Add(handshakeTimeout))
	ok := c.Handshake() == nil
	raw.SetDeadline(time.Time{})

	l.mu.Lock()
	l.strangers = slices.DeleteFunc(l.strangers, func(s net.Conn) bool { return s == raw })
	if ok {
		org := l.guest(c.ConnectionState())
		l.guests[org]++
		ok = org == 0 || l.guests[org] <= maxGuests
		seat.leave = sync.OnceFunc(func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.guests[org]--
		})
	}
	l.mu.Unlock()
	if ok {
		select {
		case l.ready <- c:
			return
		case <-l.closed:
		}
	}
	seat.Close()
}

// A seat is a connection that counts against a limit until it is closed.
type seat struct {
	net.Conn
	leave func()
}

func (s *seat) Close() error {
	s.leave()
	return s.Conn.Close()
}

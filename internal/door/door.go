// Package door is a TLS listener that strangers cannot fill. A node that runs
// out of files cannot erase its shares, and its etcd dies; so connections that
// have proved nothing, and those of other organisations, each have a limit.
package door

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// MaxStrangers is the most handshakes under way. One more ends the oldest, so
	// that idle sockets cannot keep a real peer out.
	MaxStrangers = 512
	// MaxGuests is the most connections of one other organisation.
	MaxGuests = 2048

	handshakeTimeout = 10 * time.Second
)

type door struct {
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

// Listen returns a listener whose connections are *tls.Conn, past the handshake.
// guest says which other organisation a peer belongs to, or 0 for our own.
func Listen(l net.Listener, config *tls.Config, guest func(tls.ConnectionState) int) net.Listener {
	d := &door{Listener: l, config: config, guest: guest, ready: make(chan net.Conn), closed: make(chan struct{}), guests: map[int]int{}}
	d.close = sync.OnceValue(func() error {
		close(d.closed)
		return l.Close()
	})
	go d.run()
	return d
}

func (d *door) Close() error { return d.close() }

func (d *door) Accept() (net.Conn, error) {
	select {
	case c := <-d.ready:
		return c, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

func (d *door) run() {
	for {
		raw, err := d.Listener.Accept()
		if err != nil {
			select {
			case <-d.closed:
				return
			case <-time.After(100 * time.Millisecond):
				continue
			}
		}
		d.mu.Lock()
		if d.strangers = append(d.strangers, raw); len(d.strangers) > MaxStrangers {
			d.strangers[0].Close()
			d.strangers = d.strangers[1:]
		}
		d.mu.Unlock()
		go d.admit(raw)
	}
}

func (d *door) admit(raw net.Conn) {
	seat := &seat{Conn: raw, leave: func() {}}
	c := tls.Server(seat, d.config)
	raw.SetDeadline(time.Now().Add(handshakeTimeout))
	ok := c.Handshake() == nil
	raw.SetDeadline(time.Time{})

	d.mu.Lock()
	d.strangers = slices.DeleteFunc(d.strangers, func(s net.Conn) bool { return s == raw })
	if ok {
		org := d.guest(c.ConnectionState())
		d.guests[org]++
		ok = org == 0 || d.guests[org] <= MaxGuests
		seat.leave = sync.OnceFunc(func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.guests[org]--
		})
	}
	d.mu.Unlock()
	if ok {
		select {
		case d.ready <- c:
			return
		case <-d.closed:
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

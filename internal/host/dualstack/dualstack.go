// Package dualstack binds both the IPv4 and the IPv6 address of a host name, where package net binds only one.
// It never binds an address that the name does not have, and at most one of each family.
package dualstack

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// Each calls bind with a name's IPv4 address, and then with its IPv6 address. It skips addresses that this machine
// lacks, and fails if it lacks all. An address that holds no name is passed on as it is. Bind returns
// the address that it has bound, so that both get the same port. After an error, the caller must close what was bound.
func Each(ctx context.Context, address string, bind func(address string) (net.Addr, error)) error {
	host, port, err := net.SplitHostPort(address)
	if _, notAnIP := netip.ParseAddr(host); err != nil || host == "" || notAnIP == nil {
		_, err := bind(address)
		return err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return err
	}

	var lacking error
	bound := false
	for _, ipv4 := range []bool{true, false} {
		for _, ip := range ips {
			if ip.Unmap().Is4() != ipv4 {
				continue
			}
			local, err := bind(net.JoinHostPort(ip.Unmap().String(), port))
			if errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EAFNOSUPPORT) {
				lacking = cmp.Or(lacking, err)
				continue
			} else if err != nil {
				return err
			}
			_, port, _ = net.SplitHostPort(local.String())
			bound = true
			break
		}
	}
	if bound {
		return nil
	}
	return lacking
}

// Listen is Each for streams. If only one address is bound, it returns listen's own listener.
func Listen(ctx context.Context, address string, listen func(address string) (net.Listener, error)) (net.Listener, error) {
	var parts []net.Listener
	err := Each(ctx, address, func(address string) (net.Addr, error) {
		l, err := listen(address)
		if err != nil {
			return nil, err
		}
		parts = append(parts, l)
		return l.Addr(), nil
	})
	if err != nil {
		for _, l := range parts {
			l.Close()
		}
		return nil, err
	}
	if len(parts) == 1 {
		return parts[0], nil
	}
	return Merge(parts...), nil
}

// Merge returns a listener for the connections of several. Closing it closes them all.
func Merge(parts ...net.Listener) net.Listener {
	m := &merged{parts: parts, accepted: make(chan accepted), closed: make(chan struct{})}
	for _, l := range parts {
		go m.acceptFrom(l)
	}
	return m
}

// Parts returns the listeners that have been merged into l, or else l alone.
func Parts(l net.Listener) (parts []net.Listener) {
	m, ok := l.(*merged)
	if !ok {
		return []net.Listener{l}
	}
	for _, part := range m.parts {
		parts = append(parts, Parts(part)...)
	}
	return parts
}

// A merged listener takes one connection of each part out of the kernel's queue ahead of Accept.
type merged struct {
	parts    []net.Listener
	accepted chan accepted
	closed   chan struct{}
	closing  sync.Once
}

type accepted struct {
	conn net.Conn
	err  error
}

func (m *merged) acceptFrom(l net.Listener) {
	for {
		conn, err := l.Accept()
		select {
		case m.accepted <- accepted{conn, err}:
		case <-m.closed:
			if err == nil {
				conn.Close()
			}
			return
		}
	}
}

func (m *merged) Accept() (net.Conn, error) {
	select {
	case a := <-m.accepted:
		return a.conn, a.err
	case <-m.closed:
		return nil, net.ErrClosed
	}
}

func (m *merged) Close() (err error) {
	m.closing.Do(func() { close(m.closed) })
	for _, l := range m.parts {
		err = errors.Join(err, l.Close())
	}
	return err
}

func (m *merged) Addr() net.Addr { return m.parts[0].Addr() }

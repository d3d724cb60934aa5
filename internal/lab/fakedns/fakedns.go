// Package fakedns answers a test's DNS queries without a network.
package fakedns

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// Use replaces the default resolver until the test ends. Every name has the addresses that lookup returns.
func Use(t *testing.T, lookup func() []netip.Addr) {
	usual := net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go serve(far, lookup)
		return near, nil
	}}
	t.Cleanup(func() { net.DefaultResolver = usual })
}

// UseLoopback gives every name this machine's loopback addresses, and returns them. The second is that of IPv6, if it has one.
func UseLoopback(t *testing.T) []netip.Addr {
	addresses := []netip.Addr{netip.MustParseAddr("127.0.0.1")}
	if l, err := net.Listen("tcp", "[::1]:0"); err == nil {
		l.Close()
		addresses = append(addresses, netip.IPv6Loopback())
	}
	Use(t, func() []netip.Addr { return addresses })
	return addresses
}

func serve(conn net.Conn, lookup func() []netip.Addr) {
	defer conn.Close()
	var size uint16
	binary.Read(conn, binary.BigEndian, &size)
	query := make([]byte, size)
	io.ReadFull(conn, query)
	var m dnsmessage.Message
	if m.Unpack(query) != nil || len(m.Questions) != 1 {
		return
	}

	m.Response, m.Authoritative, m.Additionals = true, true, nil
	q := m.Questions[0]
	header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
	for _, address := range lookup() {
		switch {
		case q.Type == dnsmessage.TypeA && address.Is4():
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address.As4()}})
		case q.Type == dnsmessage.TypeAAAA && address.Is6():
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: address.As16()}})
		}
	}
	answer, _ := m.Pack()
	conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

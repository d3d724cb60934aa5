package load

import (
	"encoding/binary"
	"net"
	"net/netip"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/lab/proxy/netem"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A flooded gateway tells clients apart by the /24 prefix of their handshake. That cannot
// be forged, so the generator needs addresses that really are its machine's.
var (
	// loopbackSources is 65,536 prefixes, which are local on any Linux machine.
	loopbackSources = netip.MustParsePrefix("127.0.0.0/8")
	// reservedSources is 524,288 prefixes that the internet does not use. docs/bench.md says
	// how to make them local in a network namespace.
	reservedSources = netip.MustParsePrefix("240.0.0.0/5")
)

// Sources returns the largest range of addresses from which this machine can reach a network's
// gateways. It is not valid if clients must all use the machine's own address.
func Sources(n *netconf.Network) netip.Prefix {
	first := n.Newest().Nodes(1, netconf.Gateway)[0]
	gateway, _ := netip.ParseAddrPort(first.Address)
	switch {
	case !manyLoopbacks || !loopbackSources.Contains(gateway.Addr()):
		return netip.Prefix{}
	case isLocal(reservedSources.Addr().Next()):
		return reservedSources
	}
	return loopbackSources
}

// isLocal connects from an address, since some systems let a socket bind to any.
func isLocal(source netip.Addr) bool {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer listener.Close()

	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Timeout: time.Second}
	conn, err := dialer.Dial("tcp", listener.Addr().String())
	if err != nil {
		return false
	}
	conn.Close()
	return true
}

// Prefixes divides the spec's Sources among its clients.
func (s Spec) Prefixes() workload.Prefixes {
	if !s.Sources.IsValid() {
		return s.Workload.Prefixes(0)
	}
	return s.Workload.Prefixes(1 << (24 - s.Sources.Bits()))
}

// source is the address of one of the generator's clients, after it has moved so many times
// within its prefix. It is not valid if clients share the machine's.
func (g *generator) source(client, moves int) netip.Addr {
	if !g.Sources.IsValid() {
		return netip.Addr{}
	}

	const hosts = 254
	prefix, rank := g.prefixes.Of(g.numbers.inRecord(client))
	host := 1 + (rank+moves*workload.ClientsPerPrefix)%hosts

	address := g.Sources.Addr().As4()
	binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])+uint32(prefix<<8+host))
	return netip.AddrFrom4(address)
}

// dialFrom makes TCP connections from an address, if that is valid, with the injected cuts and delays.
func (g *generator) dialFrom(source netip.Addr, to *account) netem.Dial {
	return g.withFaults(tcpFrom(source), to)
}

func (g *generator) withFaults(dial netem.Dial, to *account) netem.Dial {
	return dialSocket(g.delayDial(g.gate.Around(dial)), to)
}

func tcpFrom(source netip.Addr) netem.Dial {
	dialer := &net.Dialer{KeepAlive: -1}
	if source.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
		dialer.Control = deferPortChoice
	}
	return dialer.DialContext
}

// dialTLS is dialAs, for a gateway's TLS.
func (g *generator) dialTLS(client int, source netip.Addr, to *account, protocol string) fetch.Dial {
	return fetch.TLS(g.net, fetch.Plain(g.net, g.dialAs(client, source, to)), protocol)
}

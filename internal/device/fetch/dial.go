package fetch

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A Dial connects to a gateway's TCP port.
type Dial = func(ctx context.Context, gateway int) (net.Conn, error)

// Address returns where a gateway listens, for connections and for datagrams.
func Address(n *netconf.Network, gateway int) (address string, listed bool) {
	node, listed := n.Node(gatewayID(gateway))
	return node.Address, listed
}

// A RawDial is a function such as net.Dialer's DialContext, or a proxy's.
type RawDial = func(ctx context.Context, network, address string) (net.Conn, error)

// DialNode connects to a node where the servers look for it, which is at its newest address. Until the edition that
// moves it begins, its old machine may be the one that runs. So that is dialed too, once the first dial has
// failed or has had half of the time. The first goes on meanwhile, since the delay may be a proxy's.
func DialNode(ctx context.Context, n *netconf.Network, dial RawDial, id netconf.ID) (net.Conn, error) {
	node, listed := n.Node(id)
	if !listed {
		return nil, fmt.Errorf("%v has left the network", id)
	}
	inForce := n.Current().Nodes(id.Position, id.Role)
	if id.Index >= len(inForce) || inForce[id.Index].Address == "" || inForce[id.Index].Address == node.Address {
		return dial(ctx, "tcp", node.Address)
	}

	headStart := readTimeout
	if deadline, limited := ctx.Deadline(); limited {
		headStart = time.Until(deadline) / 2
	}
	return dialEither(ctx, dial, node.Address, inForce[id.Index].Address, headStart)
}

// dialEither returns the connection that is made first, as in Happy Eyeballs (RFC 8305).
func dialEither(ctx context.Context, dial RawDial, first, second string, headStart time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	alone, endHeadStart := context.WithTimeout(ctx, headStart)
	defer endHeadStart()

	var conns [2]net.Conn
	var errs [2]error
	try := func(k int, address string) {
		conns[k], errs[k] = dial(ctx, "tcp", address)
		if errs[k] == nil {
			cancel()
		}
		endHeadStart()
	}
	var dials sync.WaitGroup
	dials.Go(func() { try(0, first) })
	<-alone.Done()
	errs[1] = ctx.Err()
	if errs[1] == nil {
		try(1, second)
	}
	dials.Wait()

	if errs[0] != nil {
		return conns[1], errs[1]
	}
	if errs[1] == nil {
		conns[1].Close()
	}
	return conns[0], nil
}

// Plain makes a Dial that adds nothing to the connection.
func Plain(n *netconf.Network, dial RawDial) Dial {
	return func(ctx context.Context, gateway int) (net.Conn, error) {
		return DialNode(ctx, n, dial, gatewayID(gateway))
	}
}

// TLS adds a handshake to a Dial, so that the connection is to the gateway named and to nobody else.
// The protocol is wire.ALPN or wire.FilesALPN.
func TLS(n *netconf.Network, plain Dial, protocol string) Dial {
	return func(ctx context.Context, gateway int) (net.Conn, error) {
		raw, err := plain(ctx, gateway)
		if err != nil {
			return nil, err
		}

		id := gatewayID(gateway)
		config := n.DialTLS(id)
		config.NextProtos = []string{protocol}
		conn, err := handshake(ctx, raw, config)
		if dates, ok := errors.AsType[*connlimit.DatesError](err); ok {
			// The thief of a revoked key has no say about the clock.
			if invalid := n.CheckStillValid(id, dates.Chain); errors.Is(invalid, netconf.ErrRevoked) {
				err = invalid
			}
		}
		if connlimit.RefusedProtocol(err) || (err == nil && conn.ConnectionState().NegotiatedProtocol != protocol) {
			err = ErrOtherVersion
		}
		if err != nil {
			raw.Close()
			return nil, fmt.Errorf("handshake with gateway %d: %w", gateway, err)
		}
		return conn, nil
	}
}

type patienceKey struct{}

type patience struct {
	ctx    context.Context // without the dial's timeout
	until  time.Time
	queued func()
}

// Patiently dials with a timeout. If the gateway says within that time that the TLS handshake waits in
// its queue, it calls queued, and the limit is inQueue instead. It ignores that if inQueue is shorter.
func Patiently(ctx context.Context, dial Dial, gateway int, timeout, inQueue time.Duration, queued func()) (net.Conn, error) {
	if inQueue >= timeout {
		ctx = context.WithValue(ctx, patienceKey{}, patience{ctx, time.Now().Add(inQueue), queued})
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return dial(ctx, gateway)
}

func handshake(ctx context.Context, raw net.Conn, config *tls.Config) (*connlimit.Conn, error) {
	p, patient := ctx.Value(patienceKey{}).(patience)
	if !patient {
		return connlimit.DatedClient(ctx, raw, config)
	}

	longer, cancel := context.WithDeadline(p.ctx, p.until)
	defer cancel()
	stopTimeout := context.AfterFunc(ctx, cancel)
	defer stopTimeout()
	conn, err := connlimit.DatedClient(connlimit.OnWait(longer, func() {
		if stopTimeout() {
			p.queued()
		}
	}), raw, config)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		err = ctx.Err()
	}
	return conn, err
}

// CheckNotRevoked fails if a connection's certificate has turned out to be revoked since its handshake.
func CheckNotRevoked(n *netconf.Network, gateway int, conn net.Conn) error {
	secure, ok := conn.(interface{ ConnectionState() tls.ConnectionState })
	if !ok {
		return nil
	}
	if err := n.CheckStillValid(gatewayID(gateway), secure.ConnectionState().PeerCertificates); errors.Is(err, netconf.ErrRevoked) {
		return err
	}
	return nil
}

func gatewayID(index int) netconf.ID {
	return netconf.ID{Position: 1, Role: netconf.Gateway, Index: index}
}

// ErrOtherVersion is a gateway that refused the protocol in a TLS handshake.
var ErrOtherVersion = errors.New("it does not speak " + wire.ALPN + "; upgrade this program, or wait until the gateway is upgraded")

// CloseSocket closes the socket under TLS. Closing TLS would first write an alert, and
// could block on a gateway that reads nothing.
func CloseSocket(conn net.Conn) {
	if secure, ok := conn.(*connlimit.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}

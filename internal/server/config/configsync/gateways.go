package configsync

// A node that has lost its data folder knows only the edition of its enrolment. All its replicas may have
// moved since, and its certificate will have expired, so no other server would answer it. It then gets the
// newest edition as a client does, from a gateway. So does a running node that was cut off while they moved.
//
// The gateway may be corrupt or revoked. It is sent nothing, and only an edition that all three roots have
// signed is taken from it. The node stays stale until a majority of its replicas has answered.

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// gatewayInterval is the pause before each call to a gateway. A node that finds its replicas makes none.
const gatewayInterval = 10 * time.Second

// askGateways calls the gateways in turn, whenever the node is not fresh.
func (f *Follower) askGateways(ctx context.Context) {
	for turn := f.node.ID.Index; sleep.For(ctx, gatewayInterval); turn++ {
		gateways := f.node.Net.All(1, netconf.Gateway)
		if id := gateways[turn%len(gateways)]; id != f.node.ID && !f.node.Fresh() {
			f.askGateway(ctx, id) // maintain reports that the node still waits
		}
	}
}

// askGateway adopts the edition with which a gateway greets every connection.
func (f *Follower) askGateway(ctx context.Context, id netconf.ID) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var dialer net.Dialer
	if f.node.Source != "" {
		dialer.LocalAddr = &net.TCPAddr{IP: net.ParseIP(f.node.Source)}
	}
	listed, _ := f.node.Net.Node(id)
	raw, err := dialer.DialContext(ctx, "tcp", cmp.Or(f.node.Routes[id.String()], listed.Address))
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()

	secure := f.node.Net.DialTLS(id)
	secure.NextProtos = []string{wire.ALPN}
	conn, err := connlimit.Client(ctx, raw, secure)
	if err != nil {
		return err
	}

	var packed []byte
	for range wire.MaxSlices {
		frame, err := wire.Read(conn)
		if err != nil {
			return err
		}
		slice, ok := frame.(wire.Edition)
		if !ok || slice.Number <= uint64(f.node.Net.Newest().Edition) {
			return nil
		}
		packed = append(packed, slice.Slice[:]...)
		if slice.Left > 0 {
			continue
		}

		text, err := wire.Unpack(packed)
		if err != nil {
			return err
		}
		if f.isReplacedIn(text) {
			return nil
		}
		return f.apply(Update{Configuration: text})
	}
	return errors.New("the gateway's edition is too long")
}

// isReplacedIn reports whether an edition gives this running replica's place to another machine. The
// edition is then of no use to it: it has been revoked, and would only exit instead of finding its peers.
func (f *Follower) isReplacedIn(text []byte) bool {
	self := f.node.ID
	if self.Role != netconf.Replica || f.node.Stale() {
		return false
	}
	later, err := netconf.Parse(text)
	if err != nil {
		return false
	}
	ours, _ := f.node.Net.Node(self)
	theirs, _ := later.Node(self)
	return ours.Ledger != theirs.Ledger
}

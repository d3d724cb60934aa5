package configsync

// A node that has lost its data folder knows only the edition of its enrolment. All its replicas may have
// moved since, and its certificate will have expired, so no other server would answer it. It then gets the
// newest edition as a client does, from a gateway. So does a running node that was cut off while they moved.
//
// The gateway may be corrupt or revoked, and anyone on the path can answer for it. So only an edition that
// all three roots have signed is taken. The node stays stale until a majority of its replicas has answered.

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"time"

	"github.com/harborline/deaddrop/internal/host/plainhttp"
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

// askGateway adopts a gateway's newest edition.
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

	status, file, err := plainhttp.New(raw).Get(wire.EditionPath, wire.MaxFile)
	if err != nil || status != http.StatusOK {
		return err
	}
	text, err := wire.UnpackEdition(file)
	if err != nil {
		return err
	}
	later, err := netconf.Parse(text)
	if err != nil || later.Newest().Edition <= f.node.Net.Newest().Edition || f.isReplacedIn(later) {
		return err
	}
	return f.apply(Update{Configuration: text})
}

// isReplacedIn reports whether an edition gives this running replica's place to another machine. The
// edition is then of no use to it: it has been revoked, and would only exit instead of finding its peers.
func (f *Follower) isReplacedIn(later *netconf.Network) bool {
	self := f.node.ID
	if self.Role != netconf.Replica || f.node.Stale() {
		return false
	}
	ours, _ := f.node.Net.Node(self)
	theirs, _ := later.Node(self)
	return ours.Ledger != theirs.Ledger
}

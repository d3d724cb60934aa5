//go:build cluster

package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

// A client that uses an honest gateway after a revocation should refuse the stolen one from then on.
func TestBugAClientLearnsThatAGatewayIsRevoked(t *testing.T) {
	b := &fixture{Cluster: testnet.Start(t, cluster.Config{Period: 2 * time.Second, Noise: 60}), t: t}
	stolen := netconf.ID{Position: 1, Role: netconf.Gateway, Index: 1}
	chain := nt.Must(netconf.Chain(nt.Must(config.Load(b.Node(stolen).Config())).TLS))
	b.Node(stolen).Kill()
	b.must(b.Operators[0].Revoke(t.Context(), []netconf.ID{stolen}, time.Now()))

	honest := b.Node(netconf.ID{Position: 1, Role: netconf.Gateway})
	b.within(time.Minute, "the honest gateway has the revocation", func() bool {
		_, err := nt.Must(config.Load(honest.Config())).Net.Identify(chain...)
		return errors.Is(err, netconf.ErrRevoked)
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	own := nt.Must(netconf.Load(b.NetworkFile))
	c := session.New(session.Config{Net: own, Dial: session.TLS(own, new(net.Dialer).DialContext)})
	go c.Run(ctx)
	b.within(time.Minute, "the client has a round's keys", func() bool {
		_, err := c.Route(ctx, own.RoundAt(time.Now())+1)
		return err == nil
	})

	var failure error
	if _, err := own.Identify(chain...); !errors.Is(err, netconf.ErrRevoked) {
		failure = fmt.Errorf("the client's check of the revoked certificate gives %v", err)
	}
	knownbug.FailsWith(t, failure)
}

//go:build cluster

package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/gateway/streams"
)

// A watchedFetch notes when a connection has brought a list of revoked gateways that is not empty.
type watchedFetch struct {
	net.Conn
	listed  *atomic.Bool
	traffic strings.Builder
}

func (c *watchedFetch) Write(b []byte) (int, error) {
	c.traffic.Write(b)
	return c.Conn.Write(b)
}

func (c *watchedFetch) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.traffic.Write(b[:n])
	if parts := strings.SplitN(c.traffic.String(), "\r\n\r\n", 3); strings.Contains(parts[0], wire.RevokedPath) && len(parts) == 3 && parts[2] != "" {
		c.listed.Store(true)
	}
	return n, err
}

// Promise: a client that uses an honest gateway after a revocation refuses the stolen one from then on.
func TestAClientLearnsThatAGatewayIsRevoked(t *testing.T) {
	b := &fixture{Cluster: testnet.Start(t, cluster.Config{Period: 2 * time.Second, Noise: 60}), t: t}
	stolen := netconf.ID{Position: 1, Role: netconf.Gateway, Index: 1}
	certificate := nt.Must(config.Load(b.Node(stolen).Config())).TLS
	chain := nt.Must(netconf.Chain(certificate))
	b.Node(stolen).Kill()
	b.must(b.Operators[0].Revoke(t.Context(), []netconf.ID{stolen}, time.Now()))

	honest := b.Node(netconf.ID{Position: 1, Role: netconf.Gateway})
	b.within(time.Minute, "the honest gateway has the revocation", func() bool {
		_, err := nt.Must(config.Load(honest.Config())).Net.Identify(chain...)
		return errors.Is(err, netconf.ErrRevoked)
	})

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	own := nt.Must(netconf.Load(b.NetworkFile))
	dial := new(net.Dialer).DialContext
	var listed atomic.Bool
	files := func(ctx context.Context, gateway int) (net.Conn, error) {
		conn, err := fetch.Plain(own, dial)(ctx, gateway)
		return &watchedFetch{Conn: conn, listed: &listed}, err
	}
	c := session.New(session.Config{Net: own, Dial: session.TLS(own, dial), Files: files})
	go c.Run(ctx)
	go func() {
		for ctx.Err() == nil {
			round := own.RoundAt(time.Now()) + 1
			c.Route(ctx, round)
			sleep.For(ctx, time.Until(own.Opens(round)))
		}
	}()
	b.within(time.Minute, "the client has fetched a list of revoked gateways", listed.Load)

	// From now on, the thief is the only gateway in reach.
	var handshakes, bytes atomic.Int64
	thief := nt.Must(tls.Listen("tcp", b.Node(stolen).Address, streams.TLS(certificate)))
	defer thief.Close()
	go func() {
		for conn, err := thief.Accept(); err == nil; conn, err = thief.Accept() {
			go func() {
				defer conn.Close()
				n, _ := io.Copy(io.Discard, conn)
				bytes.Add(n)
				handshakes.Add(1)
			}()
		}
	}()
	for _, id := range b.Net.All(1, netconf.Gateway) {
		if id != stolen {
			b.Node(id).Kill()
		}
	}

	b.within(time.Minute, "the client has tried the thief twice", func() bool { return handshakes.Load() >= 2 })
	if bytes.Load() > 0 {
		t.Errorf("the client sent the thief %d bytes", bytes.Load())
	}
}

package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/harborline/deaddrop/internal/host/dualstack"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// This file carries etcd's Raft traffic over the rpc package's connections, so certificate renewal
// and revocation apply to it too. etcd knows its members only by fixed placeholder addresses, so a
// machine can be replaced without a membership change.
//
// If two machines were accepted as the same member, two majorities could form. Three rules prevent that:
//   - Every request carries the address at which the sender started, and is accepted only while the
//     network configuration lists that address.
//   - A new machine is admitted only when all the other replicas list its address; see checkAddress.
//   - A data folder can be used only at the address at which it was first used.

const (
	addressHeader = "Deaddrop-Address"
	addressFile   = "address"
	// A stream carries a heartbeat every 1.7 s. Without this timeout, a stream to a machine
	// that was cut off would block the stream to its replacement.
	streamTimeout = 5 * time.Second
	// silentAfter spans three of the probes that etcd sends to each peer.
	silentAfter = 13 * time.Second
)

var errReplaced = errors.New("the network configuration has this replica at another address now; " +
	"retire this machine, or if it is the new one, empty its data folder")

// placeholderAddress is etcd's name for a replica. Nothing can listen on port 0, so a
// request that is not rerouted fails instead of leaving unauthenticated.
func placeholderAddress(replica int) string { return fmt.Sprintf("127.0.0.%d:0", replica+1) }

func (c Config) id(replica int) netconf.ID {
	return netconf.ID{Position: c.Node.ID.Position, Role: netconf.Replica, Index: replica}
}

func (c Config) replicas() int { return c.Node.Net.Replicas(c.Node.ID.Position) }

// peers returns the replicas' addresses in the newest network configuration.
func (c Config) peers() (addresses []string) {
	for _, r := range c.Node.Net.Newest().Nodes(c.Node.ID.Position, netconf.Replica) {
		addresses = append(addresses, r.Ledger)
	}
	return addresses
}

// bindToAddress ties a data folder to an address. Otherwise a replaced machine that
// restarts would read its successor's address and take it for its own.
// A damaged file counts as a missing one, as in a folder that was emptied.
func bindToAddress(dir, address string) error {
	first, err := durable.ReadChecked(durable.Dir(dir), addressFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return durable.WriteChecked(durable.Dir(dir), addressFile, []byte(address))
	case err == nil && string(first) != address:
		return errReplaced
	}
	return err
}

// A peerTransport sends each of etcd's requests to the replica that its placeholder address names.
type peerTransport struct {
	ledger *Ledger
	pools  []peerPools
}

// peerPools holds the connections to one replica.
type peerPools struct {
	raft *http.Transport
	// Every 4 s etcd probes a peer twice, and a leader also asks for its version. These polls take turns on one
	// connection. Otherwise each new way in which they happened to overlap would cost a handshake, at any time.
	polls *http.Transport
}

func (p peerPools) forPath(path string) *http.Transport {
	if path == rafthttp.ProbingPrefix || path == "/version" {
		return p.polls
	}
	return p.raft
}

func (l *Ledger) dialPeers() *peerTransport {
	c := &peerTransport{ledger: l, pools: make([]peerPools, l.cfg.replicas())}
	for i := range c.pools {
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			return rpc.Dial(ctx, l.cfg.Node, l.cfg.id(i), address)
		}
		c.pools[i] = peerPools{
			raft:  &http.Transport{DialContext: dial, IdleConnTimeout: time.Minute, DisableCompression: true, MaxIdleConnsPerHost: 16},
			polls: &http.Transport{DialContext: dial, IdleConnTimeout: time.Minute, DisableCompression: true, MaxConnsPerHost: 1, ResponseHeaderTimeout: streamTimeout},
		}
	}
	return c
}

func (c *peerTransport) CloseIdleConnections() {
	for _, p := range c.pools {
		p.raft.CloseIdleConnections()
		p.polls.CloseIdleConnections()
	}
}

func (c *peerTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if r.URL.Path == rafthttp.RaftSnapshotPrefix {
		checked, err := c.ledger.checkCopy(r.Context(), r.Body)
		r.Body.Close()
		if err != nil {
			return nil, err
		}
		r.Body = io.NopCloser(bytes.NewReader(checked))
	}

	cfg := c.ledger.cfg
	for i, address := range cfg.peers() {
		if r.URL.Host != placeholderAddress(i) {
			continue
		}
		r.URL.Host = address
		r.Header.Set(addressHeader, c.ledger.address)
		resp, err := c.pools[i].forPath(r.URL.Path).RoundTrip(r)
		if err == nil {
			c.ledger.answered.Store(i, time.Now())
			resp.Body = responseBody{resp.Body, func() bool { return cfg.peers()[i] == address }}
		}
		return resp, err
	}
	return nil, fmt.Errorf("%s is not a replica", r.URL.Host)
}

// SilentPeers lists the replicas whose peer ports have not responded lately. While etcd is not running here, that is all of them.
func (l *Ledger) SilentPeers() (silent []netconf.ID) {
	for i := range l.cfg.replicas() {
		last, ever := l.answered.Load(i)
		if i != l.cfg.Self && (!ever || time.Since(last.(time.Time)) > silentAfter) {
			silent = append(silent, l.cfg.id(i))
		}
	}
	return silent
}

// A responseBody, which may be a stream, ends when its sender stops sending or is replaced.
type responseBody struct {
	io.ReadCloser
	listed func() bool
}

func (a responseBody) Read(b []byte) (int, error) {
	defer time.AfterFunc(streamTimeout, func() { a.Close() }).Stop()
	n, err := a.ReadCloser.Read(b)
	if !a.listed() {
		return 0, io.ErrUnexpectedEOF
	}
	return n, err
}

// listen holds the peer port for all of Run, and passes its traffic to whichever member is running.
func (l *Ledger) listen() (stop func(), err error) {
	tcp, err := dualstack.Listen(context.Background(), l.cfg.Node.LedgerListen, func(address string) (net.Listener, error) {
		return transport.NewTimeoutListener(address, "http", nil, 0, streamTimeout)
	})
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// The status must not be 403, which would tell etcd that it was removed from the cluster.
			m := l.runningMember()
			caller := rpc.Peer(r.TLS).Index
			if m == nil || r.Header.Get(addressHeader) != l.cfg.peers()[caller] {
				http.Error(w, "etcd is not running, or the caller's address is not listed", http.StatusServiceUnavailable)
				return
			}
			m.handlers[caller].ServeHTTP(w, r)
		}),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       5 * time.Minute, // a snapshot is one request
		ErrorLog:          slog.NewLogLogger(l.cfg.Log.Handler(), slog.LevelDebug),
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = rpc.ServeTLS(server, tcp, l.cfg.Node, &rpc.Group{Position: l.cfg.Node.ID.Position, Role: netconf.Replica})
	})
	return func() {
		server.Close()
		serving.Wait()
	}, nil
}

package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"

	folder "github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// etcd's own traffic goes over link's connections, so renewal and revocation hold for it too. etcd
// knows its members only by stand-in addresses, so a machine can be replaced with no change to them.
//
// Two machines that were both heard as one member could make two majorities. So a replica says in
// every request at which address it started, and is heard only while the description agrees; a
// newcomer is admitted only once both others agree; and a folder stays with its first address.

const (
	addressHeader = "Deaddrop-Address"
	addressFile   = "address"
	// A stream carries a heartbeat every 1.7 s. Without these limits, one to a machine that was cut
	// off would block its replacement.
	streamTimeout = 5 * time.Second
)

var errReplaced = errors.New("the network description has this replica at another address now; " +
	"retire this machine, or if it is the new one, empty its data folder")

// standIn is an address at which nothing can listen, so what is not rerouted goes nowhere.
func standIn(replica int) string { return fmt.Sprintf("127.0.0.%d:0", replica+1) }

func (c Config) id(replica int) netconf.ID {
	return netconf.ID{Position: c.Node.ID.Position, Role: netconf.Replica, Index: replica}
}

// peers is the replicas' addresses in the newest description.
func (c Config) peers() (addresses [replicas]string) {
	for i, r := range c.Node.Net.Newest().Nodes(c.Node.ID.Position, netconf.Replica) {
		addresses[i] = r.Ledger
	}
	return addresses
}

// claim ties a folder to an address. A replaced machine that restarts would otherwise
// take the new address for its own.
func claim(dir, address string) error {
	first, err := folder.Read(folder.Dir(dir), addressFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return folder.Dir(dir).Write(addressFile, []byte(address))
	case err == nil && string(first) != address:
		return errReplaced
	}
	return err
}

// reroute makes etcd send all its requests through peers. etcd has no setting for how it dials, so
// this finds its three transports by name; if a new version moves them, no test here can pass.
func reroute(server *etcdserver.EtcdServer, peers http.RoundTripper) error {
	for _, path := range [][]string{{"peerRt"}, {"r", "transport", "streamRt"}, {"r", "transport", "pipelineRt"}} {
		v := reflect.ValueOf(server)
		for _, name := range path {
			for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
				v = v.Elem()
			}
			if v.Kind() == reflect.Struct {
				v = v.FieldByName(name)
			}
		}
		if v.Kind() != reflect.Interface || v.IsNil() || v.Elem().Type() != reflect.TypeFor[*http.Transport]() {
			return fmt.Errorf("this version of etcd has no transport at %v", path)
		}
		(*http.Transport)(v.Elem().UnsafePointer()).RegisterProtocol("http", peers)
	}
	return nil
}

// A caller carries etcd's requests to the replicas that its stand-in addresses mean.
type caller struct {
	ledger *Ledger
	pools  [replicas]*http.Transport
}

func (l *Ledger) dialPeers() *caller {
	c := &caller{ledger: l}
	for i := range c.pools {
		c.pools[i] = &http.Transport{
			MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute, DisableCompression: true,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return rpc.Dial(ctx, l.cfg.Node, l.cfg.id(i), address)
			},
		}
	}
	return c
}

func (c *caller) CloseIdleConnections() {
	for _, pool := range c.pools {
		pool.CloseIdleConnections()
	}
}

func (c *caller) RoundTrip(r *http.Request) (*http.Response, error) {
	cfg := c.ledger.cfg
	for i, address := range cfg.peers() {
		if r.URL.Host != standIn(i) {
			continue
		}
		r = r.Clone(r.Context())
		r.URL.Host = address
		r.Header.Set(addressHeader, c.ledger.address)
		resp, err := c.pools[i].RoundTrip(r)
		if err == nil {
			resp.Body = answer{resp.Body, func() bool { return cfg.peers()[i] == address }}
		}
		return resp, err
	}
	return nil, fmt.Errorf("%s is no replica", r.URL.Host)
}

// An answer, which may be a stream, ends when its sender falls silent or is replaced.
type answer struct {
	io.ReadCloser
	listed func() bool
}

func (a answer) Read(b []byte) (int, error) {
	defer time.AfterFunc(streamTimeout, func() { a.Close() }).Stop()
	n, err := a.ReadCloser.Read(b)
	if !a.listed() {
		return 0, io.ErrUnexpectedEOF
	}
	return n, err
}

// listen holds the peer port for all of Run, and passes its traffic to whichever member is running.
func (l *Ledger) listen() (stop func(), err error) {
	tcp, err := transport.NewTimeoutListener(l.cfg.Node.LedgerListen, "http", nil, 0, streamTimeout)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Never 403, which tells etcd that it was removed.
			if m := l.runningMember(); m == nil || r.Header.Get(addressHeader) != l.cfg.peers()[rpc.Peer(r.TLS).Index] {
				http.Error(w, "etcd is not running, or not with you", http.StatusServiceUnavailable)
			} else {
				m.handler.ServeHTTP(w, r)
			}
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

// Package tap is a TLS-intercepting proxy for the links between servers. It holds both
// ends' keys, so it sees what a corrupt neighbour would see, and can change it. A
// Recorder logs what passes between positions, and Check tests that log against the
// system's promises.
package tap

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// A Tap accepts calls under one server's identity, and forwards each call under its
// caller's.
type Tap struct {
	Net      *netconf.Network
	Server   netconf.ID
	Address  string // where the server really listens
	Identity func(netconf.ID) (tls.Certificate, error)
	// Modify gets each successful response before its body is read, from many
	// goroutines. An error fails the call.
	Modify func(caller, server netconf.ID, resp *http.Response) error

	mu      sync.Mutex
	proxies map[downstream]http.Handler
}

// A downstream is one connection of a caller. Each has its own connection to the server, so that
// the calls which share a connection are the same as without the tap.
type downstream struct {
	caller  netconf.ID
	address string
}

// Serve runs until ctx ends.
func (t *Tap) Serve(ctx context.Context, l net.Listener) error {
	cert, err := t.Identity(t.Server)
	if err != nil {
		return err
	}
	t.proxies = map[downstream]http.Handler{}
	return rpc.Serve(ctx, l, &config.Node{ID: t.Server, Net: t.Net, TLS: cert}, http.HandlerFunc(t.pass), slog.New(slog.DiscardHandler))
}

func (t *Tap) pass(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, rpc.StripePath) {
		w.WriteHeader(int(rpc.ErrMissing)) // the caller then asks for the whole piece, which is what hooks and checks need
		return
	}

	from := downstream{rpc.Caller(r), r.RemoteAddr}
	t.mu.Lock()
	if t.proxies[from] == nil {
		t.proxies[from] = t.proxy(from.caller)
	}
	proxy := t.proxies[from]
	t.mu.Unlock()
	proxy.ServeHTTP(w, r)
}

func (t *Tap) proxy(caller netconf.ID) http.Handler {
	cfg := t.Net.DialTLS(t.Server)
	cfg.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		cert, err := t.Identity(caller)
		return &cert, err
	}
	dialer := tls.Dialer{Config: cfg, NetDialer: &net.Dialer{Timeout: 10 * time.Second}}
	transport := multiplex.NewTransport(func(ctx context.Context) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", t.Address)
	})

	return &httputil.ReverseProxy{
		Transport: transport,
		ErrorLog:  log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme = "http"
			r.Out.URL.Host = t.Address
		},
		ModifyResponse: func(resp *http.Response) error {
			if resp.StatusCode != http.StatusOK {
				return nil
			}
			return t.Modify(caller, t.Server, resp)
		},
	}
}

// Rewrite reads a response's whole body, and replaces it with the result of change.
func Rewrite(resp *http.Response, change func([]byte) ([]byte, error)) error {
	body, err := io.ReadAll(resp.Body)
	resp.Body.Close()
	if err == nil {
		body, err = change(body)
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	resp.ContentLength = int64(len(body))
	resp.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return err
}

// An Answer is a successful response on its way to the node that asked.
type Answer struct {
	Caller, Server netconf.ID
	Path           string
	Body           []byte
}

// A Hook returns the body to pass on, or an error to fail the call. It is
// called from many goroutines.
type Hook func(Answer) ([]byte, error)

// Between routes the callers' calls to the servers through hook, from each
// caller's next Start until ctx ends.
func Between(ctx context.Context, c *cluster.Cluster, callers, servers []netconf.ID, hook Hook) error {
	modify := func(caller, server netconf.ID, resp *http.Response) error {
		return Rewrite(resp, func(body []byte) ([]byte, error) {
			return hook(Answer{caller, server, resp.Request.URL.Path, body})
		})
	}
	for _, server := range servers {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		for _, caller := range callers {
			c.Node(caller).Route(server, l.Addr().String())
		}
		t := &Tap{Net: c.Net, Server: server, Address: c.Node(server).Address, Identity: c.Identity, Modify: modify}
		go t.Serve(ctx, l)
	}
	return nil
}

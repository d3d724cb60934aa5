// Package tap stands in the middle of a local cluster's links, with both ends'
// keys. It sees what a corrupt neighbour would see, and can change it.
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
	"sync"

	"github.com/harborline/deaddrop/internal/config"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/network"
)

// An Answer is a successful response on its way to the node that asked.
type Answer struct {
	Caller, Server network.ID
	Path           string
	Body           []byte
}

// A Hook returns the body to pass on, or an error to fail the call. It is
// called from many goroutines.
type Hook func(Answer) ([]byte, error)

// Between routes the callers' calls to the servers through hook, from each
// caller's next Start until ctx ends.
func Between(ctx context.Context, c *cluster.Cluster, callers, servers []network.ID, hook Hook) error {
	for _, server := range servers {
		cert, err := c.Identity(server)
		if err != nil {
			return err
		}
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		for _, caller := range callers {
			c.Node(caller).Route(server, l.Addr().String())
		}
		t := &tap{cluster: c, server: server, hook: hook, proxies: map[network.ID]http.Handler{}}
		go link.Serve(ctx, l, &config.Node{Net: c.Net, TLS: cert}, t, slog.New(slog.DiscardHandler))
	}
	return nil
}

type tap struct {
	cluster *cluster.Cluster
	server  network.ID
	hook    Hook

	mu      sync.Mutex
	proxies map[network.ID]http.Handler // by caller
}

func (t *tap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	caller, _ := network.Named(r.TLS.PeerCertificates[0])
	t.mu.Lock()
	if t.proxies[caller] == nil {
		t.proxies[caller] = t.proxy(caller)
	}
	proxy := t.proxies[caller]
	t.mu.Unlock()
	proxy.ServeHTTP(w, r)
}

func (t *tap) proxy(caller network.ID) http.Handler {
	cfg := t.cluster.Net.DialTLS(t.server)
	cfg.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		cert, err := t.cluster.Identity(caller)
		return &cert, err
	}
	return &httputil.ReverseProxy{
		Transport: &http.Transport{TLSClientConfig: cfg, MaxIdleConnsPerHost: 16},
		ErrorLog:  log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "https", t.cluster.Node(t.server).Address
		},
		ModifyResponse: func(resp *http.Response) error {
			if resp.StatusCode != http.StatusOK {
				return nil
			}
			body, err := io.ReadAll(resp.Body)
			resp.Body.Close()
			if err == nil {
				body, err = t.hook(Answer{caller, t.server, resp.Request.URL.Path, body})
			}
			resp.Body, resp.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			resp.Header.Set("Content-Length", strconv.Itoa(len(body)))
			return err
		},
	}
}

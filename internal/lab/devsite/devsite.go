// Package devsite serves the readers' site of a test network to an ordinary browser.
//
// No browser trusts the web certificates of such a network. So this server relays the site's WebSockets, and adds a few
// lines to the site's Workers that send them here. A real site must never do that, since a relay sees all three positions' links.
package devsite

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/ops/site"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// detour follows Go's script in each Worker.
const detour = `
globalThis.WebSocket = class extends WebSocket {
  constructor(address) { super(origin.replace("http", "ws") + "/relay?to=" + encodeURIComponent(address)); }
};
`

// Handler serves the site and the relay. It calls build for the first visit, because compiling takes a while.
// roots are those of the nodes' web certificates.
func Handler(n *netconf.Network, roots *x509.CertPool, build func() (*site.Site, error)) http.Handler {
	built := sync.OnceValues(func() (http.Handler, error) {
		s, err := build()
		if err != nil {
			return nil, err
		}
		script := path.Join(s.Folder, site.Runtime)
		s.Files[script] = append(s.Files[script], detour...)
		// In the frame that opens the WebSockets, Firefox does not take the relay for 'self'.
		s.Files[site.Index] = bytes.Replace(s.Files[site.Index], []byte(" wss:;"), []byte(" wss: ws:;"), 1)
		return Files(s), nil
	})

	mux := http.NewServeMux()
	mux.Handle("GET /relay", relay(n, roots))
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		files, err := built()
		if err != nil {
			http.Error(w, "The readers' site cannot be built: "+err.Error(), http.StatusInternalServerError)
			return
		}
		files.ServeHTTP(w, r)
	})
	return mux
}

// Files serves a site as the manual advises, but without compression.
func Files(s *site.Site) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := strings.TrimPrefix(r.URL.Path, "/")
		if name == "" {
			name = site.Index
		}
		data, found := s.Files[name]
		if !found {
			http.NotFound(w, r)
			return
		}

		w.Header().Set("Cache-Control", "no-cache")
		if path.Dir(name) == s.Folder {
			w.Header().Set("Cache-Control", "max-age=31536000, immutable")
		}
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(data))
	})
}

// relay reaches only the WebSockets that the network lists.
func relay(n *netconf.Network, roots *x509.CertPool) http.Handler {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		to := r.FormValue("to")
		target, err := url.Parse(to)
		if err != nil || !lists(n, to) {
			http.NotFound(w, r)
			return
		}

		target.Scheme = "https"
		proxy := httputil.ReverseProxy{
			Transport: transport,
			Rewrite: func(p *httputil.ProxyRequest) {
				p.Out.URL = target
				p.Out.Host = ""
			},
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
		}
		proxy.ServeHTTP(w, r)
	})
}

func lists(n *netconf.Network, address string) bool {
	return address != "" && slices.ContainsFunc(n.Newest().Positions, func(p netconf.Position) bool {
		return slices.ContainsFunc(slices.Concat(p.Gateways, p.Tables), func(node netconf.Node) bool { return node.WebSocket == address })
	})
}

package ledger

import (
	"net/http"

	"github.com/harborline/deaddrop/internal/host/durable"
)

// limitVersionRequests wraps etcd's handler for a peer. The leader asks each member for its version every few seconds,
// and etcd reads that from its database. While the disk hangs, each such request would keep a connection open.
func limitVersionRequests(etcd http.Handler) http.Handler {
	var backlog durable.Backlog
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/version" {
			etcd.ServeHTTP(w, r)
			return
		}

		err := backlog.Do(func() error {
			etcd.ServeHTTP(w, r)
			return nil
		})
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

package ledger

// etcd believes the sender that a Raft message names. A stolen replica could then vote and acknowledge as
// the others, or pass for Raft's own storage thread (see tellRaft). So the messages from each peer's
// connections, which are checked against its certificate, go through a filter for that peer alone.

import (
	"context"
	"errors"
	"net/http"
	"path"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

var errFalseSender = errors.New("the connection is not that member's")

// A senderFilter passes on only the messages that name one sender.
type senderFilter struct {
	rafthttp.Raft
	sender types.ID
}

func (f senderFilter) Process(ctx context.Context, m *raftpb.Message) error {
	if types.ID(m.GetFrom()) != f.sender {
		return errFalseSender
	}
	return f.Raft.Process(ctx, m)
}

// A checkedTransport is etcd's transport with a senderFilter for each peer. The transport reads its field Raft
// only as it makes a peer's streams or a handler, and etcd never does two of those at once.
type checkedTransport struct {
	*rafthttp.Transport
	server *etcdserver.EtcdServer
}

// AddPeer opens the streams on which a peer sends its messages.
func (t checkedTransport) AddPeer(peer types.ID, urls []string) {
	t.Raft = senderFilter{t.server, peer}
	t.Transport.AddPeer(peer, urls)
}

// handlerFor serves one peer's requests. Call it before etcd starts.
func (t checkedTransport) handlerFor(peer types.ID) http.Handler {
	t.Raft = senderFilter{t.server, peer}
	etcd := limitVersionRequests(etcdhttp.NewPeerHandler(t.Logger, t.server))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) && path.Base(r.URL.Path) != peer.String() {
			http.Error(w, errFalseSender.Error(), http.StatusBadRequest)
			return
		}
		r.Header.Del("X-PeerURLs") // etcd would add a peer at any address that this names
		etcd.ServeHTTP(w, r)
	})
}

package ledger

// This file is the only place that reaches into etcd's private fields.
//
// Raft traffic must use our own connections: they check each peer against its position's root and
// the revocations, they close when a certificate is revoked or expires, and they follow address
// changes. etcd's server has no setting for how it dials, and its TLS settings can do none of this.
// The alternatives are to fork etcd or to put a local proxy in front of every member, whose plain
// port any user of the machine could reach.
//
// So reroute finds etcd's HTTP transports by reflection, and calls a public method on each. If an
// upgrade moves one, the ledger refuses to start. If an upgrade adds one, its requests go to
// placeholder addresses and fail. TestRerouteCoversEveryEtcdTransport catches both cases.

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"sync"

	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/raft/v3"
)

// etcdTransports lists the field paths from an EtcdServer to its HTTP transports.
var etcdTransports = []string{"peerRt", "r.transport.pipelineRt", "r.transport.streamRt"}

// raftOf returns etcd's Raft node and its log. etcd has no methods that tell a follower's progress
// or an entry's term.
func raftOf(server *etcdserver.EtcdServer) (raft.Node, *raft.MemoryStorage, error) {
	r := reflect.ValueOf(server).Elem().FieldByName("r")
	if r.Kind() == reflect.Struct {
		node, log := r.FieldByName("Node"), r.FieldByName("raftStorage")
		if node.IsValid() && node.Type() == reflect.TypeFor[raft.Node]() && log.IsValid() && log.Type() == reflect.TypeFor[*raft.MemoryStorage]() {
			return *(*raft.Node)(node.Addr().UnsafePointer()), (*raft.MemoryStorage)(log.UnsafePointer()), nil
		}
	}
	return nil, nil, errors.New("this version of etcd keeps its Raft node elsewhere")
}

// wrapRaft puts a patientNode and a strictVoter in front of etcd's Raft node. Call it before reroute, since no
// message can arrive until then.
func wrapRaft(server *etcdserver.EtcdServer, floor logEnd) error {
	r := reflect.ValueOf(server).Elem().FieldByName("r")
	if r.Kind() == reflect.Struct {
		node, peers := r.FieldByName("Node"), r.FieldByName("transport")
		if node.IsValid() && node.Type() == reflect.TypeFor[raft.Node]() && peers.IsValid() && peers.Type() == reflect.TypeFor[rafthttp.Transporter]() {
			inner := (*raft.Node)(node.Addr().UnsafePointer())
			transport := *(*rafthttp.Transporter)(peers.Addr().UnsafePointer())
			*inner = newPatientNode(strictVoter{*inner, floor}, transport.Send)
			return nil
		}
	}
	return errors.New("this version of etcd keeps its Raft node or its transport elsewhere")
}

// checkSenders replaces etcd's transport with a checkedTransport. Call it before reroute.
func checkSenders(server *etcdserver.EtcdServer) (checkedTransport, error) {
	v := reflect.ValueOf(server).Elem().FieldByName("r")
	if v.Kind() == reflect.Struct {
		v = v.FieldByName("transport")
	}
	if !v.IsValid() || v.Type() != reflect.TypeFor[rafthttp.Transporter]() || v.Elem().Type() != reflect.TypeFor[*rafthttp.Transport]() {
		return checkedTransport{}, errors.New("this version of etcd keeps its transport elsewhere")
	}

	field := (*rafthttp.Transporter)(v.Addr().UnsafePointer())
	checked := checkedTransport{(*field).(*rafthttp.Transport), server}
	*field = checked

	checked.RemoveAllPeers() // they were added without a filter
	for _, peer := range server.Cluster().Members() {
		if peer.ID != server.MemberID() {
			checked.AddPeer(peer.ID, peer.PeerURLs)
		}
	}
	return checked, nil
}

// keepTally makes etcd update the tally in every transaction of its database, and of any copy that
// replaces it. etcd has a hook for that moment, and no setting for it.
func keepTally(server *etcdserver.EtcdServer, fail func(error)) error {
	v := reflect.ValueOf(server).Elem().FieldByName("beHooks")
	if v.IsValid() && v.Type() == reflect.TypeFor[*storage.BackendHooks]() {
		v = v.Elem().FieldByName("indexer")
	}
	if !v.IsValid() || v.Type() != reflect.TypeFor[cindex.ConsistentIndexer]() {
		return errors.New("this version of etcd keeps its database's hooks elsewhere")
	}

	tx := server.Backend().BatchTx()
	tx.LockOutsideApply() // the hook runs under this lock
	defer tx.Unlock()
	indexer := (*cindex.ConsistentIndexer)(v.Addr().UnsafePointer())
	*indexer = tallyKeeper{*indexer, fail}
	return nil
}

// guardReads makes etcd's database a guardedBackend, and so any copy that replaces it. Call it before
// etcd starts. Only the goroutine that applies writes reads that field without its lock while etcd runs.
func guardReads(server *etcdserver.EtcdServer, fail func(error)) error {
	database := fieldOf[backend.Backend](server, "be")
	lock := fieldOf[sync.RWMutex](server, "bemu")
	users := fieldOf[auth.AuthStore](server, "authStore")
	if database == nil || lock == nil || users == nil {
		return errors.New("this version of etcd keeps its database or its users elsewhere")
	}

	guard := func() {
		lock.Lock()
		defer lock.Unlock()
		*database = guardedBackend{*database, fail}
	}
	guard()
	*users = snapshotWatcher{*users, guard}
	return nil
}

// fieldOf returns nil unless etcd has a field of that name and type.
func fieldOf[T any](server *etcdserver.EtcdServer, name string) *T {
	v := reflect.ValueOf(server).Elem().FieldByName(name)
	if !v.IsValid() || v.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(v.Addr().UnsafePointer())
}

// reroute makes etcd send all its requests through peers.
func reroute(server *etcdserver.EtcdServer, peers http.RoundTripper) error {
	for _, path := range etcdTransports {
		v := reflect.ValueOf(server)
		for name := range strings.SplitSeq(path, ".") {
			for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
				v = v.Elem()
			}
			if v.Kind() == reflect.Struct {
				v = v.FieldByName(name)
			}
		}
		if v.Kind() != reflect.Interface || v.IsNil() || v.Elem().Type() != reflect.TypeFor[*http.Transport]() {
			return fmt.Errorf("this version of etcd has no transport at %s", path)
		}

		// Interface panics on a private field. The type was checked above.
		transport := (*http.Transport)(v.Elem().UnsafePointer())
		transport.RegisterProtocol("http", peers)
	}
	return nil
}

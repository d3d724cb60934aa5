package ledger

import (
	"bytes"
	"fmt"
	"net/http"
	"reflect"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Replica 0 has a valid certificate, and names others as the senders of its messages to replica 1.
// Raft enters the term of any heartbeat that it gets, which shows whether one arrived.
func TestAReplicaSpeaksOnlyForItself(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	sender, receiver := c.node(0).runningMember(), c.node(1).runningMember()
	id := func(replica int) uint64 { return memberID(sender.cluster, replica) }

	peers := c.node(0).dialPeers()
	defer peers.CloseIdleConnections()
	request := func(method, path string, body []byte) int {
		r := nt.Must(http.NewRequest(method, "http://"+placeholderAddress(1)+path, bytes.NewReader(body)))
		r.Header.Set("X-Server-Version", version.Version)
		r.Header.Set("X-Etcd-Cluster-ID", sender.cluster.ID().String())
		r.Header.Set("X-Raft-To", types.ID(id(1)).String())
		resp := nt.Must(peers.RoundTrip(r))
		resp.Body.Close()
		return resp.StatusCode
	}

	const forged = 1 << 30
	var term uint64
	for name, send := range map[string]func(*raftpb.Message){
		"a request": func(m *raftpb.Message) { request(http.MethodPost, rafthttp.RaftPrefix, nt.Must(proto.Marshal(m))) },
		"a stream":  func(m *raftpb.Message) { sender.raft.(*patientNode).send([]*raftpb.Message{m}) },
	} {
		heartbeat := func(from, term uint64) {
			send(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &from, To: new(id(1)), Term: &term})
		}
		term += 1000
		c.eventually("the honest message arrives", func() bool {
			heartbeat(id(2), forged)
			heartbeat(raft.LocalApplyThread, forged)
			heartbeat(id(0), term)
			time.Sleep(pollEvery)
			return receiver.raft.Status().GetTerm() >= term
		})
		if receiver.raft.Status().GetTerm() >= forged {
			t.Fatalf("a message with a false sender arrived in %s", name)
		}
	}

	if request(http.MethodGet, fmt.Sprint(rafthttp.RaftStreamPrefix, "/message/", types.ID(id(2))), nil) == http.StatusOK {
		t.Error("a replica took over another's stream")
	}
}

// cutPeer drops the messages to and from a peer. etcd's own method does nothing on a checkedTransport.
func (m *member) cutPeer(peer types.ID) {
	field := reflect.ValueOf(m.server).Elem().FieldByName("r").FieldByName("transport")
	(*(*rafthttp.Transporter)(field.Addr().UnsafePointer())).(checkedTransport).CutPeer(peer)
}

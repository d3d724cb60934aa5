//go:build cluster

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// Promises P17 and P18. Replica 2 is down while a knock's round commits. Machine 0 is then lost, and replica 1 gets an
// old disk, so no replica has the commit. The new ledger must have it, and must know that the last rounds never committed.
func TestANewLedgerLearnsFromTheWorkersWhatNoReplicaKnows(t *testing.T) {
	effort.SkipUnlessFull(t)
	b := &fixture{Cluster: testnet.New(t, cluster.Config{Period: 2 * time.Second, Noise: 100, Clients: 10}), t: t}
	b.must(b.EnableMetrics())
	b.must(b.Start(t.Context()))
	nodeOf := func(role netconf.Role, index int) *cluster.Node {
		return b.Node(netconf.ID{Position: 1, Role: role, Index: index})
	}
	replicas := []*cluster.Node{nodeOf(netconf.Replica, 0), nodeOf(netconf.Replica, 1), nodeOf(netconf.Replica, 2)}
	connect := func() *session.Session {
		s := session.New(session.Config{Net: b.Net, Dial: session.TLS(b.Net, new(net.Dialer).DialContext), Gateway: -1})
		go s.Run(t.Context())
		return s
	}

	old := t.TempDir()
	b.must(replicas[1].Stop())
	b.must(os.CopyFS(old, os.DirFS(replicas[1].Data())))
	b.restart(replicas[1:2])
	b.must(replicas[1].AwaitCaughtUp(t.Context()))
	b.must(replicas[2].Stop())

	desk, note := &onion.PrivateKey{1: 1}, onion.Note{1}
	var knock *wrapped
	var posted wire.Outcome
	b.within(time.Minute, "a knock commits", func() bool {
		b.round = b.Net.RoundAt(time.Now()) + 2
		ctx, cancel := context.WithDeadline(t.Context(), b.Net.Deadline(b.round+2))
		defer cancel()
		time.Sleep(time.Until(b.Net.Opens(b.round)))
		source := connect()
		if route, err := source.Route(ctx, b.round); err == nil {
			knock = wrapKnock(source, route, desk.Public(), note)
			posted, _ = knock.deliver(ctx, source)
		}
		return posted.Status == wire.Replied
	})
	b.await("a worker that stays has the commit", func() bool {
		return len(nt.Must(filepath.Glob(filepath.Join(nodeOf(netconf.Worker, 2).Data(), fmt.Sprintf("commit1-%d-0", b.round))))) > 0
	})

	lost := []*cluster.Node{replicas[0], nodeOf(netconf.Worker, 0)}
	cluster.Kill(append(lost, replicas[1])...)
	unfinished := b.Net.RoundAt(time.Now()) + 1
	for _, n := range append(lost, replicas[1]) {
		b.must(os.RemoveAll(n.Data()))
		b.must(os.Mkdir(n.Data(), 0o700))
	}
	b.must(os.CopyFS(replicas[1].Data(), os.DirFS(old)))

	// A commit that the clock puts in the future is dropped only on the operator's word.
	first := b.Net.RoundAt(time.Now()) + 10
	replace := fmt.Sprint("ledger replace node.toml --stolen none --from ", first)
	ahead := nt.Must(json.Marshal(map[uint64][]byte{first + 1000: record.Outcome.Encode(record.Ended{Committed: true})}))
	b.must(durable.WriteChecked(durable.Dir(filepath.Join(replicas[2].Data(), "ledger")), "commits1", ahead))
	if out, err := server(t, replicas[2].Dir, replace); err == nil || !strings.Contains(out, "set the clock") {
		t.Errorf("with a commit in the future, the command ended with %v", err)
	}
	nt.Must(server(t, replicas[2].Dir, replace+" --clock-is-right"))
	for _, n := range replicas[:2] {
		nt.Must(server(t, n.Dir, replace))
	}
	b.restart(append(replicas, lost[1]))
	time.Sleep(time.Until(b.Net.Opens(first)))

	b.wipeGateways()
	b.checkNotes(b.read(), desk, []onion.Note{note})
	if again := nt.Must(knock.claim(t.Context(), connect())); again != posted {
		t.Errorf("a second claim ended %v, or has another reply", again.Status)
	}
	ledger := replicaclient.New(b.Net, 1, nt.Must(b.Connect(netconf.ID{Position: 1, Role: netconf.Operator})))
	for round := unfinished; round < first; round++ {
		if ended, err := replicaclient.Get(t.Context(), ledger, record.Outcome, round); err != nil || ended.Committed {
			t.Errorf("round %d is not called aborted: %+v, %v", round, ended, err)
		}
	}
}

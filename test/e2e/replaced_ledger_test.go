//go:build cluster

package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Promise: a knock that was confirmed stays on its board for a day, and its reply can be claimed until 24
// later rounds have committed. The operator replaces the ledger as docs/operating.md says, right after a
// commit. No gateway has a copy of the board, and the workers restart too, as in an upgrade.
func TestReplacingTheLedgerKeepsBoardsAndReplies(t *testing.T) {
	effort.SkipUnlessFull(t)
	b := &fixture{Cluster: testnet.Start(t, cluster.Config{Period: 2 * time.Second, Noise: 100, Clients: 10}), t: t}

	desk, note := &onion.PrivateKey{1: 1}, onion.Note{1}
	connect := func() *session.Session {
		s := session.New(session.Config{Net: b.Net, Dial: session.TLS(b.Net, new(net.Dialer).DialContext), Gateway: -1})
		go s.Run(t.Context())
		return s
	}

	b.round = b.Net.RoundAt(time.Now()) + 3
	time.Sleep(time.Until(b.Net.Opens(b.round).Add(100 * time.Millisecond)))
	source := connect()
	knock := wrapKnock(source, nt.Must(source.Route(t.Context(), b.round)), desk.Public(), note)
	posted := nt.Must(knock.deliver(t.Context(), source))
	if posted.Status != wire.Replied {
		t.Fatalf("the knock ended %v", posted.Status)
	}

	g := readGuide(t, "### When most replicas have lost their disks")
	g.says("Stop all the replicas")
	for _, id := range b.Net.All(1, netconf.Replica) {
		b.must(b.Node(id).Stop())
	}
	cluster.Kill(b.Position(1)...)
	for _, id := range b.Net.All(1, netconf.Gateway) {
		b.must(os.RemoveAll(b.Node(id).Data()))
		b.must(os.Mkdir(b.Node(id).Data(), 0o700))
	}

	// By then the round is too old for its replies to be kept for their age alone.
	time.Sleep(time.Until(b.Net.Expiry(b.round + 2)))
	g.says("deaddrop-server ledger replace")
	first := b.Net.RoundAt(time.Now()) + 7
	for _, id := range b.Net.All(1, netconf.Replica) {
		nt.Must(server(t, b.Node(id).Dir, fmt.Sprint("ledger replace node.toml --stolen none --from ", first)))
	}
	b.restart(b.Position(1))
	time.Sleep(time.Until(b.Net.Opens(first)))

	b.checkNotes(b.read(), desk, []onion.Note{note})
	if again := nt.Must(knock.claim(t.Context(), connect())); again != posted {
		t.Errorf("a second claim ended %v, or has another reply", again.Status)
	}
}

// Promise: commits do not count while both workers that store a reply are down, even if they are a new
// ledger's. A replica is down too, so the others lack its list of the earlier ledger's commits.
func TestANewLedgerKeepsRepliesWhoseWorkersAreDown(t *testing.T) {
	effort.SkipUnlessFull(t)
	b := &fixture{Cluster: testnet.Start(t, cluster.Config{Period: 2 * time.Second, Noise: 100, Clients: 10, Machines: 4}), t: t}
	source := session.New(session.Config{Net: b.Net, Dial: session.TLS(b.Net, new(net.Dialer).DialContext), Gateway: -1})
	go source.Run(t.Context())
	send := func(round uint64) (*wrapped, wire.Outcome) {
		ctx, cancel := context.WithDeadline(t.Context(), b.Net.Deadline(round+2))
		defer cancel()
		time.Sleep(time.Until(b.Net.Opens(round).Add(100 * time.Millisecond)))
		route, err := source.Route(ctx, round)
		if err != nil {
			return nil, wire.Outcome{}
		}
		knock := wrapKnock(source, route, (&onion.PrivateKey{1: 1}).Public(), onion.Note{1})
		outcome, _ := knock.deliver(ctx, source)
		return knock, outcome
	}

	b.round = b.Net.RoundAt(time.Now()) + 3
	knock, posted := send(b.round)
	if posted.Status != wire.Replied {
		t.Fatalf("the knock ended %v", posted.Status)
	}
	operator := nt.Must(config.Load(filepath.Join(b.Operators[0].Dir, "node.toml")))
	ended := nt.Must(replicaclient.Get(t.Context(), replicaclient.New(b.Net, 1, rpc.Connect(operator)), record.Outcome, b.round))
	var keepers, replicas []*cluster.Node
	for _, id := range record.Workers(ended.ReplyReplicas[knock.shard][:]...) {
		keepers = append(keepers, b.Node(id))
	}
	for _, id := range b.Net.All(1, netconf.Replica) {
		replicas = append(replicas, b.Node(id))
	}
	cluster.Kill(slices.Concat(keepers, replicas)...)

	first := b.Net.RoundAt(time.Now()) + 7
	for _, n := range replicas {
		nt.Must(server(t, n.Dir, fmt.Sprint("ledger replace node.toml --stolen none --from ", first)))
	}
	b.restart(replicas)
	send(first)
	replicas[0].Kill()

	for commits := 0; commits < netconf.RecentRounds+3; {
		round := b.Net.RoundAt(time.Now())
		if round > first+100 {
			t.Fatalf("only %d rounds have committed with an onion", commits)
		}
		if _, outcome := send(round); outcome.Status == wire.Replied {
			commits++
		} else {
			time.Sleep(time.Until(b.Net.Deadline(round)))
		}
	}

	b.restart(keepers)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if again, err := knock.claim(ctx, source); again != posted {
		t.Errorf("a second claim ended %v, %v, or has another reply", again.Status, err)
	}
}

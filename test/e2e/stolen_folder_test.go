//go:build cluster

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A guide is the part of one section of docs/operating.md that a test has yet to follow.
type guide struct {
	t    *testing.T
	rest string
}

func readGuide(t *testing.T, from string) *guide {
	g := &guide{t, string(nt.Must(os.ReadFile("../../docs/operating.md")))}
	g.says(from)
	g.rest, _, _ = strings.Cut(g.rest, "\n#")
	return g
}

// says fails the test unless the guide goes on to say these words.
func (g *guide) says(words string) {
	g.t.Helper()
	var found bool
	if _, g.rest, found = strings.Cut(g.rest, words); !found {
		g.t.Fatalf("docs/operating.md does not say %q at this point", words)
	}
}

// server runs deaddrop-server in a folder, and returns all that it prints.
func server(t *testing.T, dir, args string) (string, error) {
	cmd := exec.CommandContext(t.Context(), testnet.Path(t, testnet.Server), strings.Fields(args)...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	t.Logf("deaddrop-server %s\n%s", args, out)
	return string(out), err
}

func (b *fixture) copyFolder(dir string) string {
	copied := filepath.Join(b.t.TempDir(), "office")
	b.must(os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func (b *fixture) within(limit time.Duration, what string, ok func() bool) {
	b.t.Helper()
	for began := time.Now(); !ok(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > limit {
			b.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// forge makes a node with a new key, which knows of no revocation.
func (b *fixture) forge(issuer *netconf.Issuer, id netconf.ID) *config.Node {
	return &config.Node{ID: id, Net: nt.Must(netconf.Parse(b.Net.Text())), TLS: nt.Must(issuer.Issue(id, time.Now(), time.Hour))}
}

// admits reports whether a server answers a caller that knows of no revocation.
func (b *fixture) admits(server *cluster.Node, caller *config.Node) bool {
	ctx, cancel := context.WithTimeout(b.t.Context(), 5*time.Second)
	defer cancel()
	fresh := &config.Node{ID: caller.ID, Net: nt.Must(netconf.Parse(b.Net.Text())), TLS: caller.TLS}
	_, err := rpc.Connect(fresh).Do(ctx, rpc.Call{To: server.ID, Path: rpc.PingPath})
	_, answered := errors.AsType[rpc.Status](err)
	return err == nil || answered
}

// surround restarts a gateway so that it reaches no worker, and only the thief's replicas.
func (b *fixture) surround(gateway *cluster.Node, stolen *netconf.Issuer) {
	var impostors sync.WaitGroup
	b.t.Cleanup(impostors.Wait)
	discard := slog.New(slog.DiscardHandler)
	for _, id := range b.Net.All(1, netconf.Replica) {
		impostor := b.forge(stolen, id)
		follower := configsync.Follow(impostor, discard)
		impostor.IgnoreStaleness()
		mux := api.NewMux(1, rpc.Connect(impostor))
		follower.Serve(mux)
		api.Poll.Serve(mux, func(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
			digest, _ := follower.Describe(req.From)
			return json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano(), Healthy: true, Config: digest})
		})

		l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
		impostors.Go(func() { rpc.Serve(b.t.Context(), l, impostor, mux, discard) })
		gateway.Route(id, l.Addr().String())
	}
	for _, id := range b.Net.All(1, netconf.Worker) {
		gateway.Route(id, nt.Must(b.SpareAddress()))
	}
	gateway.Kill()
	b.must(gateway.Start())
}

// The thief of position 1's folder enrols a worker, surrounds a gateway, revokes all the replicas and
// cuts one of them off. The operator's backup is older than the stolen issuer. The recovery in
// docs/operating.md must not report success too early, and must shut the thief out everywhere.
func TestTheRecoveryFromAStolenOperatorFolder(t *testing.T) {
	recoverFromTheft(t, 0, func(dir string) { nt.Must(server(t, dir, "operator issuer")) })
}

// The same, but the backup also lacks an earlier revocation of old issuers, and the clock was an hour fast
// when each issuer that it lacks was made.
func TestTheRecoveryFromAStolenFolderWhoseClockWasFast(t *testing.T) {
	recoverFromTheft(t, 2, func(dir string) {
		for _, command := range []string{"operator revoke --old-issuers", "operator renew"} {
			if err := nt.Must(operator.Open(dir)).NewIssuer(time.Now().Add(time.Hour)); err != nil {
				t.Fatal(err)
			}
			nt.Must(server(t, dir, command))
		}
	})
}

// recoverFromTheft calls sinceBackup between the backup and the theft. That makes the given number of revocations.
func recoverFromTheft(t *testing.T, revocations int, sinceBackup func(dir string)) {
	effort.SkipUnlessFull(t)
	b := &fixture{Cluster: testnet.Start(t, cluster.Config{Period: 2 * time.Second, Noise: 100, Clients: 10}), t: t}
	node := func(name string) *cluster.Node { return b.Node(nt.Must(netconf.ParseID(name))) }
	replicas := []*cluster.Node{node("replica0.p1"), node("replica1.p1"), node("replica2.p1")}
	gateway := node("gateway1.p1")

	office := b.copyFolder(b.Operators[0].Dir)
	sinceBackup(b.Operators[0].Dir)
	loot := b.copyFolder(b.Operators[0].Dir)
	stolen := nt.Must(nt.Must(operator.Open(loot)).Issuer())

	b.must(os.Remove(filepath.Join(loot, "certs", "worker0.p1.pem")))
	nt.Must(server(t, loot, "operator enrol worker0 --into machines"))
	thief := nt.Must(config.Load(filepath.Join(loot, "machines", "worker0", operator.NodeFile)))
	var servers []*cluster.Node
	for _, n := range b.Nodes() {
		if n.ID.Role == netconf.Gateway {
			continue
		}
		servers = append(servers, n)
		if !b.admits(n, thief) {
			t.Fatalf("%v refuses the thief's worker before the recovery, so this test shows nothing", n.ID)
		}
	}

	b.surround(gateway, stolen)
	var mischief configsync.Update
	for _, r := range replicas {
		mischief.Revocations = append(mischief.Revocations, stolen.Revoke(nt.Must(config.Load(r.Config())).TLS.Leaf, time.Now()))
	}
	publisher := b.forge(stolen, netconf.ID{Position: 1, Role: netconf.Operator})
	b.must(configsync.Publish(t.Context(), rpc.Connect(publisher), publisher.Net, 1, mischief))
	for _, name := range []string{"replica2.p1", "worker0.p1", "gateway0.p1", "replica0.p2", "worker0.p3"} {
		b.within(time.Minute, name+" has stored the thief's revocations", func() bool {
			text, _ := os.ReadFile(filepath.Join(node(name).Data(), "revoked.toml"))
			return strings.Count(string(text), "[[revoked]]") == revocations+len(replicas)
		})
	}
	b.must(replicas[2].Pause())
	time.Sleep(time.Second) // certificates are dated in whole seconds

	g := readGuide(t, "### If your operator folder is stolen")
	g.says("Restore a backup")
	b.Operators[0] = nt.Must(operator.Open(office))

	g.says("`deaddrop-server operator issuer`")
	out, err := server(t, office, "operator issuer")
	readmit := regexp.MustCompile(`--readmit \S+`).FindString(out)
	if err == nil || readmit != "--readmit replica0,replica1,replica2" {
		t.Fatal("the operator is not told of the thief's revocations")
	}

	const revoke = "operator revoke --old-issuers"
	g.says("deaddrop-server " + revoke)
	g.says("name it with `--readmit`")
	out, err = server(t, office, revoke+" "+readmit)
	named := regexp.MustCompile(`(?m)^  (\w+):`).FindAllString(out, -1)
	if err == nil || strings.Join(named, "") != "  replica2:  gateway1:" {
		t.Fatalf("the command must fail, and name the two nodes that the thief still has; it named %q", named)
	}

	// The replica restarts too, with its own revocation on its disk.
	g.says("restore its links")
	gateway.File.Routes = nil
	cluster.Kill(gateway, replicas[2])
	b.restart([]*cluster.Node{gateway, replicas[2]})
	g.says("run the command again")
	nt.Must(server(t, office, revoke))

	// Success means that the thief is out of this position now. The others follow within seconds.
	for _, n := range servers {
		if n.ID.Position == 1 && b.admits(n, thief) {
			t.Errorf("the command succeeded, and %v admits the thief's worker", n.ID)
		}
	}
	for _, n := range servers {
		b.within(10*time.Second, fmt.Sprint(n.ID, " refuses the thief's worker"), func() bool { return !b.admits(n, thief) })
	}

	g.says("`deaddrop-server operator rekey`")
	nt.Must(server(t, office, "operator rekey"))
	g.says("copy `signing.pem` to every replica")
	for _, r := range replicas {
		b.must(r.InstallFile(filepath.Join(office, operator.SigningFile), operator.SigningFile))
	}
	g.says("make an edition")
	b.Operators[0] = nt.Must(operator.Open(office))
	from := nt.Must(b.Publish(t.Context(), operator.Terms{}))
	b.within(time.Minute, "position 1 has the edition", func() bool {
		stored, err := netconf.Load(filepath.Join(replicas[0].Data(), operator.NetworkFile))
		return err == nil && stored.Newest().From == from
	})

	client := nt.Must(netconf.Parse(b.Net.Text()))
	if client.CheckStillValid(gateway.ID, nt.Must(netconf.Chain(b.forge(stolen, gateway.ID).TLS))) == nil {
		t.Error("a client with the new edition accepts the thief's gateway")
	}

	g.says("[Replace the ledger]")
	cluster.Kill(replicas...)
	first := b.Net.RoundAt(time.Now()) + 7
	for _, r := range replicas {
		nt.Must(server(t, r.Dir, fmt.Sprint("ledger replace node.toml --stolen none --from ", first)))
	}
	b.restart(replicas)
	time.Sleep(time.Until(b.Net.Opens(max(first, from))))
	b.talkUntilHeard()

	// A replica that loses its disk and hears from nobody must not trust the thief again.
	b.must(os.Mkdir(filepath.Join(replicas[0].Dir, "empty"), 0o700))
	replicas[0].Kill()
	replicas[0].File.Data = "empty"
	b.must(replicas[0].Save())
	emptied := nt.Must(config.Load(replicas[0].Config()))
	if _, err := emptied.Net.Identify(nt.Must(netconf.Chain(thief.TLS))...); !errors.Is(err, netconf.ErrRevoked) {
		t.Errorf("a replica with an empty disk has the new signing key, and says of the thief's worker: %v", err)
	}
}

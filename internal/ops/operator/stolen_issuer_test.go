package operator_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A securityPosition is position 1, enrolled. Its nodes follow their replicas as real ones do.
type securityPosition struct {
	*position
	ports map[string]net.Listener // the replicas' listed addresses
	dirs  map[string]string
	wg    sync.WaitGroup
}

func securityEnrol(t *testing.T) *securityPosition {
	p := &securityPosition{
		position: &position{trio: meet(t), nodes: map[string]*config.Node{}},
		ports:    map[string]net.Listener{}, dirs: map[string]string{},
	}
	for i := range 3 {
		l := p.listen()
		p.ports[fmt.Sprint("replica", i)] = l
		p.first.Positions[0] = nt.Must(p.edit(fmt.Sprint("127.0.0.1:11", i), l.Addr().String())).Position
	}
	p.agree(p.first)
	for _, id := range nt.Must(p.ops[0].Unenrolled()) {
		name, dir := operator.ShortName(id), filepath.Join(t.TempDir(), "node")
		nt.Must(p.ops[0].Enrol(id, dir, config.File{}, p.now, day))
		p.dirs[name], p.nodes[name] = dir, nt.Must(config.Load(filepath.Join(dir, operator.NodeFile)))
	}
	t.Cleanup(p.wg.Wait)
	return p
}

func (p *securityPosition) listen() net.Listener {
	l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	p.Cleanup(func() { l.Close() })
	return l
}

// follow runs a node's configuration sync. With a listener it also serves as a replica.
func (p *securityPosition) follow(node *config.Node, l net.Listener) {
	log := slog.New(slog.DiscardHandler)
	f := configsync.Follow(node, log)
	p.wg.Go(func() { f.Run(p.Context()) })
	p.wg.Go(func() {
		replicaclient.New(node.Net, 1, rpc.Connect(node)).Poll(p.Context(), replicaclient.PollInterval, f.Sync)
	})
	if l == nil {
		return
	}

	mux := api.NewMux(1, rpc.Connect(node))
	f.Serve(mux)
	api.Poll.Serve(mux, func(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
		digest, stale := f.Describe(req.From)
		return json.Marshal(api.PollAnswer{Config: digest, Stale: stale})
	})
	api.Secret.Serve(mux, func(context.Context, rpc.Request, uint64) ([]byte, error) {
		if !node.Fresh() { // a real replica then takes no part in a round
			return nil, rpc.ErrUnavailable
		}
		return []byte("secret"), nil
	})
	p.wg.Go(func() { rpc.Serve(p.Context(), l, node, mux, log) })
}

func (p *securityPosition) start(names ...string) {
	for _, name := range names {
		p.follow(p.nodes[name], p.ports[name])
	}
}

func (p *securityPosition) awaitFresh(names ...string) {
	for _, name := range names {
		if !securityWithin(10*time.Second, p.nodes[name].Fresh) {
			p.Fatal(name, " did not catch up")
		}
	}
}

// forge makes a node with a new key, as the thief of an issuer can.
func (p *securityPosition) forge(issuer *netconf.Issuer, name string) *config.Node {
	id := nt.Must(p.ops[0].Name(name))
	return &config.Node{ID: id, Net: nt.Must(p.ops[0].Network()), TLS: nt.Must(issuer.Issue(id, time.Now(), day))}
}

func securityWithin(limit time.Duration, ok func() bool) bool {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(20 * time.Millisecond) {
		if ok() {
			return true
		}
	}
	return false
}

func securityGetsSecret(ctx context.Context, thief *config.Node, replica netconf.ID) bool {
	_, err := rpc.Connect(thief).Do(ctx, api.Secret.Call(1, nil).At(replica))
	return err == nil
}

// The thief of an operator's folder can certify any node, and so can pose as all the other replicas
// to one replica whose links it controls. The operator then does all that docs/operating.md asks.
// That replica must not serve the thief once it has the new signing key.
func TestAStolenIssuerCannotKeepAReplicaAfterItsRevocation(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := securityEnrol(t)
	o, ctx := p.ops[0], t.Context()
	stolen := nt.Must(o.Issuer())
	p.start("replica0", "replica1")

	// Only the thief reaches replica2, and replica2 reaches only the thief.
	p.ports["replica2"].Close()
	victim, hidden := p.nodes["replica2"], p.listen()
	victim.Routes = map[string]string{}
	for _, name := range []string{"replica0", "replica1"} {
		impostor, l := p.forge(stolen, name), p.listen()
		victim.Routes[impostor.ID.String()] = l.Addr().String()
		f := configsync.Follow(impostor, slog.New(slog.DiscardHandler))
		impostor.IgnoreStaleness()
		mux := api.NewMux(1, rpc.Connect(impostor))
		f.Serve(mux)
		p.wg.Go(func() { rpc.Serve(ctx, l, impostor, mux, slog.New(slog.DiscardHandler)) })
	}
	p.nodes["replica0"].IgnoreStaleness() // both caught up before replica2 was cut off
	p.nodes["replica1"].IgnoreStaleness()
	p.follow(victim, hidden)
	p.awaitFresh("replica0", "replica1", "replica2")

	time.Sleep(time.Second) // certificates are dated in whole seconds
	p.check(p.replaceIssuer(ctx, o))
	if err := o.RevokeIssuers(ctx, nil, time.Now()); err != nil {
		t.Fatal(err)
	}
	p.check(o.NewSigningKey())
	keys := nt.Must(os.ReadFile(filepath.Join(o.Dir, operator.SigningFile)))
	p.check(os.WriteFile(filepath.Join(p.dirs["replica2"], operator.SigningFile), keys, 0o600))
	p.agree(p.draft(operator.Terms{From: 1000}))
	nt.Must(victim.Net.Adopt(nt.Must(o.Network()).Text())) // the thief passes the edition on

	time.Sleep(11 * time.Second)
	thief := p.forge(stolen, "worker0")
	thief.Routes = map[string]string{victim.ID.String(): hidden.Addr().String()}
	if securityGetsSecret(ctx, thief, victim.ID) {
		t.Errorf("11 s after revoke --old-issuers succeeded, replica2 counts itself up to date and serves the thief's worker; it holds the new signing key: %v",
			victim.SigningKeyFor(o.SigningKey) != nil)
	}
}

// The backup is from before the yearly change of issuer, and the folder is stolen after it.
// The revocation must cover the stolen issuer all the same.
func TestRevokingOldIssuersCoversOneThatTheBackupLacks(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := securityEnrol(t)
	ctx := t.Context()
	p.start("replica0", "replica1", "replica2")
	p.awaitFresh("replica0", "replica1", "replica2")

	backup := p.copyFolder()
	time.Sleep(time.Second) // certificates are dated in whole seconds
	p.check(p.replaceIssuer(ctx, p.ops[0]))
	stolen := nt.Must(p.ops[0].Issuer())

	time.Sleep(time.Second)
	err := p.replaceIssuer(ctx, backup)
	if err == nil {
		err = backup.RevokeIssuers(ctx, nil, time.Now())
	}
	if err != nil {
		t.Fatal(err)
	}

	time.Sleep(2 * time.Second)
	for _, id := range p.ids("replica0", "replica1", "replica2") {
		if securityGetsSecret(ctx, p.forge(stolen, "worker0"), id) {
			t.Errorf("revoke --old-issuers succeeded, and %v still serves a worker that the stolen issuer certified", id)
		}
	}
}

// The thief of an operator's folder revokes all the replicas. docs/operating.md says to name them with --readmit,
// and the other nodes must then trust them again.
func TestReadmittedReplicasAreTrustedAgainByTheOtherNodes(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := securityEnrol(t)
	o, ctx := p.ops[0], t.Context()
	p.start("replica0", "replica1", "replica2", "worker0")
	p.awaitFresh("replica0", "replica1", "replica2", "worker0")

	stolen := nt.Must(o.Issuer())
	var revocations []netconf.Revocation
	for _, name := range []string{"replica0", "replica1", "replica2"} {
		revocations = append(revocations, stolen.Revoke(p.nodes[name].TLS.Leaf, time.Now()))
	}
	thief, worker := p.forge(stolen, "operator0"), p.nodes["worker0"]
	p.check(configsync.Publish(ctx, rpc.Connect(thief), thief.Net, 1, configsync.Update{Revocations: revocations}))
	if !securityWithin(10*time.Second, func() bool { return len(worker.Net.Revocations()) == 3 }) {
		t.Fatal("the worker did not learn the thief's revocations")
	}

	time.Sleep(time.Second) // certificates are dated in whole seconds
	p.refused(p.replaceIssuer(ctx, o), "--readmit replica0,replica1,replica2")
	if err := o.RevokeIssuers(ctx, p.ids("replica0", "replica1", "replica2"), time.Now()); err != nil {
		t.Fatal(err)
	}

	client := rpc.Connect(worker)
	var last error
	if !securityWithin(15*time.Second, func() bool {
		_, last = client.Do(ctx, api.Poll.Call(api.None{}, nil).At(p.nodes["replica0"].ID))
		return last == nil
	}) {
		t.Errorf("15 s after revoke --old-issuers --readmit succeeded, worker0 still cannot reach its replicas: %v", last)
	}
}

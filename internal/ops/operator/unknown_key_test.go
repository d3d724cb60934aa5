package operator_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Promise: if revoke succeeds, the node is shut out, even if it was enrolled again after the folder's backup.
func TestARestoredFolderRevokesANodesLaterKey(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, how := range []string{"renewed", "running", "running, after a new issuer", "hidden"} {
		t.Run(how, func(t *testing.T) {
			p := startPosition(t, 0)
			o, backup, worker := p.ops[0], p.copyFolder(), p.ids("worker0")
			p.check(o.Revoke(t.Context(), worker, p.now))
			dir := filepath.Join(t.TempDir(), "node")
			nt.Must(o.Enrol(worker[0], dir, config.File{}, p.now, day))
			stolen := nt.Must(config.Load(filepath.Join(dir, operator.NodeFile)))

			l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
			defer l.Close()
			address := "127.0.0.1:1"
			switch how {
			case "renewed":
				p.check(o.PublishRenewals(t.Context(), p.now))
			case "running", "running, after a new issuer":
				address = l.Addr().String()
				var wg sync.WaitGroup
				t.Cleanup(wg.Wait)
				wg.Go(func() {
					rpc.Serve(t.Context(), l, stolen, api.NewMux(1, rpc.Connect(stolen)), slog.New(slog.DiscardHandler))
				})
			}
			route(p, backup, worker[0], address)

			if how == "running, after a new issuer" {
				time.Sleep(time.Second) // certificates are dated in whole seconds
				p.check(backup.NewIssuer(time.Now()))
			}

			later := p.now.Add(time.Second)
			if how == "hidden" {
				for range 2 {
					p.refused(backup.Revoke(t.Context(), worker, later), "revoke --old-issuers")
				}
				return
			}
			p.check(backup.Revoke(t.Context(), worker, later))
			for _, replica := range p.replicas {
				if _, err := replica.Net.Identify(nt.Must(netconf.Chain(stolen.TLS))...); !errors.Is(err, netconf.ErrRevoked) {
					t.Errorf("%v says of the stolen key: %v", replica.ID, err)
				}
			}
		})
	}
}

// The backup was made between a revocation and the next enrolment. The later key was never renewed, and its
// node does not answer, so this looks like a repeated command.
func TestRevokingAKeyThatNothingShowsDoesNotSucceed(t *testing.T) {
	p := startPosition(t, 0)
	worker := p.ids("worker0")
	p.check(p.ops[0].Revoke(t.Context(), worker, p.now))
	backup := p.copyFolder()
	nt.Must(p.ops[0].Enrol(worker[0], filepath.Join(t.TempDir(), "node"), config.File{}, p.now, day))

	route(p, backup, worker[0], "127.0.0.1:1")
	p.refused(backup.Revoke(t.Context(), worker, p.now), "worker0: its last key in this folder was already revoked")
}

// The backup has the earlier key, and gets a new issuer after its restore. That ends no key by itself.
func TestANewIssuerDoesNotHideALaterKey(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, undone := range map[string]bool{"the first revocation stands": false, "it ended with its issuer": true} {
		t.Run(name, func(t *testing.T) {
			p := startPosition(t, 0)
			o, backup, worker := p.ops[0], p.copyFolder(), p.ids("worker0")
			p.check(o.Revoke(t.Context(), worker, p.now))
			if undone {
				p.check(p.replaceIssuer(t.Context(), o))
				p.check(o.RevokeIssuers(t.Context(), nil, p.now))
			}
			nt.Must(o.Enrol(worker[0], filepath.Join(t.TempDir(), "node"), config.File{}, p.now, day))

			p.check(backup.ReplaceIssuer(t.Context(), time.Now()))
			nt.Must(backup.Renew(time.Now(), day))
			route(p, backup, worker[0], "127.0.0.1:1")
			p.refused(backup.Revoke(t.Context(), worker, time.Now()), "no later key:\n  worker0")
		})
	}
}

// The first revocation is on a replica that is down, and was on one that has lost its disk. The two that answer
// are a majority, but both are stale, and neither has heard of it.
func TestAStaleMajorityDoesNotRuleOutALaterKey(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := startPosition(t, 2)
	backup, worker := p.copyFolder(), p.ids("worker0")
	route(p, backup, p.replicas[2].ID, "127.0.0.1:1")
	for range 2 {
		p.refused(backup.Revoke(t.Context(), worker, p.now), "no later key:\n  worker0")
	}

	// A repeated command asks the replicas before it publishes, which is no better.
	revokeInVain(p, p.ops[0], p.ids("worker1"))
	route(p, p.ops[0], p.replicas[2].ID, "127.0.0.1:1")
	p.refused(p.ops[0].Revoke(t.Context(), p.ids("worker1"), p.now), "no later key:\n  worker1")

	// Both of them would have had to store an earlier revocation of the third.
	p.check(backup.Revoke(t.Context(), p.ids("replica2"), p.now))
}

// revokeInVain runs a revoke command that reaches no replica.
func revokeInVain(p *position, o *operator.Operator, ids []netconf.ID) {
	path := filepath.Join(o.Dir, operator.NodeFile)
	text := nt.Must(os.ReadFile(path))
	routes := "[routes]\n"
	for _, replica := range p.replicas {
		routes += fmt.Sprintf("%q = \"127.0.0.1:1\"\n", replica.ID)
	}
	p.check(os.WriteFile(path, append(slices.Clone(text), routes...), 0o600))
	p.refused(o.Revoke(p.Context(), ids, p.now), "nothing is revoked yet")
	p.check(os.WriteFile(path, text, 0o600))
}

// A key that followed an unpublished revocation would leave no trace that a restored folder could see.
func TestANodeGetsANewKeyOnlyOnceTheReplicasKnowOfItsRevocation(t *testing.T) {
	p := startPosition(t, 0)
	o, worker := p.ops[0], p.ids("worker0")
	revokeInVain(p, o, worker)
	backup := p.copyFolder()
	_, err := o.Enrol(worker[0], filepath.Join(t.TempDir(), "node"), config.File{}, p.now, day)
	p.refused(err, "have not confirmed")

	p.check(o.Revoke(t.Context(), worker, p.now))
	nt.Must(o.Enrol(worker[0], filepath.Join(t.TempDir(), "node"), config.File{}, p.now, day))
	p.refused(backup.Revoke(t.Context(), worker, p.now), "no later key")
}

// enrolAgain gives a replica a new key, which does not run yet.
func enrolAgain(p *position, name string) *config.Node {
	dir := filepath.Join(p.TempDir(), "node")
	nt.Must(p.ops[0].Enrol(p.nodes[name].ID, dir, config.File{}, p.now, day))
	return nt.Must(config.Load(filepath.Join(dir, operator.NodeFile)))
}

// serve runs a new replica, and returns its address.
func serve(p *position, node *config.Node) string {
	l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	log := slog.New(slog.DiscardHandler)
	mux := api.NewMux(1, rpc.Connect(node))
	configsync.Follow(node, log).Serve(mux)

	var wg sync.WaitGroup
	p.Cleanup(wg.Wait)
	wg.Go(func() { rpc.Serve(p.Context(), l, node, mux, log) })
	return l.Addr().String()
}

// works reports whether a replica accepts the certificate that a node now presents.
func works(node, replica *config.Node) bool {
	_, err := replica.Net.Identify(nt.Must(netconf.Chain(*node.Certificate()))...)
	return err == nil
}

// Promise: if revoke succeeds, the node is shut out. A replica must get a new key even if too few are left to
// store the revocation of its old one. A restored folder cannot know of that key, so it must not work.
func TestRevokingAReplicaLeavesNoKeyThatLeftNoTrace(t *testing.T) {
	p := startPosition(t, 0)
	o, before, replica := p.ops[0], p.copyFolder(), p.ids("replica0")
	revokeInVain(p, o, replica)
	between := p.copyFolder()
	later := enrolAgain(p, "replica0")

	for _, backup := range []*operator.Operator{between, before} {
		err := backup.Revoke(t.Context(), replica, p.now.Add(time.Second))
		for _, other := range p.replicas {
			if err == nil && works(later, other) {
				t.Errorf("the command succeeded, and %v accepts the later key", other.ID)
			}
		}
	}
	if leaf := later.TLS.Leaf; !leaf.NotAfter.Before(leaf.NotBefore) {
		t.Error("a node whose clock is wrong would accept the later key")
	}
}

// The new replica and one other are a majority. But that other may lose its disk, and the new one be stolen.
func TestANewReplicasKeyWorksOnlyOnceTheOthersKnowOfItsRevocation(t *testing.T) {
	p := startPosition(t, 0)
	o, backup, replica := p.ops[0], p.copyFolder(), p.ids("replica0")
	revokeInVain(p, o, replica)
	later := enrolAgain(p, "replica0")
	path := filepath.Join(o.Dir, operator.NodeFile)
	route(p, o, later.ID, serve(p, later))
	linked := nt.Must(os.ReadFile(path))

	p.check(os.WriteFile(path, fmt.Appendf(slices.Clone(linked), "%q = \"127.0.0.1:1\"\n", p.replicas[2].ID), 0o600))
	p.refused(o.PublishRenewals(t.Context(), p.now), "the new key of replica0 does not work until")
	if works(later, p.replicas[1]) || p.admitted("replica0") {
		t.Error("the new key has a certificate")
	}

	p.check(os.WriteFile(path, linked, 0o600))
	p.check(o.PublishRenewals(t.Context(), p.now))
	if !works(later, p.replicas[1]) {
		t.Error("the new key does not work")
	}
	p.check(backup.Revoke(t.Context(), replica, p.now.Add(time.Second)))
	if works(later, p.replicas[1]) {
		t.Error("the restored folder has not revoked the new key")
	}
}

// With another replica dead, a majority needs the one whose certificate is withheld. Without it, the dead
// one could not be replaced, and that certificate would never be released.
func TestTheOperatorReachesAReplicaWhoseCertificateIsWithheld(t *testing.T) {
	p := startPosition(t, 0)
	o := p.ops[0]
	revokeInVain(p, o, p.ids("replica0"))
	later := enrolAgain(p, "replica0")
	route(p, o, later.ID, serve(p, later))
	path := filepath.Join(o.Dir, operator.NodeFile)
	p.check(os.WriteFile(path, fmt.Appendf(nt.Must(os.ReadFile(path)), "%q = \"127.0.0.1:1\"\n", p.replicas[2].ID), 0o600))

	err := o.Revoke(t.Context(), p.ids("replica2"), p.now)
	if works(p.replicas[2], later) {
		t.Errorf("the new replica was not told of the revocation: %v", err)
	}
}

// The advice of a revoke command that leaves no majority must end it, and must not be to repeat the command.
func TestTheAdviceAfterRevokingMostReplicasWorks(t *testing.T) {
	p := startPosition(t, 0)
	o := p.ops[0]
	err := o.Revoke(t.Context(), p.ids("replica0", "replica1"), p.now)
	p.refused(err, "enrol them now, start each with its data folder, and run deaddrop-server operator renew")
	if strings.Contains(err.Error(), "run this again") {
		t.Errorf("that would revoke the new keys: %v", err)
	}

	first, second := enrolAgain(p, "replica0"), enrolAgain(p, "replica1")
	route(p, o, first.ID, serve(p, first))
	path := filepath.Join(o.Dir, operator.NodeFile)
	p.check(os.WriteFile(path, fmt.Appendf(nt.Must(os.ReadFile(path)), "%q = %q\n", second.ID, serve(p, second)), 0o600))
	nt.Must(o.Renew(p.now, day))
	p.check(o.PublishRenewals(t.Context(), p.now))

	for _, replica := range []*config.Node{first, second, p.replicas[2]} {
		if !works(first, replica) || !works(second, replica) || works(p.replicas[0], replica) || works(p.replicas[1], replica) {
			t.Errorf("%v does not accept exactly the new keys", replica.ID)
		}
	}
}

// route makes an operator call a node at the given address.
func route(p *position, o *operator.Operator, id netconf.ID, address string) {
	path := filepath.Join(o.Dir, operator.NodeFile)
	text := fmt.Appendf(nt.Must(os.ReadFile(path)), "[routes]\n%q = %q\n", id, address)
	p.check(os.WriteFile(path, text, 0o600))
}

// Promise: if revoke succeeds, the node is shut out. The backup's issuer has an hour left, and its revocations end
// with it. The nodes have certificates for a day, from an issuer that the backup lacks.
func TestARevocationThatEndsBeforeTheKeyDoesNotSucceed(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := startPosition(t, 0)
	backup, worker := p.copyFolder(), p.ids("worker0")
	old := nt.Must(nt.Must(backup.Root()).Delegate(p.now, time.Hour))
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: nt.Must(x509.MarshalPKCS8PrivateKey(old.Key))})
	p.check(os.WriteFile(filepath.Join(backup.Dir, "issuer.pem"), append(config.CertPEM(old.Cert.Raw), key...), 0o600))

	route(p, backup, worker[0], "127.0.0.1:1")
	p.refused(backup.Revoke(t.Context(), worker, p.now), "end with this folder's issuer")
	if p.admitted("worker0") {
		t.Error("the key is not revoked for now")
	}

	// The remedy that the error names ends the key for good.
	p.check(p.replaceIssuer(t.Context(), backup))
	p.check(backup.RevokeIssuers(t.Context(), nil, p.now))
	chain := nt.Must(netconf.Chain(p.nodes["worker0"].TLS))
	if !p.replicas[0].Net.RevokedByRoot(1, chain[1]) {
		t.Error("the root has not revoked the issuer of the stolen key")
	}
}

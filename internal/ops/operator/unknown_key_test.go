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
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Promise: if revoke succeeds, the node is shut out, even if it was enrolled again after the folder's backup.
func TestARestoredFolderRevokesANodesLaterKey(t *testing.T) {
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

// A replica must get a new key even if too few are left to store the revocation of its old one.
func TestBugRevokingAReplicasKeyThatLeftNoTraceDoesNotSucceed(t *testing.T) {
	if knownbug.Fails(t, "the command succeeded") {
		return
	}
	p := startPosition(t, 0)
	o, backup, replica := p.ops[0], p.copyFolder(), p.ids("replica0")
	revokeInVain(p, o, replica)
	nt.Must(o.Enrol(replica[0], filepath.Join(t.TempDir(), "node"), config.File{}, p.now, day))

	if backup.Revoke(t.Context(), replica, p.now.Add(time.Second)) == nil {
		t.Error("the command succeeded, and the later key is not revoked")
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

package operator_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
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
func TestBugRevokingAKeyThatNothingShowsDoesNotSucceed(t *testing.T) {
	if knownbug.Fails(t, "the command succeeded") {
		return
	}
	p := startPosition(t, 0)
	worker := p.ids("worker0")
	p.check(p.ops[0].Revoke(t.Context(), worker, p.now))
	backup := p.copyFolder()
	nt.Must(p.ops[0].Enrol(worker[0], filepath.Join(t.TempDir(), "node"), config.File{}, p.now, day))

	route(p, backup, worker[0], "127.0.0.1:1")
	if backup.Revoke(t.Context(), worker, p.now) == nil {
		t.Error("the command succeeded, and the later key is not revoked")
	}
}

// route makes an operator call a node at the given address.
func route(p *position, o *operator.Operator, id netconf.ID, address string) {
	path := filepath.Join(o.Dir, operator.NodeFile)
	text := fmt.Appendf(nt.Must(os.ReadFile(path)), "[routes]\n%q = %q\n", id, address)
	p.check(os.WriteFile(path, text, 0o600))
}

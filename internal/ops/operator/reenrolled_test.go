package operator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

// Promise: the recovery from a theft works with a backup from before every replica was enrolled again.
// The error and docs/operating.md must both give the step that this takes.
func TestTheRecoveryEndsAlthoughTheReplicasWereEnrolledAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := securityEnrol(t)
	o, backup := p.ops[0], p.copyFolder()
	stolen := nt.Must(o.Issuer())
	replicas := []string{"replica0", "replica1", "replica2"}
	for _, name := range replicas {
		id := p.nodes[name].ID
		p.check(os.Remove(o.Cert(id)))
		p.dirs[name] = filepath.Join(t.TempDir(), "node")
		nt.Must(o.Enrol(id, p.dirs[name], config.File{}, p.now, day))
		p.nodes[name] = nt.Must(config.Load(filepath.Join(p.dirs[name], operator.NodeFile)))
	}
	p.start(replicas...)
	p.awaitFresh(replicas...)
	time.Sleep(time.Second) // certificates are dated in whole seconds

	p.refused(p.replaceIssuer(t.Context(), backup), "copy cert.pem from its machine to certs/replica0.p1.pem")
	if !strings.Contains(string(nt.Must(os.ReadFile("../../../docs/operating.md"))), "copy `cert.pem` from its machine") {
		t.Error("the guide lacks that step")
	}
	for _, name := range replicas {
		cert := nt.Must(os.ReadFile(filepath.Join(p.dirs[name], operator.CertFile)))
		p.check(os.WriteFile(backup.Cert(p.nodes[name].ID), cert, 0o600))
	}

	p.check(p.replaceIssuer(t.Context(), backup))
	p.check(backup.RevokeIssuers(t.Context(), nil, p.now))
	thief := p.forge(stolen, "worker0")
	for _, name := range replicas {
		if securityGetsSecret(t.Context(), thief, p.nodes[name].ID) {
			t.Errorf("%s admits the thief", name)
		}
	}
}

// An operator who has revoked most of its replicas is told to enrol them, and not only to try again.
func TestAnOperatorIsToldToEnrolTheReplicasThatItLacks(t *testing.T) {
	p := startPosition(t, 0)
	p.refused(p.ops[0].Revoke(t.Context(), p.ids("replica0", "replica1"), p.now), "no key for replica0 and replica1")
}

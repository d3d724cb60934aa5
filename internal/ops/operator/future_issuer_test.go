package operator_test

import (
	"os"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The stolen machine's clock was an hour fast when it made an issuer, which the backup lacks.
// The recovery comes within that hour, so by its date the stolen issuer is newer than the revocation.
// It must be revoked all the same.
func TestRevokingOldIssuersCoversOneThatAFastClockDated(t *testing.T) {
	effort.SkipUnlessFull(t)
	p := securityEnrol(t)
	ctx := t.Context()
	p.start("replica0", "replica1", "replica2")
	p.awaitFresh("replica0", "replica1", "replica2")

	backup := p.copyFolder()
	p.check(p.ops[0].NewIssuer(time.Now().Add(time.Hour)))
	stolen := nt.Must(p.ops[0].Issuer())

	time.Sleep(time.Second) // certificates are dated in whole seconds
	p.check(p.replaceIssuer(ctx, backup))
	p.check(backup.RevokeIssuers(ctx, nil, time.Now()))

	time.Sleep(2 * time.Second)
	for _, id := range p.ids("replica0", "replica1", "replica2") {
		if securityGetsSecret(ctx, p.forge(stolen, "worker0"), id) {
			t.Errorf("the revocation succeeded, and %v still serves a worker that the stolen issuer certified", id)
		}
	}
}

// shutsOut does the recovery from a folder, up to the edition. Servers and clients must then refuse the
// stolen issuers, and accept the folder's present issuer and its successor.
func (p *position) shutsOut(o *operator.Operator, stolen ...*netconf.Issuer) {
	p.Helper()
	ctx := p.Context()
	p.replaceIssuer(ctx, o) // the guide says to go on if the replicas refuse the certificates
	p.check(o.RevokeIssuers(ctx, nil, p.now))
	p.check(o.NewSigningKey())
	p.ops[0] = o
	p.agree(p.draft(operator.Terms{From: 1000}))

	judges := map[string]*netconf.Network{"a client": nt.Must(p.ops[1].Network())}
	for _, replica := range p.replicas {
		judges[replica.ID.String()] = replica.Net
	}
	accepted := map[*netconf.Issuer]bool{nt.Must(o.Issuer()): true}
	p.check(o.NewIssuer(p.now.Add(-time.Hour)))
	accepted[nt.Must(o.Issuer())] = true
	for _, issuer := range stolen {
		accepted[issuer] = false
	}

	gateway := p.nodes["gateway0"].ID
	for name, judge := range judges {
		for issuer, want := range accepted {
			_, err := judge.Identify(nt.Must(netconf.Chain(nt.Must(issuer.Issue(gateway, time.Now(), day))))...)
			if (err == nil) != want {
				p.Errorf("%s should accept the issuer of generation %d: %v; got %v", name, netconf.Generation(issuer.Cert), want, err)
			}
		}
		if _, err := judge.Identify(p.replicas[0].Renewal(gateway)...); err != nil {
			p.Errorf("%s refuses the real gateway: %v", name, err)
		}
	}
}

// Whatever happened in the stolen folder after the backup, and whatever its clock said, none of its
// issuers outlasts the recovery.
func TestNoIssuerOfTheStolenFolderOutlastsTheRecovery(t *testing.T) {
	effort.SkipUnlessFull(t)
	fast := func() time.Time { return time.Now().Add(time.Hour) }
	renew := func(p *position, o *operator.Operator) {
		p.check(o.NewIssuer(fast()))
		nt.Must(o.Renew(fast(), day))
		p.check(o.PublishRenewals(p.Context(), fast()))
	}
	revoke := func(p *position, o *operator.Operator) {
		renew(p, o)
		p.check(o.RevokeIssuers(p.Context(), nil, fast()))
	}

	for name, history := range map[string][]func(*position, *operator.Operator){
		"an issuer in use":               {renew},
		"a revocation":                   {revoke},
		"two revocations, and an issuer": {revoke, revoke, renew},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPosition(t, 0)
			backup := p.copyFolder()
			stolen := []*netconf.Issuer{nt.Must(backup.Issuer())}
			for _, step := range history {
				step(p, p.ops[0])
				stolen = append(stolen, nt.Must(p.ops[0].Issuer()))
			}
			p.shutsOut(backup, stolen...)
		})
	}
}

// The stolen folder holds a revocation that keeps its issuer, and that no replica has seen. The thief
// passes it on after the recovery. That must neither let its issuer back in nor shut the new one out.
func TestAWithheldRevocationDoesNotUndoTheRecovery(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	p := startPosition(t, 0)
	backup := p.copyFolder()
	p.check(p.replaceIssuer(t.Context(), p.ops[0]))
	stolen := nt.Must(p.ops[0].Issuer())
	withheld := nt.Must(p.ops[0].Root()).RevokeOldIssuers(stolen.Cert, netconf.Generation(stolen.Cert))

	p.shutsOut(backup, stolen)
	replica := p.replicas[0]
	p.check(replica.Net.Revoke(withheld))
	if _, err := replica.Net.Identify(nt.Must(netconf.Chain(nt.Must(stolen.Issue(replica.ID, p.now, day))))...); err == nil {
		t.Error("the stolen issuer is back")
	}
	p.check(replica.CheckCertificate())
}

// A revocation that is interrupted before a majority has it must give no issuer the next generation,
// because a later recovery could not learn of that. Nor may an edition leave the revocation out.
func TestNoGenerationBeginsUntilAMajorityHasTheRevocation(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	p := startPosition(t, 0)
	o := p.ops[0]
	p.check(p.replaceIssuer(t.Context(), o))

	p.check(os.RemoveAll(p.replicas[1].Data)) // so these two cannot store it
	p.check(os.RemoveAll(p.replicas[2].Data))
	p.refused(o.RevokeIssuers(t.Context(), nil, p.now), "run this again")

	p.refused(o.NewSigningKey(), "is not finished")
	p.refused(o.NewIssuer(p.now), "is not finished")
	p.refused(o.ReplaceIssuer(t.Context(), p.now), "run this again")
	if generation := netconf.Generation(nt.Must(o.Issuer()).Cert); generation >= netconf.BaseGeneration {
		t.Errorf("the issuer has generation %d", generation)
	}

	p.check(os.Mkdir(p.replicas[1].Data, 0o700))
	p.check(o.RevokeIssuers(t.Context(), nil, p.now))
	p.check(o.NewSigningKey())
}

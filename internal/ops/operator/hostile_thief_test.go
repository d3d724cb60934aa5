package operator_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

// The thief of an issuer fills every table that the recovery needs. It gives each replica a certificate
// that no peer accepts from a server, or takes all the places for renewals, and it fills the list of
// revocations with extreme dates. The replicas must still start, and the recovery must work at once.
func TestAThiefWhoFillsTheReplicasTablesCannotHoldUpTheRecovery(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, spoilt := range []bool{false, true} {
		t.Run(fmt.Sprint("spoilt certificates=", spoilt), func(t *testing.T) {
			p := startPosition(t, 0)
			o := p.ops[0]
			stolen := nt.Must(o.Issuer())

			var renewals [][]byte
			for _, replica := range p.replicas {
				if spoilt {
					template := *replica.TLS.Leaf
					template.NotBefore = time.Now()
					template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
					der := nt.Must(x509.CreateCertificate(rand.Reader, &template, stolen.Cert, replica.TLS.Leaf.PublicKey.(ed25519.PublicKey), stolen.Key))
					renewals = append(renewals, slices.Concat(der, stolen.Cert.Raw))
				}
			}
			for i := 1; len(renewals) < config.MaxRenewals; i++ {
				cert := nt.Must(stolen.Issue(netconf.ID{Position: 1, Role: netconf.Operator, Index: i}, p.now, day))
				renewals = append(renewals, bytes.Join(cert.Certificate, nil))
			}
			revocations := []netconf.Revocation{stolen.Revoke(stolen.Cert, time.Unix(math.MinInt64, 0))}
			for i := int64(0); len(revocations) < netconf.MaxRevocations; i++ {
				revocations = append(revocations, stolen.Revoke(stolen.Cert, time.Unix(math.MaxInt64-i, 0)))
			}
			for _, replica := range p.replicas {
				for _, chain := range renewals {
					p.check(replica.AdoptRenewal(chain))
				}
				p.check(replica.Net.Revoke(revocations...))
				p.check(replica.Persist())
			}
			restarted, err := config.Load(filepath.Join(filepath.Dir(p.replicas[0].Cert), operator.NodeFile))
			p.check(err)
			p.check(restarted.Damaged)

			p.replaceIssuer(t.Context(), o) // the guide says to go on if this fails
			p.check(o.RevokeIssuers(t.Context(), nil, time.Now()))
			for name := range p.nodes {
				if !p.admitted(name) {
					t.Errorf("%s is shut out", name)
				}
			}
		})
	}
}

// recovered is a position that has done the first three steps of the recovery. It returns the stolen issuer too.
func recovered(t *testing.T) (*position, *netconf.Issuer) {
	p := startPosition(t, 0)
	o := p.ops[0]
	stolen := nt.Must(o.Issuer())
	time.Sleep(time.Second) // certificates are dated in whole seconds
	p.check(p.replaceIssuer(t.Context(), o))
	p.check(o.RevokeIssuers(t.Context(), nil, p.now))
	return p, stolen
}

// The operator makes yet another issuer before it runs rekey, and another organisation drafts the edition.
// Clients must refuse the stolen issuer all the same, and accept both of the later ones.
func TestClientsRefuseAStolenIssuerAlthoughAnotherWasMadeBeforeTheRekey(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	p, stolen := recovered(t)
	o := p.ops[0]
	kept := nt.Must(o.Issuer())
	p.check(o.NewIssuer(p.now))
	p.check(o.NewSigningKey())
	nt.Must(o.WritePart(p.now))
	part := nt.Must(operator.ReadPart(filepath.Join(o.Dir, operator.PartFile(1))))
	p.agree(nt.Must(p.ops[1].Draft(operator.Terms{From: 1000}, []operator.Part{part}, p.now)))

	client := nt.Must(p.ops[1].Network())
	for issuer, want := range map[*netconf.Issuer]bool{stolen: false, kept: true, nt.Must(o.Issuer()): true} {
		chain := nt.Must(netconf.Chain(nt.Must(issuer.Issue(p.nodes["gateway0"].ID, p.now, day))))
		if _, err := client.Identify(chain...); (err == nil) != want {
			t.Errorf("the issuer of generation %d should be accepted: %v; got %v", netconf.Generation(issuer.Cert), want, err)
		}
	}
}

// One changed digit in operator.toml would have every node and client refuse the whole position,
// and no later part could lower the value again. A lower value would leave clients trusting the thief.
func TestADamagedDateOfIssuersGetsIntoNoPart(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	p, _ := recovered(t)
	o := p.ops[0]
	p.check(o.NewSigningKey())
	nt.Must(o.Part(p.now))

	path := filepath.Join(o.Dir, "operator.toml")
	text := nt.Must(os.ReadFile(path))
	for _, wrong := range []uint64{o.IssuersFrom + 1, o.IssuersFrom + 2e9, o.IssuersFrom - 1, o.IssuersFrom / 1e6} {
		p.check(os.WriteFile(path, bytes.Replace(text, fmt.Append(nil, o.IssuersFrom), fmt.Append(nil, wrong), 1), 0o600))
		_, err := nt.Must(operator.Open(o.Dir)).Part(p.now)
		p.refused(err, "issuers_from")
	}
}

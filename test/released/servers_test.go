package released

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

func TestAReleasedConfigurationKeepsItsFingerprintAndItsText(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r release) {
		f := r.unpack(t, "office1")
		f.after(t, time.Minute, func(t *testing.T) {
			n, err := client.LoadNetwork(f.path("first-edition.toml"))
			check(t, err)
			check(t, n.Require(decode[inbox](t, f.bytes("desk.json")).Status.Network))
			check(t, n.Adopt(f.bytes("office1/network.toml")))

			// Gateways send this text to released clients, which refuse a key that they do not know.
			if n.Edition() != 2 || n.Noise() != 80 || !bytes.Equal(n.Text(), f.bytes("office1/network.toml")) {
				t.Errorf("edition %d has the noise %d, and the text\n%s", n.Edition(), n.Noise(), n.Text())
			}
		})
	})
}

func TestAReleasedNodeKeepsItsEditionAndItsRevocation(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r release) {
		f := r.unpack(t, "p1", "revoked-worker")
		f.after(t, time.Minute, func(t *testing.T) {
			files := nt.Must(filepath.Glob(f.path("p1/*/node.toml")))
			if len(files) != r.nodes()[0] {
				t.Fatalf("position 1 has the nodes %v", files)
			}
			for _, file := range files {
				node, err := config.Load(file)
				check(t, err)
				if !bytes.Equal(node.Net.Text(), f.bytes("p1/worker2/network.toml")) { // it was enrolled last
					t.Errorf("%v lacks the second edition", node.ID)
				}
				if _, err := node.Net.Identify(f.chain("revoked-worker")...); err == nil {
					t.Errorf("%v accepts the revoked key", node.ID)
				}
				if _, err := node.Net.Identify(f.chain("p1/worker2")...); err != nil {
					t.Errorf("%v refuses the key that replaced the revoked one: %v", node.ID, err)
				}
				if node.ID.Role == netconf.Gateway && node.ID.Index == 0 && node.ExtraBoardRoom() != 512<<20 {
					t.Errorf("board_mib = 512 gave %d bytes", node.ExtraBoardRoom())
				}
			}
		})
	})
}

// chain returns the certificates in a node's folder.
func (f folder) chain(node string) []*x509.Certificate {
	pair := nt.Must(tls.LoadX509KeyPair(f.path(node+"/cert.pem"), f.path(node+"/key.pem")))
	return nt.Must(x509.ParseCertificates(bytes.Join(pair.Certificate, nil)))
}

// By then the issuers and the configuration have expired too.
func TestReleasedOperatorsRenewAndNameZonesAfterTwoYears(t *testing.T) {
	effort.SkipUnlessFull(t)
	forEachRelease(t, func(t *testing.T, r release) {
		f := r.unpack(t, "office")
		f.after(t, 2*365*24*time.Hour, func(t *testing.T) {
			unzoned := regexp.MustCompile(`, zone = "site\d"`).ReplaceAll(f.bytes("office1/inventory.toml"), nil)
			zoned := regexp.MustCompile(`(\d) = \{`).ReplaceAll(unzoned, []byte(`$1 = { zone = "zone$1",`))
			check(t, os.WriteFile(f.path("office1/inventory.toml"), zoned, 0o600))

			var draft netconf.Configuration
			var o *operator.Operator
			for i, nodes := range r.nodes() {
				o = nt.Must(operator.Open(f.path(fmt.Sprint("office", i+1))))
				o.RootKey = f.path(fmt.Sprintf("root%d.pem", i+1))
				check(t, o.NewIssuer(time.Now()))
				if renewals, err := o.Renew(time.Now(), time.Hour); len(renewals) != nodes || err != nil {
					t.Fatalf("position %d renewed %d of %d nodes: %v", i+1, len(renewals), nodes, err)
				}

				if i == 0 {
					draft = nt.Must(o.Draft(operator.Terms{Begin: time.Now().Add(time.Hour)}, nil, time.Now()))
				}
				draft = nt.Must(o.Sign(draft, false, time.Now()))
			}

			n := nt.Must(netconf.Parse(f.bytes("first-edition.toml")))
			_, err := n.Adopt(nt.Must(o.Accept(draft, time.Now())).Text())
			check(t, err)
			if zone := n.Newest().Positions[0].Workers[2].Zone; zone != "zone2" {
				t.Errorf("the last worker has the zone %q", zone)
			}
		})
	})
}

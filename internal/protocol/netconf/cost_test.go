package netconf_test

import (
	"crypto/x509"
	"fmt"
	"math/big"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// wantCheapRefusal counts every byte allocated, garbage included, which is stricter
// than the peak.
func wantCheapRefusal(t *testing.T, name string, refuse func() error) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := refuse()
	runtime.ReadMemStats(&after)

	used := float64(after.TotalAlloc-before.TotalAlloc) / 1e6
	t.Logf("%s: %.1f MB: %.100v", name, used, err)
	if err == nil || used >= 20 {
		t.Errorf("%s: took %.0f MB, with the error %.100v", name, used, err)
	}
}

// fill repeats a format, with its count as the argument, up to the size limit.
func fill(head, format, tail string) []byte {
	text := []byte(head)
	for i := 0; len(text) < 1<<20-len(tail)-2*len(format); i++ {
		text = append(text, strings.ReplaceAll(format, "%d", fmt.Sprint(i))...)
	}
	return append(text, tail...)
}

// largest is a valid configuration with the most editions and places. Its roots are as
// costly to parse as their size allows.
func largest(node netconf.Node, rootNames int) netconf.Configuration {
	n, f := nt.Found()
	d := n.Newest().Configuration
	d.Name = strings.Repeat(`"`, 255)
	d.Positions = slices.Clone(d.Positions)
	for i, root := range f.Authorities {
		template := &x509.Certificate{SerialNumber: big.NewInt(1), URIs: slices.Repeat([]*url.URL{{}}, rootNames)}
		d.Positions[i].CA = nt.Must(x509.CreateCertificate(nil, template, template, root.Key.Public(), root.Key))
	}

	room := (384<<10)/(netconf.MaxEarlier+1) - len(d.Canonical())
	d.Positions[0].Gateways = append(d.Positions[0].Gateways, slices.Repeat([]netconf.Node{node}, room/(24+len(node.Address)))...)
	for range netconf.MaxEarlier {
		d = d.Next(d.From+10, d.Genesis)
	}
	return nt.Sign(d, f)
}

// Any gateway can send a client a configuration, and any position a replica. The costliest
// get through the whole parser: anyone can sign a configuration of another network.
func TestAHostileFileCostsLittleMemory(t *testing.T) {
	effort.SkipUnlessFull(t)
	long := strings.Repeat("a", 100_000)
	costlyRoot := largest(netconf.Node{}, 350_000)
	costlyRoot.Earlier = nil
	costlyRoot.Positions = append(costlyRoot.Positions[:1], nt.Describe().Positions[1:]...)

	for name, text := range map[string][]byte{
		"a long table name":       fill("["+long+"]\n", "k%d=1\n", ""),
		"a long quoted name":      fill(`["`+long+"\"]\n", "k%d=1\n", ""),
		"a long inline table":     fill(long+"={", "k%d=1,", "z=1}\n"),
		"a long quoted one":       fill("'"+long+"' = {", "k%d=1,", "z=1}\n"),
		"a long key":              fill("", "\u0080", "=1"),
		"a long header":           fill("[[", "\u0080", "]]"),
		"a deep key":              fill("", "a.", "a = 1"),
		"deep inline tables":      fill("a = ", "{a = ", ""),
		"brackets inside strings": fill("a = ", "{\"}\" = [ '''}]''', # }]\n", ""),
		"deep lists":              fill("signatures = ", "[", ""),
		"many dotted keys":        fill("", "k%d.a.a.a.a.a.a.a=1\n", ""),
		"many inline tables":      fill("earlier=[", "{},", "]"),
		"many signatures":         fill("signatures = [", `"",`, `""]`),
		"many lines":              fill("", "\n", ""),
		"many editions":           fill("", "[[earlier]]\n", ""),
		"many positions":          fill("", "[[position]]\n", ""),
		"many places":             fill("", "[[position]]\n"+strings.Repeat("[[position.worker]]\n", 10_000), ""),
		"many addresses":          fill("", "[[position]]\n"+strings.Repeat("[[position.worker]]\naddress=\"a:1\"\nledger=\"a\"\n", 5000), ""),
		"a long period":           fill(`period = "`, "1.1s", `"`),
		"a costly root":           nt.Must(costlyRoot.Marshal()),
		"the most places":         nt.Must(largest(netconf.Node{}, 400).Marshal()),
		"the longest text":        nt.Must(largest(netconf.Node{Address: "a:1", Drained: true}, 400).Marshal()),
		"the most IPv6 addresses": nt.Must(largest(netconf.Node{Address: "[::]:1"}, 400).Marshal()),
	} {
		n, _ := nt.Found()
		file := nt.Must(wire.PackEdition(text))
		wantCheapRefusal(t, name, func() error {
			_, err := n.Adopt(text)
			return err
		})
		wantCheapRefusal(t, name+", compressed", func() error {
			_, err := n.Adopt(nt.Must(wire.UnpackEdition(file)))
			return err
		})
	}
}

// A corrupt position can sign any revocations of its own, each under a costly issuer.
func TestHostileRevocationsCostLittleMemory(t *testing.T) {
	effort.SkipUnlessFull(t)
	n, f := nt.Found()
	root := f.Authorities[1]
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), IsCA: true, BasicConstraintsValid: true, SubjectKeyId: []byte{1},
		URIs: slices.Repeat([]*url.URL{{}}, 150),
	}
	der := nt.Must(x509.CreateCertificate(nil, template, root.Cert, f.SigningKeys[1].Public(), root.Key))
	issuer := netconf.Issuer{Position: 2, Cert: nt.Must(x509.ParseCertificate(der)), Key: f.SigningKeys[1]}

	list := slices.Repeat([]netconf.Revocation{issuer.Revoke(root.Cert, n.Genesis)}, 3*netconf.MaxRevocations)
	list[len(list)-1].Signature = nil
	wantCheapRefusal(t, "revocations", func() error { return n.Revoke(list...) })

	// An issuer is parsed once, so the costliest list has another for each revocation.
	list = nil
	for serial := range int64(netconf.MaxRevocations) {
		template.SerialNumber = big.NewInt(serial + 1)
		issuer.Cert = nt.Must(x509.ParseCertificate(nt.Must(x509.CreateCertificate(nil, template, root.Cert, f.SigningKeys[1].Public(), root.Key))))
		list = append(list, issuer.Revoke(root.Cert, n.Genesis))
	}
	wantCheapRefusal(t, "issuers", func() error { return n.Revoke(list...) })
}

func TestAHugeFileIsNotRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "network.toml")
	nt.Must(0, os.WriteFile(path, nil, 0o600))
	nt.Must(0, os.Truncate(path, 100<<20))
	wantCheapRefusal(t, "100 MiB", func() error {
		_, err := netconf.Load(path)
		return err
	})
}

// Every node passes on the text that it writes itself, so the limit on encodings must
// keep that text within the limit on files.
func TestTheLargestConfigurationFitsItsFile(t *testing.T) {
	effort.SkipUnlessFull(t)
	d := largest(netconf.Node{Address: "a:1", Drained: true}, 400)
	n, err := netconf.Parse(nt.Must(d.Marshal()))
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d bytes, with roots of %d", len(n.Text()), len(d.Positions[0].CA))

	// The limit is exact.
	spare := 384<<10 - len(d.Canonical())*(netconf.MaxEarlier+1)
	for ; spare >= 0; spare-- {
		if err := d.Check(); err != nil {
			t.Fatalf("%d bytes below the limit: %v", spare, err)
		}
		gateway := &d.Positions[0].Gateways[spare]
		gateway.Address = "a" + gateway.Address
	}
	wantError(t, d.Check(), "too large")
}

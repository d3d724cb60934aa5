package operator_test

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/deaddrop/internal/ops/operator"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// changeKey flips one bit of a key in the first block of a PEM file, which still parses afterwards.
func (p *position) changeKey(path string, key []byte) {
	block, rest := pem.Decode(nt.Must(os.ReadFile(path)))
	block.Bytes[bytes.Index(block.Bytes, key)+len(key)-1] ^= 1
	p.check(os.WriteFile(path, append(pem.EncodeToMemory(block), rest...), 0o600))
}

func TestADamagedCertificateIsNeitherRevokedNorRenewed(t *testing.T) {
	p := startPosition(t, 0)
	o := p.ops[0]
	damaged := p.nodes["worker0"]
	p.changeKey(o.Cert(damaged.ID), damaged.TLS.Leaf.RawSubjectPublicKeyInfo)
	p.check(os.WriteFile(o.Cert(p.nodes["worker1"].ID), nil, 0o600))

	// It would revoke a key that nobody has, and report success.
	p.refused(o.Revoke(t.Context(), p.ids("worker0"), p.now), "worker0.p1.pem is damaged")

	nt.Must(o.Renew(p.now, day))
	err := o.PublishRenewals(t.Context(), p.now)
	p.refused(err, "worker0.p1.pem is damaged")
	p.refused(err, "worker1.p1.pem is damaged")
	for name := range p.nodes {
		if want := name != "worker0" && name != "worker1"; p.admitted(name) != want {
			t.Errorf("%s should be renewed: %v", name, want)
		}
	}
}

func TestTheFoldersOtherFilesAreChecked(t *testing.T) {
	p := startPosition(t, 0)
	p.check(p.ops[0].Revoke(t.Context(), p.ids("worker0"), p.now))
	only := func(o *operator.Operator, dir string) string {
		return nt.Must(filepath.Glob(filepath.Join(o.Dir, dir, "*")))[0]
	}

	o := p.copyFolder()
	p.check(os.WriteFile(only(o, "revoked"), nil, 0o600))
	p.refused(o.PublishRenewals(t.Context(), p.now), "restore it from the folder's backup")

	o = p.copyFolder()
	p.changeKey(filepath.Join(o.Dir, operator.SigningFile), p.nodes["replica0"].Signing[0].Seed())
	p.refused(o.NewSigningKey(), "is damaged")

	o = p.copyFolder()
	p.changeKey(filepath.Join(o.Dir, "issuer.pem"), nt.Must(o.Issuer()).Cert.Signature)
	_, err := o.Issuer()
	p.refused(err, "damaged")

	o = p.copyFolder()
	signed := nt.Must(operator.ReadDraft(only(o, "signed")))
	signed.Capacity++
	p.check(os.WriteFile(only(o, "signed"), nt.Must(signed.Marshal()), 0o600))
	_, err = o.Review(p.draft(operator.Terms{From: 1000}), p.now)
	p.refused(err, "restore it from the folder's backup")
}

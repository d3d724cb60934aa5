package operator_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/deaddrop/internal/ops/operator"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Promise: a signing key is valid until an edition names another, even if an older backup is restored.
func TestARestoredFolderNamesNoReplacedSigningKey(tt *testing.T) {
	p := &position{trio: meet(tt)}
	p.agree(p.first)
	restored, rekeyed := p.copyFolder(), p.copyFolder()
	p.check(p.ops[0].NewSigningKey())
	inForce := p.ops[0].SigningKey
	second := p.sign(p.draft(operator.Terms{From: 1000}))
	for _, o := range []*operator.Operator{p.ops[0], restored, rekeyed} {
		nt.Must(o.Accept(second, p.now))
	}
	names := func(o *operator.Operator, want []byte) {
		if tt.Helper(); !bytes.Equal(nt.Must(nt.Must(operator.Open(o.Dir)).Part(p.now)).SigningKey, want) {
			tt.Error("the part names the wrong key")
		}
	}

	_, err := restored.Part(p.now)
	p.refused(err, "take signing.pem from a replica")
	keys := nt.Must(os.ReadFile(filepath.Join(p.ops[0].Dir, operator.SigningFile)))
	p.check(os.WriteFile(filepath.Join(restored.Dir, operator.SigningFile), keys, 0o600))
	names(restored, inForce)

	// A new key counts, whether or not the replicas' file could be had.
	for _, o := range []*operator.Operator{restored, rekeyed} {
		p.check(o.NewSigningKey())
		names(o, o.SigningKey)
	}
}

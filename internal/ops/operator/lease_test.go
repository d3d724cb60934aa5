package operator_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

func TestNoRenewalExtendsTheLeaseOfAReplacedKey(t *testing.T) {
	p := meet(t)
	p.agree(p.first)
	o := p.ops[0]
	id := netconf.ID{Position: 1, Role: netconf.Replica}
	dir := filepath.Join(t.TempDir(), "node")
	nt.Must(o.Enrol(id, dir, config.File{}, p.now, netconf.NodeLife))
	wantEnd := func(o *operator.Operator, key netconf.Bytes, days time.Duration) {
		t.Helper()
		cert := nt.Must(tls.LoadX509KeyPair(o.Cert(id), filepath.Join(dir, "key.pem"))).Leaf
		if got := netconf.LeaseEnd(cert, key); got.Unix() != p.now.Add(days*day).Unix() {
			t.Errorf("the lease ends after %v, and should after %d days", got.Sub(p.now), days)
		}
	}

	old := o.SigningKey
	wantEnd(o, old, 7)
	nt.Must(o.Renew(p.now.Add(day), netconf.NodeLife))
	wantEnd(o, old, 8)
	p.check(o.CheckLeases(p.now))
	backup := filepath.Join(t.TempDir(), "backup")
	p.check(os.CopyFS(backup, os.DirFS(o.Dir)))

	p.check(o.NewSigningKey())
	for days := time.Duration(2); days < 5; days++ {
		nt.Must(o.Renew(p.now.Add(days*day), netconf.NodeLife))
		wantEnd(o, old, 8)
		wantEnd(o, o.SigningKey, days+7)
	}
	p.refused(o.CheckLeases(p.now), "send no messages until an edition")

	edition := p.sign(p.draft(operator.Terms{From: 1000}))
	nt.Must(o.Accept(edition, p.now))
	p.check(o.CheckLeases(p.now))

	// A backup from before the new key leases that key once it has the edition.
	restored := nt.Must(operator.Open(backup))
	nt.Must(restored.Accept(edition, p.now))
	nt.Must(restored.Renew(p.now.Add(2*day), netconf.NodeLife))
	wantEnd(restored, old, 8)
	wantEnd(restored, o.SigningKey, 9)
}

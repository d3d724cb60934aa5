package config

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// persisted is a replica's folder, whose data folder holds three revocations.
func persisted(t *testing.T) *folder {
	f := newFolder(t, netconf.Replica)
	n := nt.Must(f.load())
	root := f.founders.Authorities[0]
	for range 3 {
		f.check(n.Net.Revoke(root.Revoke(nt.Must(nt.Issue(root, n.ID, time.Now(), time.Hour)).Leaf, time.Now())))
	}
	f.check(n.Persist())
	return f
}

func flip(text string, at int) string { return text[:at] + string(text[at]^1) + text[at+1:] }

func TestADamagedFileIsNoticedAndCountsAsMissing(t *testing.T) {
	for name, c := range map[string]struct {
		file   string
		damage func(string) string
		kept   int // revocations
	}{
		"no revocations":       {persistedRevocations, func(string) string { return "" }, 0},
		"zeroed revocations":   {persistedRevocations, func(s string) string { return strings.Repeat("\x00", len(s)) }, 0},
		"a lost last entry":    {persistedRevocations, func(s string) string { return s[:strings.LastIndex(s, "[[")] }, 2},
		"half of an entry":     {persistedRevocations, func(s string) string { return s[:strings.LastIndex(s, "unix")] }, 2},
		"a changed revocation": {persistedRevocations, func(s string) string { return flip(s, strings.Index(s, "unix = ")+9) }, 2},
		"no edition":           {persistedNetwork, func(string) string { return "" }, 3},
		"half of an edition":   {persistedNetwork, func(s string) string { return s[:len(s)/2] }, 3},
		"a changed edition":    {persistedNetwork, func(s string) string { return flip(s, strings.Index(s, "noise = ")+9) }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := persisted(t)
			path := filepath.Join("data", c.file)
			f.put(path, c.damage(f.get(path)))

			n, err := f.load()
			f.check(err)
			if n.Damaged == nil || !strings.Contains(n.Damaged.Error(), c.file) || len(n.Net.Revocations()) != c.kept {
				t.Errorf("it kept %d revocations, want %d, and noticed %v", len(n.Net.Revocations()), c.kept, n.Damaged)
			}
			f.check(n.Persist())
			f.check(nt.Must(f.load()).Damaged)
		})
	}
}

func TestANodeDoesNotStartOverAFileThatItCannotRead(t *testing.T) {
	for _, name := range []string{persistedNetwork, persistedRevocations, persistedRenewals} {
		f := newFolder(t, netconf.Replica)
		f.check(os.Mkdir(filepath.Join(f.dir, "data", name), 0o700))
		if _, err := f.load(); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("with an unreadable %s: %v", name, err)
		}
	}
}

// The operator takes a certificate that carries a revocation as proof that the node has it for good.
func TestANodePresentsARevocationOnlyOnceItIsStored(t *testing.T) {
	for name, diskFails := range map[string]bool{"a sound disk": false, "a failing disk": true} {
		t.Run(name, func(t *testing.T) {
			f := newFolder(t, netconf.Worker)
			n := nt.Must(f.load())
			root := f.founders.Authorities[0]
			stolen := nt.Must(root.Delegate(time.Now(), netconf.IssuerLife))
			thief := nt.Must(netconf.Chain(nt.Must(stolen.Issue(n.ID, time.Now(), time.Hour))))
			kept := nt.Must(root.Delegate(time.Now().Add(time.Second), netconf.IssuerLife))
			old := root.RevokeOldIssuers(kept.Cert, netconf.Generation(kept.Cert))
			renewal := nt.Must(kept.Renew(n.Certificate().Leaf, time.Now(), time.Hour, old))
			presents := func(n *Node) bool {
				_, ok := netconf.Carried(n.Certificate().Leaf)
				return ok
			}

			if diskFails {
				f.check(os.Rename(n.Data, n.Data+".away"))
				f.put("data", "")
			}
			f.check(n.AdoptRenewal(bytes.Join(renewal, nil)))
			if diskFails {
				if n.Persist() == nil || presents(n) {
					t.Error("the node presents a revocation that it could not store")
				}
				f.check(os.Remove(n.Data))
				f.check(os.Rename(n.Data+".away", n.Data))
				f.check(n.Persist())
			}
			if !presents(n) {
				t.Fatal("the node does not present its new certificate")
			}

			restarted := nt.Must(f.load())
			if _, err := restarted.Net.Identify(thief...); err == nil || !presents(restarted) {
				t.Errorf("after a restart, the thief's certificate gives the error %v; the node presents its new one: %v", err, presents(restarted))
			}
		})
	}
}

// The thief first gives the node a certificate that carries the real revocation's signature beside
// another key. The node must not take that to mean that it has stored the real one.
func TestAnImitationOfARevocationDoesNotCountAsStoringIt(t *testing.T) {
	f := newFolder(t, netconf.Worker)
	n := nt.Must(f.load())
	root := f.founders.Authorities[0]
	stolen := nt.Must(root.Delegate(time.Now().Add(time.Minute), netconf.IssuerLife))
	kept := nt.Must(root.Delegate(time.Now(), netconf.IssuerLife))
	old := root.RevokeOldIssuers(kept.Cert, netconf.Generation(kept.Cert))
	imitation := old
	imitation.Key = netconf.KeyHash(stolen.Cert)

	f.check(n.AdoptRenewal(bytes.Join(nt.Must(stolen.Renew(n.Certificate().Leaf, time.Now(), time.Hour, imitation)), nil)))
	f.check(n.AdoptRenewal(bytes.Join(nt.Must(kept.Renew(n.Certificate().Leaf, time.Now(), time.Hour, old)), nil)))
	if presented, _ := netconf.Carried(n.Certificate().Leaf); !bytes.Equal(presented.Key, old.Key) {
		t.Fatal("the node does not present its new certificate")
	}

	thief := nt.Must(netconf.Chain(nt.Must(stolen.Issue(n.ID, time.Now(), time.Hour))))
	if _, err := nt.Must(f.load()).Net.Identify(thief...); err == nil {
		t.Error("the node has confirmed the revocation, and trusts the thief after a restart")
	}
}

// The file is then longer than any other that a node reads.
func TestANodeRestartsWithEveryPositionsListFull(t *testing.T) {
	effort.SkipUnlessFull(t)
	f := newFolder(t, netconf.Replica)
	n := nt.Must(f.load())
	for _, root := range f.founders.Authorities {
		issuer := nt.Must(root.Delegate(time.Now(), time.Hour))
		var list []netconf.Revocation
		for i := range int64(netconf.MaxRevocations) {
			list = append(list, issuer.Revoke(issuer.Cert, time.Unix(i, 0)))
		}
		f.check(n.Net.Revoke(list...))
	}
	f.check(n.Persist())

	restarted, err := f.load()
	f.check(err)
	if got := len(restarted.Net.Revocations()); got != 3*netconf.MaxRevocations || restarted.Damaged != nil {
		t.Errorf("it has %d revocations, and noticed %v", got, restarted.Damaged)
	}
}

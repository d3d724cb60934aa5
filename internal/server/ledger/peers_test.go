package ledger

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

var worker = netconf.ID{Position: 1, Role: netconf.Worker}

// get calls replica 0's etcd port as replica 1 would, but with any certificate.
func (c *cluster) get(certs ...tls.Certificate) error {
	cfg := c.cfg[0].Node.Net.DialTLS(c.cfg[0].id(0))
	cfg.Certificates = certs
	tr := &http.Transport{TLSClientConfig: cfg}
	defer tr.CloseIdleConnections()
	resp, err := (&http.Client{Transport: tr}).Get("https://" + c.cfg[0].peers()[0] + "/members")
	if err == nil {
		resp.Body.Close()
	}
	return err
}

func TestOnlyReplicasMayConnect(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	check(t, c.get(c.cfg[1].Node.TLS))
	stranger := nt.Must(netconf.NewAuthority(1, time.Now()))
	for what, cert := range map[string]tls.Certificate{
		"a worker":                      nt.Must(c.issuer.Issue(worker, time.Now(), time.Hour)),
		"another position's replica":    nt.Must(nt.Issue(c.founders.Authorities[1], netconf.ID{Position: 2, Role: netconf.Replica}, time.Now(), time.Hour)),
		"another position's forgery":    nt.Must(nt.Issue(c.founders.Authorities[1], c.cfg[0].id(1), time.Now(), time.Hour)),
		"another network's replica":     nt.Must(nt.Issue(stranger, c.cfg[0].id(1), time.Now(), time.Hour)),
		"a replica with an expired key": nt.Must(c.issuer.Issue(c.cfg[0].id(1), time.Now(), -time.Minute)),
	} {
		if c.get(cert) == nil {
			t.Errorf("%s was let in", what)
		}
	}
	if c.get() == nil {
		t.Error("a client without a certificate was let in")
	}
}

// A worker takes a stopped replica's port, where the others keep dialling.
func TestOnlyReplicasAreDialled(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.stop(2)
	c.refusedAt(2, nt.Must(c.issuer.Issue(worker, time.Now(), time.Hour)))
}

func (c *cluster) refusedAt(i int, cert tls.Certificate) {
	impostor, err := tls.Listen("tcp", c.cfg[i].Node.LedgerListen, &tls.Config{Certificates: []tls.Certificate{cert}})
	check(c.t, err)
	defer impostor.Close()
	defer time.AfterFunc(patience, func() { impostor.Close() }).Stop()
	for range 20 {
		conn, err := impostor.Accept()
		check(c.t, err)
		err = conn.(*tls.Conn).Handshake()
		conn.Close()
		if err == nil {
			c.t.Fatal("a replica took an impostor for its peer")
		}
	}
}

// The thief has the leader, running, with all its connections open.
func TestARevokedReplicaIsCutOffAndReplaced(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	stolen := c.leader()
	a, b, old := (stolen+1)%replicas, (stolen+2)%replicas, c.cfg[stolen].Node
	c.put(stolen, 1, "before", "before")
	for _, i := range []int{a, b} {
		check(t, c.cfg[i].Node.Net.Revoke(c.issuer.Revoke(old.TLS.Leaf, time.Now())))
	}
	c.put(a, 2, "after", "after")
	c.stalls(2, stolen) // it neither learns that record nor writes one
	c.stop(stolen)
	c.refusedAt(stolen, old.TLS)

	c.cfg[stolen].Node = c.enrol(stolen, c.move(stolen, a, b))
	c.restore(stolen, "")
	c.start(stolen)
	c.holds(1, "before")
	c.holds(2, "after")
	c.stop(a)
	c.put(b, 3, "with the new machine's vote", "with the new machine's vote")
}

// move signs an edition with a new address for a replica, and tells some of the others.
func (c *cluster) move(i int, told ...int) []byte {
	n := c.cfg[0].Node.Net
	d := n.Newest().Next(n.RoundAt(time.Now())+100, time.Now())
	d.Positions[0].Replicas[i].Ledger = freeAddress(c.t)
	text := nt.Must(nt.Sign(d, c.founders).Marshal())
	for _, k := range told {
		nt.Must(c.cfg[k].Node.Net.Adopt(text))
	}
	return text
}

// The old machine is neither stopped nor revoked, and the others learn of the new one at different times.
func TestTwoMachinesAreNeverOneMember(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.put(0, 1, "before", "before")
	a := c.leader()
	b, moved := (a+1)%replicas, (a+2)%replicas
	oldConfig, text := c.cfg[moved], c.move(moved, a)
	old := c.swap(moved, nil)
	defer old.cancel()
	c.cfg[moved].Node, c.cfg[moved].Dir = c.enrol(moved, text), t.TempDir()
	c.start(moved)
	c.stalls(1, moved)

	nt.Must(c.cfg[b].Node.Net.Adopt(text))
	c.put(moved, 2, "after", "after")
	c.holds(1, "before")
	if got, err := old.Put(c.within(quiet), 2, "plan", []byte("a second draw")); err == nil {
		t.Errorf("the old machine answered %q", got)
	}

	nt.Must(oldConfig.Node.Net.Adopt(text))
	if err := <-old.done; !errors.Is(err, errReplaced) {
		t.Errorf("the old machine, told of the new one, ended with %v", err)
	}
	if err := nt.Must(New(oldConfig)).Run(c.within(patience)); !errors.Is(err, errReplaced) {
		t.Errorf("the old machine, restarted, ended with %v", err)
	}
}

// New keys from a new issuer are taken up while etcd runs, and then the old issuer is revoked.
func TestCertificatesChangeWithNoRestart(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	revocation := c.founders.Authorities[0].Revoke(c.issuer.Cert, time.Now())
	c.issuer = nt.Must(c.founders.Authorities[0].Delegate(time.Now(), time.Hour))
	for i, cfg := range c.cfg[:replicas] {
		fresh := c.enrol(i, cfg.Node.Net.Text())
		check(t, errors.Join(os.Rename(fresh.Cert, cfg.Node.Cert), os.Rename(fresh.Key, cfg.Node.Key), cfg.Node.Reload()))
	}
	for _, cfg := range c.cfg[:replicas] {
		check(t, cfg.Node.Net.Revoke(revocation))
	}
	c.put(0, 1, "after", "after")
	c.holds(1, "after")
	check(t, c.get(*c.cfg[1].Node.Certificate()))
	if c.get(c.cfg[1].Node.TLS) == nil {
		t.Error("a certificate from the revoked issuer was let in")
	}
}

func TestALeaderStepsDown(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	old := c.node(c.leader())
	c.eventually("the lead has moved", func() bool {
		old.StepDown(t.Context())
		return !old.Leads()
	})
}

// The leader stays alive here, so Raft's own timeout would not replace it.
func TestALeaderThatTheOthersSuspectIsReplaced(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	old := c.node(c.leader())
	for _, i := range c.all {
		c.suspicious[i].Store(true)
	}
	c.eventually("the lead has moved", func() bool { return !old.Leads() })

	for _, i := range c.all {
		c.suspicious[i].Store(false)
	}
	c.put(0, 1, "a", "a")
}

func TestServeRefusesBadRequests(t *testing.T) {
	cfg := newCluster(t).cfg[0]
	l, err := New(cfg)
	check(t, err)
	request := func(op string, at int) string {
		return fmt.Sprintf(`{"Version":%d,"Op":%q,"Address":%q}`, requestVersion, op, cfg.peers()[at])
	}
	for _, bad := range []struct {
		from int
		req  string
	}{{0, request("status", 0)}, {3, request("status", 1)}, {1, `{`}, {1, request("other", 1)}, {1, request("admit", 1)}, {1, request("status", 2)}, {1, request("check", 1)}} {
		if _, err := l.Serve(t.Context(), bad.from, []byte(bad.req)); err == nil {
			t.Errorf("%+v was served", bad)
		}
	}
	_, err = l.Serve(t.Context(), 1, []byte(request("status", 1)))
	check(t, err)
}

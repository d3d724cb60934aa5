package netconf_test

import (
	"crypto/rand"
	"crypto/tls"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

var genesis = time.Date(2026, 1, 2, 3, 4, 5, 678, time.FixedZone("", 3600))

func found(t *testing.T) (*netconf.Network, *nt.Founders) {
	t.Helper()
	n, f, err := nt.Fresh(gatewaytest.Describe(2, genesis), time.Now())
	if err != nil {
		t.Fatal(err)
	}
	return n, f
}

func wantError(t *testing.T, err error, part string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), part) {
		t.Errorf("got %v, want an error with %q", err, part)
	}
}

func TestTheFile(t *testing.T) {
	n, _ := found(t)
	text, _ := n.Newest().Marshal()
	again, err := netconf.Parse(append([]byte("# a comment\n"), text...))
	if err != nil || again.ID != n.ID || !again.Deadline(9).Equal(n.Deadline(9)) {
		t.Fatalf("it did not survive its file: %v", err)
	}
	for _, c := range [][3]string{
		{"noise = 3000", "noise = 2999", "did not sign"},
		{"capacity = 1000", "capacity = 1001", "did not sign"},
		{`"30s"`, `"31s"`, "did not sign"},
		{"03:04:05", "03:04:06", "did not sign"},
		{"gateway1:443", "elsewhere:443", "did not sign"},
		{"node:2", "node:3", "did not sign"},
		{"shards = 2", "shards = 3", "did not sign"},
		{"noise =", "noize =", `unknown key "noize"`},
		{"shards =", "shard =", `unknown key "position.shard"`},
		{`ca = "`, `ca = "!`, "base64"},
		{`ca = "`, `ca = "AAAA`, "position 1: ca"},
		{"noise = 3000", "noise = ", "line"},
	} {
		_, err := netconf.Parse([]byte(strings.Replace(string(text), c[0], c[1], 1)))
		wantError(t, err, c[2])
	}
	_, err = netconf.Load("no-such.toml")
	wantError(t, err, "no-such.toml")
}

func TestEveryPositionMustSign(t *testing.T) {
	n, f := found(t)
	for i := range onion.Positions {
		d := n.Newest().Configuration
		d.Signatures = slices.Clone(d.Signatures)
		d.Signatures[i] = f.Authorities[(i+1)%onion.Positions].Sign(d)
		_, err := d.Verify()
		wantError(t, err, "did not sign")
		d.Signatures = slices.Delete(d.Signatures, i, i+1)
		_, err = d.Verify()
		wantError(t, err, "must sign")
	}
}

func TestSignedNonsenseIsRefused(t *testing.T) {
	type D = netconf.Configuration
	for part, change := range map[string]func(*D){
		"noise 0":            func(d *D) { d.Noise = 0 },
		"period":             func(d *D) { d.Period = 0 },
		"genesis":            func(d *D) { d.Genesis = time.Time{} },
		"capacity":           func(d *D) { d.Capacity = 0 },
		"2 positions":        func(d *D) { d.Positions = d.Positions[:2] },
		"position 2: shards": func(d *D) { d.Positions[1].Shards = onion.MaxShards + 1 },
		"3 replicas":         func(d *D) { d.Positions[2].Replicas = d.Positions[2].Replicas[:2] },
		"2 workers":          func(d *D) { d.Positions[0].Workers = d.Positions[0].Workers[:1] },
		"must have gateways": func(d *D) { d.Positions[0].Gateways = nil },
		"and no other":       func(d *D) { d.Positions[1].Gateways = d.Positions[0].Gateways },
		"host:port":          func(d *D) { d.Positions[0].Gateways[0].Address = "gateway" },
	} {
		d := gatewaytest.Describe(2, genesis)
		change(&d)
		_, _, err := nt.Fresh(d, time.Now())
		wantError(t, err, part)
	}
}

func TestAnAnnouncementNeedsThreeSignaturesOnOneSet(t *testing.T) {
	n, f := found(t)
	set := onion.KeySet{Network: n.ID, Round: 7, Noise: uint32(n.Newest().Noise)}
	for i := range set.Offers {
		var key onion.PrivateKey
		rand.Read(key[:])
		set.Offers[i] = onion.Offer{Key: key.Public(), Shards: 2}
	}
	sign := func(set onion.KeySet) netconf.Announcement {
		a := netconf.Announcement{Keys: set}
		for i, key := range f.SigningKeys {
			a.Signatures[i] = netconf.SignKeys(key, set)
		}
		return a
	}
	if route, err := n.Route(sign(set)); err != nil || route.Round() != 7 {
		t.Fatal(err)
	}
	otherRound, otherNetwork, weak := set, set, set
	otherRound.Round++
	otherNetwork.Network[0]++
	weak.Offers[2].Key = onion.PublicKey{1}
	for i := range onion.Positions {
		for _, wrong := range []netconf.Signature{{}, sign(otherRound).Signatures[i], sign(set).Signatures[(i+1)%onion.Positions]} {
			a := sign(set)
			a.Signatures[i] = wrong
			_, err := n.Route(a)
			wantError(t, err, "did not sign")
		}
	}
	_, err := n.Route(sign(otherNetwork))
	wantError(t, err, "another network")
	_, err = n.Route(sign(weak))
	wantError(t, err, "prime order")
}

func TestSchedule(t *testing.T) {
	n, _ := found(t)
	for _, r := range []uint64{1, 2, 1_000_000} {
		if n.RoundAt(n.Opens(r)) != r || n.RoundAt(n.Deadline(r).Add(-1)) != r || n.RoundAt(n.Deadline(r)) != r+1 {
			t.Errorf("round %d's window is wrong", r)
		}
		steps := []time.Time{n.Plan(r), n.Opens(r), n.Prepare(r), n.Start(r), n.Deadline(r), n.Freeze(r), n.Overdue(r), n.Cutoff(r), n.Deadline(r + 1)}
		if !slices.IsSortedFunc(steps, time.Time.Compare) {
			t.Errorf("round %d's steps are out of order: %v", r, steps)
		}
		if end := n.Deadline(r + netconf.RecentRounds + 1); n.Oldest(end.Add(-1)) != r || n.Oldest(end) != r+1 {
			t.Errorf("round %d is kept for the wrong time", r)
		}
	}
	if before := genesis.Add(-time.Hour); n.RoundAt(before) != 1 || n.Oldest(before) != 1 {
		t.Error("rounds do not count from 1")
	}
}

// Anyone can name any round. None may wrap around to a time that is near.
func TestHugeRoundsLieInTheFarFuture(t *testing.T) {
	n, _ := found(t)
	for _, r := range []uint64{1<<54 + 5, 1 << 63, math.MaxUint64} {
		if got := n.Plan(r); got.Before(genesis.AddDate(200, 0, 0)) {
			t.Errorf("round %d is planned at %v", r, got)
		}
	}
}

func id(name string) netconf.ID {
	id, err := netconf.ParseID(name)
	if err != nil {
		panic(err)
	}
	return id
}

func TestNames(t *testing.T) {
	for _, name := range []string{"worker0.p2", "replica2.p3", "gateway9999.p1", "operator0.p1"} {
		if got := id(name).String(); got != name {
			t.Errorf("%s came back as %s", name, got)
		}
	}
	for _, name := range []string{"", "worker0", "worker01.p1", "worker0.p0", "worker0.p4", "client0.p1", "worker0.p1\n", "xworker0.p1"} {
		_, err := netconf.ParseID(name)
		wantError(t, err, "not a node's name")
	}
	n, _ := found(t)
	for _, absent := range []netconf.ID{{}, id("worker3.p1"), id("gateway0.p2"), {Position: 1, Role: netconf.Worker, Index: -1}} {
		if _, ok := n.Node(absent); ok {
			t.Errorf("found %v", absent)
		}
	}
}

func handshake(t *testing.T, client, server *tls.Config) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	done := make(chan error, 1)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			err = conn.(*tls.Conn).Handshake()
			conn.Close()
		}
		done <- err
	}()
	conn, err := tls.Dial("tcp", listener.Addr().String(), client)
	if err != nil {
		return err
	}
	defer conn.Close()
	return <-done
}

func TestACertificateCountsOnlyUnderItsOwnPositionsRoot(t *testing.T) {
	n, f := found(t)
	_, strangers := found(t)
	issue := func(a *netconf.Authority, name string, life time.Duration) tls.Certificate {
		cert, err := nt.Issue(a, id(name), time.Now(), life)
		if err != nil {
			t.Fatal(err)
		}
		return cert
	}
	dial := func(from []tls.Certificate, to string, server tls.Certificate) error {
		config := n.DialTLS(id(to))
		config.Certificates = from
		return handshake(t, config, n.ListenTLS(server))
	}
	server, caller := issue(f.Authorities[0], "worker0.p1", time.Hour), issue(f.Authorities[1], "worker1.p2", time.Hour)
	if got, err := n.Identify(caller.Leaf); err != nil || got != id("worker1.p2") {
		t.Fatalf("identified %v, %v", got, err)
	}
	if err := dial([]tls.Certificate{caller}, "worker0.p1", server); err != nil {
		t.Fatal(err)
	}
	if dial(nil, "worker0.p1", server) == nil || dial([]tls.Certificate{caller}, "worker1.p1", server) == nil {
		t.Error("connected with no certificate, or to the wrong node")
	}
	for name, cert := range map[string]tls.Certificate{
		"another position's root": issue(f.Authorities[1], "worker0.p1", time.Hour),
		"another network's root":  issue(strangers.Authorities[0], "worker0.p1", time.Hour),
		"expired":                 issue(f.Authorities[0], "worker0.p1", -time.Hour),
		"not listed":              issue(f.Authorities[0], "worker7.p1", time.Hour),
		"a foreign operator":      issue(f.Authorities[1], "operator0.p1", time.Hour),
	} {
		if dial([]tls.Certificate{cert}, "worker0.p1", server) == nil || dial([]tls.Certificate{caller}, "worker0.p1", cert) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	_, err := n.Identify(f.Authorities[0].Cert)
	wantError(t, err, "names no node")
}

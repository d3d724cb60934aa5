package configsync

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// issuer makes an issuer of position 1 that began some hours ago.
func (w *world) issuer(hoursAgo int) *netconf.Issuer {
	return nt.Must(w.founders.Authorities[0].Delegate(time.Now().Add(-time.Duration(hoursAgo)*time.Hour), netconf.IssuerLife))
}

// enrolWith makes a node whose certificate was issued two hours ago, with the given life.
func (w *world) enrolWith(issuer *netconf.Issuer, name string, life time.Duration) *config.Node {
	dir := w.TempDir()
	w.check(os.WriteFile(filepath.Join(dir, "first.toml"), w.net.Text(), 0o600))
	cert := nt.Must(issuer.Issue(nt.Must(netconf.ParseID(name)), time.Now().Add(-2*time.Hour), life))
	return nt.Must(config.Load(nt.WriteNode(dir, "first.toml", ".", cert, w.founders.SigningKeys[0])))
}

func renewal(issuer *netconf.Issuer, node *config.Node, at time.Time, life time.Duration) netconf.Bytes {
	return bytes.Join(nt.Must(issuer.Renew(node.TLS.Leaf, at, life)), nil)
}

// renew publishes new certificates for the nodes, as their operator does.
func (w *world) renew(issuer *netconf.Issuer, revocations []netconf.Revocation, nodes ...*config.Node) error {
	operator := w.enrol("operator0.p1")
	update := Update{Revocations: revocations}
	for _, node := range nodes {
		chain := renewal(issuer, node, time.Now(), netconf.NodeLife)
		w.check(operator.AdoptRenewal(chain))
		update.Renewals = append(update.Renewals, chain)
	}
	return Publish(w.Context(), rpc.Connect(operator), w.net, 1, update)
}

func (w *world) awaitRenewed(nodes ...*config.Node) {
	for _, node := range nodes {
		w.eventually(node.ID.String()+" is renewed", func() bool {
			return !node.Certificate().Leaf.Equal(node.TLS.Leaf) && node.CheckCertificate() == nil && node.Fresh()
		})
	}
}

func TestOneRenewalFixesAPositionWhoseCertificatesHaveAllExpired(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	issuer := w.issuer(3)
	var nodes []*config.Node
	for _, name := range []string{"replica0.p1", "replica1.p1", "worker0.p1", "replica2.p1", "worker1.p1"} {
		nodes = append(nodes, w.enrolWith(issuer, name, time.Hour))
	}
	for _, node := range nodes[:4] {
		w.start(node)
	}
	if w.publish(Update{}) == nil {
		t.Fatal("replicas with expired certificates were trusted")
	}
	statusOnly := w.enrolWith(issuer, "operator1.p1", time.Hour)
	w.check(w.renew(issuer, nil, append(nodes, statusOnly)...))
	w.awaitRenewed(nodes[:4]...)

	// This worker was off during the renewal. It keeps what it fetches through a restart.
	w.start(nodes[4])
	w.awaitRenewed(nodes[4])
	w.eventually("the renewal is stored", func() bool {
		again := nt.Must(config.Load(filepath.Join(nodes[4].Data, "node.toml")))
		return again.Reload() == nil && again.CheckCertificate() == nil
	})

	Learn(t.Context(), rpc.Connect(statusOnly), statusOnly)
	w.check(statusOnly.CheckCertificate())
}

func TestAReplicaThatMissedARenewalGetsEveryNodesCertificate(t *testing.T) {
	w := newWorld(t)
	issuer := w.issuer(3)
	first := w.startAll("replica0.p1", "replica1.p1", "replica2.p1")
	late := first[2]
	late.stop()
	worker := w.enrolWith(issuer, "worker0.p1", time.Hour)
	chain := renewal(issuer, worker, time.Now(), netconf.NodeLife)
	w.check(first[0].AdoptRenewal(chain))

	w.start(late.Node)
	w.eventually("the replica has it", func() bool { return late.Renewal(worker.ID) != nil })
}

func TestALapsedCertificateIsGoodOnlyForFetchingItsOwnRenewal(t *testing.T) {
	w := newWorld(t)
	issuer := w.issuer(3)
	replica := w.startAll("replica0.p1", "replica1.p1", "replica2.p1")[0]
	lapsed := w.enrolWith(issuer, "worker0.p1", time.Hour)
	formerKey := w.enrolWith(issuer, "worker0.p1", time.Hour)
	call := func(as *config.Node, path string) error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute/2)
		defer cancel()
		_, err := rpc.Connect(as).Do(ctx, rpc.Call{To: replica.ID, Path: path, Body: []byte("{}"), Limit: 1 << 20})
		return err
	}
	wantNoAnswer := func(who string, as *config.Node) {
		err := call(as, "/config")
		if _, answered := errors.AsType[rpc.Status](err); answered || err == nil {
			t.Errorf("%s was admitted: %v", who, err)
		}
	}

	wantNoAnswer("a key that is not renewed", lapsed)
	w.check(w.renew(issuer, nil, lapsed))
	w.check(call(lapsed, "/config"))
	for _, path := range []string{"/wait", rpc.PingPath, "/poll", "/publish"} {
		if err := call(lapsed, path); !errors.Is(err, rpc.ErrUnavailable) {
			t.Errorf("%s with a lapsed certificate: %v", path, err)
		}
	}
	wantNoAnswer("another key of the same name", formerKey)

	w.check(w.publish(Update{Revocations: w.revocation(lapsed)}))
	wantNoAnswer("a revoked key", lapsed)
	if w.renew(issuer, nil, lapsed) == nil || replica.Renewal(lapsed.ID) != nil {
		t.Error("a revoked key was renewed")
	}
}

// These are the lies that a stolen replica can tell, and a thief with a former issuer.
func TestNobodyCanForgeOrUndoARenewal(t *testing.T) {
	w := newWorld(t)
	stolen, issuer := w.issuer(4), w.issuer(3)
	worker := w.enrolWith(stolen, "worker0.p1", netconf.NodeLife)
	now := time.Now()
	w.check(worker.AdoptRenewal(renewal(issuer, worker, now, netconf.NodeLife)))
	want := worker.Certificate()

	foreign := nt.Must(w.founders.Authorities[1].Delegate(now, netconf.IssuerLife))
	for what, chain := range map[string]netconf.Bytes{
		"an earlier certificate":   renewal(issuer, worker, now.Add(-time.Hour), netconf.IssuerLife),
		"the former issuer's":      renewal(stolen, worker, now.Add(time.Hour), netconf.IssuerLife),
		"another position's":       renewal(foreign, worker, now.Add(time.Hour), time.Hour),
		"one that is not yet good": renewal(issuer, worker, now.Add(48*time.Hour), time.Hour),
		"another node's":           renewal(issuer, w.enrol("worker1.p1"), now.Add(time.Hour), time.Hour),
		"no certificate":           nil,
	} {
		if worker.AdoptRenewal(chain) == nil || worker.Certificate() != want {
			t.Errorf("%s was adopted", what)
		}
	}
	worker.AdoptRenewal(renewal(issuer, w.enrol("worker0.p1"), now.Add(time.Hour), time.Hour))
	if worker.Certificate() != want {
		t.Error("the node presents a certificate whose key it lacks")
	}
}

func TestRevokingAnIssuerLocksNoNodeOut(t *testing.T) {
	w := newWorld(t)
	stolen, issuer := w.issuer(4), w.issuer(3)
	var nodes []*config.Node
	for _, name := range []string{"replica0.p1", "replica1.p1", "replica2.p1", "worker0.p1"} {
		nodes = append(nodes, w.enrolWith(stolen, name, netconf.NodeLife))
		w.start(nodes[len(nodes)-1])
	}
	w.check(w.renew(issuer, []netconf.Revocation{w.founders.Authorities[0].Revoke(stolen.Cert, time.Now())}, nodes...))
	w.awaitRenewed(nodes...)
}

func TestAnOperatorRenewsOnlyAReplicaThatHasItsKey(t *testing.T) {
	w := newWorld(t)
	issuer := w.issuer(3)
	var enrolled []*config.Node
	for _, name := range []string{"replica0.p1", "replica1.p1", "replica2.p1"} {
		node := w.enrolWith(issuer, name, time.Hour)
		enrolled = append(enrolled, node)
		impostor := w.enrolWith(issuer, name, time.Hour)
		w.start(impostor)
	}
	if w.renew(issuer, nil, enrolled...) == nil {
		t.Error("replicas with other keys counted as a majority")
	}
}

// padded puts zeros after the signature of one certificate of a chain. No signature covers them.
func padded(chain netconf.Bytes, which, zeros int) netconf.Bytes {
	var b cryptobyte.Builder
	for i, cert := range nt.Must(x509.ParseCertificates(chain)) {
		var content cryptobyte.String
		raw := cryptobyte.String(cert.Raw)
		raw.ReadASN1(&content, asn1.SEQUENCE)
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			b.AddBytes(content)
			if i == which {
				b.AddBytes(make([]byte, zeros))
			}
		})
	}
	return b.BytesOrPanic()
}

// A node that presents a certificate which no handshake accepts cannot be sent a better one.
func TestAStolenReplicaCannotLockNodesOutWithAPaddedRenewal(t *testing.T) {
	w := newWorld(t)
	issuer := w.issuer(3)
	var nodes []*config.Node
	var lies []netconf.Bytes
	for _, name := range []string{"replica0.p1", "replica1.p1"} {
		node := w.enrolWith(issuer, name, netconf.NodeLife)
		genuine := renewal(issuer, node, time.Now().Add(-time.Hour), netconf.NodeLife)
		lies = append(lies, padded(genuine, 0, 500))
		nodes = append(nodes, node)
	}

	var polls atomic.Int32
	w.serve(w.enrol("replica2.p1"), func(m *rpc.Mux) {
		api.ConfigSync.Serve(m, func(context.Context, rpc.Request, api.None) ([]byte, error) {
			polls.Add(1)
			return syncResponse{Update: Update{Renewals: lies}}.encode(), nil
		})
	}, func(context.Context) {})
	for _, node := range nodes {
		w.start(node)
	}
	w.eventually("a replica has taken in the lies and asked again", func() bool { return polls.Load() > 4 })

	w.check(w.renew(issuer, nil, nodes...))
	w.awaitRenewed(nodes...)
}

func TestAnAnswerIsNotReadPastAForgedRenewal(t *testing.T) {
	w := newWorld(t)
	issuer := w.issuer(3)
	replica := w.enrolWith(issuer, "replica0.p1", netconf.NodeLife)
	worker := w.enrolWith(issuer, "worker0.p1", netconf.NodeLife)
	adopt := func(node *config.Node, renewals ...netconf.Bytes) error {
		return Follow(node, slog.New(slog.DiscardHandler)).adoptRenewals(renewals)
	}
	w.check(adopt(replica, renewal(issuer, replica, time.Now(), netconf.NodeLife)))
	outdated := renewal(issuer, replica, time.Now().Add(-time.Hour), netconf.IssuerLife)
	genuine := renewal(issuer, worker, time.Now(), netconf.NodeLife)
	forged := renewal(nt.Must(w.founders.Authorities[1].Delegate(time.Now(), netconf.IssuerLife)), worker, time.Now(), time.Hour)

	if err := adopt(replica, forged, genuine); !errors.Is(err, config.ErrForged) || replica.Renewal(worker.ID) != nil {
		t.Errorf("the replica read on after a forgery: %v", err)
	}
	if adopt(replica, outdated, genuine); replica.Renewal(worker.ID) == nil {
		t.Error("a renewal that was only out of date hid the next one")
	}
	if adopt(worker, genuine, genuine) == nil || worker.Renewal(worker.ID) != nil {
		t.Error("a worker read a list of renewals")
	}
}

func TestARenewalHasOneEncodingAndFitsAHandshake(t *testing.T) {
	w := newWorld(t)
	issuer := w.issuer(3)
	worker := w.enrolWith(issuer, "worker0.p1", netconf.NodeLife)
	genuine := renewal(issuer, worker, time.Now(), netconf.NodeLife)

	// A thief with the issuer's key can sign a certificate of any size.
	template := *nt.Must(x509.ParseCertificates(genuine))[0]
	template.DNSNames = append(template.DNSNames, strings.Repeat("a.", 250)+"a")
	large := nt.Must(x509.CreateCertificate(rand.Reader, &template, issuer.Cert, template.PublicKey, issuer.Key))

	for what, chain := range map[string]netconf.Bytes{
		"a padded certificate": padded(genuine, 0, 1),
		"a padded issuer":      padded(genuine, 1, 1),
		"a large certificate":  append(large, issuer.Cert.Raw...),
	} {
		if worker.AdoptRenewal(chain) == nil {
			t.Errorf("%s was adopted", what)
		}
	}
	w.check(worker.AdoptRenewal(genuine))
}

// Operators' names are not listed in any edition, so a thief with an issuer can make up any number.
func TestRevokingAnIssuerFreesTheRoomThatItsRenewalsTook(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	stolen, issuer := w.issuer(4), w.issuer(3)
	replica := w.enrolWith(issuer, "replica0.p1", netconf.NodeLife)
	for i := range config.MaxRenewals {
		cert := nt.Must(stolen.Issue(netconf.ID{Position: 1, Role: netconf.Operator, Index: i}, time.Now(), time.Hour))
		w.check(replica.AdoptRenewal(bytes.Join(cert.Certificate, nil)))
	}
	genuine := renewal(issuer, replica, time.Now(), netconf.NodeLife)
	if replica.AdoptRenewal(genuine) == nil {
		t.Fatal("a replica holds more renewals than a message can carry")
	}

	w.check(replica.Net.Revoke(w.founders.Authorities[0].Revoke(stolen.Cert, time.Now())))
	w.start(replica)
	w.eventually("there is room again", func() bool { return replica.AdoptRenewal(genuine) == nil })
}

// Revoking an issuer undoes its revocations, so the operator's records alone keep such a key
// out. docs/operating.md says what to do when those records come from an older backup.
func TestAKeyThatAFormerIssuerRevokedReturnsOnlyIfItIsRenewed(t *testing.T) {
	w := newWorld(t)
	former, issuer := w.issuer(4), w.issuer(3)
	replica := w.startAll("replica0.p1", "replica1.p1", "replica2.p1")[0]
	thief := w.enrolWith(former, "worker0.p1", netconf.NodeLife)
	w.check(w.publish(Update{Revocations: []netconf.Revocation{former.Revoke(thief.TLS.Leaf, time.Now())}}))
	w.check(w.publish(Update{Revocations: []netconf.Revocation{w.founders.Authorities[0].Revoke(former.Cert, time.Now())}}))

	_, err := rpc.Connect(thief).Do(t.Context(), rpc.Call{To: replica.ID, Path: "/config", Body: []byte("{}"), Limit: 1 << 20})
	if _, answered := errors.AsType[rpc.Status](err); answered || err == nil {
		t.Fatalf("the key was admitted with no renewal: %v", err)
	}

	w.check(w.renew(issuer, nil, thief))
	w.start(thief)
	w.awaitRenewed(thief)
}

//go:build cluster

package bench_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// Every certificate of every node runs out three times: while clients upload, at a
// deadline, and while the round is mixed. Each time the next was published a period before.
func TestChangeCertificates(t *testing.T) { eachTransport(t, testChangeCertificates) }

func testChangeCertificates(t *testing.T, over transport) {
	s := newScenario(t, over, 9)
	s.tell(func(ctx context.Context) error {
		// Certificates count in whole seconds, and nodes look at them once a second.
		deadline := func(rounds uint64) time.Time { return s.Net.Deadline(s.first + rounds) }
		ends := []time.Time{deadline(2).Add(-time.Second), deadline(4), deadline(6).Add(time.Second), deadline(1000)}
		if err := inTurn(func() error { return s.Renew(ctx, ends[0]) }, func() error { return s.awaitStored(ctx, ends[0]) }); err != nil {
			return err
		}
		for i, end := range ends[:3] {
			old := nt.Must(config.Load(s.node(1, netconf.Worker, 0).Config()))
			asOld := func() (*line, error) { return s.dial(*old.Certificate(), s.node(1, netconf.Replica, 0)) }
			var open *line
			err := inTurn(
				func() error { return s.until(ctx, end.Add(-s.Net.Period)) },
				func() error { return s.Renew(ctx, ends[i+1]) },
				func() (err error) { open, err = asOld(); return err },
				func() error { return open.get("/poll") },
				func() error { return s.until(ctx, end.Add(2*time.Second)) },
				func() error { return s.allShow(ends[i+1]) },
			)
			if err != nil {
				return err
			}
			if l, err := asOld(); err == nil && l.get("/poll") == nil || open.get("/poll") == nil {
				t.Error("a certificate that has run out was served")
			}
		}
		return nil
	})
}

// awaitStored waits until worker 0 of position 1 has stored a certificate that ends at a given time.
func (s *scenario) awaitStored(ctx context.Context, end time.Time) error {
	for {
		n, err := config.Load(s.node(1, netconf.Worker, 0).Config())
		if err != nil || n.Certificate().Leaf.NotAfter.Sub(end).Abs() <= time.Second {
			return err
		}
		if err := s.until(ctx, time.Now().Add(50*time.Millisecond)); err != nil {
			return err
		}
	}
}

// allShow demands that each node shows a certificate that ends at a given time.
func (s *scenario) allShow(end time.Time) error {
	for _, n := range s.Nodes() {
		l, err := s.dial(nt.Must(s.Identity(n.ID)), n)
		if err != nil {
			return err
		}
		if got := l.ConnectionState().PeerCertificates[0].NotAfter; got.Sub(end).Abs() > time.Second {
			s.t.Errorf("the certificate of %v ends at %v, and not at %v", n.ID, got, end)
		}
	}
	return nil
}

// A line is one connection, which never redials and heeds no revocation.
type line struct {
	*tls.Conn
	calls   *multiplex.Transport // nil if it leads to a gateway
	answers chan error
}

func (s *scenario) dial(as tls.Certificate, to *cluster.Node) (*line, error) {
	dialer := tls.Dialer{Config: s.Net.DialTLS(to.ID)}
	if dialer.Config.Certificates = []tls.Certificate{as}; to.ID.Role == netconf.Gateway {
		dialer.Config.NextProtos = []string{wire.ALPN}
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), s.Net.Period)
	defer cancel()
	conn, err := dialer.DialContext(ctx, "tcp", to.Address)
	if err != nil {
		return nil, err
	}
	s.t.Cleanup(func() { conn.Close() })

	l := &line{Conn: conn.(*tls.Conn), answers: make(chan error, 1)}
	if to.ID.Role != netconf.Gateway {
		l.calls = multiplex.NewTransport(func(context.Context) (net.Conn, error) { return conn, nil })
	}
	return l, nil
}

func (l *line) ask(path string) {
	l.SetDeadline(time.Now().Add(time.Minute))
	go func() { l.answers <- l.call(path) }()
}

func (l *line) call(path string) error {
	resp, err := l.calls.RoundTrip(nt.Must(http.NewRequest(http.MethodGet, "https://node"+path, nil)))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	defer l.SetDeadline(time.Time{}) // an idle connection is still being read

	if resp.StatusCode >= http.StatusMultipleChoices {
		return errors.New(resp.Status)
	}
	_, err = io.Copy(io.Discard, resp.Body)
	return err
}

// answer returns nil if what was asked for came.
func (l *line) answer() error { return <-l.answers }

func (l *line) get(path string) error {
	l.ask(path)
	return l.answer()
}

// An attacker has a node's machine, which goes on running, and uses its keys besides.
type attacker struct {
	machine *cluster.Node
	keys    *config.Node
	open    map[*cluster.Node]*line // to every other replica and worker
	waiting []*line                 // on its replicas, for a secret that is not drawn yet
}

// A worker of position 1 and the leader of position 2's ledger are stolen. Their
// operators shut them out, and then replace them and the replica's signing key.
func TestChangeStolen(t *testing.T) { eachTransport(t, testChangeStolen) }

func testChangeStolen(t *testing.T, over transport) {
	s := newTwinnedScenario(t, over, 10)
	s.tell(func(ctx context.Context) error {
		leader, err := s.leader(ctx, 2)
		if err != nil {
			return err
		}
		attackers := []*attacker{{machine: s.node(1, netconf.Worker, 0)}, {machine: leader}}
		var added netconf.ID
		var cut, from uint64
		return inTurn(
			func() error { return errors.Join(s.steal(attackers[0]), s.steal(attackers[1])) },
			func() error { return s.until(ctx, s.Net.Deadline(s.first)) }, // with a round in their hands
			func() error { cut = s.open(); return s.shutOut(ctx, attackers) },
			func() (err error) { added, err = s.add(1, netconf.Worker); return err },
			func() error {
				return s.EditInventory(1, func(inv *operator.Inventory) { inv.Nodes["worker0"] = operator.Entry{Lost: true} })
			},
			func() error { return s.rotate(2, leader) },
			func() (err error) { from, err = s.replace(ctx, leader.ID); return err },
			func() error { _, err := s.Join(added); return err },
			func() error { return s.until(ctx, s.Net.Cutoff(from+1)) },
			func() error { return s.workedFrom(ctx, []*cluster.Node{s.Node(added)}, from, from+2) },
			func() error { return s.signedAnew(ctx, attackers[1].keys, from) },
			func() error { return errors.Join(s.getsNothing(attackers[0]), s.getsNothing(attackers[1])) },
			func() error { return errors.Join(s.idle(ctx, attackers[0], cut-1), s.idle(ctx, attackers[1], cut+1)) },
		)
	})
}

// steal shows what the keys are worth: every server answers, and a round's secret comes.
func (s *scenario) steal(t *attacker) (err error) {
	if t.keys, err = config.Load(t.machine.Config()); err != nil {
		return err
	}
	t.open = map[*cluster.Node]*line{}
	for _, n := range s.Nodes() {
		if n == t.machine || n.ID.Role == netconf.Gateway {
			continue
		}
		if t.open[n], err = s.dial(t.keys.TLS, n); err == nil {
			err = t.open[n].get("/echo")
		}
		if err == nil && n.ID.Role == netconf.Replica && n.ID.Position == t.machine.ID.Position {
			err = t.open[n].get(fmt.Sprint("/secret/", s.first))
			t.waiting = append(t.waiting, nt.Must(s.dial(t.keys.TLS, n)))
		}
		if err != nil {
			return fmt.Errorf("the keys of %v are of no use at %v: %w", t.machine.ID, n.ID, err)
		}
	}
	return nil
}

// shutOut demands that a position's replicas refuse an attacker at once, and all other
// servers within three seconds.
func (s *scenario) shutOut(ctx context.Context, attackers []*attacker) error {
	for _, t := range attackers {
		id := t.machine.ID
		for _, l := range t.waiting {
			l.ask(fmt.Sprint("/secret/", s.open()+2))
		}
		if err := s.Operators[id.Position-1].Revoke(ctx, []netconf.ID{id}, time.Now()); err != nil {
			return err
		}
		s.say("%v is revoked", id)
		for n, l := range t.open {
			if n.ID.Role == netconf.Replica && n.ID.Position == id.Position && l.get(fmt.Sprint("/secret/", s.open())) == nil {
				s.t.Errorf("%v gave a secret to %v", n.ID, id)
			}
		}
	}
	err := s.until(ctx, time.Now().Add(3*time.Second))
	for _, t := range attackers {
		for _, l := range t.waiting {
			if l.answer() == nil {
				s.t.Errorf("%v got what it had asked for before it was revoked", t.machine.ID)
			}
		}
		for n, l := range t.open {
			if !slices.ContainsFunc(attackers, func(t *attacker) bool { return t.machine == n }) && l.get("/echo") == nil {
				s.t.Errorf("%v still answers %v on an open connection", n.ID, t.machine.ID)
			}
		}
	}
	return err
}

// getsNothing tries new connections to every server that is not itself stolen.
func (s *scenario) getsNothing(t *attacker) error {
	for _, n := range s.Nodes() {
		if listed, _ := s.Net.Node(n.ID); listed.Address != n.Address || n.ID.Role == netconf.Gateway {
			continue
		}
		honest, err := s.dial(nt.Must(s.Identity(netconf.ID{Position: n.ID.Position, Role: netconf.Operator})), n)
		if err == nil {
			err = honest.get("/echo")
		}
		if err != nil {
			return err
		}
		if l, err := s.dial(t.keys.TLS, n); err == nil && l.get("/echo") == nil {
			s.t.Errorf("%v answers %v on a new connection", n.ID, t.machine.ID)
		}
	}
	return nil
}

// idle demands that the stolen machine, by its own account, has had no piece or
// record of a round after the given one.
func (s *scenario) idle(ctx context.Context, t *attacker, last uint64) error {
	// Its own idea of the network is the one in which it is still listed, and where.
	cert, err := s.Identity(netconf.ID{Position: t.keys.ID.Position, Role: netconf.Operator})
	if err != nil {
		return err
	}
	var r health.Report
	client := rpc.Connect(&config.Node{ID: t.keys.ID, Net: t.keys.Net, TLS: cert})
	body, err := client.Do(ctx, rpc.Call{To: t.keys.ID, Path: "/status", Limit: 64 << 10})
	if err = errors.Join(err, json.Unmarshal(body, &r)); err != nil {
		return err
	}
	rounds := worked(r)
	if s.say("the stolen %v had rounds %v", r.Node, rounds); len(rounds) == 0 || slices.Max(rounds) > last {
		s.t.Errorf("it should have had some, and none after %d", last)
	}
	return nil
}

// rotate makes a new signing key, and hands it to the replicas that are not stolen.
func (s *scenario) rotate(position int, stolen *cluster.Node) error {
	o := s.Operators[position-1]
	err := o.NewSigningKey()
	for _, n := range s.all(position, netconf.Replica) {
		if n != stolen && err == nil {
			err = n.InstallFile(filepath.Join(o.Dir, operator.SigningFile), operator.SigningFile)
		}
	}
	return err
}

// signedAnew demands that the stolen key signed the round before a given one, and is
// worth nothing in that round.
func (s *scenario) signedAnew(ctx context.Context, stolen *config.Node, from uint64) error {
	p := stolen.ID.Position
	for _, round := range []uint64{from - 1, from} {
		keys, err := logged(ctx, s, 1, record.Keys, round)
		if err != nil {
			return err
		}
		if good := s.Net.Signed(p, keys, netconf.SignKeys(stolen.Signing[0], keys)); good != (round < from) {
			s.t.Errorf("in round %d the stolen key's signature is good: %v; the new one holds from %d", round, good, from)
		}
	}
	return nil
}

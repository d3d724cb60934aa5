package configsync

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A world is followers on real links. Each port is held throughout, and served at times.
type world struct {
	*testing.T
	net      *netconf.Network
	founders *nt.Founders
	ports    map[string]*net.TCPListener
}

type server struct {
	*config.Node
	client  *rpc.Client
	stop    func()
	waiting atomic.Int32 // calls at /wait
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	w := &world{T: t, ports: map[string]*net.TCPListener{}}
	w.net, w.founders = nt.Found(func(d *netconf.Configuration) {
		for _, p := range d.Positions {
			for _, nodes := range [][]netconf.Node{p.Replicas, p.Workers} {
				for i := range nodes {
					l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
					t.Cleanup(func() { l.Close() })
					nodes[i].Address = l.Addr().String()
					w.ports[nodes[i].Address] = l.(*net.TCPListener)
				}
			}
		}
	})
	return w
}

func (w *world) check(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) eventually(what string, ok func() bool) {
	w.Helper()
	for began := time.Now(); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			w.Fatal("gave up waiting until ", what)
		}
	}
}

// enrol makes a node with the first edition and an empty disk.
func (w *world) enrol(name string) *config.Node {
	id, dir := nt.Must(netconf.ParseID(name)), w.TempDir()
	w.check(os.WriteFile(filepath.Join(dir, "first.toml"), w.net.Text(), 0o600))
	issuer := nt.Must(w.founders.Authorities[id.Position-1].Delegate(time.Now(), time.Hour))
	cert := nt.Must(issuer.Issue(id, time.Now(), time.Hour))
	return nt.Must(config.Load(nt.WriteNode(dir, "first.toml", ".", cert, w.founders.SigningKeys[id.Position-1])))
}

// serve runs a node's endpoints, and more beside them.
func (w *world) serve(node *config.Node, endpoints func(*rpc.Mux), beside func(context.Context)) *server {
	s := &server{Node: node, client: rpc.Connect(node)}
	mux := api.NewMux(node.ID.Position, s.client)
	mux.Handle("/wait", 0, func(ctx context.Context, _ rpc.Request) ([]byte, error) {
		s.waiting.Add(1)
		defer s.waiting.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	}, rpc.Group{Position: 1, Role: netconf.Worker}, rpc.Group{Position: 2, Role: netconf.Worker})
	endpoints(mux)
	file := nt.Must(w.ports[node.Listen].File())
	defer file.Close()
	l := nt.Must(net.FileListener(file))
	ctx, cancel := context.WithCancel(w.Context())
	var wg sync.WaitGroup
	wg.Go(func() { rpc.Serve(ctx, l, node, mux, slog.New(slog.DiscardHandler)) })
	wg.Go(func() { beside(ctx) })
	s.stop = func() { cancel(); wg.Wait() }
	w.Cleanup(s.stop)
	return s
}

func (w *world) start(node *config.Node) *server {
	f := Follow(node, slog.New(slog.NewTextHandler(w.Output(), nil)).With("node", node.ID))
	return w.run(f)
}

// run connects a follower to both ends of the poll, as a server does.
func (w *world) run(f *Follower) *server {
	endpoints := func(m *rpc.Mux) {
		f.Serve(m)
		api.Poll.Serve(m, func(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
			digest, stale := f.Describe(req.From)
			return json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano(), Config: digest, Stale: stale})
		})
	}
	return w.serve(f.node, endpoints, func(ctx context.Context) {
		var wg sync.WaitGroup
		wg.Go(func() { f.Run(ctx) })
		replicaclient.New(f.node.Net, f.node.ID.Position, rpc.Connect(f.node)).Poll(ctx, pollInterval, f.Sync)
		wg.Wait()
	})
}

func (w *world) startAll(names ...string) (all []*server) {
	for _, name := range names {
		all = append(all, w.start(w.enrol(name)))
	}
	for _, s := range all {
		w.eventually(s.ID.String()+" has caught up", func() bool { return !s.Stale() })
	}
	return all
}

func (w *world) edition(noise int) []byte {
	d := w.net.Newest().Next(w.net.RoundAt(time.Now())+1000, time.Now())
	d.Noise = noise
	return nt.Must(nt.Sign(d, w.founders).Marshal())
}

func (w *world) publish(update Update) error {
	return Publish(w.Context(), rpc.Connect(w.enrol("operator0.p1")), w.net, 1, update)
}

func (w *world) revocation(node *config.Node) []netconf.Revocation {
	return []netconf.Revocation{w.founders.Authorities[node.ID.Position-1].Revoke(node.TLS.Leaf, time.Now())}
}

func TestARevocationCutsOpenCallsBothWaysInAnotherPosition(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	honest := w.startAll("worker0.p2", "replica0.p1", "replica1.p1", "replica2.p1", "replica0.p2", "replica1.p2", "replica2.p2")[0]
	thief := w.serve(w.enrol("worker0.p1"), func(*rpc.Mux) {}, func(context.Context) {})
	ended := make(chan error, 2)
	call := func(from, to *server) {
		_, err := from.client.Do(w.Context(), rpc.Call{To: to.ID, Path: "/wait"})
		ended <- err
	}
	go call(thief, honest)
	go call(honest, thief)
	open := func(n int32) func() bool {
		return func() bool { return thief.waiting.Load() == n && honest.waiting.Load() == n }
	}
	w.eventually("both calls are open", open(1))
	w.check(w.publish(Update{Revocations: w.revocation(thief.Node)}))
	began := time.Now()
	w.eventually("both calls have ended", open(0))
	t.Log("cut off after", time.Since(began))
	<-ended
	<-ended
	for _, pair := range [][2]*server{{thief, honest}, {honest, thief}} {
		_, err := pair[0].client.Do(w.Context(), rpc.Call{To: pair[1].ID, Path: "/echo"})
		if _, answered := errors.AsType[rpc.Status](err); answered || err == nil {
			t.Errorf("%v still reaches %v: %v", pair[0].ID, pair[1].ID, err)
		}
	}
}

func TestAnEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	replicas := w.startAll("replica0.p1", "replica1.p1", "replica2.p1")
	stolen := w.enrol("worker1.p1")
	w.check(w.publish(Update{Configuration: w.edition(80), Revocations: w.revocation(stolen)}))
	for _, r := range replicas {
		r.stop()
	}
	// One replica, with an empty disk too, is not enough to go by.
	worker, thief := w.start(w.enrol("worker0.p1")), rpc.Connect(stolen)
	w.start(w.enrol("replica0.p1"))
	for range 20 {
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute/2)
		_, err := thief.Do(ctx, rpc.Call{To: worker.ID, Path: "/wait"})
		if cancel(); !errors.Is(err, rpc.ErrUnavailable) || !worker.Stale() {
			t.Fatal("a node that knows nothing served a revoked one:", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	w.start(w.enrol("replica1.p1"))
	w.start(nt.Must(config.Load(filepath.Join(replicas[2].Data, "node.toml"))))
	w.eventually("the worker has caught up", func() bool { return !worker.Stale() })
	if worker.Net.Newest().Noise != 80 || len(worker.Net.Revocations()) != 1 {
		t.Error("the worker went ahead without the news")
	}
}

// A node was off when a replica was revoked, and the thief still answers at that replica's address.
func TestAStaleNodeTakesNoOutcomeFromARevokedReplica(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	w.serve(w.enrol("replica0.p1"), func(m *rpc.Mux) {
		api.Record(record.Outcome).Serve(m, func(context.Context, rpc.Request, uint64) ([]byte, error) {
			return record.Outcome.Encode(record.Ended{}), nil
		})
	}, func(context.Context) {})
	node := w.enrol("worker0.p1")
	replicas := replicaclient.New(node.Net, 1, rpc.Connect(node))
	if _, err := replicaclient.Get(t.Context(), replicas, record.Outcome, 1); err != nil {
		t.Fatal(err)
	}

	node.MarkStale()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := replicaclient.Get(ctx, replicas, record.Outcome, 1); err == nil {
		t.Error("it believed that a round aborted, before it knew which replicas are revoked")
	}
}

func TestANodeFetchesOnlyWhenAPollShowsADifference(t *testing.T) {
	w := newWorld(t)
	replica := Follow(w.enrol("replica0.p1"), slog.New(slog.DiscardHandler))
	worker := Follow(w.enrol("worker0.p1"), slog.New(slog.DiscardHandler))
	var fetches atomic.Int32
	w.serve(replica.node, func(m *rpc.Mux) {
		api.ConfigSync.Serve(m, func(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
			fetches.Add(1)
			return replica.respond(req.From, req.Body)
		})
	}, func(context.Context) {})
	pollTwice := func(wantFetches int32) {
		for range 2 {
			digest, _ := replica.Describe(worker.node.ID)
			worker.Sync(t.Context(), replica.node.ID)(api.PollAnswer{Config: digest}, nil)
		}
		if got := fetches.Swap(0); got != wantFetches {
			t.Errorf("it fetched %d times, want %d", got, wantFetches)
		}
	}

	pollTwice(0)
	for _, update := range []Update{
		{Configuration: w.edition(80)},
		{Revocations: w.revocation(w.enrol("worker1.p1"))},
		{Renewals: []netconf.Bytes{renewal(w.issuer(0), worker.node, time.Now(), netconf.NodeLife)}},
	} {
		w.check(errors.Join(replica.apply(update), replica.adoptRenewals(update.Renewals)))
		pollTwice(1)
	}
}

func TestPublishSaysWhenItHadNoEffect(t *testing.T) {
	w := newWorld(t)
	replicas := w.startAll("replica0.p1", "replica1.p1", "replica2.p1")
	replicas[0].stop()
	w.ports[replicas[0].Listen].Close()
	second := Update{Configuration: w.edition(80)}
	w.check(w.publish(second))
	w.check(w.publish(second))
	for what, update := range map[string]Update{
		"an old edition": {Configuration: w.net.Text()}, "a rival": {Configuration: w.edition(90)},
		"no configuration": {Configuration: []byte("x")}, "no revocation": {Revocations: make([]netconf.Revocation, 1)},
	} {
		if w.publish(update) == nil {
			t.Errorf("%s was published", what)
		}
	}
	replicas[1].stop()
	w.ports[replicas[1].Listen].Close()
	if w.publish(second) == nil {
		t.Error("one replica was enough")
	}
}

// Position 2 offers old, unsigned and forged news, and asks as fast as it can.
func TestACorruptPosition(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	honest := w.startAll("replica0.p1", "replica1.p1", "replica2.p1")
	w.check(w.publish(Update{Configuration: w.edition(80), Revocations: w.revocation(w.enrol("worker0.p1"))}))
	unsigned := honest[0].Net.Newest().Next(w.net.RoundAt(time.Now())+2000, time.Now())
	unsigned.Signatures = []netconf.Bytes{nil, w.founders.Authorities[1].Sign(unsigned), nil}
	forger := *w.founders.Authorities[1]
	forger.Position = 1
	lies := []Update{
		{Configuration: w.net.Text()},
		{Configuration: nt.Must(unsigned.Marshal()), Revocations: []netconf.Revocation{forger.Revoke(honest[1].TLS.Leaf, time.Now())}},
		{Revocations: []netconf.Revocation{w.founders.Authorities[1].Revoke(honest[1].TLS.Leaf, time.Now())}},
	}
	var asked [netconf.MinReplicas]atomic.Int32
	var liar *server
	for i, id := range w.net.All(2, netconf.Replica) {
		liar = w.serve(w.enrol(id.String()), func(m *rpc.Mux) {
			m.Handle(api.ConfigSync.Pattern, api.ConfigSync.MaxBody, func(_ context.Context, req rpc.Request) ([]byte, error) {
				if req.From == honest[0].ID {
					asked[i].Add(1)
				}
				return syncResponse{Update: lies[i]}.encode(), nil
			}, rpc.Group{Position: 1, Role: netconf.Replica})
		}, func(context.Context) {})
	}
	w.eventually("every lie is told twice", func() bool { return min(asked[0].Load(), asked[1].Load(), asked[2].Load()) > 1 })
	if n := honest[0].Net; n.Newest().Noise != 80 || n.Newest().Edition != unsigned.Edition-1 || len(n.Revocations()) != 2 {
		t.Error("the liars changed what an honest replica holds")
	}
	if _, err := honest[0].Net.Identify(nt.Must(netconf.Chain(honest[1].TLS))...); err != nil {
		t.Error(err)
	}
	began, answers := time.Now(), 0
	for range 200 {
		if _, err := liar.client.Do(w.Context(), rpc.Call{To: honest[0].ID, Path: api.ConfigSync.Pattern, Body: []byte("{}"), Limit: api.ConfigSync.MaxAnswer}); err == nil {
			answers++
		}
	}
	if answers == 0 || float64(answers) > foreignRate*netconf.MinReplicas*(1+time.Since(began).Seconds()) {
		t.Errorf("%d answers in %v", answers, time.Since(began))
	}
}

// Without the keys, nothing that a peer says changes a node.
func FuzzNews(f *testing.F) {
	n, founders := nt.Found()
	f.Add(syncResponse{Update: Update{Configuration: n.Text(), Renewals: []netconf.Bytes{founders.Authorities[0].Cert.Raw}, Revocations: []netconf.Revocation{{Position: 1, Key: make([]byte, 32), Issuer: founders.Authorities[0].Cert.Raw}}}}.encode())
	f.Add([]byte(`{"Edition":-1,"Digest":"AA=="}`))
	follower := Follow(&config.Node{Net: n}, slog.New(slog.DiscardHandler))
	f.Fuzz(func(t *testing.T, body []byte) {
		changed := n.Changed()
		follower.respond(netconf.ID{}, body)
		if follower.handlePublish(t.Context(), rpc.Request{Body: body}, api.None{}); changed != n.Changed() || len(n.Revocations()) > 0 {
			t.Fatal("the node changed")
		}
	})
}

// Publish needs only two replicas, and the adversary can keep the news from any node
// while it lets rounds through. That node must not go on as if it knew who is revoked.
func TestANodeThatGetsNoAnswersDoesNotStayFresh(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	follow := func(name string) *Follower {
		f := Follow(w.enrol(name), slog.New(slog.DiscardHandler))
		w.run(f)
		return f
	}
	caughtUp := func(f *Follower) bool {
		ctx, cancel := context.WithTimeout(w.Context(), time.Second)
		defer cancel()
		f.CatchUp(ctx)
		return ctx.Err() == nil
	}
	worker, replica := follow("worker0.p1"), follow("replica0.p1")
	others := w.startAll("replica1.p1", "replica2.p1")
	w.eventually("both have caught up", func() bool { return caughtUp(worker) && caughtUp(replica) })
	others[0].stop()
	others[1].stop()
	// The worker still hears one replica, but that might be the thief's.
	w.eventually("both know that they may have missed news", func() bool { return !caughtUp(worker) && !caughtUp(replica) })
	w.start(others[0].Node)
	w.start(others[1].Node)
	w.eventually("both have caught up again", func() bool { return caughtUp(worker) && caughtUp(replica) })
}

// A replica's revocations are damaged twice: while it runs, and while it is stopped.
func TestDamagedRevocationsAreStoredAndFetchedAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	replicas := w.startAll("replica0.p1", "replica1.p1", "replica2.p1")
	update := Update{Revocations: w.revocation(w.enrol("worker1.p1"))}
	w.check(w.publish(update))
	revoked := filepath.Join(replicas[0].Data, "revoked.toml")
	load := func() *config.Node { return nt.Must(config.Load(filepath.Join(replicas[0].Data, "node.toml"))) }

	w.check(os.WriteFile(revoked, nil, 0o600))
	w.check(w.publish(update))
	if len(load().Net.Revocations()) != 1 {
		t.Fatal("the replica said that it had stored a revocation, which is not on its disk")
	}

	replicas[0].stop()
	w.check(os.WriteFile(revoked, []byte("[[revo"), 0o600))
	restarted := w.start(load())
	w.eventually("it has caught up", func() bool { return !restarted.Stale() })
	if len(restarted.Net.Revocations()) != 1 {
		t.Error("the replica serves without the revocation")
	}
	w.eventually("the file is whole again", func() bool { return len(load().Net.Revocations()) == 1 })
}

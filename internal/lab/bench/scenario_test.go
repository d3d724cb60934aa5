//go:build cluster

package bench_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

func TestMain(m *testing.M) { testnet.Main(m, testnet.Lab) }

// A scenario is what operators do to a network under load, and no client may notice.
// With -artifacts, the nodes' logs are kept.
type scenario struct {
	*cluster.Cluster
	t           *testing.T
	bench       *bench.Bench
	load        workload.Workload
	first, last uint64 // the measured rounds
	// twinned says that test/sim's TestNoClientNoticesAChange has this scenario, and holds it to every reply.
	twinned bool
	rows    []bench.Row // of the measured rounds, once they are over
}

// newScenario lays out a network, and a load of so many rounds.
func newScenario(t *testing.T, over transport, rounds int, edits ...func(*workload.Workload)) *scenario {
	binary := testnet.Path(t, testnet.Lab)
	w := loadWorkload(t, "testdata/changes.toml", over)
	w.Rounds = rounds
	for _, edit := range edits {
		edit(&w)
	}
	b := nt.Must(bench.New(w, binary, t.ArtifactDir()))
	testnet.Manage(t, b.Cluster)
	if err := b.Cluster.EnableMetrics(); err != nil {
		t.Fatal(err)
	}
	return &scenario{Cluster: b.Cluster, t: t, bench: b, load: w}
}

// newTwinnedScenario is for a scenario that has a twin in simulated time, so that a slow host may cost it some replies.
func newTwinnedScenario(t *testing.T, over transport, rounds int, edits ...func(*workload.Workload)) *scenario {
	s := newScenario(t, over, rounds, edits...)
	s.twinned = true
	return s
}

// tell makes the changes from the opening of the first measured round, and before
// the last closes. Every client must have its reply in every round.
func (s *scenario) tell(changes func(context.Context) error) {
	s.bench.Meanwhile = func(ctx context.Context, first uint64) error {
		s.first, s.last = first, first+uint64(s.load.Rounds)-1
		ctx, cancel := context.WithDeadline(ctx, s.Net.Deadline(s.last))
		defer cancel()
		if err := s.until(ctx, s.Net.Opens(first)); err != nil {
			return err
		}
		defer s.say("the changes are over")
		return changes(ctx)
	}
	r, err := s.bench.Run(s.t.Context(), s.t.Output())
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Log("\n", r)
	s.rows = r.Rows
	wantNoViolations(s.t, r)
	wantAllInformed(s.t, r)
	if all := s.load.Rounds * s.load.Clients; r.Committed != s.load.Rounds || r.RepliesChecked != all {
		short := fmt.Sprintf("%d of %d rounds committed, and clients had %d of %d replies", r.Committed, s.load.Rounds, r.RepliesChecked, all)
		if s.twinned && r.RepliesChecked >= all*3/4 {
			effort.TooSlow(s.t, "%s", short)
		} else {
			s.t.Error(short)
		}
	}
	if r.MessagesDelivered == 0 || r.KnocksChecked == 0 {
		s.t.Error("nobody talked, or nobody knocked")
	}
}

func (s *scenario) until(ctx context.Context, t time.Time) error {
	sleep.For(ctx, time.Until(t))
	return ctx.Err()
}

func (s *scenario) open() uint64 { return s.Net.RoundAt(time.Now()) }

func (s *scenario) say(format string, args ...any) {
	s.t.Logf("%.1f s before deadline %d: %s", time.Until(s.Net.Deadline(s.open())).Seconds(), s.open(), fmt.Sprintf(format, args...))
}

func (s *scenario) node(position int, role netconf.Role, index int) *cluster.Node {
	return s.Node(netconf.ID{Position: position, Role: role, Index: index})
}

func (s *scenario) all(position int, role netconf.Role) []*cluster.Node {
	return slices.DeleteFunc(s.Position(position), func(n *cluster.Node) bool { return n.ID.Role != role || n != s.Node(n.ID) })
}

// eachOperator lets the three work at the same time, as they would not tell each other.
func eachOperator(ctx context.Context, do func(ctx context.Context, position int) error) error {
	g, ctx := errgroup.WithContext(ctx)
	for p := 1; p <= onion.Positions; p++ {
		g.Go(func() error { return do(ctx, p) })
	}
	return g.Wait()
}

// inTurn takes steps until one fails.
func inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// restart returns the moment that the node says it is ready.
func (s *scenario) restart(ctx context.Context, n *cluster.Node) error {
	began := time.Now()
	err := inTurn(n.Stop, n.Start, func() error { return n.AwaitCaughtUp(ctx) })
	s.say("%v restarted in %.2f s", n.ID, time.Since(began).Seconds())
	return err
}

// worked lists the rounds in which a node, by its own report, had a piece or a record.
func worked(r health.Report) (rounds []uint64) {
	for _, round := range r.Rounds {
		delete(round.Moments, health.NoMajority)
		if delete(round.Moments, health.Committed); len(round.Moments) > 0 {
			rounds = append(rounds, round.Number)
		}
	}
	return rounds
}

// logged reads a record from a position's ledger, as one of its workers.
func logged[T any](ctx context.Context, s *scenario, position int, kind record.Kind[T], round uint64) (v T, err error) {
	client, err := s.Connect(s.Net.Newest().Serving(position, netconf.Worker)[0])
	if err != nil {
		return v, err
	}
	return replicaclient.Get(ctx, replicaclient.New(s.Net, position, client), kind, round)
}

// uploads counts a round's accepted onions by gateway, from the clients' record.
func (s *scenario) uploads(round uint64) map[int]int {
	counts, seen := map[int]int{}, map[uint32]bool{}
	for e, err := range check.Dir(filepath.Join(filepath.Dir(s.NetworkFile), "record"))(round) {
		if err != nil {
			s.t.Fatal(err)
		}
		if e.Kind == check.Accepted && !seen[e.Client] {
			seen[e.Client] = true
			counts[int(e.Gateway)]++
		}
	}
	return counts
}

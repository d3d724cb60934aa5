//go:build cluster

package bench_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/health"
)

// Each operator goes round and round its nodes, as fast as /readyz lets it, so that
// restarts meet every stage of a round.
func TestChangeRestart(t *testing.T) { eachTransport(t, testChangeRestart) }

func testChangeRestart(t *testing.T, over transport) {
	s := newTwinnedScenario(t, over, 14)
	s.tell(func(ctx context.Context) error {
		return eachOperator(ctx, func(ctx context.Context, p int) error {
			nodes, restarts := s.Position(p), 0
			for ; s.open() < s.last-2; restarts++ {
				if err := s.restart(ctx, nodes[restarts%len(nodes)]); err != nil {
					return err
				}
			}
			if s.say("position %d had %d restarts", p, restarts); restarts < len(nodes) {
				return fmt.Errorf("position %d did not get through its nodes", p)
			}
			return nil
		})
	})
}

// Each gateway is told to stop while the last of its clients upload.
func TestChangeGateway(t *testing.T) { eachTransport(t, testChangeGateway) }

func testChangeGateway(t *testing.T, over transport) {
	s := newTwinnedScenario(t, over, 5)
	s.tell(func(ctx context.Context) error {
		for i, n := range s.all(1, netconf.Gateway) {
			busiest := s.Net.Deadline(s.first + 2*uint64(i)).Add(-s.Net.Period / 9)
			if err := inTurn(func() error { return s.until(ctx, busiest) }, func() error { return s.restart(ctx, n) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// otherFormat builds a program that really gives other bytes for the same secret,
// in a shard and in a bucket. A bucket's output begins with the shuffle key, so it
// changes too. It must stay sorted under that key, or the next position refuses it.
func otherFormat(t *testing.T) string {
	dir, overlay := t.TempDir(), map[string]string{}
	for _, edit := range [][3]string{
		{"mix.go", fmt.Sprint("const Format = ", mix.Format), fmt.Sprint("const Format = ", mix.Format+1)},
		{"mix.go", `derive("shuffle")`, `derive("another shuffle")`},
		{"mix.go", `derive("noise")`, `derive("other noise")`},
	} {
		source, changed := nt.Must(filepath.Abs("../../protocol/mix/"+edit[0])), filepath.Join(dir, edit[0])
		text, err := os.ReadFile(changed)
		if err != nil {
			text = nt.Must(os.ReadFile(source))
		}
		if !strings.Contains(string(text), edit[1]) {
			t.Fatalf("%s no longer has %s; change its bytes in another way", edit[0], edit[1])
		}
		overlay[source] = changed
		write(t, changed, []byte(strings.Replace(string(text), edit[1], edit[2], 1)))
	}
	file := filepath.Join(dir, "overlay.json")
	write(t, file, nt.Must(json.Marshal(map[string]any{"Replace": overlay})))
	return testnet.Build(t, testnet.Lab, "-overlay", file)
}

func write(t *testing.T, path string, text []byte) {
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Error(err)
	}
}

// Half of the workers go first, then the replicas, whose plans name the format, and
// then the rest. So there are always two workers for a round of either format.
func TestChangeFormat(t *testing.T) {
	binary := otherFormat(t) // before any network runs, from which it would take the processors
	eachTransport(t, func(t *testing.T, over transport) { testChangeFormat(t, over, binary) })
}

func testChangeFormat(t *testing.T, over transport, binary string) {
	s := newTwinnedScenario(t, over, 18, func(w *workload.Workload) { w.Machines = 4 })
	s.tell(func(ctx context.Context) error {
		return eachOperator(ctx, func(ctx context.Context, p int) error {
			incarnations, err := s.upgrade(ctx, p, binary)
			if err == nil {
				err = s.until(ctx, s.Net.Opens(s.last))
			}
			if err != nil {
				return err
			}
			for _, n := range s.all(p, netconf.Worker) {
				r, err := n.Report(ctx)
				if err != nil {
					return err
				}
				incarnations = append(incarnations, r)
			}
			return s.checkFormats(ctx, p, incarnations)
		})
	})
}

// upgrade returns the last report of each worker that ran the old program.
func (s *scenario) upgrade(ctx context.Context, p int, binary string) (incarnations []health.Report, err error) {
	workers, period := s.all(p, netconf.Worker), s.Net.Period
	each := func(nodes []*cluster.Node, do func(*cluster.Node) error) func() error {
		return func() (err error) {
			for _, n := range nodes {
				if n.ID.Role == netconf.Worker {
					incarnations = append(incarnations, health.Report{})
					incarnations[len(incarnations)-1], err = n.Report(ctx)
				}
				if n.Binary = binary; err == nil {
					err = do(n)
				}
				if err != nil {
					return err
				}
			}
			return nil
		}
	}
	restart := func(n *cluster.Node) error { return s.restart(ctx, n) }
	err = inTurn(
		each(workers[:2], func(n *cluster.Node) error {
			err := inTurn(n.Stop, n.Start, func() error { return s.until(ctx, time.Now().Add(2*period)) })
			if _, unready := n.Get(ctx, "/readyz"); err == nil && unready == nil {
				err = fmt.Errorf("%v is ready, and can replay no round", n.ID)
			}
			return err
		}),
		each(s.all(p, netconf.Replica), func(n *cluster.Node) error {
			return inTurn(func() error { return restart(n) }, func() error { return s.until(ctx, time.Now().Add(period)) })
		}),
		// Until the rounds that the old program planned are over.
		func() error { return s.until(ctx, time.Now().Add(3*period)) },
		each(slices.Concat(workers[2:], s.all(p, netconf.Gateway)), restart),
	)
	return incarnations, err
}

// checkFormats holds each incarnation of each worker against the formats in the ledger.
func (s *scenario) checkFormats(ctx context.Context, p int, incarnations []health.Report) error {
	formats := map[uint64]int{}
	for round := s.first; round < s.last-1; round++ {
		plan, err := logged(ctx, s, p, record.Plan, round)
		if err != nil {
			return err
		}
		formats[round] = plan.Format
	}
	stayedOut := map[int]int{}
	for _, life := range incarnations {
		rounds := worked(life)
		for round, format := range formats {
			whole := life.First < round && round+1 < life.Open
			switch did := slices.Contains(rounds, round); {
			case did && format != life.Format:
				s.t.Errorf("%v has format %d, and worked in round %d, which has %d", life.Node, life.Format, round, format)
			case did || !whole:
			case format == life.Format:
				// A slow worker is left off a roster. In the twin, wantOnRoster allows none to be.
				effort.TooSlow(s.t, "%v did no work in round %d, which has its format", life.Node, round)
			default:
				stayedOut[life.Format]++
			}
		}
	}
	s.say("position %d: rounds' formats %v; times that a worker of each format stayed out %v", p, formats, stayedOut)
	if stayedOut[mix.Format] == 0 || stayedOut[mix.Format+1] == 0 || formats[s.last-2] != mix.Format+1 {
		s.t.Errorf("position %d did not go through both formats", p)
	}
	return nil
}

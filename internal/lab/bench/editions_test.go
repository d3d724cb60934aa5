//go:build cluster

package bench_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/oracle"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// The noise is doubled from a named round, and counted on the links.
func TestChangeNoise(t *testing.T) { eachTransport(t, testChangeNoise) }

func testChangeNoise(t *testing.T, over transport) {
	s := newTwinnedScenario(t, over, 8, func(w *workload.Workload) {
		w.Hostile.OneMailbox = 0 // a crowd would be deduplicated, and not counted
	})
	onions := s.countOnions()
	var from uint64
	s.tell(func(ctx context.Context) (err error) {
		from, err = s.Publish(ctx, operator.Terms{Noise: 2 * s.load.Noise})
		return err
	})
	if from > s.last {
		t.Errorf("the new edition is from round %d, which was not measured", from)
	}
	counted := map[int]bool{} // by the mean
	for round := s.first; round <= s.last; round++ {
		mean := s.load.Noise
		if round >= from {
			mean *= 2
		}
		distribution := nt.Must(noise.ForMean(mean))

		// An onion that was never accepted may be in the round too.
		least, most := 0, s.load.Clients
		for _, n := range s.uploads(round) {
			least += n
		}
		for p := 1; p <= onion.Positions; p++ {
			count, whole := onions(round, p)
			if !whole && s.rows[round-s.first].Verdict != check.Committed {
				break // the round ended before this position did, which tell has judged
			}
			if !whole {
				t.Logf("round %d, position %d: the tap did not see exactly one version of each piece", round, p)
			}
			t.Logf("round %d, position %d: %d onions, so noise of %d", round, p, count, count-most)
			if err := oracle.Noise(distribution, mean, 1, oracle.Input{Least: least, Most: most}, count); err != nil {
				t.Errorf("%v; the new edition is from round %d", err, from)
			}
			least, most = count, count
			counted[mean] = counted[mean] || p == onion.Positions
		}
	}
	if !counted[s.load.Noise] || !counted[2*s.load.Noise] {
		t.Error("the noise of every position must be counted in a round of each edition")
	}
}

// countOnions watches the output of the first two positions, and the cells of the
// last. Its result says how many onions a position had once it had added its noise.
func (s *scenario) countOnions() func(round uint64, position int) (count int, whole bool) {
	var mu sync.Mutex
	var seen [onion.Positions]map[string]int // by path
	workers := func(p int) []netconf.ID { return s.Net.All(p, netconf.Worker) }
	for i := range seen {
		seen[i] = map[string]int{}
		callers := workers(min(i+2, onion.Positions))
		err := tap.Between(s.t.Context(), s.Cluster, callers, workers(i+1), func(a tap.Answer) ([]byte, error) {
			mu.Lock()
			defer mu.Unlock()
			if strings.HasPrefix(a.Path, "/output/") {
				seen[i][a.Path] = len(a.Body) / onion.SizeAt(i+2)
			} else if strings.HasPrefix(a.Path, "/cell/") {
				seen[i][a.Path] = int(binary.BigEndian.Uint32(a.Body[len(mix.Digest{})+4:])) // the slots in use
			}
			return a.Body, nil
		})
		if err != nil {
			s.t.Fatal(err)
		}
	}
	return func(round uint64, position int) (count int, whole bool) {
		mu.Lock()
		defer mu.Unlock()
		missing := s.load.Machines
		if position == onion.Positions {
			missing *= missing
		}
		for path, n := range seen[position-1] {
			if strings.Split(path, "/")[2] == fmt.Sprint(round) {
				count, missing = count+n, missing-1
			}
		}
		return count, missing == 0
	}
}

// Each position adds a worker and drains another, with other shard counts, and the
// first does the same with gateways. The drained are then stopped and removed.
func TestChangeMachines(t *testing.T) { eachTransport(t, testChangeMachines) }

func testChangeMachines(t *testing.T, over transport) {
	s := newTwinnedScenario(t, over, 15)
	drained := []*cluster.Node{s.node(1, netconf.Gateway, 0), s.node(1, netconf.Worker, 0), s.node(2, netconf.Worker, 1), s.node(3, netconf.Worker, 2)}
	shards := [onion.Positions]int{5, 4, 6}
	var added []*cluster.Node
	var from, gone uint64
	s.tell(func(ctx context.Context) error {
		return inTurn(
			func() (err error) { from, added, err = s.swap(ctx, drained, shards); return err },
			func() error { return s.until(ctx, s.Net.Opens(from+2)) },
			func() (err error) { gone, err = s.remove(ctx, drained); return err },
			func() error { return s.until(ctx, s.Net.Opens(from+6)) },
			func() error { return s.workedFrom(ctx, drained[1:], s.first, from) },
			drained[0].Stop, drained[1].Stop, drained[2].Stop, drained[3].Stop,
			func() error { return s.until(ctx, s.Net.Cutoff(gone+1)) },
			func() error { return s.workedFrom(ctx, added[1:], from, gone+2) },
			func() error { return s.hadShards(ctx, from-1, [...]int{3, 3, 3}) },
			func() error { return s.hadShards(ctx, from, shards) },
			func() error { return s.hadShards(ctx, gone, [...]int{3, 3, 3}) },
		)
	})
	for round := s.first; round <= s.last; round++ {
		uploads := s.uploads(round)
		t.Logf("round %d: uploads by gateway %v", round, uploads)
		// Clients move over four rounds, so that they do not all shake hands at once.
		if old, new := uploads[drained[0].ID.Index], uploads[added[0].ID.Index]; round < from && new > 0 || round > from+4 && (old > 0 || new < s.load.Clients/3) {
			t.Errorf("the gateways changed at round %d", from)
		}
	}
}

// swap drains some nodes, and adds one for each.
func (s *scenario) swap(ctx context.Context, drained []*cluster.Node, shards [onion.Positions]int) (from uint64, added []*cluster.Node, err error) {
	var ids []netconf.ID
	for _, n := range drained {
		id, err := s.add(n.ID.Position, n.ID.Role)
		err = errors.Join(err, s.EditInventory(n.ID.Position, func(inv *operator.Inventory) {
			inv.Nodes[operator.ShortName(n.ID)] = operator.Entry{Address: n.Address, Drained: true}
			inv.Shards = shards[n.ID.Position-1]
		}))
		if ids = append(ids, id); err != nil {
			return 0, nil, err
		}
	}
	if from, err = s.Publish(ctx, operator.Terms{}); err != nil {
		return 0, nil, err
	}
	s.say("%v serve from round %d", ids, from)
	for _, id := range ids {
		n, err := s.Join(id)
		if added = append(added, n); err != nil {
			return 0, nil, err
		}
	}
	return from, added, nil
}

// add lists a new node in its operator's inventory.
func (s *scenario) add(position int, role netconf.Role) (netconf.ID, error) {
	id := netconf.ID{Position: position, Role: role, Index: len(s.Net.Newest().Nodes(position, role))}
	return id, s.Place(id)
}

// remove vacates the places of drained nodes, and goes back to a shard a worker.
func (s *scenario) remove(ctx context.Context, drained []*cluster.Node) (from uint64, err error) {
	for _, n := range drained {
		err = errors.Join(err, s.EditInventory(n.ID.Position, func(inv *operator.Inventory) {
			inv.Shards = 0
			delete(inv.Nodes, operator.ShortName(n.ID))
			// Such a worker keeps boards for a day. This test cannot wait, and so leaves one copy.
			if n.ID.Role == netconf.Worker && n.ID.Position == 1 {
				inv.Nodes[operator.ShortName(n.ID)] = operator.Entry{Lost: true}
			}
		}))
	}
	if err != nil {
		return 0, err
	}
	return s.Publish(ctx, operator.Terms{})
}

// workedFrom demands that, of the measured rounds, each worker had a part in those
// from one up to another, and in no others.
func (s *scenario) workedFrom(ctx context.Context, workers []*cluster.Node, from, to uint64) error {
	for _, n := range workers {
		r, err := n.Report(ctx)
		if err != nil {
			return err
		}
		rounds := slices.DeleteFunc(worked(r), func(round uint64) bool { return round < s.first })
		s.say("%v worked in rounds %v", n.ID, rounds)
		if len(rounds) == 0 || slices.Min(rounds) < from || slices.Max(rounds) >= to {
			s.t.Errorf("it should have in %d to %d, and in no others", from, to-1)
		} else if len(rounds) != int(to-from) {
			// A slow worker is left off a roster. In the twin, wantOnRoster allows none to be.
			effort.TooSlow(s.t, "it should have in each of %d to %d", from, to-1)
		}
	}
	return nil
}

func (s *scenario) hadShards(ctx context.Context, round uint64, shards [onion.Positions]int) error {
	keys, err := logged(ctx, s, 1, record.Keys, round)
	for i, offer := range keys.Offers {
		if err == nil && int(offer.Shards) != shards[i] {
			s.t.Errorf("position %d had %d shards in round %d, and should have had %d", i+1, offer.Shards, round, shards[i])
		}
	}
	return err
}

// Each position loses the machine of its ledger's leader, and gets another at a new
// address. Then a second replica stops, so that rounds need the new one's vote.
func TestChangeReplica(t *testing.T) { eachTransport(t, testChangeReplica) }

func testChangeReplica(t *testing.T, over transport) {
	s := newTwinnedScenario(t, over, 9)
	s.tell(func(ctx context.Context) error {
		lost := map[int]netconf.ID{}
		for p := 1; p <= onion.Positions; p++ {
			leader, err := s.leader(ctx, p)
			if err != nil {
				return err
			}
			leader.Kill()
			lost[p] = leader.ID
		}
		from, err := s.replace(ctx, slices.Collect(maps.Values(lost))...)
		if err != nil {
			return err
		}
		return eachOperator(ctx, func(ctx context.Context, p int) error {
			other := s.node(p, netconf.Replica, (lost[p].Index+1)%netconf.MinReplicas)
			if err := inTurn(other.Stop, func() error { return s.until(ctx, s.Net.Cutoff(from+1)) }); err != nil {
				return err
			}
			return s.knows(ctx, s.Node(lost[p]), s.first)
		})
	})
}

func (s *scenario) leader(ctx context.Context, position int) (*cluster.Node, error) {
	index, ok := s.Leader(ctx, position)
	if !ok {
		return nil, fmt.Errorf("the ledger of position %d has no leader", position)
	}
	return s.node(position, netconf.Replica, index), nil
}

// replace gives replicas new machines in one edition, and waits until they are ready.
func (s *scenario) replace(ctx context.Context, replicas ...netconf.ID) (from uint64, err error) {
	for _, id := range replicas {
		o := s.Operators[id.Position-1]
		if _, missing := os.Stat(o.Cert(id)); missing == nil { // a stolen one has been revoked already
			err = o.Revoke(ctx, []netconf.ID{id}, time.Now())
		}
		if err := errors.Join(err, s.Place(id)); err != nil {
			return 0, err
		}
	}
	if from, err = s.Publish(ctx, operator.Terms{}); err != nil {
		return 0, err
	}
	s.say("%v have new addresses", replicas)
	for _, id := range replicas {
		if _, err := s.Join(id); err != nil {
			return 0, err
		}
	}
	for _, id := range replicas {
		if err := s.Node(id).AwaitCaughtUp(ctx); err != nil {
			return 0, err
		}
		s.say("%v is ready", id)
	}
	return from, nil
}

// knows demands that a replica has the plan of a round from before its time.
func (s *scenario) knows(ctx context.Context, replica *cluster.Node, round uint64) error {
	client, err := s.Connect(s.Net.Newest().Serving(replica.ID.Position, netconf.Worker)[0])
	if err == nil {
		_, err = client.Do(ctx, rpc.Call{To: replica.ID, Path: api.Record(record.Plan).Path(round), Limit: record.MaxSize})
	}
	return err
}

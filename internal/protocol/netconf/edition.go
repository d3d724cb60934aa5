package netconf

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/noise"
)

// Notice is how many rounds in advance an edition must be published. Rounds are planned
// 2.5 periods ahead, and every node must have received the edition by then.
const Notice = 5

// An Edition is the configuration that applies to a range of rounds. All three operators
// signed it. It must not be changed.
type Edition struct {
	Configuration
	Digest       [32]byte
	Distribution noise.Distribution
}

func serving(nodes []Node) (places []int) {
	for i, node := range nodes {
		if node.Serves() {
			places = append(places, i)
		}
	}
	return places
}

// Serving lists the nodes of one role that take part in the edition's rounds.
func (e *Edition) Serving(position int, role Role) (ids []ID) {
	for _, i := range serving(e.Nodes(position, role)) {
		ids = append(ids, ID{position, role, i})
	}
	return ids
}

// lastPositionWorkers is how many workers of the last position may compute one piece. Each hides
// its running time with a jitter of its own, so each gives an observer one more sample of that
// time. A piece is lost only if all of them fail.
const lastPositionWorkers = 5

// Order is the agreed order in which a position's workers are asked for the pieces of a shard
// or bucket. At the last position it names only a few workers, and the others refuse.
func (e *Edition) Order(position, piece int) []ID {
	order := Ranked(e.Serving(position, Worker), piece)
	if position == len(e.Positions) {
		return order[:min(len(order), lastPositionWorkers)]
	}
	return order
}

// Ranked puts n workers in order for a piece. The first is piece modulo n, and the second is the
// backup worker. One worker's pieces have different backup workers, so that its work is spread over
// several machines if it fails.
func Ranked[W comparable](workers []W, piece int) []W {
	n := len(workers)
	first := workers[piece%n]
	backup := (piece + 1 + piece/n%max(n-1, 1)) % n

	order := slices.Concat(workers[backup:], workers[:backup])
	order = slices.DeleteFunc(order, func(w W) bool { return w == first })
	return slices.Insert(order, 0, first)
}

// LogsPerShard is the number of intake logs that one shard of position 1 starts a round with.
// Each is held by a different pair of workers. With three, a shard can still accept
// uploads after any one machine fails, even if the position has only three.
const LogsPerShard = 3

// GatewayQuota is how many uploads a gateway admits as they arrive, in each round. The
// quotas add up to the capacity even when one gateway has failed.
func (e *Edition) GatewayQuota() int {
	others := max(len(e.Serving(1, Gateway))-1, 1)
	return (e.Capacity + others - 1) / others
}

// SettleRounds is how long TLS clients may take to spread over new gateways. They begin to move within
// half as many rounds.
const SettleRounds = 8

// ConnectionQuota is how many uploads a gateway admits from TLS connections that were open before a round.
// That is normally one quota. But an edition that more than doubles the gateways shrinks the quota before
// those clients have moved. So in its first rounds the new gateways lend part of theirs to the old ones, whose
// connections then fit in this quota and the one for arrivals. The sum does not grow, so MaxUploads holds.
func (n *Network) ConnectionQuota(round uint64, gateway int) int {
	e := n.At(round)
	quota := e.GatewayQuota()
	if round < e.From || round >= e.From+SettleRounds {
		return quota
	}

	before := n.At(max(e.From, 1) - 1)
	earlier := before.Nodes(1, Gateway)
	var old, added []int
	for i, node := range e.Nodes(1, Gateway) {
		switch {
		case node.Address == "":
		case i < len(earlier) && earlier[i].Serves() && earlier[i].Address == node.Address:
			old = append(old, i)
		default:
			added = append(added, i)
		}
	}
	if len(old) == 0 || len(added) == 0 {
		return quota
	}

	served := len(before.Serving(1, Gateway))
	clients := (min(before.Capacity, e.Capacity) + served - 1) / served
	borrowed := min(max(clients-2*quota, 0), quota*len(added)/len(old))
	if slices.Contains(old, gateway) {
		return quota + borrowed
	}
	return quota - (borrowed*len(old)+len(added)-1)/len(added)
}

// MaxUploads is the most that the gateways together admit to a flooded round. Each admits
// a quota on arrival, a quota by a draw, and a quota from TLS connections that were open
// before the round. A drained gateway does too, since its clients leave it gradually.
func (e *Edition) MaxUploads() int {
	gateways := 0
	for _, node := range e.Nodes(1, Gateway) {
		if node.Address != "" {
			gateways++
		}
	}
	return 3 * e.GatewayQuota() * gateways
}

// LogLimit is the most onions in one intake log. Any two of a shard's logs have room for
// the shard's part of a flooded round, and any one for its part of the capacity.
func (e *Edition) LogLimit() int {
	half := (e.MaxUploads() + 1) / 2
	return min(half, half/e.Positions[0].Shards*4/3+1024)
}

// ShardLimit is the most onions in one input shard of a position. Later positions
// have room for all that intake can take, or a flood would abort the round.
func (e *Edition) ShardLimit(position int) int {
	shards := e.Positions[position-1].Shards
	if position == 1 {
		return (LogsPerShard + 1) * e.LogLimit() // with the reserve log
	}
	total := e.Positions[0].Shards*e.ShardLimit(1) + (position-1)*e.Distribution.Max()
	return min(total, 2*total/shards+1024)
}

// Next returns an unsigned copy to edit, as the edition that begins at a given round.
func (d Configuration) Next(from uint64, now time.Time) Configuration {
	earlier := d.before(from)
	for len(earlier) > 1 && earlier[1].From <= (Schedule{d.Genesis, d.Period}).OldestBoard(now) {
		earlier = earlier[1:]
	}

	d.Edition++
	d.From = from
	d.Signatures = nil
	d.Earlier = earlier
	d.Positions = slices.Clone(d.Positions)
	for i := range d.Positions {
		p := &d.Positions[i]
		p.Replicas = slices.Clone(p.Replicas)
		p.Workers = slices.Clone(p.Workers)
		p.Gateways = slices.Clone(p.Gateways)
	}
	return d
}

// before returns the editions that would remain if a new one began at round from.
func (d Configuration) before(from uint64) []Configuration {
	return slices.DeleteFunc(d.editions(), func(e Configuration) bool { return e.From >= from })
}

// Majorities of three replicas and of five need not overlap, so a ledger cannot change its size.
var errReplicaCount = errors.New("it changes the number of a position's replicas, which is fixed for the network's life")

func (d Configuration) sameReplicaCounts(other Configuration) bool {
	return slices.EqualFunc(d.Positions, other.Positions, func(a, b Position) bool { return len(a.Replicas) == len(b.Replicas) })
}

// Follows checks that d may replace old. It must not change the configuration of any
// round that is already planned, or whose board is still kept.
func (d Configuration) Follows(old Configuration, now time.Time) error {
	same := func(a, b Configuration) bool { return a.Digest() == b.Digest() }
	all := old.before(d.From)
	kept := len(d.Earlier)
	soonest := Schedule{old.Genesis, old.Period}.RoundAt(now) + Notice
	switch {
	case d.ID() != old.ID():
		return errors.New("it is for another network: the name, genesis, period or a root certificate differs")
	case d.Edition <= old.Edition:
		return fmt.Errorf("it is edition %d, and edition %d is already signed", d.Edition, old.Edition)
	case !d.sameReplicaCounts(old):
		return errReplicaCount
	case d.From < soonest:
		return fmt.Errorf("its first round, %d, is too soon; draft it again from round %d or later", d.From, soonest)
	case kept < len(old.Next(d.From, now).Earlier) || kept > len(all) || !slices.EqualFunc(d.Earlier, all[len(all)-kept:], same):
		return fmt.Errorf("it does not keep the editions before it; draft it again from edition %d", old.Edition)
	}
	return nil
}

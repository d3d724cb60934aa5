package gateway

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// An admission decides which uploads one gateway takes into one round. It uses nothing from
// earlier rounds. It gives out three quotas
// (netconf.Edition.GatewayQuota):
//
//   - one to TLS connections that were open before the round. Tor users share few address
//     prefixes, and would lose most draws. Its size differs for a few rounds after many
//     gateways are added (netconf.Network.ConnectionQuota);
//   - one to uploads in order of arrival. Without a flood, a round needs no more. It grows if most gateways are silent (allot);
//   - one by a draw among the uploads that came after that, the entrants.
//
// The draw is max-min fair among address prefixes: every prefix's first entrant goes before
// any prefix's second. So a flood displaces nobody in a prefix that has few clients, however
// many tickets it has, and however early it comes.
//
// Each quota also has a limit for each shard (netconf.Network.ShardQuotas), so that no flood can fill a shard's logs.
//
// The round's lock guards an admission. Ordering a flood's entrants takes longer than the sockets
// can buffer its datagrams, so that is done without the lock: see round.draw.
type admission struct {
	forConnections, forArrivals, forDraw quota // what is left
	allotted                             bool  // forConnections may be another gateway's until then

	entrants pile[entrant]
	vacant   []int32 // places in entrants that can be used again
	bySerial map[ticket.Serial]int32
	ballots  []ballot               // of the entrants that are waiting for a draw, unless one is looking at them now
	lost     map[ticket.Serial]bool // the losers so far, as far as there is room
	limit    int                    // on the entrants
	drawn    bool                   // the last draw is over

	// Only the round's goroutine uses these.
	seed maphash.Seed            // it is new in each round, so that the same clients do not always lose
	won  map[ticket.Prefix]int32 // each prefix's winners so far
}

// An entrant is an upload that waits for the draw.
type entrant struct {
	row   row
	onion onion.Onion
}

// A ballot is what the draw needs to know of an entrant.
type ballot struct {
	prefix  ticket.Prefix
	lot     uint32 // a keyed hash of the serial
	turn    uint32 // and one of the prefix
	rank    int32  // among the entrants and winners of its prefix
	entrant int32
	shard   uint16
}

// A quota is a number of uploads, with a limit for each shard.
type quota struct {
	total   int
	byShard []int
}

func (q *quota) take(shard uint16) bool {
	if q.total == 0 || q.byShard[shard] == 0 {
		return false
	}
	q.total--
	q.byShard[shard]--
	return true
}

// part returns a fraction of the quota, rounded down.
func (q quota) part(numerator, denominator int) quota {
	of := func(n int) int { return int(int64(n) * int64(numerator) / int64(denominator)) }
	p := quota{of(q.total), make([]int, len(q.byShard))}
	for shard, n := range q.byShard {
		p.byShard[shard] = of(n)
	}
	return p
}

// remove takes a part away.
func (q *quota) remove(part quota) {
	q.total -= part.total
	for shard, n := range part.byShard {
		q.byShard[shard] -= n
	}
}

func (q *quota) add(more quota) { q.remove(more.part(-1, 1)) }

// quotasOf returns the sum of a gateway's quotas, and the one for connections.
func quotasOf(n *netconf.Network, round uint64, gateway int) (all, forConnections quota) {
	connections := n.ConnectionQuota(round, gateway)
	all = quota{2*n.At(round).GatewayQuota() + connections, n.ShardQuotas(round, gateway)}
	return all, all.part(connections, all.total)
}

func newAdmission(n *netconf.Network, round uint64, gateway int, m *memory) *admission {
	one := n.At(round).GatewayQuota()
	all, forConnections := quotasOf(n, round, gateway)
	return &admission{
		forConnections: forConnections,
		forArrivals:    all.part(one, all.total),
		forDraw:        all.part(one, all.total),
		entrants:       pile[entrant]{from: &m.entrants},
		bySerial:       map[ticket.Serial]int32{},
		lost:           map[ticket.Serial]bool{},
		limit:          2*all.total + 1<<16,
		seed:           maphash.MakeSeed(),
		won:            map[ticket.Prefix]int32{},
	}
}

// allot takes the gateways that the round's intake record calls silent. Their quotas for connections, which a gateway that
// has restarted cannot use, are divided among the others' quotas for arrivals. So the sum does not grow, and
// a gateway that is wrongly called silent still has room for its clients.
func (a *admission) allot(n *netconf.Network, round uint64, self netconf.ID, silent []int) {
	a.allotted = true
	heard := slices.DeleteFunc(n.At(round).Serving(1, netconf.Gateway), func(id netconf.ID) bool { return slices.Contains(silent, id.Index) })
	lent := a.forConnections.part(0, 1)
	if slices.Contains(silent, self.Index) {
		a.forConnections = lent
	}
	if !slices.Contains(heard, self) {
		return
	}

	for _, id := range n.At(round).Serving(1, netconf.Gateway) {
		if slices.Contains(silent, id.Index) {
			_, forConnections := quotasOf(n, round, id.Index)
			if len(forConnections.byShard) != len(lent.byShard) {
				return // the round's edition came after this admission was made
			}
			lent.add(forConnections)
		}
	}
	a.forArrivals.add(lent.part(1, len(heard)))
}

// freeForeignShards gives the draw most of the room that connections have left in other gateways' shards. A failed
// zone's clients name those, and none of them has an old connection here. The totals do not change.
// A shard whose entrants would not fit even so is flooded, and its room stays with the connections.
func (a *admission) freeForeignShards(ballots []ballot, isHome func(shard uint16) bool) {
	entrants := make([]int, len(a.forDraw.byShard))
	for _, b := range ballots {
		entrants[b.shard]++
	}

	for shard, left := range a.forConnections.byShard {
		if len(a.lost) == 0 && entrants[shard] <= a.forDraw.byShard[shard]+left && !isHome(uint16(shard)) {
			a.forConnections.byShard[shard] = left / 10
			a.forDraw.byShard[shard] += left - left/10
		}
	}
}

func (a *admission) hasShard(shard uint16) bool { return int(shard) < len(a.forDraw.byShard) }

// admitNow reports whether an upload gets in without a draw.
func (a *admission) admitNow(shard uint16, established bool) bool {
	return (established && a.allotted && a.forConnections.take(shard)) || a.forArrivals.take(shard) || (a.drawn && a.forDraw.take(shard))
}

// entrant returns a serial's entrant, or nil.
func (a *admission) entrant(serial ticket.Serial) *entrant {
	if index, ok := a.bySerial[serial]; ok {
		return a.entrants.at(index)
	}
	return nil
}

// enter adds an entrant, unless it is too late for that, or it has already lost. The limit on entrants is reached
// only if they come faster than those that cannot win are sorted out.
func (a *admission) enter(r *row, o *onion.Onion) bool {
	if a.drawn || a.lost[r.ticket.Serial] || len(a.bySerial) == a.limit {
		return false
	}

	var index int32
	if last := len(a.vacant) - 1; last >= 0 {
		index = a.vacant[last]
		a.vacant = a.vacant[:last]
		*a.entrants.at(index) = entrant{*r, *o}
	} else {
		index = a.entrants.add(&entrant{*r, *o})
	}
	a.bySerial[r.ticket.Serial] = index
	lot := uint32(maphash.Comparable(a.seed, r.ticket.Serial))
	a.ballots = append(a.ballots, ballot{prefix: r.ticket.Prefix, lot: lot, entrant: index, shard: r.shard})
	return true
}

// isCrowded reports whether there are twice as many entrants as can win.
func (a *admission) isCrowded() bool {
	return len(a.ballots) >= 2*a.forDraw.total+chunkLen
}

// leave removes an entrant whose ballot is gone.
func (a *admission) leave(index int32) {
	delete(a.bySerial, a.entrants.at(index).row.ticket.Serial)
	a.vacant = append(a.vacant, index)
}

// lose removes an entrant that cannot win, so that its repeats are refused.
func (a *admission) lose(index int32) {
	if len(a.lost) < 4*a.limit {
		a.lost[a.entrants.at(index).row.ticket.Serial] = true
	}
	a.leave(index)
}

// A stage is an occasion on which the entrants are ordered.
type stage int

const (
	thinning  stage = iota // nobody wins yet; later entrants could only have moved the losers further back
	firstDraw              // it leaves a quarter to the last, for the entrants of a gateway that has failed
	lastDraw
)

// divide says how much of the draw's quota a stage gives out, and how much it keeps entrants for.
func (a *admission) divide(s stage) (now, later quota) {
	quarters := [...]int{thinning: 4, firstDraw: 1, lastDraw: 0}
	later = a.forDraw.part(quarters[s], 4)
	now = a.forDraw.part(1, 1)
	now.remove(later)
	return now, later
}

// choose gives the best ballots what there is now, and keeps the next best for what there is later.
// It needs no lock.
func (a *admission) choose(ballots []ballot, now, later quota) (winners, kept, losers []ballot) {
	a.order(ballots)
	for _, b := range ballots {
		switch {
		case now.take(b.shard):
			winners = append(winners, b)
			a.won[b.prefix]++
		case later.take(b.shard):
			kept = append(kept, b)
		default:
			losers = append(losers, b)
		}
	}
	return winners, kept, losers
}

// order sorts ballots by their rank within their prefix, and then by a keyed hash of their prefix.
func (a *admission) order(ballots []ballot) {
	slices.SortFunc(ballots, func(x, y ballot) int { return cmp.Or(cmp.Compare(x.prefix, y.prefix), cmp.Compare(x.lot, y.lot)) })
	for k := range ballots {
		if b := &ballots[k]; k > 0 && b.prefix == ballots[k-1].prefix {
			b.rank = ballots[k-1].rank + 1
			b.turn = ballots[k-1].turn
		} else {
			b.rank = a.won[b.prefix]
			b.turn = uint32(maphash.Comparable(a.seed, b.prefix))
		}
	}
	slices.SortFunc(ballots, func(x, y ballot) int { return cmp.Or(cmp.Compare(x.rank, y.rank), cmp.Compare(x.turn, y.turn)) })
}

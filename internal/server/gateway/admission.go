package gateway

import (
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Admission keeps a round within the network's capacity, without letting a flood of
// newcomers displace those who were already sending.
//
// Each gateway that serves has an equal share of the capacity. A client that it admits gets a reserved
// place, noted in its ticket, and keeps it by coming back. Accepted cannot be taken back,
// and attackers upload first, so a reserved place stays empty until its client comes.
// Some places are never reserved, since an attacker never gives one up. When more newcomers
// come than there are free places, those go by lottery.
//
// While a gateway is down, each of its places is honoured at one other gateway, its
// backup. Those uploads use the share of the gateway that is down. In the round in which
// it fails, a cheating client can therefore use its place at both.

const (
	// lotteryDivisor is the part of a share that is never reserved.
	lotteryDivisor = 16
	// recentCommits is how many committed rounds a place is kept for without being used.
	recentCommits = 3

	// While newcomers are being refused, one address prefix may enter the lottery for this
	// part of the free places. It is generous, because of Tor exits and carrier-grade NAT.
	prefixDivisor = 8
	minPerPrefix  = 16
)

// A placement says where a ticket's place is, as seen from this gateway.
type placement int

const (
	nowhere   placement = iota // it has none, or its home no longer takes clients
	retiring                   // it is about to be replaced by one with a new serial, so it gets no place
	atOthers                   // at two other gateways
	atBackup                   // this is its backup, but its home is up
	inherited                  // this is its backup, and its home is down
	atHome
)

func (g *Gateway) placeOf(t *ticket.Contents) placement {
	if t.Admitted < g.commits.nthLatest(recentCommits) {
		return nowhere
	}
	peers := g.topology()
	home := int(t.Home)
	switch {
	case home == g.Self.Index:
		return atHome
	case !peers.serves(home):
		return nowhere
	case int(peers.backup(t)) != g.Self.Index:
		return atOthers
	case g.roster.isDown(home):
		return inherited
	default:
		return atBackup
	}
}

// admit decides whether a client may upload in a round, and updates the place in its ticket.
// If not, it says how long the client should wait.
func (g *Gateway) admit(req *request, round uint64) (retry time.Duration, admitted bool) {
	place := g.placeOf(&req.ticket)
	if req.retiring {
		place = retiring
	}
	share := g.topology().shareOf(g.Self.Index, round)
	if g.admission.admit(&req.ticket, place, round, share, g.commits.nthLatest(recentCommits)) {
		return 0, true
	}
	if place == atBackup {
		return 2 * g.Net.GatewaySyncInterval(), false // its home may yet be found to be down
	}
	return g.Net.Deadline(round).Sub(g.Relay.Now()), false
}

// An admission counts one gateway's places. It has no clock, and is safe for concurrent use.
type admission struct {
	self uint16
	seed maphash.Seed

	mu sync.Mutex
	// places has the round in which each reserved place was last used, by the hash of its
	// serial. Counts alone would not do, since a client may show any of its recent tickets.
	places map[uint64]uint64
	// restored counts the places from before a restart whose clients have not come back yet.
	restored int
	// copies counts the replicas whose copy of the counts has been read.
	copies int
	// restoredUntil is the last round in which any of those can have been used.
	restoredUntil uint64
	// served lists the last few rounds in which anyone uploaded here, oldest first.
	served []uint64
	// rounds has the open round and the one before, whose last uploads may still be read.
	rounds [2]usage
}

// A usage is what has happened in one round.
type usage struct {
	round      uint64
	used       int // uploads that count towards this gateway's share
	usedBefore int // those that it took before it restarted
	unreserved int // uploads that got no reserved place

	contested bool    // newcomers were refused in the last round
	chance    float64 // that a newcomer wins the lottery
	perPrefix int
	entrants  int // newcomers that got no reserved place, counted up to perPrefix each
	refused   bool
	refusals  []uint8  // a bit for each hash of a serial
	prefixes  []uint16 // newcomers, by the hash of their address prefix
}

func newAdmission(self int) *admission {
	return &admission{self: uint16(self), seed: maphash.MakeSeed(), places: map[uint64]uint64{}}
}

// admit implements the policy. Places that were last used before recent have lapsed.
func (a *admission) admit(t *ticket.Contents, place placement, round uint64, share int, recent uint64) bool {
	if place == inherited {
		t.Admitted = max(t.Admitted, round)
		return true
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	u := a.usage(round, share, recent)
	if u == nil || u.used >= share {
		return a.refuse(u, t, place)
	}
	if place == atHome {
		if _, counted := a.places[a.hash(t)]; !counted {
			a.restored = max(a.restored-1, 0)
		}
		a.reserve(u, t)
		return true
	}

	// Uploads from before a restart count only against newcomers. Their serials are forgotten,
	// so cheats could otherwise upload again, and use up the places of others.
	taken := a.held() + u.unreserved
	if round == a.restoredUntil {
		taken += share / lotteryDivisor // the lottery may have been drawn before the restart
	}
	if place == atBackup || place == atOthers {
		taken += share / lotteryDivisor // it can go home, so the last places are for those who cannot
	}
	full := taken >= share || u.used+u.usedBefore >= share
	if full || !a.wins(u, t) {
		return a.refuse(u, t, place)
	}
	// A client that stays away from its home moves its place here, or the place would lapse.
	moves := place == nowhere || (place != retiring && t.Admitted+1 < round)
	informed := a.copies > netconf.Replicas/2 // a single replica may have an old disk
	if moves && informed && a.held() < share-share/lotteryDivisor {
		if u.contested {
			*a.prefixCount(u, t)++
		}
		a.reserve(u, t)
		return true
	}
	if place == nowhere {
		// The ticket still records the upload, which gives the claim for it priority.
		t.Home = wire.NoGateway
		t.Admitted = max(t.Admitted, round)
	}
	a.enter(u, t)
	u.used++
	u.unreserved++
	return true
}

func (a *admission) refuse(u *usage, t *ticket.Contents, place placement) bool {
	if u != nil && (place == nowhere || place == retiring) { // the others have a place to go to
		u.refused = true
		if a.firstRefusal(u, t) {
			a.enter(u, t)
		}
	}
	return false
}

// firstRefusal keeps a repeated or replayed upload from entering the lottery again.
// Serials that share a bit count as one, which makes the lottery a little too generous.
func (a *admission) firstRefusal(u *usage, t *ticket.Contents) bool {
	const bits = 1 << 23
	if u.refusals == nil {
		u.refusals = make([]uint8, bits/8)
	}
	bit := a.hash(t) % bits
	first := u.refusals[bit/8]&(1<<(bit%8)) == 0
	u.refusals[bit/8] |= 1 << (bit % 8)
	return first
}

// wins draws a newcomer's lot. The same serial draws the same lot all round.
func (a *admission) wins(u *usage, t *ticket.Contents) bool {
	if u.contested && int(*a.prefixCount(u, t)) >= u.perPrefix {
		return false
	}
	type lot struct {
		round  uint64
		serial ticket.Serial
	}
	return float64(maphash.Comparable(a.seed, lot{u.round, t.Serial})) <= u.chance*math.MaxUint64
}

// enter counts a newcomer who is likely to be back in the next round's lottery.
func (a *admission) enter(u *usage, t *ticket.Contents) {
	count := a.prefixCount(u, t)
	if int(*count) < u.perPrefix {
		*count++
		u.entrants++
	}
}

// prefixCount goes by the address that the ticket was sent to, which cannot be spoofed.
func (a *admission) prefixCount(u *usage, t *ticket.Contents) *uint16 {
	if u.prefixes == nil {
		u.prefixes = make([]uint16, 1<<16)
	}
	ip := t.Address.AddrPort().Addr()
	bits := 48
	if ip.Is4() {
		bits = 24
	}
	prefix, _ := ip.Prefix(bits) // the length suits the address
	return &u.prefixes[maphash.Comparable(a.seed, prefix.Addr().As16())%uint64(len(u.prefixes))]
}

// usage returns a round's counts, which it begins at the round's first upload. It
// returns nil for a round that is long past.
func (a *admission) usage(round uint64, share int, recent uint64) *usage {
	u := &a.rounds[round%2]
	if u.round > round {
		return nil
	}
	if u.round == round {
		return u
	}

	last := a.rounds[(round+1)%2]
	if last.round < u.round {
		last = *u
	}
	a.expire(round, recent)
	free := max(share-a.held(), 1)
	*u = usage{
		round:     round,
		contested: last.refused,
		chance:    min(1, float64(free)/float64(max(last.entrants, 1))),
		perPrefix: min(max(free/prefixDivisor, minPerPrefix), math.MaxUint16),
	}
	return u
}

// expire frees the places that have lapsed. Those of the last few rounds that this gateway
// served always stay: after an outage their clients come back from the backups with fresh tickets.
func (a *admission) expire(round, recent uint64) {
	a.served = append(a.served, round)
	if len(a.served) <= recentCommits {
		return
	}
	a.served = a.served[len(a.served)-recentCommits-1:]

	oldest := min(recent, slices.Min(a.served))
	maps.DeleteFunc(a.places, func(_, used uint64) bool { return used < oldest })
	if oldest > a.restoredUntil {
		a.restored = 0
	}
}

// releaseAll frees every place.
func (a *admission) releaseAll() {
	a.mu.Lock()
	defer a.mu.Unlock()
	clear(a.places)
	a.restored = 0
}

func (a *admission) hash(t *ticket.Contents) uint64 { return maphash.Comparable(a.seed, t.Serial) }

func (a *admission) held() int { return len(a.places) + a.restored }

func (a *admission) reserve(u *usage, t *ticket.Contents) {
	u.used++
	t.Home = a.self
	t.Admitted = max(t.Admitted, u.round)
	place := a.hash(t)
	a.places[place] = max(a.places[place], u.round)
}

// report is what the replicas keep for this gateway's next start.
func (a *admission) report() record.Admissions {
	a.mu.Lock()
	defer a.mu.Unlock()
	latest := a.rounds[0]
	if a.rounds[1].round > latest.round {
		latest = a.rounds[1]
	}
	return record.Admissions{Round: latest.round, Used: latest.used + latest.usedBefore, Reserved: a.held()}
}

// restore takes up one replica's copy of the counts from before a restart. It ignores
// impossible counts, which the thief of an earlier gateway may have left.
func (a *admission) restore(before record.Admissions, open uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.copies++
	if before.Round == 0 || before.Round > open || before.Used < 0 {
		return
	}
	a.restored = max(a.restored, before.Reserved-len(a.places))
	a.restoredUntil = open

	u := &a.rounds[before.Round%2]
	if u.round < before.Round {
		*u = usage{round: before.Round, chance: 1, perPrefix: minPerPrefix}
	}
	if u.round == before.Round {
		u.usedBefore = max(u.usedBefore, before.Used)
	}
}

// commits remembers the latest rounds that committed. Tickets and places lapse by these,
// and not by the clock, so that a stall does not cost everyone theirs.
type commits struct {
	mu     sync.RWMutex
	rounds []uint64 // in order
}

func (c *commits) add(round uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, known := slices.BinarySearch(c.rounds, round)
	if !known {
		c.rounds = slices.Insert(c.rounds, k, round)
	}
	c.rounds = c.rounds[max(0, len(c.rounds)-ticketCommits):]
}

// list returns the rounds, followed by zeros if few are known.
func (c *commits) list() (rounds [ticketCommits]uint64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	copy(rounds[:], c.rounds)
	return rounds
}

// restore takes up a list from before a restart, and ignores impossible rounds.
func (c *commits) restore(rounds [ticketCommits]uint64, open uint64) {
	for _, round := range rounds {
		if 0 < round && round < open {
			c.add(round)
		}
	}
}

// nthLatest counts from 1. It returns round 1 if too few commits are known.
func (c *commits) nthLatest(n int) uint64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if len(c.rounds) < n {
		return 1
	}
	return c.rounds[len(c.rounds)-n]
}

// placeFrame fills in where a client's place is.
func (g *Gateway) placeFrame(f *wire.Ticket, t *ticket.Contents) {
	f.Home = wire.NoGateway
	f.Backup = wire.NoGateway
	if g.placeOf(t) != nowhere {
		f.Home = t.Home
		f.Backup = g.topology().backup(t)
	}
}

package gateway

import (
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/sleep"
)

// ticketCommits is how many rounds must commit for an unused ticket to lapse. It is long
// enough to claim any reply, and too short for a ticket to become an account.
const ticketCommits = netconf.Retention

var (
	errLapsed   = errors.New("the ticket has lapsed")
	errRetiring = errors.New("the ticket's key is older than a revocation that has just happened")
	errStolen   = errors.New("the ticket's key is older than a revocation")
)

// openTicket returns a ticket's contents. They are also returned with the errors above,
// so that the client can be told to get a new ticket.
func (g *Gateway) openTicket(t *ticket.Ticket) (ticket.Contents, error) {
	key, keyErr := g.roster.key(t.KeyID())
	if key == nil {
		return ticket.Contents{}, keyErr
	}
	contents, err := key.Open(t)
	switch {
	case err != nil:
	case contents.Issued < g.commits.nthLatest(ticketCommits):
		err = errLapsed
	default:
		err = keyErr
	}
	return contents, err
}

// appendTicket appends a Ticket frame with a new key, which proves the route's address.
// It appends nothing until a replica has supplied a sealing key.
func (g *Gateway) appendTicket(frames []byte, to *route, contents ticket.Contents, open uint64) []byte {
	key := g.roster.sealingKey()
	if key == nil {
		return frames
	}
	// A thief who has opened the old ticket could read the new one's key from this answer.
	if to.stream == nil {
		if _, err := g.roster.key(to.sealedBy); err != nil {
			return wire.Append(frames, g.renewal(0, true))
		}
	}
	rand.Read(contents.Key[:])
	contents.Address = to.address
	contents.Issued = open

	newest := g.Net.Newest()
	f := wire.Ticket{Edition: uint64(newest.Edition), From: newest.From, Key: contents.Key, Ticket: key.Seal(&contents)}
	g.placeFrame(&f, &contents)
	return wire.Append(frames, f)
}

// syncWith exchanges news with one replica until the gateway stops.
func (g *Gateway) syncWith(replica int) {
	restored := false
	for g.Relay.Agreed(g.ctx) == nil && g.ctx.Err() == nil {
		// Each replica's copy must be read before it is overwritten. Another may have lost its own.
		var report record.Admissions
		if restored {
			report = g.admission.report()
			report.Commits = g.commits.list()
		}

		revoked := g.Net.LastRevocation(1)
		news, err := g.Relay.Sync(g.ctx, replica, report)
		if g.Net.LastRevocation(1) != revoked {
			continue // the answer may be the last word of a stolen replica
		}
		open := g.Net.RoundAt(g.Relay.Now())
		if err == nil && !restored {
			g.admission.restore(news.Admissions, open)
			g.commits.restore(news.Admissions.Commits, open)
			restored = true
		}
		if err == nil && g.roster.update(replica, news, revoked, open) {
			g.admission.releaseAll() // their clients will come back with new serials
		}
		sleep.For(g.ctx, g.Net.GatewaySyncInterval())
	}
}

// A roster is what the replicas have said about ticket keys and the other gateways.
// Any replica may make a key, so they need not agree on anything. It is safe for
// concurrent use.
type roster struct {
	schedule netconf.Schedule
	grace    time.Duration // see gracePeriods

	mu      sync.RWMutex
	keys    []*knownKey
	sealing *ticket.SealingKey
	revoked int64 // when position 1 last revoked a node
	heard   map[int]hearing
}

type knownKey struct {
	record.TicketKey
	key     ticket.SealingKey
	learned time.Time
	// A key is provisional if it names a round or a revocation that this gateway does not know
	// of yet. A stolen replica can invent those, so such a key seals nothing, and is forgotten
	// as soon as no replica lists it.
	provisional bool
	listed      time.Time
	// trusted is false once the key has been found stolen. If it was trusted before,
	// its tickets still work until graceEnds.
	trusted   bool
	graceEnds time.Time
}

type hearing struct {
	at   time.Time
	down []int
}

// keySpread is more than it takes every working replica and gateway to learn a new key.
const keySpread = 10 * time.Second

func newRoster(n *netconf.Network) *roster {
	return &roster{schedule: n.Schedule, grace: gracePeriods * n.Period, heard: map[int]hearing{}}
}

// update reports whether a key that was trusted has been found stolen.
func (r *roster) update(replica int, news record.GatewayNews, revoked int64, open uint64) (retired bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard[replica] = hearing{time.Now(), news.Down}
	r.revoked = revoked

	for _, k := range news.Keys {
		index := slices.IndexFunc(r.keys, func(known *knownKey) bool { return known.ID == k.ID })
		if index < 0 {
			key := ticket.SealingKey{ID: k.ID, Secret: k.Secret}
			clear(k.Secret[:])
			index = len(r.keys)
			r.keys = append(r.keys, &knownKey{TicketKey: k, key: key, learned: time.Now(), provisional: true})
		}
		known := r.keys[index]
		known.listed = time.Now()
		known.provisional = known.provisional && (known.Round > open+1 || known.Revoked > revoked)
	}
	r.keys = slices.DeleteFunc(r.keys, func(k *knownKey) bool {
		return r.schedule.TicketKeyExpired(k.Round, open) || (k.provisional && time.Since(k.listed) > r.schedule.GatewaySilence())
	})

	r.sealing = nil
	var best *knownKey
	for _, k := range r.keys {
		stolen := r.stolen(k)
		if stolen && k.trusted {
			k.graceEnds = time.Now().Add(r.grace)
			retired = true
		}
		k.trusted = !stolen && !k.provisional

		if k.trusted && (best == nil || k.betterThan(best)) {
			best = k
			r.sealing = &k.key
		}
	}
	return retired
}

// betterThan reports whether k is the better key for new tickets: the newest that every
// gateway should have by now.
func (k *knownKey) betterThan(other *knownKey) bool {
	spread := func(k *knownKey) bool { return time.Since(k.learned) > keySpread }
	if spread(k) != spread(other) {
		return spread(k)
	}
	return k.Round > other.Round
}

// stolen reports whether a revoked node may have a key. A later key can tell of a revocation
// that has not reached this gateway. An earlier one cannot, since revocations expire.
func (r *roster) stolen(k *knownKey) bool {
	superseded := func(later *knownKey) bool { return later.Round >= k.Round && later.Revoked > k.Revoked }
	return k.Revoked < r.revoked || slices.ContainsFunc(r.keys, superseded)
}

func (r *roster) fresh(h hearing) bool { return time.Since(h.at) < r.schedule.GatewaySilence() }

// key returns ticket.ErrInvalid for an unknown key. One that a revoked node may have is
// returned with errRetiring, and later with errStolen.
func (r *roster) key(id ticket.KeyID) (*ticket.SealingKey, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, k := range r.keys {
		switch {
		case k.ID != id:
		case k.trusted:
			return &k.key, nil
		case k.provisional || time.Now().Before(k.graceEnds):
			return &k.key, errRetiring
		default:
			return &k.key, errStolen
		}
	}
	return nil, ticket.ErrInvalid
}

func (r *roster) sealingKey() *ticket.SealingKey {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.sealing
}

// isDown reports whether every replica that answers has found a gateway silent.
func (r *roster) isDown(gateway int) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	down := false
	for _, h := range r.heard {
		if !r.fresh(h) {
			continue
		}
		if !slices.Contains(h.down, gateway) {
			return false
		}
		down = true
	}
	return down
}

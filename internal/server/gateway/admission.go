package gateway

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// An admission decides which uploads one gateway takes into one round. It uses nothing from
// earlier rounds, and nothing about the other gateways. It gives out three quotas
// (netconf.Edition.GatewayQuota):
//
//   - one to TLS connections that were open before the round. Tor users share few address
//     prefixes, and would lose most draws. Its size differs for a few rounds after many
//     gateways are added (netconf.Network.ConnectionQuota);
//   - one to uploads in order of arrival. Without a flood, a round needs no more;
//   - one by a draw among the uploads that came after that, the entrants.
//
// The draw is max-min fair among address prefixes: every prefix's first entrant goes before
// any prefix's second. So a flood displaces nobody in a prefix that has few clients, however
// many tickets it has, and however early it comes.
type admission struct {
	// These are what is left of each quota.
	forConnections int
	forArrivals    int
	forDraw        int

	hash     cipher.Block // its key is new in each round, so that the same clients do not always lose
	entrants []entrant
	bySerial map[ticket.Serial]int // indexes in entrants
	won      map[ticket.Prefix]int // each prefix's winners so far
	drawn    bool                  // the last draw is over
}

// An entrant is an upload that waits for the draw.
type entrant struct {
	row   row
	onion onion.Onion
}

func newAdmission(quota, forConnections int) *admission {
	var key [16]byte
	rand.Read(key[:])
	hash, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key's length is fixed
	}

	return &admission{
		forConnections: forConnections,
		forArrivals:    quota,
		forDraw:        quota,
		hash:           hash,
		bySerial:       map[ticket.Serial]int{},
		won:            map[ticket.Prefix]int{},
	}
}

// admitNow reports whether an upload gets in without a draw.
func (a *admission) admitNow(established bool) bool {
	switch {
	case established && a.forConnections > 0:
		a.forConnections--
	case a.forArrivals > 0:
		a.forArrivals--
	case a.drawn && a.forDraw > 0:
		a.forDraw--
	default:
		return false
	}
	return true
}

// entrant returns a serial's entrant, or nil.
func (a *admission) entrant(serial ticket.Serial) *entrant {
	if index, ok := a.bySerial[serial]; ok {
		return &a.entrants[index]
	}
	return nil
}

// enter adds an entrant. When there are twice as many as can win, it drops those that
// cannot, and returns them. Later entrants could only have moved them further back.
func (a *admission) enter(r *row, o *onion.Onion) (losers []requester) {
	a.bySerial[r.requester.ticket.Serial] = len(a.entrants)
	a.entrants = append(a.entrants, entrant{*r, *o})
	if len(a.entrants) < 2*a.forDraw {
		return nil
	}
	_, losers = a.partition(0, a.forDraw)
	return losers
}

// draw admits the best entrants. The first draw leaves a quarter of the quota to the last,
// for the clients of a gateway that failed while they were its entrants.
func (a *admission) draw(last bool) (winners []entrant, losers []requester) {
	kept := a.forDraw / 4
	if last {
		kept = 0
	}
	winners, losers = a.partition(a.forDraw-kept, kept)

	a.drawn = last
	a.forDraw -= len(winners)
	for k := range winners {
		a.won[winners[k].row.requester.ticket.Prefix]++
	}
	return winners, losers
}

// A sortKey gives an entrant's place in the draw.
type sortKey struct {
	prefix, serial uint64 // keyed hashes
	rank           int32  // among the entrants and winners of its prefix
	entrant        int32
}

// partition removes and returns the best entrants, up to admitted of them. It keeps the next
// best, up to kept of them, and removes the rest as losers.
func (a *admission) partition(admitted, kept int) (winners []entrant, losers []requester) {
	stays := make([]bool, len(a.entrants))
	for place, l := range a.order() {
		switch e := &a.entrants[l.entrant]; {
		case place < admitted:
			winners = append(winners, *e)
		case place < admitted+kept:
			stays[l.entrant] = true
		default:
			losers = append(losers, e.row.requester)
		}
	}

	clear(a.bySerial)
	remaining := a.entrants[:0]
	for k := range a.entrants {
		if stays[k] {
			a.bySerial[a.entrants[k].row.requester.ticket.Serial] = len(remaining)
			remaining = append(remaining, a.entrants[k])
		}
	}
	a.entrants = remaining
	return winners, losers
}

// order sorts the entrants by their rank within their prefix, and then by their prefix.
func (a *admission) order() []sortKey {
	var block [aes.BlockSize]byte
	hash := func(input [aes.BlockSize]byte) uint64 {
		block = input
		a.hash.Encrypt(block[:], block[:])
		return binary.BigEndian.Uint64(block[:])
	}

	keys := make([]sortKey, len(a.entrants))
	for k := range a.entrants {
		t := &a.entrants[k].row.requester.ticket
		var prefix [aes.BlockSize]byte
		binary.BigEndian.PutUint64(prefix[:], uint64(t.Prefix))
		keys[k] = sortKey{
			prefix:  hash(prefix),
			serial:  hash(t.Serial),
			rank:    int32(a.won[t.Prefix]),
			entrant: int32(k),
		}
	}

	slices.SortFunc(keys, func(x, y sortKey) int {
		return cmp.Or(cmp.Compare(x.prefix, y.prefix), cmp.Compare(x.serial, y.serial))
	})
	for k := 1; k < len(keys); k++ {
		if keys[k].prefix == keys[k-1].prefix {
			keys[k].rank = keys[k-1].rank + 1
		}
	}
	slices.SortFunc(keys, func(x, y sortKey) int {
		return cmp.Or(cmp.Compare(x.rank, y.rank), cmp.Compare(x.prefix, y.prefix))
	})
	return keys
}

package gateway

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// A table holds the clients that wait for one round's outcome. It is all that a gateway
// keeps about a datagram client, and it goes when the outcomes have been sent.
type table struct {
	clients  []client
	bySerial map[ticket.Serial]int32
	// others holds the further routes of the few clients that have several. A replay
	// from another address adds a route, so it cannot take the real one away.
	others map[int32][]route
	// unknown counts the clients that have only claimed, and hold no place here.
	unknown int
}

const maxOtherRoutes = 3

// A client is one serial's part in a round.
type client struct {
	route    route
	serial   ticket.Serial
	id       onion.ID
	admitted uint64 // these two go into its next ticket
	home     uint16
	progress progress
}

// progress is how far a client's onion has come through this gateway.
type progress uint8

const (
	claimed   progress = iota // not uploaded here
	submitted                 // on its way to an intake log
	held                      // every log of its shard has refused it so far
	accepted                  // synced on two machines
)

func newTable(expected int) *table {
	return &table{
		clients:  make([]client, 0, expected),
		bySerial: make(map[ticket.Serial]int32, expected),
		others:   map[int32][]route{},
	}
}

func (t *table) add(req *request, id onion.ID) int32 {
	index := int32(len(t.clients))
	t.clients = append(t.clients, client{route: req.route, serial: req.ticket.Serial, id: id})
	t.bySerial[req.ticket.Serial] = index
	return index
}

// routes yields each route of a client.
func (t *table) routes(index int32) func(yield func(*route) bool) {
	return func(yield func(*route) bool) {
		if !yield(&t.clients[index].route) {
			return
		}
		others := t.others[index]
		for k := range others {
			if !yield(&others[k]) {
				return
			}
		}
	}
}

// update records the route of a client's further request, and returns the route to
// charge for the answer. A proved route is always kept. Another is dropped if there
// is no room, and its client then has to ask for the outcome.
func (t *table) update(index int32, latest *route) *route {
	for known := range t.routes(index) {
		if known.sameDestination(latest) {
			known.key = latest.key
			known.sealedBy = latest.sealedBy
			known.request = latest.request
			known.uploaded = known.uploaded || latest.uploaded
			known.proved = known.proved || latest.proved
			known.credit = min(known.credit+latest.credit, maxCredit)
			return known
		}
	}

	others := t.others[index]
	if len(others) == maxOtherRoutes {
		if !latest.proved {
			return latest
		}
		unproved := slices.IndexFunc(others, func(r route) bool { return !r.proved })
		evicted := max(unproved, 0) // or else the oldest
		others = slices.Delete(others, evicted, evicted+1)
	}
	others = append(others, *latest)
	t.others[index] = others
	return &others[len(others)-1]
}

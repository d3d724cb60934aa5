package gateway

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func budgetOnly() *Gateway {
	g := &Gateway{budget: newBudget()}
	g.Net, _ = nt.Found()
	return g
}

func (g *Gateway) charge(req *request) bool {
	m := &moment{open: 1}
	g.budget.findBuckets([]*request{req}, m)
	return g.withinBudget(req, m, 0)
}

// A prefix may spend far more than one sender. If the two shared buckets, a few clients of one
// prefix would empty the bucket of some other client, whose only upload would then be dropped.
func TestOtherPrefixesDoNotSpendAClientsBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := budgetOnly()
		var serial uint64
		firstUploadPasses := func(prefix ticket.Prefix) bool {
			serial++
			req := request{Request: wire.Request{Kind: wire.Upload}}
			req.ticket.Prefix = prefix
			req.ticket.Serial = ticket.Serial(serial)
			return g.charge(&req)
		}

		const prefixes, clientsEach = 1000, 10
		dropped := 0
		for k := range prefixes * clientsEach {
			if !firstUploadPasses(ticket.Prefix(1 + k/clientsEach)) {
				dropped++
			}
		}
		if dropped > 0 {
			t.Errorf("%d of %d first uploads were dropped", dropped, prefixes*clientsEach)
		}
	})
}

// One ticket gets a new account for each port and round. If accounts that collide shared their
// tokens, it could keep any part of the array empty, and other clients would be ignored.
func TestOneTicketDoesNotSpendAClientsBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := budgetOnly()
		for port := range uint16(50_000) {
			for range requestBurst {
				req := request{Request: wire.Request{Kind: wire.Claim}}
				req.peer.port = port
				g.charge(&req)
			}
		}

		const clients = 1000
		dropped := 0
		for k := range uint64(clients) {
			req := request{Request: wire.Request{Kind: wire.Upload}}
			req.ticket.Serial = ticket.Serial(1 + k)
			if !g.charge(&req) {
				dropped++
			}
		}
		if dropped > 0 {
			t.Errorf("%d of %d first uploads were dropped", dropped, clients)
		}
	})
}

// Each port is an account, and an account replaces the one whose bucket it finds.
func TestASenderWithManyPortsCannotRefillItsPrefixsBucket(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBudget()
		const prefixes = 100
		take := func(a bucket) bool { return a.take(0, time.Second, 1) }
		var emptied []bucket
		for k := range prefixes {
			emptied = append(emptied, b.ofPrefix(ticket.Prefix(1+k)))
			take(emptied[k])
		}
		for round := range uint64(budgetBuckets / 4) {
			take(b.ofSender(sender{serial: 1, round: round}))
		}

		refilled := 0
		for _, a := range emptied {
			if take(a) {
				refilled++
			}
		}
		if refilled > 4 { // two prefixes share a bucket in one run of a hundred
			t.Errorf("%d of %d prefixes had tokens again", refilled, prefixes)
		}
	})
}

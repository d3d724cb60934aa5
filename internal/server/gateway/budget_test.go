package gateway

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A prefix may spend far more than one sender. If the two shared buckets, a few clients of one
// prefix would empty the bucket of some other client, whose only upload would then be dropped.
func TestOtherPrefixesDoNotSpendAClientsBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := &Gateway{budget: newBudget()}
		g.Net, _ = nt.Found()
		var serial uint64
		firstUploadPasses := func(prefix ticket.Prefix) bool {
			serial++
			req := request{Request: wire.Request{Kind: wire.UploadRequest}}
			req.route.ticket.Prefix = prefix
			binary.BigEndian.PutUint64(req.route.ticket.Serial[:], serial)
			return g.withinBudget(&req, time.Now(), 1)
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

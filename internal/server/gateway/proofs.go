package gateway

import (
	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/gateway/streams"
)

// A client believes a denial only with position 1's signature, or from a second gateway. The signature of "not
// included" costs a replica a lookup for each onion. So a gateway fetches it only where a second gateway's word is hard to get:
//
//   - on a connection, whose client would need another handshake;
//   - in an overload;
//   - for a claim that comes over half a period after the deadline. Its client may have no other gateway left.

// lateProofsPerSecond limits the third kind for each class of claim, since anyone can invent claims. Thirty gateways
// then ask for at most 27,000 signatures a second, and three replicas give 30,000.
const lateProofsPerSecond = 300

func newLateProofs() (limits [classes]*rate.Limiter) {
	for c := range limits {
		limits[c] = rate.NewLimiter(lateProofsPerSecond, lateProofsPerSecond)
	}
	limits[yielding] = limits[sparse]
	return limits
}

// lacksProof is false for "expired", which cannot always be proved.
func lacksProof(status wire.Status, proof netconf.Signature) bool {
	return (status == wire.NotIncluded || status == wire.Aborted) && proof == netconf.Signature{}
}

// divide returns the indexes of a parcel's rows, and separately those whose "not included" should have a proof.
// Those are grouped by the shard that they name, and then by ID. They are at most one ID for each client.
func (g *Gateway) divide(p *parcel, end relay.Ending, answers *relay.Answers, overloaded bool) (ready []int, unproved map[int][][]int) {
	type client struct {
		conn   streams.ID
		serial ticket.Serial
	}
	served := map[client]bool{}
	groups := map[sought]int{}
	stillAsking := p.late && g.Relay.Now().Sub(g.Net.Deadline(end.Round)) > g.Net.Period/2

	ready = make([]int, 0, len(p.rows))
	unproved = map[int][][]int{}
	var outcome wire.Outcome
	for k, r := range p.rows {
		who := client{conn: r.peer.conn}
		if who.conn == 0 {
			who.serial = r.ticket.Serial
		}
		unlimited := who.conn != 0 || overloaded

		// A proof names its shard. An empty round has none, so all its rows are in one parcel, whichever they name.
		shard := int(r.shard)
		provable := shard == p.shard || (end.Shards() == 0 && shard < onion.MaxShards)
		denied := false
		if provable && (unlimited || stillAsking) {
			answers.Outcome(int(p.places[k]), &outcome)
			denied = outcome.Status == wire.NotIncluded
		}
		if !denied {
			ready = append(ready, k)
			continue
		}

		key := sought{r.id, int32(shard)}
		switch group, known := groups[key]; {
		case known:
			unproved[shard][group] = append(unproved[shard][group], k)
		case !served[who] && (unlimited || g.lateProofs[p.class].Allow()):
			served[who] = true
			groups[key] = len(unproved[shard])
			unproved[shard] = append(unproved[shard], []int{k})
		default:
			ready = append(ready, k)
		}
	}
	return ready, unproved
}

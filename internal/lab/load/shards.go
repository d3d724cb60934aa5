package load

import (
	"math"
	"math/rand/v2"

	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// A real client builds its onion for the shard that a gateway has just named. The generator builds onions
// ahead, for the shard that each client was last told, or is likely to be. If that is not the one that
// its machine holds when the upload is due, the onion is built again.

// shardHomes predicts which shard a gateway names to a client. Every generator predicts the same.
type shardHomes struct {
	homes   *netconf.Homes
	serving []netconf.ID
}

func newShardHomes(e *netconf.Edition) shardHomes {
	return shardHomes{e.Homes(), e.Serving(1, netconf.Gateway)}
}

func (h shardHomes) pick(gateway, client int) uint16 {
	return h.homes.Pick(gateway, nil, scatter(client, 0))
}

// serialFor draws a serial for which the gateway itself names the predicted shard. With any other, the
// client's first Answer would have its onion built again, at several times the cost of one in a batch.
func (h shardHomes) serialFor(gateway, client int) ticket.Serial {
	for predicted := h.pick(gateway, client); ; {
		if serial := rand.Uint64(); h.homes.Pick(gateway, nil, serial) == predicted {
			return ticket.Serial(serial)
		}
	}
}

// scatter hashes a client's number.
func scatter(client int, salt uint64) uint64 { return rand.NewPCG(uint64(client), salt).Uint64() }

// usual is the shard of a client, by its number in the record, that is at its first gateway.
func (h shardHomes) usual(client int) uint16 {
	return h.pick(h.serving[client%len(h.serving)].Index, client)
}

// fixedShard returns the shard of a client, by its number in the record, that copies an onion or is copied.
// The two may be in different generators, and must agree whatever their gateways say.
func (p *plan) fixedShard(client int) (shard uint16, fixed bool) {
	switch part := p.part(client); {
	case part.Copied:
		return p.homes.usual(client), true
	case part.Act == workload.CopyBefore, part.Act == workload.CopyAfter, part.Act == workload.CopyOne, part.Act == workload.Reencode:
		return p.homes.usual(int(part.Victim)), true
	}
	return 0, false
}

func (c *clientPool) shard(p *plan, client int) uint16 {
	if told := c.shards[client].Load(); told != 0 {
		return uint16(told-1) % uint16(p.route.Shards())
	}
	return p.homes.usual(c.g.numbers.inRecord(client))
}

// noteShard tells the builders which shard a client's machine holds.
func (l *loop) noteShard(c *client) {
	l.pool.shards[c.number].Store(1 + uint32(c.machine.Shard(math.MaxUint16)))
}

// redirect builds an onion again, if it has not been sent and the machine holds another shard.
func (l *loop) redirect(c *client, p *pendingOnion) {
	if p.fixed || p.uploaded || !c.started {
		return
	}
	if shard := c.machine.Shard(uint16(p.plan.route.Shards())); shard != p.shard {
		l.builder.redirect(p.plan, int(c.number), shard, p.parcel)
	}
}

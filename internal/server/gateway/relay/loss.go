package relay

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// NeedsLoss reports whether an Ending is Expired, and has no proof that a client would take. Clients take a
// wire.Expiry only for a round that is a day old, and their clocks may be a little slow.
func (r *Relay) NeedsLoss(end Ending) bool {
	young := end.Round+netconf.RecentRounds >= r.net.OldestBoard(r.Now())
	return end.Status == wire.Expired && (young || end.Proof == netconf.Signature{})
}

// ProveLoss gives Answers the signature of a wire.Loss, if they need it and it can be had.
func (r *Relay) ProveLoss(ctx context.Context, a *Answers) {
	if !r.NeedsLoss(a.end) {
		return
	}
	args := api.ShardArgs{Round: a.end.Round, Shard: a.shard}
	if _, known := r.knownLoss(args); !known && r.proofs.lossCalls.Allow() {
		r.fetchLoss(ctx, args)
	}
	if end, known := r.knownLoss(args); known {
		a.end = end
	}
}

// knownLoss ignores a proof that has less than half of its life left.
func (r *Relay) knownLoss(args api.ShardArgs) (Ending, bool) {
	c := r.lockProofs()
	defer c.mu.Unlock()
	end := c.losses[args]
	return end, end.Before > r.net.RoundAt(r.Now())+netconf.RecentRounds/2
}

func (r *Relay) fetchLoss(ctx context.Context, args api.ShardArgs) {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	call := api.Loss.Call(args, nil)
	call.Check = func(b []byte) error {
		o := wire.Outcome{Round: args.Round, Status: wire.Expired, Shard: uint16(args.Shard)}
		if len(b) == 8+len(o.Proof) {
			o.Before = binary.BigEndian.Uint64(b)
			o.Proof = netconf.Signature(b[8:])
		}
		if !o.Proved(r.net) {
			return errors.New("position 1 did not sign the loss")
		}

		c := r.lockProofs()
		defer c.mu.Unlock()
		if len(c.losses) == proofsKept {
			clear(c.losses)
		}
		c.losses[args] = Ending{Round: o.Round, Status: o.Status, Proof: o.Proof, Before: o.Before}
		return nil
	}
	r.client.First(ctx, rpc.Hedge{Calls: call.Each(r.replicasInTurn()), Eager: true, Delay: proofTimeout / 4, Once: true})
}

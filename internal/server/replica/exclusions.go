package replica

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// exclusionsPerSecond takes about a fifth of a core. A client that gets no signature asks a second gateway.
const exclusionsPerSecond = 10_000

// serveExclusions signs a wire.Exclusion for each ID that a committed round's shard lacks, and returns zeros for
// any other. The gateway may be stolen, so the replica asks the shard's workers itself.
func (r *Replica) serveExclusions(ctx context.Context, req rpc.Request, args api.ShardArgs) ([]byte, error) {
	count := len(req.Body) / intake.IDSize
	if len(req.Body)%intake.IDSize != 0 || args.Round > r.Net.RoundAt(r.clock.Now()) || args.Shard < 0 || args.Shard >= onion.MaxShards {
		return nil, rpc.ErrBadRequest
	}
	ids := slices.Clone(req.Body) // a call that is no longer waited for may still read it
	ctx, cancel := context.WithTimeout(ctx, r.Net.Period)
	defer cancel()

	ended, err := wait(ctx, r, record.Outcome, args.Round)
	if err != nil {
		return nil, err
	}
	if !ended.Committed || (!ended.Empty && args.Shard >= len(ended.ReplyReplicas)) {
		return nil, rpc.ErrBadRequest
	}
	key, err := r.signingKeySince(args.Round)
	if err != nil {
		return nil, err
	}
	if err := r.exclusions.WaitN(ctx, max(count, 1)); err != nil {
		return nil, err
	}

	found := make([]byte, count*intake.AnswerSize)
	if !ended.Empty {
		call := api.Lookup.CallUpTo(len(found), args, ids)
		call.Check = func(b []byte) error {
			if len(b) != count*intake.AnswerSize {
				return errors.New("a lookup's answer is too short")
			}
			return nil
		}
		holders := record.Sources(r.Net, args.Round, ended.ReplyReplicas[args.Shard], r.clock.Now())
		if found, err = r.Client.First(ctx, rpc.Hedge{Calls: call.Each(holders), Eager: true, Once: true}); err != nil {
			return nil, err
		}
	}

	var signatures []byte
	for k := range count {
		var signature netconf.Signature
		if found[k*intake.AnswerSize] == 0 {
			signature = wire.Exclusion{Round: args.Round, Shard: uint16(args.Shard), ID: onion.ID(ids[k*intake.IDSize:])}.Sign(key, r.Net)
		}
		signatures = append(signatures, signature[:]...)
	}
	return signatures, nil
}

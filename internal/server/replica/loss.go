package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/ledger"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// lossCost is how many exclusions a wire.Loss counts as, since each may need calls of its own.
const lossCost = 20

// serveLoss signs a wire.Loss, and returns its Before and the signature. The gateway may be stolen, so the
// replica asks the ledger and the workers itself. It refuses wire.AllShards while its own view of the ledger has the round.
func (r *Replica) serveLoss(ctx context.Context, _ rpc.Request, args api.ShardArgs) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Net.Period)
	defer cancel()
	if err := errors.Join(r.clock.Agreed(ctx), r.exclusions.WaitN(ctx, lossCost)); err != nil {
		return nil, err
	}
	open := r.Net.RoundAt(r.clock.Now())
	if args.Round >= open {
		return nil, rpc.ErrEarly
	}

	loss := wire.Loss{Round: args.Round, Shard: uint16(args.Shard), Before: open + netconf.RecentRounds}
	switch ended, err := wait(ctx, r, record.Outcome, args.Round); {
	case errors.Is(err, ledger.ErrGone):
		loss.Shard = wire.AllShards
	case err != nil:
		return nil, err
	case args.Shard < 0 || args.Shard >= len(ended.ReplyReplicas):
		return nil, rpc.ErrBadRequest
	case !r.nobodyHasReplies(ctx, args, ended.ReplyReplicas[args.Shard]):
		return nil, rpc.ErrUnavailable
	}

	key, err := r.signingKeySince(args.Round)
	if err != nil {
		return nil, err
	}
	signature := loss.Sign(key, r.Net)
	return append(binary.BigEndian.AppendUint64(nil, loss.Before), signature[:]...), nil
}

// nobodyHasReplies reports whether each worker that may have a shard's replies says that it has none.
func (r *Replica) nobodyHasReplies(ctx context.Context, args api.ShardArgs, storedBy [2]int) bool {
	call := api.Lookup.CallUpTo(intake.AnswerSize, args, make([]byte, intake.IDSize))
	_, errs := r.Client.BroadcastAll(ctx, call.Each(record.Sources(r.Net, args.Round, storedBy, r.clock.Now())))
	return !slices.ContainsFunc(errs, api.MayHaveReplies)
}

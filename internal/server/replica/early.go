package replica

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// minEarlyCell is the fewest onions that early cells must hold on average. Smaller ones are not worth their calls and their padding.
const minEarlyCell = 1000

// cutEarly makes the early record. For each shard it names what the first log has confirmed by Start, or
// nothing if that log's head does not say. The record is empty if scattering those would gain too little.
func (r round) cutEarly(ctx context.Context, assignment record.Assignment) (mix.Manifest, error) {
	edition := r.Net.At(r.number)
	enough := cmp.Or(r.EarlyFrom, minEarlyCell*assignment.Shards()*edition.Positions[1].Shards)
	if edition.Capacity < enough {
		return nil, nil
	}
	if err := r.clock.SleepUntil(ctx, r.Net.Start(r.number)); err != nil || !r.clock.Now().Before(r.Net.Deadline(r.number)) {
		return nil, err
	}

	calls := make([]rpc.Call, assignment.Shards())
	for shard := range calls {
		head := record.Workers(assignment.Logs[shard][0].Worker)[0]
		calls[shard] = api.Prefix.Call(api.LogArgs{Round: r.number, Log: shard}, nil).At(head)
	}
	ctx, cancel := context.WithTimeout(ctx, r.Net.HedgeDelay())
	defer cancel()
	answers, _ := r.Client.BroadcastAll(ctx, calls)

	early := make(mix.Manifest, len(answers))
	total := 0
	for shard, answer := range answers {
		if json.Unmarshal(answer, &early[shard]) != nil {
			early[shard] = mix.SourceOf(nil, onion.Size)
		}
		total += early[shard].Len
	}
	if total < enough {
		return nil, nil
	}
	return early, nil
}

// checkPrefixes returns an error if a frozen log is shorter than the early record says. Both of its copies
// were then rolled back. The round must abort, since its onions may not be scattered a second time.
func checkPrefixes(input mix.Input, early mix.Manifest) error {
	for shard, prefix := range early {
		if shard >= len(input.Shards) || input.Shards[shard][0].Len < prefix.Len {
			return errRolledBack
		}
	}
	return nil
}

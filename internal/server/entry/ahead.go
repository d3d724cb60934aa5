package entry

import (
	"context"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// A shard's worker normally has its uploads in memory, as the head of its first log. That is not so if the roster lacks
// either of that log's workers: another worker has inherited the shard, or the uploads have gone to a later log.
// The shard's worker then prefetches the logs when the round starts, by which time most uploads have arrived, and decrypts
// them before the deadline. This is only a head start. What it has fetched counts only if it matches the input record.

// A begunLog is the start of a log, which this worker has fetched before the log was frozen.
type begunLog struct {
	workers []netconf.ID // the better source first
	done    chan struct{}
	onions  []byte // set before done is closed
}

// serveRest answers with the onions that this copy of a log has confirmed, from an offset on.
func (s *store) serveRest(ctx context.Context, req rpc.Request, args api.CopyArgs) ([]byte, error) {
	_, local, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	confirmed := local.Confirmed()
	if args.Offset >= confirmed {
		return nil, nil
	}
	return s.readLog(req, api.LogArgs{Round: args.Round, Log: args.Log}, local, args.Offset, confirmed)
}

// Ahead implements worker.RoundStore. It guesses that the longest log is the one in use, and that those before it have ended.
// A guess always begins with the prefix that the early record names.
func (r *round) Ahead(i int) *worker.Future[[]byte] {
	return worker.Mixing(r.Round, worker.Step{Name: "ahead", Index: i}, func() ([]byte, error) {
		logs, working := r.logsToPrefetch(i)
		if len(logs) == 0 {
			return nil, nil
		}
		logged := worker.Fetch(r.Round, record.Input)
		if _, tooLate := logged.Known(); tooLate {
			return nil, nil
		}
		if err := r.Clock.SleepUntil(r.Ctx, r.Net.Start(r.Number)); err != nil {
			return nil, err
		}

		begun := make([]*begunLog, len(logs))
		for k := 1; k < len(logs); k++ {
			begun[k] = r.beginLog(logs[k], working)
		}
		early, err := worker.Fetch(r.Round, record.Early).Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		begun[0] = r.beginLog(logs[0], working) // only now is it sure to have the prefix

		var parts [][]byte
		longest := 0
		for k, log := range begun {
			select {
			case <-log.done:
			case <-logged.Done:
				return nil, nil
			}
			parts = append(parts, log.onions)
			if len(log.onions) > len(parts[longest]) {
				longest = k
			}
		}
		if i < len(early) && !beginsWith(parts[0], early[i]) {
			return nil, nil
		}
		return join(parts[:longest+1]), nil
	})
}

func beginsWith(onions []byte, prefix mix.Source) bool {
	size := prefix.Len * onion.Size
	return size <= len(onions) && mix.SourceOf(onions[:size], onion.Size) == prefix
}

// logsToPrefetch returns shard i's logs and the roster, or nothing if this worker need not prefetch them.
func (r *round) logsToPrefetch(i int) ([]record.Log, []netconf.ID) {
	order, err := r.ShardOrder(i)
	if err != nil || order[0] != r.Self {
		return nil, nil
	}

	// ShardOrder has waited for both records.
	assignment, _ := worker.Fetch(r.Round, record.Intake).Known()
	roster, _ := worker.Fetch(r.Round, record.Roster).Known()
	if i >= assignment.Shards() {
		return nil, nil // the round has ended
	}
	first := assignment.Logs[i]
	if slices.Contains(roster, first[0].Worker) && slices.Contains(roster, first[1].Worker) {
		return nil, nil
	}
	return assignment.AllLogsOf(i, nil), roster.At(1)
}

// beginLog fetches what a log has so far. It prefers this worker's own copy, and then the tail's, which is never the shorter.
func (r *round) beginLog(log record.Log, working []netconf.ID) *begunLog {
	workers := record.IDs(log.IntakeReplicas[:])
	if workers[0] != r.Self && slices.Contains(working, workers[1]) {
		slices.Reverse(workers)
	}

	begun := &begunLog{workers: workers, done: make(chan struct{})}
	r.begunLogs.Store(log.Number, begun)
	go func() {
		defer close(begun.done)
		begun.onions = r.fetchRest(log.Number, 0, workers, nil)
	}()
	return begun
}

// fetchRest returns nothing if it fails.
func (r *round) fetchRest(log, offset int, workers []netconf.ID, late <-chan struct{}) []byte {
	call := api.Rest.CallUpTo(r.Edition.LogLimit()*onion.Size, api.CopyArgs{Round: r.Number, Log: log, Offset: offset}, nil)
	onions, _ := r.Client.First(r.Ctx, rpc.Hedge{Calls: call.Each(workers), Late: late, Once: true})
	return onions
}

// completeAhead returns the wanted prefix of a log, if this worker has begun to fetch it and can get the rest.
func (r *round) completeAhead(log int, want mix.Source, late <-chan struct{}) ([]byte, bool) {
	stored, ok := r.begunLogs.LoadAndDelete(log)
	if !ok {
		return nil, false
	}
	begun := stored.(*begunLog)
	select {
	case <-begun.done:
	case <-late:
	}
	select {
	case <-begun.done:
	default:
		return nil, false
	}

	onions := begun.onions
	size := want.Len * onion.Size
	if len(onions) < size {
		onions = slices.Concat(onions, r.fetchRest(log, len(onions)/onion.Size, begun.workers, late))
	}
	if !beginsWith(onions, want) {
		return nil, false
	}
	return onions[:size:size], true
}

// join concatenates logs. All but one are normally empty, so it normally copies nothing.
func join(logs [][]byte) []byte {
	logs = slices.DeleteFunc(logs, func(log []byte) bool { return len(log) == 0 })
	if len(logs) == 1 {
		return logs[0]
	}
	return slices.Concat(logs...)
}

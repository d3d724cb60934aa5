// Package relay makes a gateway's calls to position 1. It hands onions to the intake logs, and
// fetches their outcomes. An onion is reported as accepted only when two machines have synced
// it, and every outcome is derived from the ledger's outcome record.
package relay

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// MaxBatch is the most onions for one Submit.
const MaxBatch = intake.MaxBatch

// retryInterval is the pause before a batch that no log accepted is sent again.
const retryInterval = 300 * time.Millisecond

// A Relay is safe for concurrent use.
type Relay struct {
	*clock.Clock
	*replicaclient.Client
	net    *netconf.Network
	self   netconf.ID
	client *rpc.Client

	started  time.Time
	accepted acceptedLengths
	proofs   proofCache
	lateness lateness
	repeats  *rpc.RepeatBudget // for batches
	silences silences

	heardWorker       atomic.Bool // see workers.go
	cutOffFromWorkers atomic.Bool
	linkCongested     atomic.Bool

	mu sync.Mutex
	// intakes holds two rounds, because the next round's intake is logged while this one is open.
	intakes [2]openIntake
	homes   [2]*netconf.Homes // likewise; see shards.go
	// lastSlow has the latest round in which each gateway sent its clients away, if that was lately.
	lastSlow map[int]uint64

	reached sync.Map // holds the workers that answered their last ping by ReportReached
}

// An openIntake says where one round's onions go.
type openIntake struct {
	round uint64
	record.Assignment
	reserve   *reserve
	uncovered []int // see Relay.uncovered
}

// Connect returns the relay of a gateway.
func Connect(node *config.Node) *Relay { return New(node.Net, node.ID, rpc.Connect(node)) }

// New is Connect over any client. Run must be running while it is used.
func New(n *netconf.Network, self netconf.ID, client *rpc.Client) *Relay {
	positionClock := clock.New(n, 1)
	r := &Relay{Clock: positionClock, Client: replicaclient.New(n, 1, client).Wary(positionClock.Now), net: n, self: self, client: client, started: time.Now()}
	r.lastSlow = map[int]uint64{}
	r.proofs.calls = rate.NewLimiter(rate.Every(proofInterval), proofBurst)
	r.proofs.lossCalls = rate.NewLimiter(rate.Every(proofInterval), proofBurst)
	r.repeats = rpc.NewRepeatBudget(n.Period)
	return r
}

// SetStarved makes the relay spare its calls while the function reports true; see rpc.Client.SetStarved.
func (r *Relay) SetStarved(starved func() bool) { r.client.SetStarved(starved) }

// Run polls the replicas until ctx ends, for the relay's clock and for any other subscribers.
func (r *Relay) Run(ctx context.Context, others ...replicaclient.Subscriber) {
	r.Poll(ctx, r.net.GatewaySyncInterval(), append([]replicaclient.Subscriber{r.Clock.Read, r.followBulletins(), r.followReserves, r.followRoom}, others...)...)
}

// followBulletins has the gateway avoid the workers that the replicas say cannot work. It takes no
// good news from them, since its own links to the workers may be broken.
func (r *Relay) followBulletins() replicaclient.Subscriber {
	bulletins := replicaclient.NewBulletins(r.net, 1)
	return func(_ context.Context, replica netconf.ID) replicaclient.PollHandler {
		return func(answer api.PollAnswer, _ error) (soon bool) {
			bulletins.Add(replica, answer.Bulletin)
			for index := range answer.Bulletin {
				if id := record.Workers(index)[0]; bulletins.On(id) == api.CannotWork {
					r.client.Adopt(id, rpc.Finding{Suspected: true})
				}
			}
			return false
		}
	}
}

// Announcement waits for a round's signed keys.
func (r *Relay) Announcement(ctx context.Context, round uint64) (netconf.Announcement, error) {
	return replicaclient.Get(ctx, r.Client, record.Announcement, round)
}

// Open waits until a round's intake record is logged, and keeps it for Submit.
func (r *Relay) Open(ctx context.Context, round uint64) error {
	if r.IsOpen(round) {
		return nil
	}
	assignment, err := replicaclient.Get(ctx, r.Client, record.Intake, round)
	if err != nil {
		return err
	}
	intake := openIntake{round: round, Assignment: assignment, reserve: newReserve()}
	intake.uncovered = r.uncovered(intake)

	r.mu.Lock()
	defer r.mu.Unlock()
	if round > r.intakes[round%2].round {
		r.intakes[round%2] = intake
	}
	return nil
}

// IsOpen reports whether Open would return at once.
func (r *Relay) IsOpen(round uint64) bool { return r.intake(round).round >= round }

// DisksAreFull reports whether a round's intake record says so, and no replica has found room since. It is false until IsOpen.
func (r *Relay) DisksAreFull(round uint64) bool {
	intake := r.intake(round)
	return intake.round == round && intake.DisksFull
}

// followRoom is a replicaclient.Subscriber. One replica's word is enough, as it is for the intake record.
func (r *Relay) followRoom(context.Context, netconf.ID) replicaclient.PollHandler {
	return func(answer api.PollAnswer, _ error) (soon bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if intake := &r.intakes[answer.RoomIn%2]; intake.round == answer.RoomIn {
			intake.DisksFull = false
		}
		return false
	}
}

// SilentGateways lists those that a round's intake record calls so. The round must be open.
func (r *Relay) SilentGateways(round uint64) []int { return r.intake(round).Silent }

// Submit hands up to MaxBatch onions to the shard that they name, and returns nil once they are synced in two zones.
// After an error they may or may not be in the round; only its outcome can tell. A call that is no longer
// waited for may still read them, so they must not change until the round has ended.
//
// held, unless it is nil, is called a few times a period while the workers answer, but none of the
// shard's logs accepts anything. Another gateway would do no better.
// Nothing reads the onions after it has returned.
func (r *Relay) Submit(ctx context.Context, round uint64, shard int, onions []onion.Onion, held func()) error {
	ctx, cancel := r.Until(ctx, r.net.SubmitEnds(round))
	defer cancel()
	if err := r.Open(ctx, round); err != nil {
		return err
	}
	intake := r.intake(round)
	switch {
	case intake.round != round:
		return errors.New("intake has closed")
	case shard < 0 || shard >= intake.Shards():
		return errors.New("the round has no such shard")
	case intake.DisksFull && len(onions) > 1: // they were admitted before the record came
		return errors.New("the workers' disks are full")
	}

	r.accepted.update(round, func(known *roundLengths) { known.pending++ })
	defer r.accepted.update(round, func(known *roundLengths) { known.pending-- })
	return r.submitToShard(ctx, intake, shard, flatten(onions), held)
}

// flatten returns the memory of some onions or IDs, without copying it.
func flatten[T onion.Onion | onion.ID](items []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*int(unsafe.Sizeof(*new(T))))
}

// intake returns what is known in a round's place, which may belong to another round.
func (r *Relay) intake(round uint64) openIntake {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.intakes[round%2]
}

// submitToShard returns nil once one of a shard's logs has accepted a batch. If a
// log is slow or fails, it sends the batch to the next one too. The shard's worker
// then finds duplicates, and opens only one of each.
//
// A failed machine delays only the first few batches. If it is a log's head, this gateway then
// suspects it. If it is the tail, the head suspects it, and refuses batches at once.
func (r *Relay) submitToShard(ctx context.Context, intake openIntake, shard int, body []byte, held func()) error {
	round := intake.round
	var lastHeld time.Time
	for {
		logs, more := intake.logsOf(shard)
		calls := make([]rpc.Call, len(logs))
		for k, log := range logs {
			head := record.Workers(log.IntakeReplicas[0].Worker)[0]
			calls[k] = api.Append.Call(api.LogArgs{Round: round, Log: log.Number}, body).At(head)
		}
		attempt, stop := r.untilReserve(ctx, intake, calls, more)
		request := rpc.Hedge{Calls: calls, Once: true, Eager: true, Settle: true, Delay: r.net.HedgeDelay(), Repeats: r.repeats}
		r.silences.asked(round, shard)
		request.Exempt = func() bool { return r.firstLogHangs(shard) }
		if r.LogsAreLate() {
			request.Final = rpc.ErrGone // intake has closed, and the batch would not reach another log in time
		}
		began := time.Now()
		answers, err := r.client.Hedge(attempt, request)
		stop()
		if err == nil {
			r.silences.confirmed(shard, answers[0], r.net.Period)
			if answers[0].Index == 0 {
				r.noteConfirmed(len(body)/onion.Size, time.Since(began))
			}
			// A process that starts before intake opens relies on this: nothing has been accepted yet.
			if err := r.SleepUntil(ctx, r.net.Opens(round)); err != nil {
				return err
			}
			return r.accepted.note(round, logs[answers[0].Index].Number, answers[0].Body)
		}

		r.askForReserve(ctx, intake)

		// A call to a silent worker fails last. So if the last error is a refusal, every
		// worker was reachable.
		_, refused := errors.AsType[rpc.Status](err)
		if refused && held != nil && ctx.Err() == nil && time.Since(lastHeld) > r.net.HeldInterval() && r.Now().Before(r.net.Deadline(round)) {
			lastHeld = time.Now()
			held()
		}
		if !r.Now().Before(r.net.Freeze(round)) {
			return err
		}
		select {
		case <-more:
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return err
		}
	}
}

// State is wire.Ready, wire.Stalled or wire.Elsewhere. It distinguishes a position that has lost its ledger
// from a gateway that is cut off from its position, because clients should change gateway at
// once in the second case. A small side of a partition that spans zones can still look like the first.
func (r *Relay) State(ctx context.Context) wire.Status {
	heard, healthy := r.Contact()
	if healthy && r.client.CutOffFor() > 0 {
		return wire.Elsewhere // the ledger runs, but this gateway hears too few replicas to believe them
	}
	if healthy && r.CutOffFromWorkers() {
		return wire.Elsewhere
	}
	if healthy {
		return wire.Ready
	}
	if heard < r.net.Majority(1) && !r.client.Starved() && !r.reachesOtherZones(ctx) {
		return wire.Elsewhere
	}
	return wire.Stalled
}

// reachesOtherZones pings the workers. It needs as many answers as make a majority of the replicas,
// and not all from one zone, since a zone that is cut off still reaches its own machines.
func (r *Relay) reachesOtherZones(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, r.net.PingTimeout())
	defer cancel()

	var mu sync.Mutex
	var reached []netconf.ID
	edition := record.Zoning(r.net, r.net.RoundAt(r.Now()))
	calls := rpc.Call{Path: rpc.PingPath}.Each(r.net.All(1, netconf.Worker))
	for k, call := range calls {
		calls[k].Check = func([]byte) error {
			mu.Lock()
			defer mu.Unlock()
			reached = append(reached, call.To)
			if len(reached) < r.net.Majority(1) || !edition.SpansZones(reached) {
				return errors.New("too few workers have answered so far")
			}
			return nil
		}
	}
	_, err := r.client.Broadcast(ctx, rpc.Broadcast{Calls: calls, Once: true})
	return err == nil
}

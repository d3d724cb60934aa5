package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A round is one replica's pass through a round's records, in order.
type round struct {
	*Replica
	number uint64
}

// drive runs until the round ends, and then erases its secret.
func (r *Replica) drive(ctx context.Context, number uint64) {
	var wg sync.WaitGroup
	ctx, end := context.WithCancel(ctx)
	defer end()
	wg.Go(func() { // The steps may outlast the round, if the disk hangs.
		<-ctx.Done()
		r.secrets.set(number, nil)
	})
	logged := false
	if r.Self.Position == 1 {
		wg.Go(func() {
			_, err := wait(ctx, r, record.Outcome, number)
			logged = err == nil
			end()
		})
	}
	if err := (round{r, number}).steps(ctx, &wg); err != nil && ctx.Err() == nil {
		r.Log.Warn("gave up on a round", "round", number, "err", err)
	}
	<-ctx.Done()
	wg.Wait()
	// If the process is only stopping, the secret share stays for its next start.
	r.secrets.eraseFiles(func(n uint64) bool { return n == number && (logged || r.secrets.ended(n)) })
}

func (r round) steps(ctx context.Context, wg *sync.WaitGroup) error {
	// Without the latest revocations, this replica might give the secret to a revoked worker.
	if r.CatchUp != nil {
		r.CatchUp(ctx)
	}
	wg.Go(func() { r.rateWorkers(ctx) }) // the round before needs that too, even if this one gets no keys
	plan, err := decide(ctx, r, record.Plan, r.plan)
	if err != nil {
		return err
	}
	wg.Go(func() { r.secrets.recover(ctx, r.number, plan.Secret) })
	if err := r.awaitEdition(ctx, plan); err != nil {
		return err
	}
	keys, err := decide(ctx, r, record.Keys, func(ctx context.Context) (onion.KeySet, error) { return r.keys(ctx, plan) })
	if err != nil {
		return err
	}

	rollCall := r.Net.RollCall(r.number)
	wg.Go(func() { r.surveyWorkers(ctx, rollCall.Add(-choiceLead), rollCall) })
	wg.Go(func() { decide(ctx, r, record.Roster, r.callRoll) })
	wg.Go(func() { r.surveyWorkers(ctx, r.Net.Start(r.number).Add(-startLead), r.Net.Deadline(r.number)) })
	wg.Go(func() { r.monitorMixing(ctx) })

	if r.Self.Position > 1 {
		_, err = decide(ctx, r, record.Input, func(ctx context.Context) (mix.Input, error) {
			return r.collectInput(ctx, int(plan.Offer.Shards))
		})
		return err // the workers propose the replies record
	}

	_, err = decide(ctx, r, record.Announcement, func(ctx context.Context) (netconf.Announcement, error) { return r.announce(ctx, keys) })
	if err != nil {
		return err
	}
	wg.Go(func() { r.surveyWorkers(ctx, r.Net.Assign(r.number).Add(-choiceLead), r.Net.Opens(r.number)) })
	wg.Go(func() { r.noteHeard(ctx) })

	assignment, err := decide(ctx, r, record.Intake, func(ctx context.Context) (record.Assignment, error) {
		defer r.yieldIfUninformed(ctx)
		return r.assign(ctx)
	})
	if err != nil {
		return err
	}

	// The freeze runs beside commit, and not before it, so that commit's requests for the
	// replies are already waiting in every position when the input is logged.
	wg.Go(func() { r.closeIntake(ctx, assignment) })
	_, err = decide(ctx, r, record.Outcome, func(ctx context.Context) (record.Ended, error) { return r.commit(ctx, assignment) })
	return err
}

// awaitEdition keeps a replica out of a round that was planned under an edition
// which it lacks. It would give the uploads to workers that have been drained.
func (r round) awaitEdition(ctx context.Context, plan record.Planned) error {
	for {
		changed := r.Net.Changed()
		err := plan.Under(r.Net.At(r.number))
		if err == nil {
			return nil
		}
		r.Log.Warn("staying out of a round", "round", r.number, "err", err)
		select {
		case <-changed:
		case <-ctx.Done():
			return err
		}
	}
}

// decide returns a record once it is logged. Until then it proposes values for it. A crash at
// any point leaves the record either absent or final.
func decide[T any](ctx context.Context, r round, kind record.Kind[T], propose func(context.Context) (T, error)) (T, error) {
	var wg sync.WaitGroup
	defer wg.Wait()
	proposing, stop := context.WithCancel(ctx)
	defer stop()
	wg.Go(func() {
		warned := false
		v, err := sleep.Retry(proposing, retryInterval, func() (T, error) {
			v, err := propose(proposing)
			if err != nil && !warned && proposing.Err() == nil {
				warned = true
				r.Log.Info("record is held up", "round", r.number, "record", string(kind), "err", err)
			}
			return v, err
		})
		if err == nil {
			put(proposing, r.Replica, kind, r.number, v)
		}
	})
	return wait(ctx, r.Replica, kind, r.number)
}

// plan draws the secret, and has a majority sync its secret shares before the record names it. If
// another replica's plan is logged instead, these shares are erased with the round.
func (r round) plan(ctx context.Context) (record.Planned, error) {
	// Replicas take turns to go first, so that normally only one draws a secret. A replica also
	// waits while its ledger is unhealthy.
	turn := (uint64(r.Self.Index) + r.number) % uint64(r.Net.Replicas(r.Self.Position))
	for sleep.For(ctx, time.Duration(turn)*r.Net.PlanStagger()) && !r.Ledger.Healthy() {
		turn = max(turn, 1)
	}
	if ctx.Err() != nil || !r.clock.Now().Before(r.Net.Deadline(r.number)) {
		<-ctx.Done() // it is too late to open the round, but another replica may have logged a plan
		return record.Planned{}, ctx.Err()
	}

	edition := r.Net.At(r.number)
	secret, err := mix.NewSecret(edition.Distribution, r.Random)
	if err != nil {
		return record.Planned{}, err
	}
	defer clear(secret[:])
	offer := onion.Offer{Key: secret.PublicKey(), Shards: uint16(edition.Positions[r.Self.Position-1].Shards)}
	plan := record.Planned{Format: mix.Format, Edition: edition.Digest, Secret: secret.Hash(), Offer: offer}
	return plan, r.secrets.distribute(ctx, r.number, secret)
}

// askOthers calls every replica of the other positions, and returns when accept has passed one
// answer from each position. The name labels the answers in the status report.
func (r round) askOthers(ctx context.Context, endpoint api.Endpoint[uint64], name string, accept func(position int, b []byte) error) ([onion.Positions][]byte, error) {
	var answers [onion.Positions][]byte
	g, ctx := errgroup.WithContext(ctx)
	for p := 1; p <= onion.Positions; p++ {
		if p == r.Self.Position {
			continue
		}
		g.Go(func() (err error) {
			call := endpoint.Call(r.number, nil)
			call.Check = func(b []byte) error { return accept(p, b) }
			first, err := r.Client.Broadcast(ctx, rpc.Broadcast{Calls: call.Each(r.Net.All(p, netconf.Replica))})
			if err == nil {
				answers[p-1] = first[0].Body
				r.Recorder.Record(r.number, health.Answered(name, p), r.clock.Now())
			}
			return err
		})
	}
	err := g.Wait()
	return answers, err
}

func parseOffer(b []byte) (o record.Offered, err error) {
	if err := json.Unmarshal(b, &o); err != nil {
		return o, err
	}
	return o, o.Validate()
}

func (r round) keys(ctx context.Context, plan record.Planned) (onion.KeySet, error) {
	edition := r.Net.At(r.number)
	if err := plan.Under(edition); err != nil {
		return onion.KeySet{}, err
	}
	offers, err := r.askOthers(ctx, api.Offer, "offer", func(position int, b []byte) error {
		offer, err := parseOffer(b)
		switch {
		case err != nil:
		case offer.Edition != plan.Edition:
			err = errors.New("the offer is under another edition of the network configuration")
		// The next position's shards are this one's buckets. All three organisations signed
		// that number, so that no position can choose the size of our buckets and cells.
		case int(offer.Shards) != edition.Positions[position-1].Shards:
			err = errors.New("the offer's shards differ from the network configuration")
		}
		return err
	})
	if err != nil {
		return onion.KeySet{}, err
	}
	set := onion.KeySet{Network: r.Net.ID, Round: r.number, Noise: uint32(edition.Noise)}
	for i, b := range offers {
		offer, _ := parseOffer(b)
		set.Offers[i] = offer.Offer
	}
	set.Offers[r.Self.Position-1] = plan.Offer
	return set, set.Validate()
}

func (r round) announce(ctx context.Context, keys onion.KeySet) (netconf.Announcement, error) {
	signatures, err := r.askOthers(ctx, api.Signature, "signature", func(position int, b []byte) error {
		if len(b) != len(netconf.Signature{}) || !r.Net.Signed(position, keys, netconf.Signature(b)) {
			return errors.New("it signed other keys")
		}
		return nil
	})
	a := netconf.Announcement{Keys: keys}
	if err != nil {
		return a, err
	}
	for i, b := range signatures {
		copy(a.Signatures[i][:], b)
	}
	a.Signatures[0], err = r.sign(ctx, r.number, keys)
	return a, err
}

// freeze makes position 1's input record. It closes every intake log, and takes the length and
// digest of a copy that has every accepted onion. It does not wait for a log's second worker
// if the first one's copy is complete.
func (r round) freeze(ctx context.Context, assignment record.Assignment, reserve record.Reserve) (mix.Input, error) {
	if err := r.clock.SleepUntil(ctx, r.Net.Freeze(r.number)); err != nil {
		return mix.Input{}, err
	}

	early, err := wait(ctx, r.Replica, record.Early, r.number)
	if err != nil {
		return mix.Input{}, err
	}

	input := mix.Input{Shards: make([]mix.Manifest, assignment.Shards()), Early: early.Digest()}
	var g errgroup.Group
	for shard := range input.Shards {
		logs := assignment.AllLogsOf(shard, reserve)
		parts := make(mix.Manifest, len(logs))
		input.Shards[shard] = parts
		for k, log := range logs {
			g.Go(func() (err error) {
				parts[k], err = r.freezeLog(ctx, log.Number, log.IntakeReplicas)
				return err
			})
		}
	}
	if err := g.Wait(); err != nil {
		return mix.Input{}, err
	}
	return input, checkPrefixes(input, early)
}

// backupCost is what it costs a backup worker to compute a shard's pieces.
func (r round) backupCost() rpc.Cost {
	return rpc.CostOfShard(r.Net, r.number, r.Self.Position, r.monitor.shardFetch())
}

// congestionDelay lengthens the wait for a reply table's second copy while most gateways report congestion. A third
// worker would fetch the table over the same link as the second. One slow worker causes no such reports.
func (r round) congestionDelay() time.Duration {
	if !r.throttle.congested(r.Net.Period) {
		return 0
	}
	return max(r.Net.Cutoff(r.number).Sub(r.clock.Now()), 0) / 3
}

// collectInput makes the input record of position 2 or 3. It asks the workers what
// they have received. If one is late or silent it asks a backup worker, which then
// fetches that shard itself.
func (r round) collectInput(ctx context.Context, shards int) (mix.Input, error) {
	if err := r.clock.SleepUntil(ctx, r.Net.Start(r.number)); err != nil {
		return mix.Input{}, err
	}

	working, err := r.working(ctx)
	if err != nil {
		return mix.Input{}, err
	}
	orders := r.Net.At(r.number).Orders(r.Self.Position, working)
	hedges := make([]rpc.Hedge, shards)
	for i := range hedges {
		call := api.Received.Call(api.ShardArgs{Round: r.number, Shard: i}, nil)
		hedges[i] = rpc.Hedge{Calls: call.Each(orders[i].Allowed()), Delay: r.Net.HedgeDelay(), Cost: r.backupCost()}
	}
	answers, err := r.Client.HedgeGroup(ctx, hedges)
	if err != nil {
		return mix.Input{}, err
	}

	var input mix.Input
	for i, answer := range answers {
		var shard record.ReceivedShard
		if err := json.Unmarshal(answer[0].Body, &shard); err != nil {
			return mix.Input{}, err
		}
		if i > 0 && shard.UpstreamKey != input.UpstreamKey {
			return mix.Input{}, errors.New("the previous position sent two different shuffle keys")
		}
		input.UpstreamKey = shard.UpstreamKey
		input.Shards = append(input.Shards, mix.Manifest{shard.Source})
	}
	return input, nil
}

func (r round) freezeLog(ctx context.Context, i int, pair [2]record.IntakeReplica) (mix.Source, error) {
	var mu sync.Mutex
	var copies [2]intake.Frozen
	calls := api.Freeze.Call(api.LogArgs{Round: r.number, Log: i}, nil).Each(record.Workers(pair[0].Worker, pair[1].Worker))
	for k := range calls {
		calls[k].Check = func(b []byte) error {
			mu.Lock()
			defer mu.Unlock()
			if copies[k].State != intake.Whole { // a complete copy stays valid if its worker restarts later
				if err := json.Unmarshal(b, &copies[k]); err != nil {
					return err
				}
			}
			if _, ok := intake.Choose(copies[0], copies[1]); !ok {
				return errors.New("it has restarted, so the other worker must answer")
			}
			return nil
		}
	}
	_, err := r.Client.Broadcast(ctx, rpc.Broadcast{Calls: calls})

	// The slower worker may still answer, and must not wait for checkRollback.
	mu.Lock()
	answered := copies
	mu.Unlock()

	source, ok := intake.Choose(answered[0], answered[1])
	if !ok {
		return source, errors.Join(errors.New("no copy is known to be complete"), err)
	}
	return source, r.checkRollback(ctx, i, answered, source.Len)
}

// commit waits until workers in two zones have synced each shard's replies, and its page
// of the board.
func (r round) commit(ctx context.Context, assignment record.Assignment) (record.Ended, error) {
	if err := r.clock.SleepUntil(ctx, r.Net.Start(r.number)); err != nil {
		return record.Ended{}, err
	}
	working, err := r.working(ctx)
	if err != nil {
		return record.Ended{}, err
	}

	edition := r.Net.At(r.number)
	zoning := record.Zoning(r.Net, r.number)
	hedges := make([]rpc.Hedge, assignment.Shards())
	for i, order := range assignment.Orders(edition, working) {
		calls := api.Keep.Call(api.ShardArgs{Round: r.number, Shard: i}, nil).Each(order)
		hedges[i] = rpc.Hedge{Calls: oneForEachZone(zoning, calls), Need: 2, Delay: r.Net.HedgeDelay(), MoreDelay: r.congestionDelay, Cost: r.backupCost()}
	}
	answers, err := r.Client.HedgeGroup(ctx, hedges)
	if err != nil {
		return record.Ended{}, err
	}
	input, err := wait(ctx, r.Replica, record.Input, r.number) // no reply exists before it is logged
	if err != nil {
		return record.Ended{}, err
	}

	ended := record.Ended{Committed: true, Empty: isEmpty(input), ReplyReplicas: make([][2]int, len(hedges))}
	for i, stored := range answers {
		// Each answer is the digest and size of the shard's page of the board. If the two could
		// differ, position 3 could choose which readers see which knocks.
		if !bytes.Equal(stored[0].Body, stored[1].Body) {
			return record.Ended{}, errors.New("the last position gave out two versions of the board")
		}
		ended.ReplyReplicas[i] = [2]int{hedges[i].Calls[stored[0].Index].To.Index, hedges[i].Calls[stored[1].Index].To.Index}
		digest, boxes := board.ParseEntry(stored[0].Body)
		ended.PageDigests = append(ended.PageDigests, digest...)
		ended.PageBoxes = append(ended.PageBoxes, boxes)
	}
	ended.Kept = r.Net.At(r.number).CommitsKept()
	return ended, nil
}

func isEmpty(input mix.Input) bool {
	return !slices.ContainsFunc(slices.Concat(input.Shards...), func(log mix.Source) bool { return log.Len > 0 })
}

// oneForEachZone makes a call to api.Keep fail if another worker in its worker's zone has answered.
// The hedged request then goes on to the next worker.
func oneForEachZone(e *netconf.Edition, calls []rpc.Call) []rpc.Call {
	var answered sync.Map // the first worker to answer, by zone
	for k, call := range calls {
		calls[k].Check = func(entry []byte) error {
			if len(entry) != board.EntrySize {
				return errors.New("the worker did not give its page's digest and size")
			}
			if first, _ := answered.LoadOrStore(e.Zone(call.To), call.To); first != call.To {
				return errors.New("its zone has a copy of the replies already")
			}
			return nil
		}
	}
	return calls
}

package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/sleep"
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
	logged := false
	if r.Self.Position == 1 {
		wg.Go(func() {
			_, err := wait(ctx, r, record.Outcome, number)
			logged = err == nil
			end()
		})
	}
	if err := (round{r, number}).steps(ctx, &wg); err != nil && ctx.Err() == nil {
		r.Log.Warn("round given up", "round", number, "err", err)
	}
	<-ctx.Done()
	wg.Wait()
	r.vault.set(number, nil)
	// If the process is only stopping, the share stays for its next start.
	r.vault.eraseFiles(func(n uint64) bool { return n == number && (logged || r.vault.ended(n)) })
}

func (r round) steps(ctx context.Context, wg *sync.WaitGroup) error {
	if r.CatchUp != nil { // or it might give the secret to a worker that is revoked
		r.CatchUp(ctx)
	}
	plan, err := settle(ctx, r, record.Plan, r.plan)
	if err != nil {
		return err
	}
	wg.Go(func() { r.vault.recover(ctx, r.number, plan.Secret) })
	if err := r.awaitEdition(ctx, plan); err != nil {
		return err
	}
	keys, err := settle(ctx, r, record.Keys, func(ctx context.Context) (onion.KeySet, error) { return r.keys(ctx, plan) })
	if err != nil {
		return err
	}
	if r.Self.Position > 1 {
		_, err = settle(ctx, r, record.Input, func(ctx context.Context) (mix.Input, error) {
			return r.collectInput(ctx, int(plan.Offer.Shards))
		})
		return err // the workers propose the replies record
	}
	_, err = settle(ctx, r, record.Announcement, func(ctx context.Context) (netconf.Announcement, error) { return r.announce(ctx, keys) })
	if err != nil {
		return err
	}
	assignment, err := settle(ctx, r, record.Intake, func(ctx context.Context) (record.Assignment, error) {
		return r.assign(ctx, int(plan.Offer.Shards))
	})
	if err != nil {
		return err
	}
	// Asking for the replies is what sets the whole chain going, so it starts
	// before the seal.
	wg.Go(func() {
		settle(ctx, r, record.Input, func(ctx context.Context) (mix.Input, error) { return r.seal(ctx, assignment) })
	})
	_, err = settle(ctx, r, record.Outcome, func(ctx context.Context) (record.Ended, error) { return r.commit(ctx, assignment) })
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

// settle returns a record once it is logged. Until then it tries to make one
// and log it. A crash anywhere leaves the record either absent or final.
func settle[T any](ctx context.Context, r round, kind record.Kind[T], propose func(context.Context) (T, error)) (T, error) {
	var wg sync.WaitGroup
	defer wg.Wait()
	proposing, stop := context.WithCancel(ctx)
	defer stop()
	wg.Go(func() {
		for warned := false; ; warned = true {
			v, err := propose(proposing)
			if err == nil {
				put(proposing, r.Replica, kind, r.number, v)
				return
			}
			if !warned && proposing.Err() == nil {
				r.Log.Info("record is held up", "round", r.number, "record", string(kind), "err", err)
			}
			if !sleep.For(proposing, rpc.Patience) {
				return
			}
		}
	})
	return wait(ctx, r.Replica, kind, r.number)
}

// plan draws the secret, and has a majority sync its shares before the record
// names it. Shares of a secret that loses are erased with the round.
func (r round) plan(ctx context.Context) (record.Planned, error) {
	// Replicas take turns to go first, so that one draw is normally enough.
	turn := (uint64(r.Self.Index) + r.number) % netconf.Replicas
	for sleep.For(ctx, time.Duration(turn)*r.Net.Period/50) && !r.Ledger.Healthy() {
		turn = max(turn, 1)
	}
	if ctx.Err() != nil || !r.clock.Now().Before(r.Net.Deadline(r.number)) {
		<-ctx.Done() // too late to open; the record may still turn up
		return record.Planned{}, ctx.Err()
	}
	edition := r.Net.At(r.number)
	secret, err := mix.NewSecret(edition.Law, r.Random)
	if err != nil {
		return record.Planned{}, err
	}
	defer clear(secret[:])
	offer := onion.Offer{Key: secret.PublicKey(), Shards: uint16(edition.Positions[r.Self.Position-1].Shards)}
	plan := record.Planned{Format: mix.Format, Edition: edition.Digest, Secret: secret.Hash(), Offer: offer}
	return plan, r.vault.deal(ctx, r.number, secret)
}

// askOthers puts one question to every replica of the other positions, and
// returns when accept has passed an answer from each position.
func (r round) askOthers(ctx context.Context, route string, accept func(position int, b []byte) error) ([onion.Positions][]byte, error) {
	var answers [onion.Positions][]byte
	g, ctx := errgroup.WithContext(ctx)
	for p := 1; p <= onion.Positions; p++ {
		if p == r.Self.Position {
			continue
		}
		g.Go(func() (err error) {
			call := rpc.Call{Path: fmt.Sprintf("/%s/%d", route, r.number), Limit: 512, Check: func(b []byte) error { return accept(p, b) }}
			answers[p-1], err = r.Client.First(ctx, rpc.Race{Calls: call.Each(r.Net.All(p, netconf.Replica)), Width: netconf.Replicas})
			if err == nil {
				r.Recorder.Record(r.number, health.Answered(route, p), r.clock.Now())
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
	offers, err := r.askOthers(ctx, "offer", func(position int, b []byte) error {
		offer, err := parseOffer(b)
		switch {
		case err != nil:
		case offer.Edition != plan.Edition:
			err = errors.New("the offer is under another edition of the network description")
		// The next position's shards are this one's buckets. All three signed
		// that number, so no one of them can thin our buckets or swell our cells.
		case int(offer.Shards) != edition.Positions[position-1].Shards:
			err = errors.New("the offer's shards differ from the network description")
		}
		return err
	})
	if err != nil {
		return onion.KeySet{}, err
	}
	set := onion.KeySet{Network: r.Net.ID, Round: r.number}
	for i, b := range offers {
		offer, _ := parseOffer(b)
		set.Offers[i] = offer.Offer
	}
	set.Offers[r.Self.Position-1] = plan.Offer
	return set, set.Validate()
}

func (r round) announce(ctx context.Context, keys onion.KeySet) (netconf.Announcement, error) {
	signatures, err := r.askOthers(ctx, "signature", func(position int, b []byte) error {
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

// assign gives each intake log two holders among the workers that answer now.
func (r round) assign(ctx context.Context, shards int) (record.Assignment, error) {
	if err := r.clock.SleepUntil(ctx, r.Net.Assign(r.number)); err != nil {
		return record.Assignment{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, max(time.Second, r.Net.Period/15))
	defer cancel()
	workers := r.Net.At(r.number).Serving(1, netconf.Worker)
	boots := make([][]byte, len(workers))
	var wg sync.WaitGroup
	for i, id := range workers {
		wg.Go(func() { boots[i], _ = r.Client.Do(ctx, rpc.Call{To: id, Path: "/boot", Limit: 8}) })
	}
	wg.Wait()
	var live []record.Holder
	for i, boot := range boots {
		if len(boot) == 8 {
			live = append(live, record.Holder{Worker: workers[i].Index, Boot: binary.BigEndian.Uint64(boot)})
		}
	}
	if len(live) < 2 {
		return record.Assignment{}, errors.New("fewer than two workers can hold uploads")
	}
	return record.NewAssignment(shards, live, r.Random)
}

// seal fences every intake log, and names a copy of each that has every accepted
// onion. It never waits for a second holder when the first will do.
func (r round) seal(ctx context.Context, assignment record.Assignment) (mix.Input, error) {
	if err := r.clock.SleepUntil(ctx, r.Net.Seal(r.number)); err != nil {
		return mix.Input{}, err
	}

	input := mix.Input{Shards: make([]mix.Manifest, assignment.Shards())}
	var g errgroup.Group
	for shard := range input.Shards {
		parts := make(mix.Manifest, netconf.LogsPerShard)
		input.Shards[shard] = parts
		for k, log := range assignment.LogsOf(shard) {
			g.Go(func() (err error) {
				parts[k], err = r.sealLog(ctx, log, assignment.Logs[log])
				return err
			})
		}
	}
	return input, g.Wait()
}

// collectInput makes the input record of position 2 or 3. It asks the workers what
// they have received. If one is late or silent it asks a backup worker, which then
// fetches that shard itself.
func (r round) collectInput(ctx context.Context, shards int) (mix.Input, error) {
	if err := r.clock.SleepUntil(ctx, r.Net.Start(r.number)); err != nil {
		return mix.Input{}, err
	}

	races := make([]rpc.Race, shards)
	for i := range races {
		call := rpc.Call{Path: fmt.Sprintf("/received/%d/%d", r.number, i), Limit: 512}
		workers := r.Net.At(r.number).Order(r.Self.Position, i)
		races[i] = rpc.Race{Calls: call.Each(workers), Patience: r.Net.Period / 60}
	}
	answers, err := r.Client.Siblings(ctx, races)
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

func (r round) sealLog(ctx context.Context, i int, pair [2]record.Holder) (mix.Source, error) {
	var mu sync.Mutex
	var copies [2]intake.Sealed
	calls := intake.SealCall(r.number, i).Each(record.Workers(pair[0].Worker, pair[1].Worker))
	for k := range calls {
		calls[k].Check = func(b []byte) error {
			mu.Lock()
			defer mu.Unlock()
			if copies[k].State != intake.Whole { // a later restart takes nothing from it
				if err := json.Unmarshal(b, &copies[k]); err != nil {
					return err
				}
			}
			if _, ok := intake.Choose(copies[0], copies[1]); !ok {
				return errors.New("it has restarted, so the other holder must answer")
			}
			return nil
		}
	}
	_, err := r.Client.First(ctx, rpc.Race{Calls: calls, Width: 2})

	// The loser of the race may still answer, and must not wait for checkRollback.
	mu.Lock()
	answered := copies
	mu.Unlock()

	source, ok := intake.Choose(answered[0], answered[1])
	if !ok {
		return source, errors.Join(errors.New("no copy is known to be complete"), err)
	}
	return source, r.checkRollback(ctx, i, answered, source.Len)
}

// commit waits until two workers have synced each shard's replies, and its page
// of the board.
func (r round) commit(ctx context.Context, assignment record.Assignment) (record.Ended, error) {
	if err := r.clock.SleepUntil(ctx, r.Net.Start(r.number)); err != nil {
		return record.Ended{}, err
	}
	races := make([]rpc.Race, assignment.Shards())
	for i := range races {
		call := rpc.Call{Path: fmt.Sprintf("/keep/%d/%d", r.number, i), Limit: len(mix.Digest{})}
		races[i] = rpc.Race{Calls: call.Each(assignment.Order(r.Net.At(r.number), i)), Need: 2, Patience: r.Net.Period / 60}
	}
	answers, err := r.Client.Siblings(ctx, races)
	if err != nil {
		return record.Ended{}, err
	}
	ended := record.Ended{Committed: true, Keepers: make([][2]int, len(races))}
	for i, kept := range answers {
		// Otherwise position 3 could choose which readers see which knocks.
		if !bytes.Equal(kept[0].Body, kept[1].Body) {
			return record.Ended{}, errors.New("the last position gave out two versions of the board")
		}
		ended.Keepers[i] = [2]int{races[i].Calls[kept[0].Index].To.Index, races[i].Calls[kept[1].Index].To.Index}
	}
	return ended, nil
}

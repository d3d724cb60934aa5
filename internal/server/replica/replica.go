// Package replica drives a position's rounds through its ledger.
//
// All the replicas run the same steps (round.go), and the first write of each
// record wins, so there is no leader of our own to fail over, and a restarted
// replica simply runs the steps again and finds most of them done. Nothing is
// served before it is logged. Without a majority nothing is logged, and rounds
// stall.
package replica

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/ledger"
	"github.com/harborline/deaddrop/internal/server/permits"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// retryInterval is the pause before a failed proposal or write is repeated.
const retryInterval = 300 * time.Millisecond

// A Ledger stores write-once records, each synced by a majority. Its calls block while there
// is no majority, and return ledger.ErrGone for a forgotten round.
type Ledger interface {
	// Put returns the value that is logged, which may be an earlier writer's.
	// After an error, value may or may not yet become the record.
	Put(ctx context.Context, round uint64, kind string, value []byte) ([]byte, error)
	Wait(ctx context.Context, round uint64, kind string) ([]byte, error)
	// Close makes the rounds under below read-only. Those that have no outcome record have then
	// aborted, and Wait says so. It keeps the records of the last keep commits, which Forget leaves.
	Close(ctx context.Context, below uint64, keep int) error
	// Commits waits until the round next has ended, and returns record.Commits.Update for it.
	Commits(ctx context.Context, next uint64) (record.Commits, error)
	Forget(ctx context.Context, below uint64) error
	// Epochs and SwapEpochs read and write the one value that belongs to no round; see record.Epochs.
	Epochs(ctx context.Context) ([]byte, error)
	SwapEpochs(ctx context.Context, old, value []byte) error
	Healthy() bool
}

// Config is everything that a replica touches.
type Config struct {
	Net     *netconf.Network
	Self    netconf.ID
	Signing func(public []byte) ed25519.PrivateKey // nil if this replica lacks that key
	Ledger  Ledger
	Client  *rpc.Client
	Disk    durable.Folder // for shares of round secrets and ticket keys
	Random  io.Reader
	Wall    func() time.Time // this machine's clock: one vote among the replicas
	Log     *slog.Logger
	// CatchUp, if set, returns once Net has what the other replicas knew just now.
	CatchUp func(context.Context)
	// Sync and Describe, if set, are the two ends of the poll for the configuration. See package configsync.
	Sync     replicaclient.Subscriber
	Describe func(caller netconf.ID) (digest []byte, stale bool)
	Recorder *health.Recorder // may be nil
	// EarlyFrom, if set, is the fewest onions that are scattered before the deadline. It lets a small test do that.
	EarlyFrom int
}

// A Replica serves calls from New on, and drives rounds while Run runs.
type Replica struct {
	Config
	*rpc.Mux
	clock   *clock.Clock
	secrets *secretStore
	monitor *monitor

	// These are at position 1 only.
	epochs     *epochStore
	intake     intakeState
	reach      reachState
	probes     probeState
	throttle   throttle
	mixed      atomic.Pointer[api.Mixed] // see timeRound
	exclusions *rate.Limiter

	reported reportedLengths // at position 1
}

// New sets up a replica's endpoints.
func New(cfg Config) *Replica {
	p := cfg.Self.Position
	r := &Replica{Config: cfg, Mux: api.NewMux(p, cfg.Client), clock: clock.New(cfg.Net, p)}
	r.monitor = newMonitor(cfg)
	r.secrets = newSecretStore(cfg, r.clock)
	r.reported.rounds = map[uint64]roundReports{}
	r.Recorder.SetServer(r.clock.Now, func(report *health.Report) { report.Majority = r.Ledger.Healthy() })

	api.Poll.Serve(r.Mux, r.servePoll)
	api.Permit.Serve(r.Mux, permits.Signer{Net: r.Net, Ledger: r.Ledger, Signing: r.Signing, Now: r.clock.Now}.Serve)
	r.serve(api.Offer, r.serveOffer)
	r.serve(api.Signature, r.serveSignature)
	r.serve(api.Secret, r.secrets.serveSecret)
	r.serve(api.Share, r.secrets.serveShare)
	serveRecord(r, record.Plan)
	serveRecord(r, record.Keys)
	serveRecord(r, record.Roster)
	serveRecord(r, record.Input)
	if p == 1 {
		serveRecord(r, record.Announcement)
		serveRecord(r, record.Intake)
		r.serve(api.Record(record.Reassignment), r.serveReassignment)
		serveRecord(r, record.Early)
		serveRecord(r, record.Outcome)
		r.serve(api.Commits, r.serveCommits)
		r.serve(api.Summary, r.serveSummary)
		api.Expiry.Serve(r.Mux, r.serveExpiry)
		r.exclusions = rate.NewLimiter(exclusionsPerSecond, exclusionsPerSecond)
		api.Exclusions.Serve(r.Mux, r.serveExclusions)
		api.Loss.Serve(r.Mux, r.serveLoss)
		r.serve(api.Accepted, r.serveAccepted)
		r.serve(api.Reached, r.serveReached)
		api.Load.Serve(r.Mux, r.throttle.serveLoad)
		r.serve(api.LeftOut, r.intake.serveLeftOut)
		r.serve(api.Sent, r.serveSent)
		r.epochs = newEpochStore(r)
		r.serve(api.EpochShare, r.epochs.serveShare)
		r.Recorder.AddSource(r.intake.report)
		r.Recorder.AddSource(r.reportBrokenLinks)
	}
	if p > 1 {
		api.Up.Serve(r.Mux, r.serveUp)
	}
	if p < onion.Positions {
		r.serve(api.Record(record.Replies), r.serveReplies)
	}
	return r
}

// Run drives rounds until ctx ends.
func (r *Replica) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.poll(ctx) })
	wg.Go(func() { r.secrets.sweep(ctx) })
	wg.Go(func() { r.expireRounds(ctx) })
	if r.epochs != nil {
		wg.Go(func() { r.epochs.run(ctx) })
	}
	if r.Self.Position == 1 {
		wg.Go(func() { r.clock.EachRound(ctx, r.Net.Deadline, r.timeRound) })
	}
	if r.Recorder != nil {
		wg.Go(func() { r.observe(ctx) })
	}
	r.clock.EachRound(ctx, r.Net.Plan, r.drive)
}

func (r *Replica) poll(ctx context.Context) {
	replicas := replicaclient.New(r.Net, r.Self.Position, r.Client)
	replicas.Poll(ctx, replicaclient.PollInterval, r.clock.Read, r.Sync)
}

// expireRounds runs at each cutoff. Position 1 closes the round, and any that passed while it was
// down, which aborts those that have not committed. Then the ledger forgets the rounds that can no
// longer be claimed. The ledger's calls fail only when ctx ends.
func (r *Replica) expireRounds(ctx context.Context) {
	for round := uint64(1); r.clock.Agreed(ctx) == nil; round++ {
		round = max(round, r.Net.Oldest(r.clock.Now()))
		if r.clock.SleepUntil(ctx, r.Net.Cutoff(round)) != nil {
			return
		}
		below := max(r.Net.Oldest(r.clock.Now()), 2) - 2
		if r.Self.Position == 1 {
			if r.closeRounds(ctx, round+1) != nil {
				return
			}
			if own, err := r.Ledger.Commits(ctx, 0); err == nil && own.Aborted(round) {
				r.Log.Warn("round aborted", "round", round)
			}
		}
		if below > 0 {
			r.Ledger.Forget(ctx, min(below, round))
		}
	}
}

// put repeats a write whose result is unknown, which write-once makes harmless.
func put[T any](ctx context.Context, r *Replica, kind record.Kind[T], round uint64, v T) (T, error) {
	write := func() ([]byte, error) { return r.Ledger.Put(ctx, round, string(kind), kind.Encode(v)) }
	logged, err := sleep.Retry(ctx, retryInterval, write, ledger.ErrGone)
	if err != nil {
		return v, err
	}
	return kind.Decode(logged)
}

func wait[T any](ctx context.Context, r *Replica, kind record.Kind[T], round uint64) (v T, err error) {
	logged, err := r.Ledger.Wait(ctx, round, string(kind))
	if err != nil {
		return v, err
	}
	return kind.Decode(logged)
}

// serve adds an endpoint, for rounds that have opened or soon will. A call never opens a round.
func (r *Replica) serve(endpoint api.Endpoint[uint64], handle api.Handler[uint64]) {
	endpoint.Serve(r.Mux, func(ctx context.Context, req rpc.Request, round uint64) ([]byte, error) {
		if round > r.Net.RoundAt(r.clock.Now())+4 {
			return nil, rpc.ErrEarly
		}
		b, err := handle(ctx, req, round)
		if errors.Is(err, ledger.ErrGone) {
			err = rpc.ErrGone
		}
		return b, err
	})
}

func serveRecord[T any](r *Replica, kind record.Kind[T]) {
	r.serve(api.Record(kind), func(ctx context.Context, _ rpc.Request, round uint64) ([]byte, error) {
		return r.Ledger.Wait(ctx, round, string(kind))
	})
}

func (r *Replica) serveCommits(ctx context.Context, _ rpc.Request, next uint64) ([]byte, error) {
	update, err := r.Ledger.Commits(ctx, next)
	if err != nil {
		return nil, err
	}
	return json.Marshal(update)
}

// serveReplies serves the replies record, the only one that workers may propose.
func (r *Replica) serveReplies(ctx context.Context, req rpc.Request, round uint64) ([]byte, error) {
	const kind = record.Replies
	if len(req.Body) == 0 {
		return r.Ledger.Wait(ctx, round, string(kind))
	}

	keys, err := wait(ctx, r, record.Keys, round)
	if err != nil {
		return nil, err
	}
	downstream := keys.Offers[r.Self.Position] // positions count from 1, and offers from 0
	proposal, err := kind.Decode(req.Body)
	if err != nil || len(proposal) != int(downstream.Shards) {
		return nil, rpc.ErrBadRequest
	}
	return r.Ledger.Put(ctx, round, string(kind), kind.Encode(proposal))
}

func (r *Replica) servePoll(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	answer := api.PollAnswer{UnixNano: r.Wall().UnixNano(), Agreed: r.clock.Vote(req.From.Role), Healthy: r.Ledger.Healthy()}
	if r.Describe != nil {
		answer.Config, answer.Stale = r.Describe(req.From)
	}
	if req.From.Role == netconf.Gateway {
		r.reach.notePoll(req.From)
		r.intake.describe(&answer, r.Net.RoundAt(r.clock.Now()))
		answer.Shed = wire.Everybody - r.throttle.share(r.Net.Period)
		if mixed := r.mixed.Load(); mixed != nil {
			answer.Mixed = *mixed
		}
		if news := r.monitor.news(); slices.Contains(news, api.CannotWork) {
			answer.Bulletin = news
		}
	}

	// A stale replica may not know that the caller is revoked.
	if r.epochs != nil && req.From.Role == netconf.Gateway && !answer.Stale {
		answer.TicketKeys = r.epochs.give()
		defer clear(answer.TicketKeys)
	}
	return json.Marshal(answer)
}

func (r *Replica) serveOffer(ctx context.Context, _ rpc.Request, round uint64) ([]byte, error) {
	plan, err := wait(ctx, r, record.Plan, round)
	if err != nil {
		return nil, err
	}
	return json.Marshal(record.Offered{Offer: plan.Offer, Edition: plan.Edition})
}

func (r *Replica) serveSignature(ctx context.Context, _ rpc.Request, round uint64) ([]byte, error) {
	keys, err := wait(ctx, r, record.Keys, round)
	if err != nil {
		return nil, err
	}
	signature, err := r.sign(ctx, round, keys)
	return signature[:], err
}

// sign must be given the key set that the position has logged for a round. It signs only if
// this replica holds the matching secret. A stolen replica can log keys of its own for any
// future round, but can plant shares only for the next few rounds.
func (r *Replica) sign(ctx context.Context, round uint64, keys onion.KeySet) (netconf.Signature, error) {
	secret, err := r.secrets.serveSecret(ctx, rpc.Request{}, round)
	if err != nil {
		return netconf.Signature{}, err
	}
	defer clear(secret)
	if keys.Round != round || keys.Offers[r.Self.Position-1].Key != (*mix.Secret)(secret).PublicKey() {
		return netconf.Signature{}, errors.New("the logged keys are not those of the round's secret; see deaddrop-server ledger replace")
	}
	key := r.Signing(r.Net.At(keys.Round).Positions[r.Self.Position-1].SigningKey)
	if key == nil {
		return netconf.Signature{}, errors.New("signing_key lacks the key of this round's edition")
	}
	return netconf.SignKeys(key, keys), nil
}

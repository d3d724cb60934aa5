// Package replica drives a position's rounds through its ledger.
//
// All three replicas run the same steps (round.go), and the first write of each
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
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/ledger"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/sleep"
)

// A Ledger is write-once records that a majority has synced. Its calls block
// while there is no majority, and return ledger.ErrGone for a forgotten round.
type Ledger interface {
	// Put returns the value that is logged, which may be an earlier writer's.
	// After an error, value may or may not yet become the record.
	Put(ctx context.Context, round uint64, kind string, value []byte) ([]byte, error)
	Wait(ctx context.Context, round uint64, kind string) ([]byte, error)
	// Close makes the rounds under below read-only, and folds their records of one
	// kind into the summary. Summary waits until a round is closed.
	Close(ctx context.Context, below uint64, kind string, fold ledger.Fold) error
	Summary(ctx context.Context, round uint64) (ledger.Summary, error)
	Forget(ctx context.Context, below uint64) error
	Healthy() bool
}

// Config is everything that a replica touches.
type Config struct {
	Net     *netconf.Network
	Self    netconf.ID
	Signing func(public []byte) ed25519.PrivateKey // nil if this replica lacks that key
	Ledger  Ledger
	Client  *rpc.Client
	Disk    durable.Folder // for shares of round secrets
	Random  io.Reader
	Wall    func() time.Time // this machine's clock: one vote of three
	Log     *slog.Logger
	// CatchUp, if set, returns once Net has what the other replicas knew just now.
	CatchUp  func(context.Context)
	Recorder *health.Recorder // may be nil
}

// A Replica serves calls from New on, and drives rounds while Run runs.
type Replica struct {
	Config
	*rpc.Mux
	clock *clock.Clock
	vault *vault

	reported reportedLengths // at position 1
}

// New sets up a replica's routes. Other positions learn only an offer and a
// signature; gateways learn nothing about the secret.
func New(cfg Config) *Replica {
	p := cfg.Self.Position
	r := &Replica{Config: cfg, Mux: rpc.NewMux(p, cfg.Client), clock: clock.New(cfg.Net, p, cfg.Client)}
	r.vault = newVault(cfg, r.clock)
	r.reported.rounds = map[uint64][]int{}
	r.Recorder.SetServer(r.clock.Now, func(report *health.Report) { report.Majority = r.Ledger.Healthy() })
	own := func(role netconf.Role) rpc.Group { return rpc.Group{Position: p, Role: role} }
	replicas, workers, gateways := own(netconf.Replica), own(netconf.Worker), own(netconf.Gateway)
	var allReplicas []rpc.Group
	for position := 1; position <= onion.Positions; position++ {
		allReplicas = append(allReplicas, rpc.Group{Position: position, Role: netconf.Replica})
	}

	r.Handle("/time", 0, r.serveTime, replicas, workers, gateways, own(netconf.Operator))
	r.Handle("/offer/{round}", 0, r.near(r.serveOffer), allReplicas...)
	r.Handle("/signature/{round}", 0, r.near(r.serveSignature), allReplicas[0])
	r.Handle("/secret/{round}", 0, r.near(r.vault.serveSecret), replicas, workers)
	r.Handle("/share/{round}", shareRequestSize, r.near(r.vault.serveShare), replicas)
	serveRecord(r, record.Plan, workers)
	serveRecord(r, record.Keys, workers)
	serveRecord(r, record.Input, workers)
	if p == 1 {
		serveRecord(r, record.Announcement, gateways)
		serveRecord(r, record.Intake, workers, gateways)
		serveRecord(r, record.Outcome, workers, gateways, own(netconf.Operator))
		r.Handle("/history/{round}", 0, r.near(r.serveHistory), gateways)
		r.Handle("/accepted/{round}", record.MaxSize, r.near(r.serveAccepted), gateways)
	}
	if p < onion.Positions {
		r.Handle("/replies/{round}", record.MaxSize, r.near(r.serveReplies), workers)
	}
	return r
}

// Run drives rounds until ctx ends.
func (r *Replica) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { r.clock.Run(ctx) })
	wg.Go(func() { r.vault.sweep(ctx) })
	wg.Go(func() { r.tidy(ctx) })
	if r.Recorder != nil {
		wg.Go(func() { r.observe(ctx) })
	}
	r.clock.EachRound(ctx, r.Net.Plan, r.drive)
}

// tidy follows the cutoffs. Position 1 aborts each round that has not committed
// by then, also those that passed while it was down, and adds it to the history, so
// that every claim has an answer. Then the ledger forgets what can no longer be claimed.
func (r *Replica) tidy(ctx context.Context) {
	for round := uint64(1); r.clock.Agreed(ctx) == nil; round++ {
		round = max(round, r.Net.Oldest(r.clock.Now()))
		if r.clock.SleepUntil(ctx, r.Net.Cutoff(round)) != nil {
			return
		}
		below := max(r.Net.Oldest(r.clock.Now()), 2) - 2
		if r.Self.Position == 1 {
			ended, err := put(ctx, r, record.Outcome, round, record.Ended{})
			if err == nil && !ended.Committed {
				r.Log.Warn("round aborted", "round", round)
			}
			if r.closeRounds(ctx, round+1) != nil {
				return // it fails only when ctx ends
			}
			// The workers may have died before they copied the last commit, which
			// releases its board. Another commit shows that they are back.
			if !ended.Committed {
				below = min(below, r.Net.OldestBoard(r.clock.Now())-1)
			}
		}
		if below > 0 {
			r.Ledger.Forget(ctx, min(below, round)) // it fails only when ctx ends
		}
	}
}

// put repeats a write whose result is unknown, which write-once makes harmless.
func put[T any](ctx context.Context, r *Replica, kind record.Kind[T], round uint64, v T) (T, error) {
	for {
		logged, err := r.Ledger.Put(ctx, round, string(kind), kind.Encode(v))
		if err == nil {
			return kind.Decode(logged)
		}
		if errors.Is(err, ledger.ErrGone) || !sleep.For(ctx, rpc.Patience) {
			return v, err
		}
	}
}

func wait[T any](ctx context.Context, r *Replica, kind record.Kind[T], round uint64) (v T, err error) {
	logged, err := r.Ledger.Wait(ctx, round, string(kind))
	if err != nil {
		return v, err
	}
	return kind.Decode(logged)
}

// near serves a route for rounds that have opened or soon will. Asking never
// opens one.
func (r *Replica) near(serve rpc.Handler) rpc.Handler {
	return func(ctx context.Context, req rpc.Request) ([]byte, error) {
		if req.Round > r.Net.RoundAt(r.clock.Now())+4 {
			return nil, rpc.ErrEarly
		}
		b, err := serve(ctx, req)
		if errors.Is(err, ledger.ErrGone) {
			err = rpc.ErrGone
		}
		return b, err
	}
}

func serveRecord[T any](r *Replica, kind record.Kind[T], allowed ...rpc.Group) {
	r.Handle("/"+string(kind)+"/{round}", 0, r.near(func(ctx context.Context, req rpc.Request) ([]byte, error) {
		return r.Ledger.Wait(ctx, req.Round, string(kind))
	}), allowed...)
}

// serveReplies serves the replies record, the only one that workers may propose.
func (r *Replica) serveReplies(ctx context.Context, req rpc.Request) ([]byte, error) {
	const kind = record.Replies
	if len(req.Body) == 0 {
		return r.Ledger.Wait(ctx, req.Round, string(kind))
	}

	keys, err := wait(ctx, r, record.Keys, req.Round)
	if err != nil {
		return nil, err
	}
	downstream := keys.Offers[r.Self.Position] // positions count from 1, and offers from 0
	proposal, err := kind.Decode(req.Body)
	if err != nil || len(proposal) != int(downstream.Shards) {
		return nil, rpc.ErrBadRequest
	}
	return r.Ledger.Put(ctx, req.Round, string(kind), kind.Encode(proposal))
}

func (r *Replica) serveTime(context.Context, rpc.Request) ([]byte, error) {
	return json.Marshal(api.TimeAnswer{UnixNano: r.Wall().UnixNano(), Healthy: r.Ledger.Healthy()})
}

func (r *Replica) serveOffer(ctx context.Context, req rpc.Request) ([]byte, error) {
	plan, err := wait(ctx, r, record.Plan, req.Round)
	if err != nil {
		return nil, err
	}
	return json.Marshal(record.Offered{Offer: plan.Offer, Edition: plan.Edition})
}

func (r *Replica) serveSignature(ctx context.Context, req rpc.Request) ([]byte, error) {
	keys, err := wait(ctx, r, record.Keys, req.Round)
	if err != nil {
		return nil, err
	}
	signature, err := r.sign(ctx, req.Round, keys)
	return signature[:], err
}

// sign must be given the set that the position has logged for a round. It signs only
// for a secret that it holds: a stolen replica can log keys of its own for any round
// to come, but can leave shares only for the next few.
func (r *Replica) sign(ctx context.Context, round uint64, keys onion.KeySet) (netconf.Signature, error) {
	secret, err := r.vault.serveSecret(ctx, rpc.Request{Round: round})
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

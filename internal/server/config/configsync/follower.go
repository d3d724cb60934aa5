// Package configsync delivers new editions of the network configuration, revocations
// and renewed certificates to every server within seconds.
//
// All are signed and monotonic, so it does not matter who passes them on: a corrupt
// peer can withhold an update, but cannot forge or undo one. Every node's poll of its own
// replicas brings a digest of what they hold, and the node fetches an update if its own digest
// differs. Replicas also ask the replicas of other positions each second. Only a position's own
// operator pushes anything, so each node controls its own load. Renewals stay within
// their position. A node that cannot find its replicas asks the gateways for the newest edition.
//
// This package only moves updates. Package config decides whether a node is stale.
package configsync

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const (
	pollInterval    = replicaclient.PollInterval
	catchUpInterval = 25 * time.Millisecond
	requestTimeout  = 10 * time.Second
	restFactor      = 20 // so that one peer's answers take a twentieth of a core at most
	foreignRate     = 2  // answers a second for each replica of another position, which needs one
)

// A syncRequest says what the caller already has.
type syncRequest struct {
	Edition  int
	Digest   []byte // of its revocations
	Renewals []byte // a digest of those that it holds
	Version  int    // of the message; see version.go

	// Of lets an operator ask for that node's renewal, in place of its own.
	Of string `json:",omitempty"`
}

type syncResponse struct {
	Stale bool
	Update
}

// A Follower keeps one node up to date, from its replicas and from its own files.
type Follower struct {
	node   *config.Node
	client *rpc.Client
	log    *slog.Logger

	mismatches mismatches
}

// Follow marks the node as stale. Call it before the node serves or makes any call.
func Follow(node *config.Node, log *slog.Logger) *Follower {
	node.MarkStale()
	return &Follower{node: node, client: rpc.Connect(node), log: log}
}

// CatchUp returns when the node's configuration is fresh, or ctx ends.
func (f *Follower) CatchUp(ctx context.Context) {
	for !f.node.Fresh() && sleep.For(ctx, catchUpInterval) {
	}
}

// Run keeps the node up to date until ctx ends. Sync must also be subscribed to the node's poll.
func (f *Follower) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { f.askGateways(ctx) })

	self := f.node.ID
	for position := 1; position <= onion.Positions; position++ {
		foreign := self.Role == netconf.Replica && position != self.Position
		for _, id := range f.node.Net.All(position, netconf.Replica) {
			if foreign {
				wg.Go(func() { f.followForeign(ctx, id) })
			}
			if (foreign && self.Position == 1) || (self.Role == netconf.Gateway && position == 1) {
				wg.Go(func() { f.followLeases(ctx, id) })
			}
		}
	}
	f.maintain(ctx)
}

// held describes what this node holds, counting only the renewals that another node should have.
func (f *Follower) held(other netconf.ID) syncRequest {
	digest := f.node.Net.RevocationDigest()
	return syncRequest{Edition: f.node.Net.Newest().Edition, Digest: digest[:], Renewals: digestOf(f.node.RenewalsFor(other)), Version: version}
}

// Describe returns the fields Config and Stale of a replica's api.PollAnswer.
func (f *Follower) Describe(caller netconf.ID) (digest []byte, stale bool) {
	stale = f.node.Stale() // read first, so that the digest is at least as new as this flag
	held, _ := json.Marshal(f.held(caller))
	sum := sha256.Sum256(held)
	return sum[:], stale
}

func digestOf(renewals []netconf.Bytes) []byte {
	digest := sha256.New()
	for _, chain := range renewals {
		digest.Write(chain)
	}
	return digest.Sum(nil)
}

// Sync is the replicaclient.Subscriber that follows the node's own replicas. It blocks while it
// fetches an update.
func (f *Follower) Sync(ctx context.Context, replica netconf.ID) replicaclient.PollHandler {
	asked := time.Now()
	return func(answer api.PollAnswer, err error) bool {
		if replica == f.node.ID {
			return false
		}

		// A replica refuses the poll if this node's certificate has lapsed, but gives it the renewal.
		_, refused := errors.AsType[rpc.Status](err)
		ours, _ := f.Describe(f.node.ID)
		if err == nil && slices.Equal(answer.Config, ours) {
			f.node.RecordSync(replica, asked, answer.Stale)
		} else if err == nil || refused {
			f.fetch(ctx, replica)
		}
		return f.node.Stale()
	}
}

// followForeign follows a replica of another position, which may be corrupt.
func (f *Follower) followForeign(ctx context.Context, replica netconf.ID) {
	f.CatchUp(ctx) // until then it may call only its own position
	for ctx.Err() == nil {
		work := f.fetch(ctx, replica)
		sleep.For(ctx, restFactor*work)
		sleep.UntilTick(ctx, pollInterval)
	}
}

// fetch asks a replica for what this node lacks, and returns how long the answer took to check.
func (f *Follower) fetch(ctx context.Context, from netconf.ID) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	asked := time.Now()
	body, _ := json.Marshal(f.held(f.node.ID))
	body, err := f.client.Do(ctx, api.ConfigSync.Call(api.None{}, body).At(from))

	began := time.Now()
	var a syncResponse
	if err == nil {
		err = a.decode(body)
		f.mismatches.note(from, err)
	}
	if err == nil && f.apply(a.Update) == nil {
		if from.Position == f.node.ID.Position {
			f.adoptRenewals(a.Renewals) // a replica that is behind offers some that are out of date
		}
		f.node.RecordSync(from, asked, a.Stale)
	}
	return time.Since(began)
}

func (f *Follower) apply(update Update) (err error) {
	if len(update.Configuration) > 0 {
		_, err = f.node.Net.Adopt(update.Configuration)
	}
	if len(update.Revocations) > 0 {
		err = errors.Join(err, f.node.Net.Revoke(update.Revocations...))
	}
	return err
}

// adoptRenewals returns the first error. To limit the work that a stolen replica can cause, it
// stops at a forgery, and at more renewals than this node has a use for.
func (f *Follower) adoptRenewals(renewals []netconf.Bytes) (first error) {
	if f.node.ID.Role != netconf.Replica && len(renewals) > 1 {
		return errors.New("only a replica takes more than one renewal")
	}
	for _, chain := range renewals {
		err := f.node.AdoptRenewal(chain)
		if errors.Is(err, config.ErrForged) {
			return err
		}
		first = cmp.Or(first, err)
	}
	return first
}

// maintain reloads the node's files, persists what it has learnt, and closes
// connections whose certificates are no longer valid.
func (f *Follower) maintain(ctx context.Context) {
	if f.node.Damaged != nil {
		f.log.Warn("not up to date", "err", fmt.Errorf("%w; fetching it again from the replicas", f.node.Damaged))
	}
	lastWarning := ""
	var warnedOfExpiry time.Time
	before := f.held(f.node.ID)
	cert := f.node.Certificate().Leaf
	for first := true; first || sleep.UntilTick(ctx, pollInterval); first = false {
		problem := f.node.Reload()
		f.node.Net.Recheck()
		problem = errors.Join(problem, f.node.Persist(), f.node.CheckCertificate(), f.mismatches.err(), f.checkLeases())
		if !first && !f.node.Fresh() {
			problem = errors.Join(problem, errors.New("waiting to hear from a majority of the position's replicas"))
		}
		if problem == nil {
			lastWarning = ""
		} else if problem.Error() != lastWarning {
			lastWarning = problem.Error()
			f.log.Warn("not up to date", "err", problem)
		}
		if err := f.node.Net.CheckExpiry(time.Now()); err != nil && time.Since(warnedOfExpiry) > time.Hour {
			warnedOfExpiry = time.Now()
			f.log.Warn("a new edition is due", "err", err)
		}
		if current := f.node.Certificate().Leaf; !cert.Equal(current) {
			cert = current
			f.log.Info("loaded a new certificate")
		}
		now := f.held(f.node.ID)
		if now.Edition != before.Edition {
			f.log.Info("adopted a new network configuration", "edition", now.Edition)
		}
		if !slices.Equal(now.Digest, before.Digest) {
			f.log.Info("the revocations have changed")
		}
		before = now
	}
}

// Serve adds a replica's endpoints.
func (f *Follower) Serve(m *rpc.Mux) {
	own := f.node.ID.Position
	limiters := map[int]*rate.Limiter{}
	for position := 1; position <= onion.Positions; position++ {
		limit := foreignRate * f.node.Net.Replicas(position)
		limiters[position] = rate.NewLimiter(rate.Limit(limit), limit)
	}
	api.ConfigSync.Serve(m, func(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
		if req.From.Position != own && !limiters[req.From.Position].Allow() {
			return nil, rpc.ErrUnavailable
		}
		return f.respond(req.From, req.Body)
	})
	api.Leases.Serve(m, f.serveLeases)
	api.Publish.Serve(m, f.handlePublish)
}

func (f *Follower) respond(to netconf.ID, body []byte) ([]byte, error) {
	var theirs syncRequest
	if json.Unmarshal(body, &theirs) != nil {
		return nil, rpc.ErrBadRequest
	}
	var mismatch error // the caller refuses the answer itself, but an earlier release does so silently
	if theirs.Version != version {
		mismatch = errVersion
	}
	f.mismatches.note(to, mismatch)

	if of, err := netconf.ParseID(theirs.Of); err == nil && to.Role == netconf.Operator {
		to = of
	}

	a := syncResponse{Stale: f.node.Stale()} // read first, so that the data below is at least as new as this flag
	ours := f.held(to)
	if ours.Edition > theirs.Edition {
		a.Configuration = f.node.Net.Text()
	}
	if !slices.Equal(ours.Digest, theirs.Digest) {
		a.Revocations = f.node.Net.Revocations()
	}
	if !slices.Equal(ours.Renewals, theirs.Renewals) {
		a.Renewals = f.node.RenewalsFor(to)
	}
	return a.encode(), nil
}

func (f *Follower) handlePublish(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	var message syncResponse
	err := message.decode(req.Body)
	if err == nil {
		err = errors.Join(f.apply(Update{Configuration: message.Configuration}), f.revokeIfRoom(message.Revocations))
	}
	if err != nil {
		f.log.Warn("refused what the operator published", "err", err)
		return nil, rpc.ErrBadRequest
	}
	f.node.ForgetInvalidRenewals() // the message may have revoked their issuer
	if err := errors.Join(f.adoptRenewals(message.Renewals), f.checkInForce(message.Update)); err != nil {
		f.log.Warn("refused what the operator published", "err", err)
		return nil, rpc.ErrConflict
	}
	return nil, f.node.Rewrite()
}

// revokeIfRoom leaves a lack of room for checkInForce to report, so that the message's renewals still apply.
func (f *Follower) revokeIfRoom(list []netconf.Revocation) error {
	if err := f.node.Net.RevokeIfRoom(list...); !errors.Is(err, netconf.ErrNoRoom) {
		return err
	}
	return nil
}

// checkInForce returns an error if an update is correctly signed but has no effect.
func (f *Follower) checkInForce(update Update) error {
	if n, err := netconf.Parse(update.Configuration); err == nil && n.Newest().Hash() != f.node.Net.Newest().Hash() {
		return errors.New("another configuration, as new or newer, is in force")
	}
	for _, r := range update.Revocations {
		if !f.node.Net.InForce(r) {
			return errors.New("a revocation has no force: its issuer has expired or is revoked, or the list is full")
		}
	}
	return nil
}

// Package configsync brings descriptions and revocations to every server within seconds.
//
// Both are signed and only ever move forward, so it does not matter who passes them
// on: a liar can withhold, but cannot forge or undo. Replicas ask all other replicas,
// and the rest ask their own three. Nothing is pushed but by a position's own operator,
// so each node sets its own pace.
//
// A node that starts may have forgotten. It is behind until two of its own replicas have
// answered, one of which has all that was published in its position. A node that runs
// may be kept from the news, so it catches up again before each round.
package configsync

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/sleep"
)

const (
	every      = time.Second
	eagerly    = 100 * time.Millisecond // while behind
	askTimeout = 10 * time.Second
	restFactor = 20 // so that one peer's answers take a twentieth of a core at most
	guestRate  = 6  // answers a second to another position, whose three replicas need three
)

// A question is what the asker has already.
type question struct {
	Edition int
	Digest  []byte // of its revocations
}

type answer struct {
	Stale bool
	News
}

// A Follower keeps one node up to date, from its replicas and from its own files.
type Follower struct {
	node   *config.Node
	client *rpc.Client
	log    *slog.Logger
}

// Follow marks the node as behind. Call it before the node serves or makes any call.
func Follow(node *config.Node, log *slog.Logger) *Follower {
	node.MarkStale()
	return &Follower{node: node, client: rpc.Connect(node), log: log}
}

// CatchUp returns when the node has all that its position published until freshFor
// ago, or ctx ends.
func (f *Follower) CatchUp(ctx context.Context) {
	for !f.node.Fresh() && sleep.For(ctx, eagerly/4) {
	}
}

// Run follows until ctx ends.
func (f *Follower) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	self := f.node.ID
	for position := 1; position <= onion.Positions; position++ {
		for _, id := range f.node.Net.All(position, netconf.Replica) {
			if id != self && (position == self.Position || self.Role == netconf.Replica) {
				wg.Go(func() { f.pull(ctx, id) })
			}
		}
	}
	f.upkeep(ctx)
}

func (f *Follower) question() question {
	digest := sha256.New()
	for _, r := range f.node.Net.Revocations() {
		digest.Write(r.Signature)
	}
	return question{f.node.Net.Newest().Edition, digest.Sum(nil)}
}

func (f *Follower) pull(ctx context.Context, from netconf.ID) {
	for rest := time.Duration(0); sleep.For(ctx, rest); {
		asked := time.Now()
		body, _ := json.Marshal(f.question())
		call, cancel := context.WithTimeout(ctx, askTimeout)
		body, err := f.client.Do(call, api.ConfigSync.Call(api.None{}, body).At(from))
		cancel()
		began := time.Now()
		var a answer
		if err == nil && a.decode(body) == nil && f.take(a.News) == nil {
			f.node.RecordSync(from, asked, a.Stale)
		}
		if rest = every; f.node.Stale() {
			rest = eagerly
		}
		if from.Position != f.node.ID.Position {
			rest = max(rest, restFactor*time.Since(began))
		}
	}
}

func (f *Follower) take(news News) (err error) {
	if len(news.Description) > 0 {
		_, err = f.node.Net.Adopt(news.Description)
	}
	if len(news.Revocations) > 0 {
		err = errors.Join(err, f.node.Net.Revoke(news.Revocations...))
	}
	return err
}

// upkeep rereads the node's files, saves what it has learnt, and ends connections
// that have outlived their certificates.
func (f *Follower) upkeep(ctx context.Context) {
	said, before := "", f.question()
	for first := true; first || sleep.For(ctx, every); first = false {
		cert := f.node.Certificate().Leaf
		trouble := f.node.Reload()
		f.node.Net.Recheck()
		trouble = errors.Join(trouble, f.node.Keep(), f.node.CheckCertificate())
		if !first && !f.node.Fresh() {
			trouble = errors.Join(trouble, errors.New("waiting to hear from two of the position's replicas"))
		}
		if trouble == nil {
			said = ""
		} else if trouble.Error() != said {
			said = trouble.Error()
			f.log.Warn("not up to date", "err", trouble)
		}
		if !cert.Equal(f.node.Certificate().Leaf) {
			f.log.Info("took up a new certificate")
		}
		now := f.question()
		if now.Edition != before.Edition {
			f.log.Info("took up a new description", "edition", now.Edition)
		}
		if !slices.Equal(now.Digest, before.Digest) {
			f.log.Info("the revocations have changed")
		}
		before = now
	}
}

// Serve adds a replica's routes.
func (f *Follower) Serve(m *rpc.Mux) {
	own := f.node.ID.Position
	guests := map[int]*rate.Limiter{}
	for position := 1; position <= onion.Positions; position++ {
		guests[position] = rate.NewLimiter(guestRate, guestRate)
	}
	api.ConfigSync.Serve(m, func(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
		if req.From.Position != own && !guests[req.From.Position].Allow() {
			return nil, rpc.ErrUnavailable
		}
		return f.answer(req.Body)
	})
	api.Publish.Serve(m, f.published)
}

func (f *Follower) answer(body []byte) ([]byte, error) {
	var theirs question
	if json.Unmarshal(body, &theirs) != nil {
		return nil, rpc.ErrBadRequest
	}
	a := answer{Stale: f.node.Stale()} // first, so that what follows is no older
	ours := f.question()
	if ours.Edition > theirs.Edition {
		a.Description = f.node.Net.Text()
	}
	if !slices.Equal(ours.Digest, theirs.Digest) {
		a.Revocations = f.node.Net.Revocations()
	}
	return a.encode(), nil
}

func (f *Follower) published(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	var message answer
	err := message.decode(req.Body)
	if err == nil {
		err = f.take(message.News)
	}
	if err != nil {
		f.log.Warn("refused what the operator published", "err", err)
		return nil, rpc.ErrBadRequest
	}
	if err := f.holds(message.News); err != nil {
		f.log.Warn("refused what the operator published", "err", err)
		return nil, rpc.ErrConflict
	}
	return nil, f.node.Keep()
}

// holds finds news that is well signed, but has no effect.
func (f *Follower) holds(news News) error {
	if n, err := netconf.Parse(news.Description); err == nil && n.Newest().Hash() != f.node.Net.Newest().Hash() {
		return errors.New("another description, as new or newer, is in force")
	}
	held := f.node.Net.Revocations()
	for _, r := range news.Revocations {
		if !slices.ContainsFunc(held, func(h netconf.Revocation) bool { return slices.Equal(h.Signature, r.Signature) }) {
			return errors.New("a revocation has no force: its issuer has expired or is revoked, or newer ones fill the list")
		}
	}
	return nil
}

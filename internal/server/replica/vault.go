package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/sleep"
)

const (
	shareFile = "share"
	// A share request is the secret's hash, to fetch a share; or the hash and a
	// share, to store it.
	shareRequestSize = len(mix.Digest{}) + shareSize
)

// A vault keeps this replica's share of each open round's secret on disk, and
// the secret itself in memory. Neither ever enters the ledger.
type vault struct {
	Config
	clock   *clock.Clock
	storing chan struct{} // held while a share is written

	mu      sync.Mutex
	secrets map[uint64]*held
}

type held struct {
	ready  chan struct{} // closed when secret is set, or the round has ended
	secret *mix.Secret
}

func newVault(cfg Config, clock *clock.Clock) *vault {
	return &vault{Config: cfg, clock: clock, storing: make(chan struct{}, 1), secrets: map[uint64]*held{}}
}

func (v *vault) ended(round uint64) bool { return !v.clock.Now().Before(v.Net.Cutoff(round)) }

func (v *vault) entry(round uint64) *held {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.secrets[round] == nil {
		v.secrets[round] = &held{ready: make(chan struct{})}
	}
	return v.secrets[round]
}

func (v *vault) shareCalls(round uint64, body func(replica int) []byte) []rpc.Call {
	calls := rpc.Call{Path: fmt.Sprintf("/share/%d", round), Limit: shareSize}.Each(v.Net.All(v.Self.Position, netconf.Replica))
	for k := range calls {
		calls[k].Body = body(k)
	}
	return calls
}

// deal returns once two replicas have synced their shares.
func (v *vault) deal(ctx context.Context, round uint64, secret *mix.Secret) error {
	hash := secret.Hash()
	calls := v.shareCalls(round, func(k int) []byte { return slices.Concat(hash[:], share(secret, k)) })
	_, err := v.Client.Race(ctx, rpc.Race{Calls: calls, Need: 2, Width: netconf.Replicas})
	return err
}

func (v *vault) serveShare(_ context.Context, req rpc.Request) ([]byte, error) {
	defer clear(req.Body)
	if v.ended(req.Round) {
		return nil, rpc.ErrGone
	}
	switch n := len(mix.Digest{}); len(req.Body) {
	case n:
		return durable.Read(v.Disk, durable.Name(shareFile, req.Round, mix.Digest(req.Body)))
	case shareRequestSize:
		return nil, v.store(durable.Name(shareFile, req.Round, mix.Digest(req.Body)), req.Body[n:])
	}
	return nil, rpc.ErrBadRequest
}

// recover gets the secret that the plan names, from two shares or from a replica
// that has it in memory. It never draws another. Then it stores this replica's
// share if that is missing, so that the round can lose any one disk again.
func (v *vault) recover(ctx context.Context, round uint64, hash mix.Digest) {
	var mu sync.Mutex
	var shares [netconf.Replicas][]byte
	calls := v.shareCalls(round, func(int) []byte { return hash[:] })
	for k := range calls {
		calls[k].Check = func(b []byte) error {
			mu.Lock()
			defer mu.Unlock()
			shares[k] = b
			secret, ok := combine(shares, hash)
			if !ok {
				return errors.New("another share is needed")
			}
			clear(secret[:])
			return nil
		}
	}
	calls = append(calls, replicaclient.SecretCall(round, hash).Each(v.Net.All(v.Self.Position, netconf.Replica))...)
	b, err := v.Client.First(ctx, rpc.Race{Calls: calls, Width: len(calls)})
	if err != nil {
		return
	}
	mu.Lock()
	secret, ok := combine(shares, hash)
	mu.Unlock()
	if len(b) == len(mix.Secret{}) {
		secret = (*mix.Secret)(b)
	} else if !ok {
		return
	}
	own, name := share(secret, v.Self.Index), durable.Name(shareFile, round, hash)
	defer clear(own)
	v.set(round, secret)
	for v.store(name, own) != nil && sleep.For(ctx, time.Second) {
	}
}

// store syncs a share. It never writes over one, which would free the old
// file's blocks with the share still in them.
func (v *vault) store(name string, share []byte) error {
	v.storing <- struct{}{}
	defer func() { <-v.storing }()
	if stored, err := durable.Read(v.Disk, name); err == nil && bytes.Equal(stored, share) {
		return nil
	}
	err := v.Disk.Write(name, share)
	if err != nil {
		v.Disk.Erase(name) // it may be there, and not synced
	}
	return err
}

// set releases those who wait for a round's secret. nil ends the round.
func (v *vault) set(round uint64, secret *mix.Secret) {
	h := v.entry(round)
	v.mu.Lock()
	defer v.mu.Unlock()
	if h.secret != nil {
		clear(h.secret[:])
	}
	h.secret = secret
	select {
	case <-h.ready:
	default:
		close(h.ready)
	}
}

func (v *vault) serveSecret(ctx context.Context, req rpc.Request) ([]byte, error) {
	if v.ended(req.Round) {
		return nil, rpc.ErrGone
	}
	h := v.entry(req.Round)
	select {
	case <-h.ready:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if h.secret == nil {
		return nil, rpc.ErrGone
	}
	return bytes.Clone(h.secret[:]), nil
}

func (v *vault) eraseFiles(ended func(round uint64) bool) {
	if err := durable.Sweep(v.Disk, shareFile, ended, v.Disk.Erase); err != nil {
		v.Log.Error("could not erase a share of an ended round", "err", err)
	}
}

// sweep erases, at boot and from then on, what no round under way will: shares
// on an old disk, or that came late. It goes by this machine's clock if it hears
// from no other.
func (v *vault) sweep(ctx context.Context) {
	agreeing, cancel := context.WithTimeout(ctx, time.Second)
	v.clock.Agreed(agreeing)
	cancel()
	for ok := true; ok; ok = sleep.For(ctx, v.Net.Period/6) {
		v.eraseFiles(v.ended)
		v.mu.Lock()
		for round, h := range v.secrets {
			if h.secret == nil && v.ended(round) {
				delete(v.secrets, round)
			}
		}
		v.mu.Unlock()
	}
}

package replica

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const shareFile = "share"

// A secretStore keeps this replica's share of each open round's secret on disk, and
// the secret itself in memory. Neither ever enters the ledger.
type secretStore struct {
	Config
	clock   *clock.Clock
	storing chan struct{} // held while a share is written

	reads, writes, erasures durable.Backlog

	mu      sync.Mutex
	secrets map[uint64]*roundSecret
}

type roundSecret struct {
	ready  chan struct{} // closed when secret is set, or the round has ended
	secret *mix.Secret
}

func newSecretStore(cfg Config, clock *clock.Clock) *secretStore {
	return &secretStore{Config: cfg, clock: clock, storing: make(chan struct{}, 1), secrets: map[uint64]*roundSecret{}}
}

func (s *secretStore) ended(round uint64) bool { return !s.clock.Now().Before(s.Net.Cutoff(round)) }

func (s *secretStore) entry(round uint64) *roundSecret {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.secrets[round] == nil {
		s.secrets[round] = &roundSecret{ready: make(chan struct{})}
	}
	return s.secrets[round]
}

func (s *secretStore) shareCalls(round uint64, body func(replica int) []byte) []rpc.Call {
	calls := api.Share.Call(round, nil).Each(s.Net.All(s.Self.Position, netconf.Replica))
	for k := range calls {
		calls[k].Body = body(k)
	}
	return calls
}

func (s *secretStore) sharing() sharing { return sharing(s.Net.Replicas(s.Self.Position)) }

// distribute returns once a majority of the replicas have synced their shares.
//
// Five replicas are meant to outlast two failures, and a bare majority of shares outlasts none. So
// there it first gives every replica a moment to answer. It cannot insist on more than a majority,
// because rounds must go on while two replicas are down.
func (s *secretStore) distribute(ctx context.Context, round uint64, secret *mix.Secret) error {
	hash := secret.Hash()
	request := func(k int) []byte { return slices.Concat(hash[:], s.sharing().share(secret[:], k)) }
	majority := s.Net.Majority(s.Self.Position)

	if s.sharing() > netconf.MinReplicas {
		moment, cancel := context.WithTimeout(ctx, s.Net.PlanStagger()/2)
		_, errs := s.Client.BroadcastAll(moment, s.shareCalls(round, request))
		cancel()
		synced := slices.DeleteFunc(errs, func(err error) bool { return err != nil })
		if len(synced) >= majority {
			return nil
		}
	}

	_, err := s.Client.Broadcast(ctx, rpc.Broadcast{Calls: s.shareCalls(round, request), Need: majority})
	return err
}

// serveShare takes the secret's hash, to fetch a share; or the hash and a share, to store it.
func (s *secretStore) serveShare(_ context.Context, req rpc.Request, round uint64) ([]byte, error) {
	defer clear(req.Body)
	if s.ended(round) {
		return nil, rpc.ErrGone
	}
	switch n := len(mix.Digest{}); len(req.Body) {
	case n:
		return s.reads.Read(s.Disk, durable.Name(shareFile, round, mix.Digest(req.Body)))
	case n + s.sharing().shareSize(len(mix.Secret{})):
		return nil, s.store(durable.Name(shareFile, round, mix.Digest(req.Body)), req.Body[n:])
	}
	return nil, rpc.ErrBadRequest
}

// recover gets the secret that the plan names, from a majority of the shares or from a replica
// that has it in memory. It never draws another. Then it stores this replica's
// share if that is missing, so that the round can lose any one disk again.
func (s *secretStore) recover(ctx context.Context, round uint64, hash mix.Digest) {
	calls := s.shareCalls(round, func(int) []byte { return hash[:] })
	calls = append(calls, api.Secret.Call(round, nil).Each(s.Net.All(s.Self.Position, netconf.Replica))...)
	b, err := s.sharing().collect(ctx, s.Client, rpc.Broadcast{Calls: calls}, len(mix.Secret{}), hash)
	if err != nil {
		return
	}

	secret := (*mix.Secret)(b)
	own := s.sharing().share(secret[:], s.Self.Index)
	name := durable.Name(shareFile, round, hash)
	defer clear(own)
	s.set(round, secret)
	if ctx.Err() != nil { // drive may have ended the round already
		s.set(round, nil)
		return
	}
	sleep.Retry(ctx, time.Second, func() (any, error) { return nil, s.store(name, own) })
}

// store syncs a share. A stored share needs no checksum, since the plan's hash checks the secret.
func (s *secretStore) store(name string, share []byte) error {
	return s.writes.Do(func() error {
		s.storing <- struct{}{}
		defer func() { <-s.storing }()
		return writeSecret(s.Disk, name, share)
	})
}

// writeSecret makes sure that a file holds a secret. It never writes over a file, which would free the
// old file's blocks with the secret still in them: it erases a damaged one first. It leaves alone
// a file that it cannot read, which may be intact.
func writeSecret(disk durable.Folder, name string, secret []byte) error {
	stored, err := durable.Read(disk, name)
	defer clear(stored)
	if err == nil && bytes.Equal(stored, secret) {
		return nil
	}
	if err == nil {
		err = disk.Erase(name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	err = disk.Write(name, secret)
	if err != nil {
		disk.Erase(name) // it may be there, and not synced
	}
	return err
}

// set wakes the callers that are waiting for a round's secret. A nil secret ends the round.
func (s *secretStore) set(round uint64, secret *mix.Secret) {
	h := s.entry(round)
	s.mu.Lock()
	defer s.mu.Unlock()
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

func (s *secretStore) serveSecret(ctx context.Context, _ rpc.Request, round uint64) ([]byte, error) {
	if s.ended(round) {
		return nil, rpc.ErrGone
	}
	h := s.entry(round)
	select {
	case <-h.ready:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.secret == nil {
		return nil, rpc.ErrGone
	}
	return bytes.Clone(h.secret[:]), nil
}

func (s *secretStore) eraseFiles(ended func(round uint64) bool) {
	err := s.erasures.Do(func() error { return durable.Sweep(s.Disk, shareFile, ended, s.Disk.Erase) })
	if err != nil {
		s.Log.Error("could not erase a share of an ended round", "err", err)
	}
}

// sweep periodically erases the shares that no running round will erase: those on a restored
// disk, and those that arrived late. It uses this machine's clock if no replica answers.
func (s *secretStore) sweep(ctx context.Context) {
	agreeing, cancel := context.WithTimeout(ctx, time.Second)
	s.clock.Agreed(agreeing)
	cancel()
	for ok := true; ok; ok = sleep.For(ctx, s.Net.SecretShareSweepInterval()) {
		s.eraseFiles(s.ended)
		s.mu.Lock()
		for round, h := range s.secrets {
			if h.secret == nil && s.ended(round) {
				delete(s.secrets, round)
			}
		}
		s.mu.Unlock()
	}
}

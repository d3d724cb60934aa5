package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
)

// Gateways issue tickets under one key for each epoch. Position 1's ledger lists the epochs, with their keys' hashes
// (record.Epochs). A key is shared among the replicas like a round's secret, before the list names it (epochshares.go).
//
// Any replica begins a new epoch when the newest is six hours old, when its key is lost, or when that replica enforces
// a revocation which the key may not follow. A key follows a revocation only if the replica that drew it had enforced that
// before, and so had each replica before it took the key. So it is not enough for a stolen replica to
// log that its key follows its own revocation. A revocation that expires changes nothing.

const (
	// epochsFile is a copy of the list. It is read only to begin the list of a new ledger.
	epochsFile = "epochs"

	epochInterval    = time.Second
	epochStepTimeout = 3 * time.Second
	// epochStagger is how long each replica waits for the previous one to begin an epoch.
	epochStagger = 200 * time.Millisecond
	// revocationWait is how long a replica waits for a revocation that the list names, before it takes the key without it.
	// That revocation may have expired. If it comes later after all, it begins one more epoch.
	revocationWait = 2 * time.Second
	// A key counts as lost once the replicas have failed to supply it for this long. A wrong guess costs only one more epoch.
	keyLostAfter = 5 * time.Second
)

// An epochStore is safe for concurrent use.
type epochStore struct {
	*Replica
	loaded chan struct{} // closed once epochsFile has been read
	reads  durable.Backlog

	// Only run uses these.
	logged       []byte    // the ledger's value, as last read
	missingSince time.Time // when the newest key was first found missing, or zero
	soughtIn     uint64    // the last round in which the earlier keys were sought

	mu     sync.Mutex
	epochs record.Epochs
	held   map[mix.Digest]*heldKey
}

type heldKey struct {
	secret    ticket.Secret
	known     netconf.RevokedKeys // what this replica enforced when it first asked for the key
	statement wire.Statement
	signer    []byte // the public key that signed the statement
	stored    bool   // this replica's share is on its disk
}

func newEpochStore(r *Replica) *epochStore {
	return &epochStore{Replica: r, loaded: make(chan struct{}), held: map[mix.Digest]*heldKey{}}
}

// run keeps a current epoch, and erases old keys, until ctx ends. The erasing needs no ledger, and uses this machine's
// clock if no replica answers.
func (s *epochStore) run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { // The rest stops while the disk hangs.
		for sleep.For(ctx, time.Minute) {
			open := s.openRound()
			s.eraseHeld(func(_ mix.Digest, key *heldKey) bool { return s.Net.TicketKeyExpired(key.statement.FirstRound, open) })
		}
	})

	if b, err := durable.ReadChecked(s.Disk, epochsFile); err == nil {
		remembered, _ := record.TicketEpochs.Decode(b)
		s.setEpochs(remembered)
	}
	close(s.loaded)
	durable.Tidy(s.Disk, epochsFile)

	var sweptIn uint64
	for ctx.Err() == nil {
		stepping, cancel := context.WithTimeout(ctx, epochStepTimeout)
		changed, err := s.step(stepping)
		cancel()
		if open := s.openRound(); open != sweptIn && ctx.Err() == nil {
			sweptIn = open
			s.eraseOld(open, err == nil)
		}
		if !changed {
			sleep.For(ctx, epochInterval)
		}
	}
}

func (s *epochStore) openRound() uint64 { return s.Net.RoundAt(s.clock.Now()) }

func (s *epochStore) list() record.Epochs {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.epochs
}

func (s *epochStore) setEpochs(epochs record.Epochs) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.epochs = epochs
}

// step follows the ledger, and reports whether the list has changed again since it was read.
func (s *epochStore) step(ctx context.Context) (changed bool, err error) {
	if err := s.clock.Agreed(ctx); err != nil {
		return false, err
	}
	logged, err := s.Ledger.Epochs(ctx)
	if err != nil {
		return false, err
	}
	if len(logged) > 0 && !bytes.Equal(logged, s.logged) {
		epochs, _ := record.TicketEpochs.Decode(logged) // a new list replaces one that a thief has spoiled
		s.setEpochs(epochs)
		s.missingSince = time.Time{}
		s.soughtIn = 0
		defer s.remember(logged)
	}
	s.logged = logged

	if len(logged) > 0 {
		s.fetchMissing(ctx)
	}
	if !s.Ledger.Healthy() {
		s.missingSince = time.Time{}
		return false, errors.New("the ledger has no majority")
	}
	if len(logged) > 0 && !s.isDue() {
		return false, nil
	}

	sleep.For(ctx, time.Duration(s.Self.Index)*epochStagger)
	if s.CatchUp != nil {
		s.CatchUp(ctx)
	}
	if latest, err := s.Ledger.Epochs(ctx); err != nil || !bytes.Equal(latest, logged) {
		return err == nil, err
	}
	err = s.begin(ctx)
	return err == nil, err
}

func (s *epochStore) remember(logged []byte) {
	if err := durable.WriteChecked(s.Disk, epochsFile, logged); err != nil {
		s.Log.Warn("could not store the list of ticket keys", "err", err)
	}
}

// isDue reports whether a new epoch must begin. One that starts in the future was logged under wrong clocks, or by a thief.
func (s *epochStore) isDue() bool {
	open := s.openRound()
	newest := s.list().Newest()
	lost := !s.missingSince.IsZero() && time.Since(s.missingSince) >= keyLostAfter
	if newest.Number == 0 || lost || newest.FirstRound > open+1 || s.Net.TicketKeyDue(newest.FirstRound, open) {
		return true
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.follows(s.Net.Enforced(1))
}

// follows reports whether all the keys that have not been replaced follow some revocations. The caller holds s.mu.
func (s *epochStore) follows(enforced netconf.RevokedKeys) bool {
	cameEarlier := func(e record.Epoch) bool {
		key := s.held[e.Secret]
		return key != nil && e.ReplacedIn == 0 && !key.known.Covers(enforced)
	}
	return s.epochs.Revoked.Covers(enforced) && !slices.ContainsFunc(s.epochs.List, cameEarlier)
}

// begin draws a key, has a majority sync its shares, and then logs its hash, unless another replica has been faster.
func (s *epochStore) begin(ctx context.Context) error {
	enforced := s.Net.Enforced(1)
	var secret ticket.Secret
	defer clear(secret[:])
	if _, err := io.ReadFull(s.Random, secret[:]); err != nil {
		return err
	}

	s.mu.Lock()
	earlier := s.epochs
	replace := !s.follows(enforced)
	s.mu.Unlock()
	next := earlier.Next(s.Net.Schedule, s.openRound(), hashOf(&secret), enforced, replace)

	if err := s.distribute(ctx, next.Newest(), earlier.Newest().Number, &secret); err != nil {
		return err
	}
	return s.Ledger.SwapEpochs(ctx, s.logged, record.TicketEpochs.Encode(next))
}

// fetchMissing gets the keys that this replica lacks. An earlier epoch's may be lost for good, so it is sought once a round.
func (s *epochStore) fetchMissing(ctx context.Context) {
	open := s.openRound()
	epochs := s.list()
	if s.missingSince.IsZero() {
		s.missingSince = time.Now()
	}
	if !s.Net.Enforced(1).Covers(epochs.Revoked) && time.Since(s.missingSince) < revocationWait && s.key(epochs.Newest().Secret) == nil {
		return
	}

	var fetching sync.WaitGroup
	for _, epoch := range epochs.List {
		if (epoch == epochs.Newest() || s.soughtIn != open) && !s.Net.TicketKeyExpired(epoch.FirstRound, open) {
			fetching.Go(func() { s.fetch(ctx, epoch) })
		}
	}
	fetching.Wait()

	if s.key(epochs.Newest().Secret) != nil {
		s.missingSince = time.Time{}
		s.soughtIn = open
	}
}

func (s *epochStore) key(hash mix.Digest) *heldKey {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[hash]
}

// give returns the keys for a gateway. Between a revocation and the epoch that follows it, it gives none.
func (s *epochStore) give() []byte {
	open := s.openRound()
	enforced := s.Net.Enforced(1)
	signing, err := s.signingKeySince(open)
	if err != nil {
		return nil
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.follows(enforced) {
		return nil
	}

	revokedHash := enforced.Hash()
	keys := make([]api.TicketKey, 0, record.MaxEpochs)
	defer clear(keys[:cap(keys)])
	for _, epoch := range s.epochs.List {
		key := s.held[epoch.Secret]
		if key == nil || len(keys) == cap(keys) {
			continue
		}
		if signer := signing[len(signing)/2:]; key.statement.RevokedHash != revokedHash || !bytes.Equal(key.signer, signer) {
			key.signer = bytes.Clone(signer)
			key.statement.RevokedHash = revokedHash
			key.statement.Sign(signing, s.Net)
		}
		keys = append(keys, api.TicketKey{Statement: key.statement, Secret: key.secret, ReplacedIn: epoch.ReplacedIn})
	}
	return api.EncodeTicketKeys(keys...)
}

// eraseHeld erases some keys from memory.
func (s *epochStore) eraseHeld(isOld func(mix.Digest, *heldKey) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.held, func(hash mix.Digest, key *heldKey) bool {
		old := isOld(hash, key)
		if old {
			clear(key.secret[:])
		}
		return old
	})
}

// eraseOld erases the keys that have expired. If the list is current, it also erases the shares that it does
// not name, unless they may yet be logged.
func (s *epochStore) eraseOld(open uint64, current bool) {
	live := slices.DeleteFunc(slices.Clone(s.list().List), func(e record.Epoch) bool { return s.Net.TicketKeyExpired(e.FirstRound, open) })

	s.eraseHeld(func(hash mix.Digest, _ *heldKey) bool {
		return !slices.ContainsFunc(live, func(e record.Epoch) bool { return e.Secret == hash })
	})

	err := durable.Sweep(s.Disk, ticketKeyFile, func(round uint64) bool { return round+2 < open }, func(name string) error {
		round, _ := durable.RoundOf(name, ticketKeyFile)
		listed := slices.ContainsFunc(live, func(e record.Epoch) bool {
			return ticketKeyName(e.FirstRound, e.Secret) == strings.TrimSuffix(name, knownSuffix)
		})
		if s.Net.TicketKeyExpired(round, open) || (current && !listed) {
			return s.Disk.Erase(name)
		}
		return nil
	})
	if err != nil {
		s.Log.Error("could not erase an old ticket key", "err", err)
	}
}

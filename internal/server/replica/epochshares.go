package replica

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// ticketKeyFile holds this replica's share of an epoch's key. A checked file with knownSuffix after its name holds heldKey.known.
const (
	ticketKeyFile = "ticketkey"
	knownSuffix   = "-known"
)

const ticketKeySize = len(ticket.Secret{})

func hashOf(secret *ticket.Secret) mix.Digest { return sha256.Sum256(secret[:]) }

func ticketKeyName(firstRound uint64, hash mix.Digest) string {
	return durable.Name(ticketKeyFile, firstRound, hash)
}

// distribute returns once a majority of the replicas have synced their shares of an epoch's key. after
// is the number of the epoch before it.
func (s *epochStore) distribute(ctx context.Context, epoch record.Epoch, after uint64, secret *ticket.Secret) error {
	calls := api.EpochShare.Call(epoch.FirstRound, nil).Each(s.Net.All(1, netconf.Replica))
	for k := range calls {
		calls[k].Body = slices.Concat(epoch.Secret[:], binary.BigEndian.AppendUint64(nil, after), s.secrets.sharing().share(secret[:], k))
	}
	_, err := s.Client.Broadcast(ctx, rpc.Broadcast{Calls: calls, Need: s.Net.Majority(1), Once: true})
	return err
}

// serveShare takes a key's hash, and answers with the key, or else with this replica's share. If
// the arguments of distribute follow the hash, it stores that share instead.
func (s *epochStore) serveShare(ctx context.Context, req rpc.Request, firstRound uint64) ([]byte, error) {
	defer clear(req.Body)
	const hashSize = len(mix.Digest{})
	switch len(req.Body) {
	case hashSize:
		if s.Describe != nil {
			if _, stale := s.Describe(req.From); stale {
				return nil, rpc.ErrUnavailable // it may not know that the caller is revoked
			}
		}
		return s.keyOrShare(firstRound, mix.Digest(req.Body))
	case hashSize + 8 + s.secrets.sharing().shareSize(ticketKeySize):
		select {
		case <-s.loaded:
		case <-ctx.Done():
			return nil, ctx.Err()
		}

		// A new ledger's list begins with what one replica remembers, which must not be out of date.
		if binary.BigEndian.Uint64(req.Body[hashSize:]) < s.list().Newest().Number {
			return nil, rpc.ErrConflict
		}
		return nil, s.secrets.store(ticketKeyName(firstRound, mix.Digest(req.Body)), req.Body[hashSize+8:])
	}
	return nil, rpc.ErrBadRequest
}

func (s *epochStore) keyOrShare(firstRound uint64, hash mix.Digest) ([]byte, error) {
	s.mu.Lock()
	if key := s.held[hash]; key != nil {
		defer s.mu.Unlock()
		return slices.Clone(key.secret[:]), nil
	}
	s.mu.Unlock()
	return s.reads.Read(s.Disk, ticketKeyName(firstRound, hash))
}

// fetch gets an epoch's key unless this replica has it, and stores this replica's share if that is missing or damaged.
func (s *epochStore) fetch(ctx context.Context, epoch record.Epoch) {
	name := ticketKeyName(epoch.FirstRound, epoch.Secret)
	key := s.key(epoch.Secret)
	if key == nil {
		if s.CatchUp != nil {
			s.CatchUp(ctx)
		}
		known, unread := durable.ReadChecked(s.Disk, name+knownSuffix)
		if unread != nil {
			known = s.Net.Enforced(1)
		}

		calls := api.EpochShare.Call(epoch.FirstRound, epoch.Secret[:]).Each(s.Net.All(1, netconf.Replica))
		secret, err := s.secrets.sharing().collect(ctx, s.Client, rpc.Broadcast{Calls: calls, Once: true}, ticketKeySize, epoch.Secret)
		if err != nil {
			return
		}
		key = &heldKey{secret: ticket.Secret(secret), known: known}
		clear(secret)
		public := ticket.NewEpoch(epoch.Number, &key.secret).Handshake.PublicKey()
		key.statement = wire.Statement{Epoch: epoch.Number, FirstRound: epoch.FirstRound, KeyHash: sha256.Sum256(public.Bytes())}

		s.mu.Lock()
		s.held[epoch.Secret] = key
		s.mu.Unlock()
	}

	if !key.stored {
		s.mu.Lock()
		share := s.secrets.sharing().share(key.secret[:], s.Self.Index)
		s.mu.Unlock()
		defer clear(share)
		key.stored = s.secrets.store(name, share) == nil && durable.WriteChecked(s.Disk, name+knownSuffix, key.known) == nil
	}
}

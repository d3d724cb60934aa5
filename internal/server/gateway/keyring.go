package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// maxKeys bounds a keyring, whatever a stolen replica lists.
const maxKeys = 4 * record.MaxTicketKeys

// A keyring holds the keys that seal tickets. Any replica may make one, so the replicas need
// not agree on anything, and clients get tickets during a stall too. Readers take no lock.
type keyring struct {
	schedule netconf.Schedule
	updating sync.Mutex
	keys     atomic.Pointer[[]ticketKey] // the most recently listed last
	sealing  atomic.Pointer[ticketKey]   // for new tickets; nil if no key is trusted
}

type ticketKey struct {
	ticket.SealingKey
	round   uint64 // as in record.TicketKey
	revoked int64
	// listedAfter is the revocation level that this gateway knew when a replica last listed the key.
	listedAfter int64
	// replacedIn is zero if the key is trusted. Otherwise a revoked node may have it, and this
	// is the round in which its replacement was made, or the open round if none has been.
	replacedIn uint64
}

func newKeyring(s netconf.Schedule) *keyring {
	r := &keyring{schedule: s}
	r.keys.Store(new([]ticketKey))
	return r
}

// find returns nil for an unknown key.
func (r *keyring) find(id ticket.KeyID) *ticketKey {
	keys := *r.keys.Load()
	for k := range slices.Backward(keys) {
		if keys[k].ID == id {
			return &keys[k]
		}
	}
	return nil
}

// update takes one replica's list of keys, oldest first. revoked is position 1's
// revocation level.
func (r *keyring) update(listed []record.TicketKey, revoked int64, open uint64) {
	r.updating.Lock()
	defer r.updating.Unlock()

	keys := slices.Clone(*r.keys.Load())
	for _, l := range listed {
		keys = slices.DeleteFunc(keys, func(k ticketKey) bool { return k.ID == l.ID })
		sealing := ticket.SealingKey{ID: l.ID, Secret: l.Secret}
		keys = append(keys, ticketKey{SealingKey: sealing, round: min(l.Round, open), revoked: l.Revoked, listedAfter: revoked})
	}
	keys = slices.DeleteFunc(keys, func(k ticketKey) bool { return r.schedule.TicketKeyExpired(k.round, open) })
	keys = keys[max(0, len(keys)-maxKeys):]

	// A stolen replica can date a key after its own revocation. But it cannot list it again then.
	for k := range keys {
		if keys[k].listedAfter < revoked {
			keys[k].revoked = min(keys[k].revoked, keys[k].listedAfter)
		}
	}

	var sealing *ticketKey
	for k := range keys {
		keys[k].replacedIn = replacedIn(&keys[k], keys, revoked, open)
		if keys[k].replacedIn == 0 {
			sealing = &keys[k]
		}
	}
	r.keys.Store(&keys)
	r.sealing.Store(sealing)
}

// replacedIn computes ticketKey.replacedIn. A later key can tell of a revocation that has
// not reached this gateway. An earlier one cannot, since revocations expire. But it can be the
// replacement, because a stolen replica may list a new key until this gateway hears that it is revoked.
func replacedIn(key *ticketKey, all []ticketKey, revoked int64, open uint64) uint64 {
	stolen := key.revoked < revoked
	round := open
	for _, other := range all {
		followsRevocation := key.revoked < revoked && other.revoked >= revoked
		if followsRevocation || (other.round >= key.round && other.revoked > key.revoked) {
			stolen = true
			round = min(round, other.round)
		}
	}
	if !stolen {
		return 0
	}
	return max(round, 1)
}

// receiveKeys is the replicaclient.Subscriber that keeps the keyring up to date.
func (g *Gateway) receiveKeys(context.Context, netconf.ID) replicaclient.PollHandler {
	revoked := g.Net.RevocationLevel(1)
	return func(answer api.PollAnswer, err error) bool {
		if !g.Relay.HasAgreed() {
			return err == nil // keys cannot be dated yet
		}
		if g.Net.RevocationLevel(1) != revoked {
			return true // the answer may be the last word of a stolen replica
		}

		listed, _ := record.DecodeTicketKeys(answer.TicketKeys) // without an answer, old keys still expire
		g.keys.update(listed, revoked, g.Net.RoundAt(g.Relay.Now()))
		clear(listed)
		return false
	}
}

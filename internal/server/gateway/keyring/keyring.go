// Package keyring holds a gateway's copies of the epochs' keys, which come with each poll of a replica.
//
// A key is trusted until a replica says that a revocation has replaced it, or until this gateway
// enforces a revocation that it did not when the key was last listed. It takes keys only from a replica
// that enforces the same revocations as it did before the poll. So whatever a stolen
// replica lists, and whenever it answers, none of it stays trusted after that replica's revocation.
//
// Readers take no lock. What to do with a ticket whose key is not trusted is the gateway's policy.
package keyring

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// maxKeys bounds a Ring, whatever a stolen replica lists.
const maxKeys = 4 * record.MaxEpochs

// A Key never changes. When there is news of it, the Ring holds another, with the same *ticket.Epoch.
type Key struct {
	*ticket.Epoch
	Statement wire.Statement
	Signed    *wire.SignedKey
	// Revoked is the file that Statement.RevokedHash names.
	Revoked netconf.RevokedKeys
	// ReplacedIn is zero if the key is trusted. Otherwise a revoked node may have it, since that round.
	ReplacedIn uint64

	listedAs uint64 // the earliest ReplacedIn that a replica has given
}

// A Clock tells the position's time.
type Clock interface {
	Now() time.Time
	HasAgreed() bool
}

// A Ring is safe for concurrent use.
type Ring struct {
	net   *netconf.Network
	clock Clock
	index atomic.Pointer[index]

	mu   sync.Mutex
	keys []*Key // the most recently listed last
}

type index struct {
	byLowByte [256]*Key
	newest    *Key
}

// New returns an empty Ring. Subscribe its Receive method to the gateway's poll.
func New(n *netconf.Network, clock Clock) *Ring {
	r := &Ring{net: n, clock: clock}
	r.index.Store(new(index))
	return r
}

// Find returns the key of the epoch that a ticket names, or nil. Keys are dropped after 12 hours.
func (r *Ring) Find(lowByte uint8) *Key { return r.index.Load().byLowByte[lowByte] }

// Newest returns the key for new tickets and handshakes, or nil if none is trusted.
func (r *Ring) Newest() *Key { return r.index.Load().newest }

// Receive is a replicaclient.Subscriber.
func (r *Ring) Receive(context.Context, netconf.ID) replicaclient.PollHandler {
	before := r.net.Enforced(1)
	return func(answer api.PollAnswer, err error) (soon bool) {
		if !r.clock.HasAgreed() {
			return err == nil // keys cannot be dated yet
		}
		listed, _ := api.DecodeTicketKeys(answer.TicketKeys) // without an answer, old keys still expire
		defer clear(listed)
		r.Update(listed, before)
		return answer.Healthy && r.Newest() == nil
	}
}

// Update takes one replica's list. before is what this gateway enforced before it asked for that.
func (r *Ring) Update(listed []api.TicketKey, before netconf.RevokedKeys) {
	r.mu.Lock()
	defer r.mu.Unlock()
	open := r.net.RoundAt(r.clock.Now())
	enforced := r.net.Enforced(1)

	hash := before.Hash()
	for i := range listed {
		r.take(&listed[i], before, listed[i].Statement.RevokedHash == hash && before.Covers(enforced), open)
	}
	r.keys = slices.DeleteFunc(r.keys, func(k *Key) bool { return r.net.TicketKeyExpired(k.Statement.FirstRound, open) })
	r.keys = slices.Delete(r.keys, 0, max(0, len(r.keys)-maxKeys))

	next := new(index)
	for i, k := range r.keys {
		if k.ReplacedIn == 0 && !k.Revoked.Covers(enforced) {
			k = new(*k)
			k.ReplacedIn = open
			r.keys[i] = k
		}
		if slot := &next.byLowByte[uint8(k.Number)]; k.outranks(*slot) {
			*slot = k
		}
		if k.ReplacedIn == 0 && k.outranks(next.newest) {
			next.newest = k
		}
	}
	r.index.Store(next)
}

// take adds a key, or news of one. From a replica that is not in step with this gateway, it takes only bad news.
func (r *Ring) take(listed *api.TicketKey, revoked netconf.RevokedKeys, inStep bool, open uint64) {
	statement := &listed.Statement
	i := slices.IndexFunc(r.keys, func(k *Key) bool { return k.Number == statement.Epoch && k.Statement.KeyHash == statement.KeyHash })
	var k Key
	if i >= 0 {
		k = *r.keys[i]
	}

	if inStep && k.Statement != *statement && statement.FirstRound <= open+1 && statement.Verify(r.net) {
		if k.Epoch == nil {
			k.Epoch = ticket.NewEpoch(statement.Epoch, &listed.Secret)
		}
		if sha256.Sum256(k.Handshake.PublicKey().Bytes()) != statement.KeyHash {
			return
		}
		k.Statement = *statement
		k.Signed = wire.NewSignedKey(statement, k.Handshake.PublicKey())
		k.Revoked = revoked
		if listed.ReplacedIn == 0 {
			k.ReplacedIn = k.listedAs // it has reached this gateway before a revocation that it follows
		}
	}
	if k.Epoch == nil {
		return
	}
	k.listedAs = earliest(k.listedAs, min(listed.ReplacedIn, open))
	k.ReplacedIn = earliest(k.ReplacedIn, k.listedAs)

	if i >= 0 {
		r.keys = slices.Delete(r.keys, i, i+1)
	}
	r.keys = append(r.keys, &k)
}

// earliest returns the lesser of two rounds, where zero stands for never.
func earliest(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// outranks prefers a trusted key, and then the later epoch. other may be nil.
func (k *Key) outranks(other *Key) bool {
	if other == nil {
		return true
	}
	if (k.ReplacedIn == 0) != (other.ReplacedIn == 0) {
		return k.ReplacedIn == 0
	}
	return k.Number >= other.Number
}

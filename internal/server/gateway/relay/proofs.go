package relay

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A denial that position 1 has signed is final for a client, from any one gateway. Without the signature it needs
// the word of a second one. A client that has no second one asks again, so a proof is not waited for long. Anybody can
// invent claims for old rounds, so the calls that fetch proofs have a fixed limit.

const (
	proofTimeout  = 500 * time.Millisecond
	proofInterval = 100 * time.Millisecond
	proofBurst    = 2 * netconf.RecentRounds
	proofsKept    = 1 << 10
)

// A proofCache is safe for concurrent use.
type proofCache struct {
	calls, lossCalls *rate.Limiter

	mu      sync.Mutex
	edition *netconf.Edition // the newest when the proofs were fetched; another may change the signing key
	expiry  wire.Expiry
	aborts  map[uint64]netconf.Signature
	losses  map[api.ShardArgs]Ending
}

// Denial returns the Ending of a round that is known to be Aborted or Expired, with a proof if one can be had.
// It blocks for half a second at most, and not at all if the proof is cached or the limit on calls is reached.
func (r *Relay) Denial(ctx context.Context, round uint64, status wire.Status) Ending {
	return r.denial(ctx, round, status, proofTimeout)
}

// SlowDenial is Denial for a gateway that is short of processor time. It may block for several periods.
func (r *Relay) SlowDenial(ctx context.Context, round uint64, status wire.Status) Ending {
	return r.denial(ctx, round, status, proofTimeout+slowProofPeriods*r.net.Period)
}

func (r *Relay) denial(ctx context.Context, round uint64, status wire.Status, timeout time.Duration) Ending {
	end := r.KnownDenial(round, status)
	if end.Proof != (netconf.Signature{}) || !r.proofs.calls.Allow() {
		return end
	}

	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if status == wire.Aborted {
		r.fetchAbortProof(ctx, round)
	} else {
		r.fetchExpiry(ctx)
	}
	return r.KnownDenial(round, status)
}

// lockProofs returns the cache with its lock held. A new edition empties it.
func (r *Relay) lockProofs() *proofCache {
	c := &r.proofs
	c.mu.Lock()
	if newest := r.net.Newest(); c.edition != newest {
		c.edition = newest
		c.expiry = wire.Expiry{}
		c.aborts = map[uint64]netconf.Signature{}
		c.losses = map[api.ShardArgs]Ending{}
	}
	return c
}

// KnownDenial is Denial without any call.
func (r *Relay) KnownDenial(round uint64, status wire.Status) Ending {
	c := r.lockProofs()
	defer c.mu.Unlock()

	end := Ending{Round: round, Status: status}
	if status == wire.Aborted {
		end.Proof = c.aborts[round]
	} else if round < c.expiry.Before {
		end.Proof = c.expiry.Signature
		end.Before = c.expiry.Before
	}
	return end
}

const (
	// exclusionTimeout is longer than proofTimeout, because a handshake is the alternative.
	exclusionTimeout = 2 * time.Second
	// slowProofPeriods is added to either for a gateway that is short of processor time.
	slowProofPeriods = 4
)

// Exclusions returns position 1's signature of a wire.Exclusion for each of up to api.MaxExclusions IDs that a
// shard of a committed round lacks. It is zeros if none could be had. slow says that this gateway is overloaded.
func (r *Relay) Exclusions(ctx context.Context, round uint64, shard int, ids []onion.ID, slow bool) []netconf.Signature {
	timeout := exclusionTimeout
	if slow {
		timeout += slowProofPeriods * r.net.Period
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	signatures := make([]netconf.Signature, len(ids))
	size := len(netconf.Signature{})

	call := api.Exclusions.Call(api.ShardArgs{Round: round, Shard: shard}, slices.Clone(flatten(ids)))
	calls := call.Each(r.replicasInTurn())
	b, err := r.client.First(ctx, rpc.Hedge{Calls: calls, Eager: true, Delay: timeout / 4, Once: true})
	if err != nil || len(b) != len(ids)*size {
		return signatures
	}

	for k := range signatures {
		signatures[k] = netconf.Signature(b[k*size:])
	}
	return signatures
}

// replicasInTurn begins with another replica for each gateway.
func (r *Relay) replicasInTurn() []netconf.ID {
	replicas := r.net.All(1, netconf.Replica)
	first := r.self.Index % len(replicas)
	return slices.Concat(replicas[first:], replicas[:first])
}

func (r *Relay) fetchAbortProof(ctx context.Context, round uint64) {
	summary, err := r.Summary(ctx, round)
	if err != nil || summary.Pages() > 0 {
		return
	}

	c := &r.proofs
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.aborts) == proofsKept {
		clear(c.aborts)
	}
	c.aborts[round] = summary.Signature
}

func (r *Relay) fetchExpiry(ctx context.Context) {
	call := api.Expiry.Call(api.None{}, nil)
	call.Check = func(b []byte) error {
		var expiry wire.Expiry
		if json.Unmarshal(b, &expiry) != nil || !expiry.Verify(r.net) {
			return errors.New("position 1 did not sign the expiry")
		}

		c := &r.proofs
		c.mu.Lock()
		defer c.mu.Unlock()
		if expiry.Before > c.expiry.Before {
			c.expiry = expiry
		}
		return nil
	}
	r.client.Broadcast(ctx, rpc.Broadcast{Calls: call.Each(r.net.All(1, netconf.Replica)), Once: true})
}

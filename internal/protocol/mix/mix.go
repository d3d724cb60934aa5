// Package mix is one position's part in a round, as pure functions of the
// round's secret, its key set and its input. Any worker that calls them gets the
// same bytes, so replay after a crash and taking over from a slow worker need no
// code of their own.
//
//	input shard i ─ Shard.Scatter ─ cell (i, j) ─ Round.Gather ─ output shard j
//	reply shard i ─ Peeled.Replies ─ back cell (i, j) ─ Bucket.Return ─ replies j
//
// Each result is tagged with a keyed hash, and the output is in order of tag:
// one permutation of the whole batch, whatever the shards. The size of a cell
// depends on public numbers only. Scatter, Gather and Replies take the logged
// record, and refuse anything that it does not name. So the shuffle is applied to
// one input only, and no error or delay can give a second sample of it.
//
// Every allocation in those steps has a size that follows from public numbers, and each of its
// pages is written. A secret count decides only how often a loop runs, which costs nanoseconds for each onion.
//
// Buffers are flat arrays of fixed-size items. Nothing changes a buffer that it
// was given or has returned, except that the large ones come from Round.Memory and end with it.
package mix

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Format changes whenever the same secret and input would give different bytes. A
// worker stays out of a round whose plan names another format.
const Format = 8

const seedSize = 32

// A Secret is all the randomness in one position's round: a seed, then the counts
// of noise pairs, singles and knocks at fixed width.
type Secret [seedSize + 3*4]byte

// Format keeps the secret out of logs.
func (Secret) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// NewSecret draws a round's secret.
func NewSecret(dist noise.Distribution, random io.Reader) (*Secret, error) {
	counts, err := dist.Draw(random)
	if err != nil {
		return nil, err
	}
	s := new(Secret)
	if _, err := io.ReadFull(random, s[:seedSize]); err != nil {
		return nil, fmt.Errorf("draw round secret: %w", err)
	}
	binary.BigEndian.PutUint32(s[seedSize:], counts.Pairs)
	binary.BigEndian.PutUint32(s[seedSize+4:], counts.Singles)
	binary.BigEndian.PutUint32(s[seedSize+8:], counts.Knocks)
	return s, nil
}

func (s *Secret) counts() noise.Counts {
	field := func(i int) uint32 { return binary.BigEndian.Uint32(s[seedSize+4*i:]) }
	return noise.Counts{Pairs: field(0), Singles: field(1), Knocks: field(2)}
}

func (s *Secret) derive(purpose string) [32]byte {
	key, err := hkdf.Expand(sha256.New, s[:seedSize], "deaddrop "+purpose, 32)
	if err != nil {
		panic(err)
	}
	defer clear(key)
	return [32]byte(key)
}

// Hash names the secret in the plan record.
func (s *Secret) Hash() Digest { return sha256.Sum256(s[:]) }

// PublicKey is the round key that the position offers.
func (s *Secret) PublicKey() onion.PublicKey {
	key := onion.PrivateKey(s.derive("round key"))
	defer clear(key[:])
	return key.Public()
}

// A Round is one position's keys for one round. It is safe for concurrent use.
type Round struct {
	Shape
	// Memory must be held while the Round, or anything made from it, is in use. It may be nil.
	Memory *arena.Arena

	route  *onion.Route
	opener *onion.Opener
	board  [onion.MailboxSize]byte
	dist   noise.Distribution
	counts noise.Counts

	shuffleKey        ShuffleKey
	noiseKey, junkKey [32]byte
}

// NewRound derives the round's keys. The key set must be the logged one, or the
// noise would stand out from the clients' onions.
func NewRound(position int, keys onion.KeySet, secret *Secret, dist noise.Distribution) (*Round, error) {
	if !dist.Allows(secret.counts()) {
		return nil, errors.New("the round's noise was not drawn from this network's distribution")
	}
	route, err := onion.NewRoute(keys)
	if err != nil {
		return nil, err
	}
	private := onion.PrivateKey(secret.derive("round key"))
	defer clear(private[:])
	opener, err := route.Opener(position, &private)
	if err != nil {
		return nil, err
	}
	return &Round{
		Shape: NewShape(position, keys, dist), route: route, opener: opener, board: route.Board(), dist: dist, counts: secret.counts(),
		shuffleKey: secret.derive("shuffle"), noiseKey: secret.derive("noise"), junkKey: secret.derive("junk"),
	}, nil
}

// Format keeps the keys out of logs.
func (Round) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Erase forgets the keys, as far as Go allows. Any later use panics rather than
// run on zeros.
func (r *Round) Erase() { *r = Round{} }

// parallel calls f on pieces of [0, n), each at most chunk long, on all cores.
func parallel(n, chunk int, f func(from, to int)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), (n+chunk-1)/chunk) {
		wg.Go(func() {
			for {
				from := int(next.Add(int64(chunk))) - chunk
				if from >= n {
					return
				}
				f(from, min(from+chunk, n))
				runtime.Gosched() // the node's heartbeats must not queue behind this
			}
		})
	}
	wg.Wait()
}

// overSecrets is parallel for work whose duration depends on the shuffle or on the mailboxes. At
// the last position it uses one core. With every core busy, a neighbour could time the work by
// how much it delays the answers to pings, and the jitter that follows would not hide that.
func (s Shape) overSecrets(n, chunk int, f func(from, to int)) {
	if !s.Last() {
		parallel(n, chunk, f)
		return
	}
	for from := 0; from < n; from += chunk {
		f(from, min(from+chunk, n))
	}
}

// item is the i'th of the fixed-size items in a flat buffer.
func item(flat []byte, size, i int) []byte { return flat[i*size : (i+1)*size : (i+1)*size] }

package privacy

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func seeded(name ...any) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, name...)))
}

func randomBytes(random *rand.ChaCha8, n int) []byte {
	b := make([]byte, n)
	random.Read(b)
	return b
}

// eachHonest runs f for each position up to last, side by side.
func eachHonest(t *testing.T, last int, f func(t *testing.T, honest int)) {
	t.Parallel()
	for honest := 1; honest <= last; honest++ {
		t.Run(fmt.Sprint("position", honest), func(t *testing.T) {
			t.Parallel()
			f(t, honest)
		})
	}
}

// A trial is one round of one honest position between two corrupt ones. From
// trial to trial the adversary keeps its keys and even the round's number, so
// whatever changes comes from the honest secret.
type trial struct {
	honest  int
	keys    onion.KeySet
	route   *onion.Route
	mixer   *mix.Round
	openers map[int]*onion.Opener // of the corrupt positions
}

var corruptKeys = func() (keys [onion.Positions]struct {
	private onion.PrivateKey
	public  onion.PublicKey
}) {
	for i := range keys {
		seeded("corrupt", i).Read(keys[i].private[:])
		keys[i].public = keys[i].private.Public()
	}
	return keys
}()

func newTrial(honest, shards int, distribution noise.Distribution, secret *mix.Secret) *trial {
	tr := &trial{honest: honest, keys: onion.KeySet{Round: 7}, openers: map[int]*onion.Opener{}}
	for i, key := range corruptKeys {
		tr.keys.Offers[i] = onion.Offer{Key: key.public, Shards: uint16(shards)}
	}
	tr.keys.Offers[honest-1].Key = secret.PublicKey()
	tr.route = nt.Must(onion.NewRoute(tr.keys))
	tr.mixer = nt.Must(mix.NewRound(honest, tr.keys, secret, distribution))
	for p := honest + 1; p <= onion.Positions; p++ {
		tr.openers[p] = nt.Must(tr.route.Opener(p, &corruptKeys[p-1].private))
	}
	return tr
}

// seal puts the honest position's layer around any bytes of the right length. Only position 1's names the shard.
func (tr *trial) seal(shard int, inner []byte, random *rand.ChaCha8) []byte {
	buf := slices.Concat(make([]byte, onion.KeySize), inner, make([]byte, onion.TagSize))
	tr.route.To(uint16(shard)).Seal(buf, tr.honest, randomBytes(random, onion.KeySize))
	return buf
}

// A crowd is how many clients idle, how many pairs talk, and how many knock.
type crowd struct{ idle, pairs, knocks int }

func (c crowd) size() int { return c.idle + 2*c.pairs + c.knocks }

// cores seals a crowd's messages as a line does. Talking clients send the text that is
// hardest to hide: the adversary knows it, and both partners send the same.
func (c crowd) cores(route *onion.Route, random *rand.ChaCha8) (cores []onion.Core) {
	var payload onion.Payload
	for k := range c.idle + c.pairs {
		secret := [32]byte(randomBytes(random, 32))
		first, second := route.Drop(&secret, true), route.Drop(&secret, false)
		if cores = append(cores, first.Seal(&payload)); k < c.pairs {
			cores = append(cores, second.Seal(&payload))
		}
	}
	for range c.knocks {
		cores = append(cores, knock(route, random))
	}
	return cores
}

// knock makes the knock that is hardest to hide: all go to one desk, with a note that
// the adversary knows.
func knock(route *onion.Route, random io.Reader) onion.Core {
	var ephemeral [onion.KeySize]byte
	random.Read(ephemeral[:])
	return nt.Must(route.SealKnock(desk(), new(onion.Note), ephemeral[:]))
}

var desk = sync.OnceValue(func() onion.PublicKey { return new(onion.PrivateKey{1, 2, 3}).Public() })

// deal wraps cores as clients do, strips the layers of earlier positions, and
// gives them to the shards in turn.
func (tr *trial) deal(cores []onion.Core, random *rand.ChaCha8) [][]byte {
	return tr.fill(len(cores), func(k int) []byte {
		var shard uint16
		if tr.honest == 1 {
			shard = uint16(k % tr.mixer.Shards)
		}
		whole, _, _ := tr.route.Wrap(&cores[k], shard, random)
		o := whole[:]
		for p := 1; p < tr.honest; p++ {
			if tr.openers[p] == nil {
				tr.openers[p] = nt.Must(tr.route.Opener(p, &corruptKeys[p-1].private))
			}
			o = tr.open(p, o)
		}
		return o
	})
}

// upstream is the shuffle key of the corrupt position before the honest one.
var upstream = mixtest.Upstream{1}

// fill gives n onions to the shards in turn.
func (tr *trial) fill(n int, next func(k int) []byte) [][]byte {
	shards := make([][][]byte, tr.mixer.Shards)
	for k := range n {
		i := k % len(shards)
		shards[i] = append(shards[i], tr.draw(i, func() []byte { return next(k) }))
	}
	inputs := make([][]byte, len(shards))
	for i, onions := range shards {
		inputs[i] = slices.Concat(tr.sort(onions)...)
	}
	return inputs
}

// draw calls next until it returns an onion that a shard accepts.
func (tr *trial) draw(shard int, next func() []byte) []byte {
	if tr.honest == 1 {
		return next()
	}
	return upstream.Draw(shard, tr.mixer.Shards, next)
}

// sort puts a shard's onions in an order that it accepts.
func (tr *trial) sort(onions [][]byte) [][]byte {
	if tr.honest == 1 {
		return onions
	}
	return upstream.Sort(onions)
}

func (tr *trial) open(position int, sealed []byte) []byte {
	inner := make([]byte, len(sealed)-onion.LayerSize)
	if _, ok := tr.openers[position].Open(inner, sealed); !ok {
		panic(fmt.Sprintf("an onion stands out: it does not open at position %d", position))
	}
	return inner
}

// A pass is the result of running the honest position in the forward direction.
type pass struct {
	peeled  []*mix.Peeled
	input   mix.Input
	buckets []*mix.Bucket
}

func (tr *trial) forward(inputs [][]byte) (p pass) {
	p.input.UpstreamKey = mix.ShuffleKey(upstream)
	for _, input := range inputs {
		p.input.Shards = append(p.input.Shards, mix.Manifest{mix.SourceOf(input, onion.SizeAt(tr.honest))})
	}
	for i, input := range inputs {
		p.peeled = append(p.peeled, nt.Must(tr.mixer.NewShard(i).Scatter(input, p.input)))
	}
	for j := range tr.mixer.Buckets {
		p.buckets = append(p.buckets, nt.Must(tr.mixer.Gather(p.cells(j), p.input)))
	}
	return p
}

func (p pass) cells(bucket int) (cells [][]byte) {
	for _, peeled := range p.peeled {
		cells = append(cells, peeled.Cells[bucket])
	}
	return cells
}

// A sighting is one onion of the honest position's output.
type sighting struct {
	layers [][]byte // as it left; after unwrap, at each later position too, then the core
	shard  int
	place  int // counted through all the shards
}

func (s sighting) core() onion.Core { return onion.Core(s.layers[len(s.layers)-1]) }

func (tr *trial) onBoard(s sighting) bool {
	core := s.core()
	return [onion.MailboxSize]byte(core[:]) == tr.route.Board()
}

func (tr *trial) output(inputs [][]byte) (seen []sighting) {
	for j, bucket := range tr.forward(inputs).buckets {
		for o := range slices.Chunk(bucket.Output[mix.OutputHeaderSize:], onion.SizeAt(tr.honest+1)) {
			seen = append(seen, sighting{[][]byte{o}, j, len(seen)})
		}
	}
	return seen
}

// unwrap opens the output with the later positions' keys, and groups it by
// mailbox, in the order in which the mailboxes first appear.
func (tr *trial) unwrap(seen []sighting) (mailboxes [][]sighting) {
	index := map[[onion.MailboxSize]byte]int{}
	for _, s := range seen {
		for p := tr.honest + 1; p <= onion.Positions; p++ {
			s.layers = append(s.layers, tr.open(p, s.layers[len(s.layers)-1]))
		}
		core := s.core()
		name := [onion.MailboxSize]byte(core[:])
		if _, ok := index[name]; !ok {
			index[name], mailboxes = len(mailboxes), append(mailboxes, nil)
		}
		mailboxes[index[name]] = append(mailboxes[index[name]], s)
	}
	return mailboxes
}

// fraction turns a place among n into a number that is uniform on [0, 1) if the
// place is uniform, whatever n is.
func fraction(place, n int, random *rand.ChaCha8) float64 {
	return (float64(place) + rand.New(random).Float64()) / float64(n)
}

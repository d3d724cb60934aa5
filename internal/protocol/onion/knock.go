package onion

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/harborline/deaddrop/internal/crypto/aead16"
	"github.com/harborline/deaddrop/internal/crypto/x25519"
	"github.com/harborline/deaddrop/internal/protocol/price"
)

// A knock is an ordinary onion to the round's board mailbox. Its body is a box:
// one HPKE message to a desk's key. The round's board is every box.
const (
	BoxSize  = BodySize
	NoteSize = BoxSize - LayerSize
)

// A Note is what a box holds.
type Note = [NoteSize]byte

// Board is the mailbox of the round's knocks. It is public.
func (r *Route) Board() [MailboxSize]byte {
	sum := sha256.Sum256(append([]byte("deaddrop board"), r.hash[:]...))
	return [MailboxSize]byte(sum[:])
}

// knockLayer leaves the key set out, so that a desk needs only the board.
func knockLayer(network [32]byte, round uint64, to PublicKey) layer {
	return newLayer(binary.BigEndian.AppendUint64(slices.Concat([]byte("deaddrop knock"), network[:]), round), to)
}

// SealKnock makes the core of a knock. ephemeral is a private key of KeySize
// bytes, for this box only. It fails only if to has small order.
func (r *Route) SealKnock(to PublicKey, note *Note, ephemeral []byte) (c Core, err error) {
	private := must(ecdh.X25519().NewPrivateKey(ephemeral))
	shared, err := private.ECDH(must(ecdh.X25519().NewPublicKey(to[:])))
	if err != nil {
		return c, errors.New("anyone could open a knock to this key")
	}
	defer clear(shared)

	var s schedule
	defer s.erase()
	l := knockLayer(r.set.Network, r.set.Round, to)
	enc := [32]byte(private.PublicKey().Bytes())
	messages, _ := s.derive([][32]byte{[32]byte(shared)}, [][32]byte{enc}, &l)

	mailbox := r.Board()
	box := c[copy(c[:], mailbox[:]):]
	copy(box[KeySize:], note[:])
	frame(&messages[0], box, &enc)
	aead16.Seal(messages)
	return c, nil
}

// OpenKnocks is OpenPricedKnocks for a reader who asks no price.
func OpenKnocks(network [32]byte, round uint64, key *PrivateKey, boxes []byte) (notes []Note) {
	for _, k := range OpenPricedKnocks(network, round, key, boxes, 1) {
		notes = append(notes, k.Note)
	}
	return notes
}

// An OpenedKnock is a note, and whether its box had paid the price.
type OpenedKnock struct {
	Note Note
	Paid bool
}

// OpenPricedKnocks returns the notes in those of a round's boxes that were sealed to
// key. It does the same cryptography on every box, whether or not it opens.
// Duplicates are removed first, because they would amplify the small timing difference that remains.
func OpenPricedKnocks(network [32]byte, round uint64, key *PrivateKey, boxes []byte, asked price.Price) (knocks []OpenedKnock) {
	const step = 8 * Batch
	o := Opener{key: key, layer: knockLayer(network, round, key.Public())}
	plain := make([]byte, step*NoteSize)
	keys := make([]ReplyKey, step)
	shared := make([][32]byte, step)
	ok := make([]bool, step)
	for some := range distinctBoxes(boxes, step) {
		n := len(some) / BoxSize
		for k := range n {
			ok[k] = true
		}
		o.openBatch(plain[:n*NoteSize], some, keys[:n], ok[:n], shared)
		for k := range n {
			bill := price.Bill{Price: asked, Round: round, Note: Note(item(plain, NoteSize, k))}
			paid := bill.PaidBy(&shared[k])
			if ok[k] {
				knocks = append(knocks, OpenedKnock{bill.Note, paid})
			}
		}
	}
	clear(plain)
	clear(keys)
	clear(shared)
	return knocks
}

// distinctBoxes yields the boxes without their duplicates, count at a time. It reuses one buffer,
// because a hostile board can have gigabytes.
func distinctBoxes(boxes []byte, count int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		distinct := make([]byte, 0, count*BoxSize)
		total := len(boxes) / BoxSize
		seen := boxSet{boxes, maphash.MakeSeed(), make([]uint32, 2*total)}
		for i := range total {
			if seen.add(i) {
				distinct = append(distinct, item(boxes, BoxSize, i)...)
			}
			if len(distinct) == count*BoxSize {
				if !yield(distinct) {
					return
				}
				distinct = distinct[:0]
			}
		}
		if len(distinct) > 0 {
			yield(distinct)
		}
	}
}

// A boxSet is a hash table of some of a board's boxes, with linear probing. It takes 8 bytes for each
// box of the board, where a map of their digests would take most of the board's size again.
type boxSet struct {
	boxes []byte
	seed  maphash.Seed
	slots []uint32 // a box's index plus one, or zero; at most half are used
}

// add adds the box with the given index, unless an equal one is there.
func (s boxSet) add(index int) bool {
	box := item(s.boxes, BoxSize, index)
	for at := maphash.Bytes(s.seed, box); ; at++ {
		slot := &s.slots[at%uint64(len(s.slots))]
		if *slot == 0 {
			*slot = uint32(index + 1)
			return true
		}
		if bytes.Equal(box, item(s.boxes, BoxSize, int(*slot-1))) {
			return false
		}
	}
}

// FakeBoxes turns bodies of random bytes into boxes that no key opens and that
// nobody can tell from real ones: the first KeySize bytes of each are taken as a
// private key, and replaced with its public key.
func FakeBoxes(bodies []Body) {
	var keys [x25519.Batch][32]byte
	for some := range slices.Chunk(bodies, len(keys)) {
		for i := range some {
			keys[i] = [32]byte(some[i][:])
		}
		baseTable().Mul(keys[:len(some)], keys[:len(some)])
		for i := range some {
			copy(some[i][:], keys[i][:])
		}
	}
}

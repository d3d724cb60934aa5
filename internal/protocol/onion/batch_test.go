package onion

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/crypto/aead16"
)

// A crowd is n random onions, as they enter a position.
type crowd struct {
	cores             []Core
	ephemeral, sealed []byte
	keys              []ReplyKeys
}

func (c *chain) crowd(position, n int, seed []byte) crowd {
	var key [32]byte
	copy(key[:], seed)
	random := rand.NewChaCha8(key)
	w := crowd{make([]Core, n), make([]byte, n*(Positions+1-position)*KeySize), make([]byte, n*SizeAt(position)), make([]ReplyKeys, n)}
	for i := range w.cores {
		random.Read(w.cores[i][:])
	}
	random.Read(w.ephemeral)
	c.route.WrapBatch(w.sealed, position, w.cores, w.ephemeral, w.keys)
	return w
}

// Promise: noise, which is wrapped in batches, has the bytes of a client's onion.
func FuzzWrapBatch(f *testing.F) {
	c := fixedChain()
	for i, n := range []uint8{Batch + 5, Batch + 1, 16, 3, 0, 1, 4, 17} {
		f.Add(uint8(i), n, []byte{n})
	}
	f.Fuzz(func(t *testing.T, index, n uint8, seed []byte) {
		p := int(index)%(Positions+1) + 1
		w, want := c.crowd(p, int(n), seed), make([]byte, SizeAt(p))
		for k := range w.cores {
			keys := c.route.WrapFrom(want, p, &w.cores[k], w.ephemeral[k*(Positions+1-p)*KeySize:])
			if !bytes.Equal(item(w.sealed, len(want), k), want) || keys != w.keys[k] {
				t.Fatalf("onion %d of %d differs", k, n)
			}
		}
	})
}

func TestOnionsForDifferentShardsAreWrappedTogether(t *testing.T) {
	const n = Batch + 5
	c := fixedChain()
	w := c.crowd(1, n, nil)
	shards := make([]uint16, n)
	for k := range shards {
		shards[k] = uint16(k * k / 3 % c.route.Shards())
	}
	c.route.WrapEach(w.sealed, w.cores, shards, w.ephemeral, w.keys)

	for k, shard := range shards {
		want, keys, _ := c.route.Wrap(&w.cores[k], shard, bytes.NewReader(w.ephemeral[k*Positions*KeySize:]))
		if !bytes.Equal(item(w.sealed, Size, k), want[:]) || keys != w.keys[k] {
			t.Fatalf("onion %d differs", k)
		}
	}
}

// sealUnderZeros makes a layer whose only fault is that its key has small order.
func (c *chain) sealUnderZeros(buf []byte, position int, enc [32]byte) {
	messages, _ := new(schedule).derive([][32]byte{{}}, [][32]byte{enc}, &c.route.layers[position-1])
	frame(&messages[0], buf, &enc)
	aead16.Seal(messages)
}

// Each onion of a batch opens exactly when the standard library opens it, to
// the same bytes, whatever its neighbours are. A byte of fates decides each one.
func FuzzOpenBatch(f *testing.F) {
	c, small := fixedChain(), torsion()
	for p := range uint8(Positions) {
		f.Add(p, bytes.Repeat([]byte{0, 1, 2, 3, 4, 10, 249, 18, 26}, 1+11*int(p)))
	}
	f.Fuzz(func(t *testing.T, index uint8, fates []byte) {
		p, n := int(index)%Positions+1, min(len(fates), 2*Batch)
		w, ok := c.crowd(p, n, fates), make([]bool, n)
		for k, fate := range fates[:n] {
			switch sealed := item(w.sealed, SizeAt(p), k); fate % 8 {
			case 1:
				sealed[int(fate)/8] ^= 0x80
			case 2:
				c.sealUnderZeros(sealed, p, [32]byte(small[fate/8%8].BytesMontgomery()))
			case 3:
				sealed[len(sealed)-1-int(fate)/2] ^= 1
			}
			ok[k] = fate%8 != 4
		}
		inner, keys := make([]byte, n*SizeAt(p+1)), make([]ReplyKey, n)
		must(c.route.Opener(p, &c.keys[p-1])).OpenBatch(inner, w.sealed, keys, ok)
		private := must(hpke.NewDHKEMPrivateKey(must(ecdh.X25519().NewPrivateKey(c.keys[p-1][:]))))
		for k, fate := range fates[:n] {
			sealed, want, wantKey, opens := item(w.sealed, SizeAt(p), k), make([]byte, SizeAt(p+1)), ReplyKey{}, false
			r, err := hpke.NewRecipient(sealed[:KeySize], private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), c.set.Info(p, 0))
			if err == nil && fate%8 != 4 {
				if plain, err := r.Open(nil, sealed[KeySize:]); err == nil {
					want, wantKey, opens = plain, ReplyKey(must(r.Export(replyExport, KeySize))), true
				}
			}
			if ok[k] != opens || keys[k] != wantKey || !bytes.Equal(item(inner, len(want), k), want) {
				t.Fatalf("onion %d opened: %v; in the standard library: %v", k, ok[k], opens)
			}
		}
	})
}

func TestRepliesInBatches(t *testing.T) {
	const n = 2*lanes + 5
	w, sealed := fixedChain().crowd(1, n, nil), []byte(nil)
	for _, core := range w.cores {
		sealed = append(sealed, core[MailboxSize:]...)
	}
	for p := Positions; p >= 1; p-- {
		keys, outer := make([]ReplyKey, n), make([]byte, n*ReplySizeAt(p))
		for k := range keys {
			keys[k] = w.keys[k][p-1]
		}
		inner := func(k int) []byte { return item(sealed, ReplySizeAt(p+1), k) }
		SealReplies(outer, p, keys, inner)
		for k := range keys {
			want := replyLayer(p, keys[k], inner(k))
			if !bytes.Equal(item(outer, len(want), k), want) {
				t.Fatalf("position %d: reply %d differs", p, k)
			}
			if k%4 == p {
				outer[k*len(want)+k] ^= 1
			}
		}
		sealed = outer
	}
	for k := range n {
		body, genuine := w.keys[k].Open(Reply(item(sealed, ReplySize, k)))
		if genuine != (k%4 == 0) || genuine && body != Body(w.cores[k][MailboxSize:]) {
			t.Errorf("reply %d opened: %v, or has another body", k, genuine)
		}
	}
}

// The times are for one onion.
func BenchmarkOnion(b *testing.B) {
	c := fixedChain()
	w, opener := c.crowd(1, Batch, nil), must(c.route.Opener(1, &c.keys[0]))
	inner, keys, ok := make([]byte, Batch*SizeAt(2)), make([]ReplyKey, Batch), slices.Repeat([]bool{true}, Batch)
	run := func(name string, each int, f func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; i < b.N; i += each {
				f()
			}
		})
	}
	run("Open", 1, func() { opener.Open(inner[:SizeAt(2)], w.sealed[:Size]) })
	run("WrapFrom", 1, func() { c.route.WrapFrom(w.sealed[:Size], 1, &w.cores[0], w.ephemeral) })
	run("OpenBatch", Batch, func() { opener.OpenBatch(inner, w.sealed, keys, ok) })
	run("WrapBatch", Batch, func() { c.route.WrapBatch(w.sealed, 1, w.cores, w.ephemeral, w.keys) })
	run("SealReplies", Batch, func() { SealReplies(inner, 1, keys, func(int) []byte { return w.sealed[:ReplySizeAt(2)] }) })
}

package onion

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func fixedChain() *chain {
	c := &chain{set: KeySet{Round: 42}}
	for i := range c.keys {
		c.keys[i] = PrivateKey{1: byte(i + 1)}
		c.set.Offers[i] = Offer{c.keys[i].Public(), 4}
	}
	c.route = must(NewRoute(c.set))
	return c
}

// A layer opens exactly when the standard library opens it, to the same bytes.
func FuzzLayer(f *testing.F) {
	c := fixedChain()
	for p := 1; p <= Positions; p++ {
		sealed := make([]byte, SizeAt(p))
		c.route.WrapFrom(sealed, p, new(Core), make([]byte, Positions*KeySize))
		f.Add(uint8(p-1), sealed)
		f.Add(uint8(p-1), make([]byte, SizeAt(p)))
	}
	f.Fuzz(func(t *testing.T, index uint8, sealed []byte) {
		p := int(index)%Positions + 1
		inner, key, ok := c.open(p, sealed)
		var want []byte
		if len(sealed) == SizeAt(p) {
			private := must(hpke.NewDHKEMPrivateKey(must(ecdh.X25519().NewPrivateKey(c.keys[p-1][:]))))
			r, err := hpke.NewRecipient(sealed[:KeySize], private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), c.set.Info(p, 0))
			if err == nil {
				want, _ = r.Open(nil, sealed[KeySize:])
			}
			if want != nil && key != ReplyKey(must(r.Export(replyExport, len(key)))) {
				t.Fatal("the reply keys differ")
			}
		}
		if ok != (want != nil) || ok && !bytes.Equal(inner, want) {
			t.Fatalf("opened: %v; the standard library got %x", ok, want)
		}
	})
}

func FuzzReply(f *testing.F) {
	route := fixedChain().route
	first, second := route.Drop(&[32]byte{1}, true), route.Drop(&[32]byte{1}, false)
	core := second.Seal(&Payload{7})
	_, keys, _ := route.Wrap(&core, 0, rand.NewChaCha8([32]byte{}))
	seal := func(body []byte) []byte {
		reply := keys.Seal(Body(body))
		return reply[:]
	}
	genuine := seal(core[MailboxSize:])
	f.Add(genuine, core[MailboxSize:])
	f.Fuzz(func(t *testing.T, rawReply, rawBody []byte) {
		var reply Reply
		var body Body
		copy(reply[:], rawReply)
		copy(body[:], rawBody)
		if _, ok := keys.Open(reply); ok != (reply == Reply(genuine)) {
			t.Fatalf("the reply opened: %v", ok)
		}
		if got, ok := keys.Open(Reply(seal(body[:]))); !ok || got != body {
			t.Fatal("a body did not survive its seals")
		}
		if p, ok := first.Open(body); ok != (body == Body(core[MailboxSize:])) || ok && p != (Payload{7}) {
			t.Fatalf("the body opened: %v", ok)
		}
	})
}

// Validate agrees with the other method that docs/protocol.md gives.
func FuzzRoundKey(f *testing.F) {
	good := fixedChain().set.Offers[0].Key
	for _, key := range []PublicKey{good, {}, {1}, {2}, {9}, {9, 31: 0x80}} {
		f.Add(key[:])
	}
	f.Add(slices.Concat([]byte{0xec}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})) // -1
	f.Fuzz(func(t *testing.T, b []byte) {
		var key PublicKey
		copy(key[:], b)
		if err := key.Validate(); (err == nil) != primeOrderByLadder(key) {
			t.Fatalf("%x: %v, but the ladder disagrees", key, err)
		}
	})
}

func primeOrderByLadder(key PublicKey) bool {
	slices.Reverse(key[:])
	u := new(big.Int).SetBytes(key[:])
	p, _ := new(big.Int).SetString("7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed", 16)
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	add := func(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }
	sub := func(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
	mul := func(a, b *big.Int) *big.Int { c := new(big.Int).Mul(a, b); return c.Mod(c, p) }
	square := func(a *big.Int) *big.Int { return mul(a, a) }
	x, z := [2]*big.Int{big.NewInt(1), u}, [2]*big.Int{big.NewInt(0), big.NewInt(1)}
	for i := order.BitLen() - 1; i >= 0; i-- {
		k := order.Bit(i)
		a, b := add(x[k], z[k]), sub(x[k], z[k])
		da, cb := mul(sub(x[1-k], z[1-k]), a), mul(add(x[1-k], z[1-k]), b)
		aa, bb := square(a), square(b)
		e := sub(aa, bb)
		x[1-k], z[1-k] = square(add(da, cb)), mul(u, square(sub(da, cb)))
		x[k], z[k] = mul(aa, bb), mul(e, add(aa, mul(big.NewInt(121665), e)))
	}
	return u.Sign() != 0 && u.Cmp(p) < 0 && z[0].Sign() == 0
}

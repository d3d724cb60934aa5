package conformance

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// A keySet is an announcement that has passed every check.
type keySet struct {
	networkID, hash []byte
	round           uint64
	keys            [3][]byte
}

// readAnnouncement takes the 334 bytes of an Announce frame's fields.
func (n *network) readAnnouncement(fields []byte) (*keySet, error) {
	if !bytes.Equal(fields[8:40], n.id) {
		return nil, errors.New("an announcement for another network")
	}
	set := &keySet{networkID: n.id, round: binary.BigEndian.Uint64(fields)}
	parts := slices.Collect(slices.Chunk(fields[40:], 32+2+64))
	set.hash = hash([]byte("deaddrop key set"), n.id, u64(set.round), parts[0][:34], parts[1][:34], parts[2][:34])
	for i, part := range parts {
		set.keys[i] = part[:32]
		switch {
		case !ed25519.Verify([]byte(n.at(set.round).Position[i].SigningKey), join([]byte("deaddrop announcement"), set.hash), part[34:]):
			return nil, fmt.Errorf("position %d did not sign the announcement", i+1)
		case !within(int(binary.BigEndian.Uint16(part[32:])), 1, 512):
			return nil, fmt.Errorf("position %d has a bad number of shards", i+1)
		case !primeOrder(set.keys[i]):
			return nil, fmt.Errorf("position %d has a bad round key", i+1)
		}
	}
	return set, nil
}

// primeOrder runs the ladder of RFC 7748 on ℓ, unclamped. Its input is public.
func primeOrder(key []byte) bool {
	p := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	l, _ := new(big.Int).SetString("27742317777372353535851937790883648493", 10)
	l.SetBit(l, 252, 1)
	reversed := slices.Clone(key)
	slices.Reverse(reversed)
	u := new(big.Int).SetBytes(reversed)
	if u.Sign() == 0 || u.Cmp(p) >= 0 {
		return false
	}
	add := func(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }
	sub := func(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
	mul := func(a, b *big.Int) *big.Int { c := new(big.Int).Mul(a, b); return c.Mod(c, p) }
	square := func(a *big.Int) *big.Int { return mul(a, a) }
	x2, z2, x3, z3 := big.NewInt(1), big.NewInt(0), u, big.NewInt(1)
	for t := 254; t >= 0; t-- {
		if l.Bit(t) == 1 {
			x2, z2, x3, z3 = x3, z3, x2, z2
		}
		a, b := add(x2, z2), sub(x2, z2)
		da, cb := mul(sub(x3, z3), a), mul(add(x3, z3), b)
		aa, bb := square(a), square(b)
		e := sub(aa, bb)
		x3, z3 = square(add(da, cb)), mul(u, square(sub(da, cb)))
		x2, z2 = mul(aa, bb), mul(e, add(aa, mul(big.NewInt(121665), e)))
		if l.Bit(t) == 1 {
			x2, z2, x3, z3 = x3, z3, x2, z2
		}
	}
	return z2.Sign() == 0
}

// must is for calls that fail only on a key or length that the checks above rule out.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func seal(key, x []byte) []byte {
	return must(chacha20poly1305.New(key)).Seal(nil, make([]byte, 12), x, nil)
}

func unseal(key, x []byte) ([]byte, error) {
	return must(chacha20poly1305.New(key)).Open(nil, make([]byte, 12), x, nil)
}

// An onion is what a client sends in a round, with the keys to read its reply.
type onion struct {
	bytes, receiveKey []byte
	replyKeys         [3][]byte
}

func (s *keySet) drop(secret []byte, first bool) (mailbox, sendKey, receiveKey []byte) {
	okm := must(hkdf.Key(sha256.New, secret, nil, string(join([]byte("deaddrop drop"), u64(s.round), s.hash)), 80))
	if first {
		return okm[:16], okm[16:48], okm[48:]
	}
	return okm[:16], okm[48:], okm[16:48]
}

func (s *keySet) info(position int) []byte {
	return join([]byte("deaddrop onion"), s.networkID, u64(s.round), []byte{byte(position)}, s.hash)
}

func (s *keySet) build(secret []byte, first bool, payload []byte) *onion {
	mailbox, sendKey, receiveKey := s.drop(secret, first)
	o := &onion{bytes: join(mailbox, seal(sendKey, payload)), receiveKey: receiveKey}
	for p := 3; p >= 1; p-- {
		key := must(hpke.DHKEM(ecdh.X25519()).NewPublicKey(s.keys[p-1]))
		enc, context, err := hpke.NewSender(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), s.info(p))
		o.bytes = join(must(enc, err), must(context.Seal(nil, o.bytes)))
		o.replyKeys[p-1] = must(context.Export("deaddrop reply", 32))
	}
	return o
}

func (o *onion) id() []byte { return hash(o.bytes)[:16] }

// openReply returns the body, and the partner's payload if one came.
func (o *onion) openReply(reply []byte) (body, payload []byte, err error) {
	for i, key := range o.replyKeys {
		if reply, err = unseal(key, reply); err != nil {
			return nil, nil, fmt.Errorf("position %d's layer of the reply does not open", i+1)
		}
	}
	payload, _ = unseal(o.receiveKey, reply)
	return reply, payload, nil
}

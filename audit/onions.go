package main

// This file and protocol.go implement docs/protocol.md, and use no other source.

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"fmt"
	"math/big"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

type keySet struct {
	round    int
	id, hash []byte
	keys     []hpke.PublicKey
	shards   []int
	noise    int
}

var kem = hpke.DHKEM(ecdh.X25519())

// keySet checks the last two fields of an Answer.
func (d *description) keySet(round int, packed []byte) (*keySet, error) {
	numbers := number(packed[288:]) >> 9 & (1<<55 - 1)
	s := &keySet{round: round, id: d.id(), noise: numbers >> 27}
	if s.noise < 60 || s.noise > 100_000_000 {
		return nil, fmt.Errorf("round %d: the announced noise is %d", round, s.noise)
	}

	var offers []byte
	for i := range 3 {
		s.shards = append(s.shards, numbers>>(18-9*i)&511+1)
		offers = join(offers, packed[32*i:][:32], u16(s.shards[i]))
	}
	s.hash = sum([]byte("deaddrop key set"), s.id, u64(round), offers)
	for i := range 3 {
		key, signature := packed[32*i:][:32], packed[96+64*i:][:64]
		signed := ed25519.Verify([]byte(d.of(round).Position[i].SigningKey), join([]byte("deaddrop announcement"), s.hash, u32(s.noise)), signature)
		if !signed || !primeOrder(key) {
			return nil, fmt.Errorf("round %d: position %d's part of the announcement fails its checks", round, i+1)
		}
		s.keys = append(s.keys, must(kem.NewPublicKey(key)))
	}
	return s, nil
}

// signedByEntry checks position 1's signature of something about a round.
func (d *description) signedByEntry(round int, message, signature []byte) bool {
	return slices.ContainsFunc(d.editions(), func(e *description) bool {
		return e.Edition >= d.of(round).Edition && ed25519.Verify([]byte(e.Position[0].SigningKey), message, signature)
	})
}

// signedBoard checks the signature of a summary.
func (d *description) signedBoard(round int, signature, entries []byte) bool {
	return d.signedByEntry(round, join([]byte("deaddrop board summary"), d.id(), u64(round), entries), signature)
}

// matchesEntries reports whether boxes is the board that a summary's entries describe.
func matchesEntries(entries, boxes []byte) bool {
	for entry := range slices.Chunk(entries, 36) {
		size := 96 * number(entry[32:])
		if size > len(boxes) || !bytes.Equal(sum(boxes[:size]), entry[:32]) {
			return false
		}
		boxes = boxes[size:]
	}
	return len(boxes) == 0
}

// primeOrder runs the ladder of RFC 7748 on the group's order.
func primeOrder(key []byte) bool {
	p := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	order, _ := new(big.Int).SetString("27742317777372353535851937790883648493", 10)
	order.SetBit(order, 252, 1)
	key = slices.Clone(key)
	slices.Reverse(key)
	u := new(big.Int).SetBytes(key)
	add := func(a, b *big.Int) *big.Int { return new(big.Int).Add(a, b) }
	sub := func(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
	mul := func(a, b *big.Int) *big.Int { c := new(big.Int).Mul(a, b); return c.Mod(c, p) }
	square := func(a *big.Int) *big.Int { return mul(a, a) }
	x, z := [2]*big.Int{big.NewInt(1), u}, [2]*big.Int{big.NewInt(0), big.NewInt(1)}
	for i := 252; i >= 0; i-- {
		j := order.Bit(i)
		a, b := add(x[j], z[j]), sub(x[j], z[j])
		da, cb := mul(sub(x[1-j], z[1-j]), a), mul(add(x[1-j], z[1-j]), b)
		e := sub(square(a), square(b))
		x[1-j], z[1-j] = square(add(da, cb)), mul(u, square(sub(da, cb)))
		x[j], z[j] = mul(square(a), square(b)), mul(e, add(square(a), mul(big.NewInt(121665), e)))
	}
	return u.Sign() != 0 && u.Cmp(p) < 0 && z[0].Sign() == 0
}

var nonce = make([]byte, 12)

func (s *keySet) dropKeys(secret []byte, first bool) (mailbox, sendKey, receiveKey []byte) {
	okm := must(hkdf.Key(sha256.New, secret, nil, string(join([]byte("deaddrop drop"), u64(s.round), s.hash)), 80))
	if first {
		return okm[:16], okm[16:48], okm[48:]
	}
	return okm[:16], okm[48:], okm[16:48]
}

func (s *keySet) drop(secret []byte, first bool, payload []byte) (core []byte) {
	mailbox, key, _ := s.dropKeys(secret, first)
	return join(mailbox, must(chacha20poly1305.New(key)).Seal(nil, nonce, payload, nil))
}

func decrypt(key, x []byte) ([]byte, error) {
	return must(chacha20poly1305.New(key)).Open(nil, nonce, x, nil)
}

func knockInfo(id []byte, round int) []byte { return join([]byte("deaddrop knock"), id, u64(round)) }

func (s *keySet) knock(desk hpke.PublicKey, note []byte) (core []byte) {
	box := must(hpke.Seal(desk, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), knockInfo(s.id, s.round), note))
	return join(sum([]byte("deaddrop board"), s.hash)[:16], box)
}

func (s *keySet) wrap(x []byte, shard int) (onion []byte, replyKeys [3][]byte) {
	for p := 2; p >= 0; p-- {
		info := join([]byte("deaddrop onion"), s.id, u64(s.round), []byte{byte(p + 1)}, s.hash)
		if p == 0 {
			info = join(info, u16(shard))
		}
		enc, sender, err := hpke.NewSender(s.keys[p], hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info)
		x = join(must(enc, err), must(sender.Seal(nil, x)))
		replyKeys[p] = must(sender.Export("deaddrop reply", 32))
	}
	return x, replyKeys
}

// replyBody removes the three positions' layers from a reply.
func replyBody(keys [3][]byte, reply []byte) (body []byte, err error) {
	for i, key := range keys {
		if i == 1 {
			reply = keyStreamXOR(key, nonce, 1, reply)
		} else if reply, err = decrypt(key, reply); err != nil {
			return nil, fmt.Errorf("position %d's layer of the reply does not open", i+1)
		}
	}
	return reply, nil
}

// openReply names the body that a reply holds.
func openReply(keys [3][]byte, reply []byte) string {
	body, err := replyBody(keys, reply)
	switch {
	case err != nil:
		return "unreadable"
	case bytes.Equal(body, make([]byte, 96)):
		return "empty"
	}
	return short(body)
}

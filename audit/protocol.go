package main

// This file implements docs/protocol.md, and uses no other source.

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	bin "encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	upload, claim, announce, accepted, refused, outcome, waiting, fetch, leaf, edition = 1, 2, 3, 4, 5, 6, 7, 8, 9, 10

	newTicket, poll, sealed, summary = 11, 12, 13, 14

	replied, aborted, notIncluded, expired   = 1, 2, 3, 4
	late, early, second, closed, full, renew = 1, 2, 3, 4, 7, 8
	cutOff                                   = 3

	ticketSize  = 124
	idSize      = 8
	hedgeSize   = 200 // of the datagram of a hedged Claim
	maxResponse = 1200
	headerSize  = 48             // what a gateway counts for a datagram's IP and UDP headers
	ticketLife  = 24             // committed rounds
	replyLife   = 24 * time.Hour // of committed rounds
)

var lengths = map[byte]int{announce: 338, accepted: 12, refused: 21, outcome: 153, waiting: 9, leaf: 11, edition: 1034, newTicket: 172, summary: 74}

// datagramSizes are the lengths to which requests are padded in datagrams.
var datagramSizes = map[byte]int{upload: 920, claim: 300, poll: 560}

func join(parts ...[]byte) []byte { return bytes.Join(parts, nil) }
func u16(n int) []byte            { return bin.BigEndian.AppendUint16(nil, uint16(n)) }
func u64(n int) []byte            { return bin.BigEndian.AppendUint64(nil, uint64(n)) }
func str(b []byte) []byte         { return join(u64(len(b)), b) }
func sum(parts ...[]byte) []byte  { h := sha256.Sum256(join(parts...)); return h[:] }
func random(n int) []byte         { b := make([]byte, n); rand.Read(b); return b }

func number(b []byte) (n int) {
	for _, c := range b {
		n = n<<8 | int(c)
	}
	return n
}

type frame struct {
	kind   byte
	round  int
	fields []byte // those after the round; all of them in a Sealed frame, which names none
}

func (f frame) bytes() []byte {
	if f.kind == sealed {
		return join([]byte{sealed}, u16(len(f.fields)), f.fields)
	}
	return join([]byte{f.kind}, u16(8+len(f.fields)), u64(f.round), f.fields)
}

func fetchFrame(round, page, box int) frame {
	return frame{fetch, round, join(u16(page), u64(box)[4:])}
}

var errFrame = errors.New("a frame of no known type and length")

func readFrame(r io.Reader) (frame, error) {
	head := make([]byte, 3)
	if _, err := io.ReadFull(r, head); err != nil {
		return frame{}, err
	}
	if n := number(head[1:]); head[0] == sealed && n >= 1 && n <= maxResponse {
		b := make([]byte, n)
		_, err := io.ReadFull(r, b)
		return frame{kind: sealed, fields: b}, err
	}
	if n, ok := lengths[head[0]]; !ok || n != number(head[1:]) {
		return frame{}, errFrame
	}
	b := make([]byte, lengths[head[0]])
	_, err := io.ReadFull(r, b)
	return frame{head[0], number(b[:8]), b[8:]}, err
}

// A ticket is the content of a Ticket frame.
type ticket struct {
	key, opaque []byte
	chain       int // the connection whose greeting it descends from, which stands for its serial
	received    float64
}

func parseTicket(f frame, chain int, now float64) *ticket {
	return &ticket{key: f.fields[8:40], opaque: f.fields[40:], chain: chain, received: now}
}

// sealRequest pads the request to at least the given size.
func (t *ticket) sealRequest(gateway int, f frame, size int) []byte {
	const overhead = ticketSize + chacha20poly1305.NonceSizeX + chacha20poly1305.Overhead
	padded := f.bytes()
	padded = append(padded, random(max(0, size-overhead-len(padded)))...)
	return t.sealPadded(gateway, random(chacha20poly1305.NonceSizeX), padded)
}

func (t *ticket) sealPadded(gateway int, nonce, padded []byte) []byte {
	associated := join([]byte("deaddrop/5 request"), u16(gateway), t.opaque)
	return must(chacha20poly1305.NewX(t.key)).Seal(join(t.opaque, nonce), nonce, padded, associated)
}

func (t *ticket) openResponse(gateway int, datagram []byte) (frames []frame, err error) {
	const n = chacha20poly1305.NonceSizeX
	if len(datagram) <= n+chacha20poly1305.Overhead || len(datagram) > maxResponse {
		return nil, fmt.Errorf("it has %d bytes", len(datagram))
	}
	associated := join([]byte("deaddrop/5 response"), u16(gateway))
	plain, err := must(chacha20poly1305.NewX(t.key)).Open(nil, datagram[:n], datagram[n:], associated)
	if err != nil {
		return nil, err
	}

	for rest := bytes.NewReader(plain); rest.Len() > 0; {
		f, err := readFrame(rest)
		if err != nil || f.kind == leaf || f.kind == summary || f.kind == edition || f.kind == sealed {
			return nil, fmt.Errorf("a bad frame of type %d: %v", f.kind, err)
		}
		frames = append(frames, f)
	}
	return frames, nil
}

type keySet struct {
	round    int
	id, hash []byte
	keys     []hpke.PublicKey
	shards   []int
}

var kem = hpke.DHKEM(ecdh.X25519())

func (d *description) keySet(f frame) (*keySet, error) {
	s := &keySet{round: f.round, id: d.id()}
	parts := slices.Collect(slices.Chunk(f.fields[32:][:3*98], 98))
	noise := f.fields[32+3*98:]
	if number(noise) < 60 || number(noise) > 100_000_000 {
		return nil, fmt.Errorf("round %d: the announced noise is %d", f.round, number(noise))
	}
	s.hash = sum([]byte("deaddrop key set"), s.id, u64(f.round), parts[0][:34], parts[1][:34], parts[2][:34])
	for i, b := range parts {
		shards := number(b[32:34])
		signed := ed25519.Verify([]byte(d.of(f.round).Position[i].SigningKey), join([]byte("deaddrop announcement"), s.hash, noise), b[34:])
		if !signed || !bytes.Equal(f.fields[:32], s.id) || shards < 1 || shards > 512 || !primeOrder(b[:32]) {
			return nil, fmt.Errorf("round %d: position %d's part of the announcement fails its checks", f.round, i+1)
		}
		s.keys, s.shards = append(s.keys, must(kem.NewPublicKey(b[:32]))), append(s.shards, shards)
	}
	return s, nil
}

// signedBoard checks the signature of a Summary frame and its entries.
func (d *description) signedBoard(f frame, entries []byte) bool {
	message := join([]byte("deaddrop board summary"), d.id(), u64(f.round), entries)
	return slices.ContainsFunc(d.editions(), func(e *description) bool {
		return e.Edition >= d.of(f.round).Edition && ed25519.Verify([]byte(e.Position[0].SigningKey), message, f.fields[2:])
	})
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

func (s *keySet) wrap(x []byte) (onion []byte, replyKeys [3][]byte) {
	for p := 2; p >= 0; p-- {
		info := join([]byte("deaddrop onion"), s.id, u64(s.round), []byte{byte(p + 1)}, s.hash)
		enc, sender, err := hpke.NewSender(s.keys[p], hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info)
		x = join(must(enc, err), must(sender.Seal(nil, x)))
		replyKeys[p] = must(sender.Export("deaddrop reply", 32))
	}
	return x, replyKeys
}

// replyBody removes the three positions' layers from a reply.
func replyBody(keys [3][]byte, reply []byte) (body []byte, err error) {
	for i, key := range keys {
		if reply, err = decrypt(key, reply); err != nil {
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

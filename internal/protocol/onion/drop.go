package onion

import (
	"crypto/aes"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/rfjakob/eme"
)

// A Payload is what one partner hands the other in a round.
type Payload [PayloadSize]byte

// A Drop is the dead drop of two partners in one round, from one partner's point of view.
type Drop struct {
	mailbox    [MailboxSize]byte
	send, recv [32]byte
}

// Format keeps the mailbox and keys out of logs.
func (Drop) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Drop derives this round's dead drop from a pair's secret. Exactly one partner is first. Each
// direction has its own key, because under a single key the XOR of two bodies would
// distinguish a real pair from noise.
func (r *Route) Drop(secret *[32]byte, first bool) Drop {
	info := binary.BigEndian.AppendUint64([]byte("deaddrop drop"), r.set.Round)
	info = append(info, r.hash[:]...)
	b := must(hkdf.Key(sha256.New, secret[:], nil, string(info), MailboxSize+2*32))
	defer clear(b)
	d := Drop{[MailboxSize]byte(b), [32]byte(b[MailboxSize:]), [32]byte(b[MailboxSize+32:])}
	if !first {
		d.send, d.recv = d.recv, d.send
	}
	return d
}

// Seal makes the core that carries a payload. Call it once for a drop.
func (d *Drop) Seal(p *Payload) (c Core) {
	copy(c[:], d.mailbox[:])
	newAEAD(d.send[:]).Seal(c[MailboxSize:MailboxSize], zeroNonce(), p[:], nil)
	return c
}

// SealWide is like Seal, but is safe if two copies of a store use one drop: their bodies show only whether the payloads are
// equal, and help to forge no other. It enciphers the payload and 16 zeros as one wide block, which Open checks.
func (d *Drop) SealWide(p *Payload) (c Core) {
	var plain Body
	defer clear(plain[:])
	copy(plain[:], p[:])
	copy(c[:], d.mailbox[:])
	copy(c[MailboxSize:], wideCipher(d.send).Encrypt(make([]byte, aes.BlockSize), plain[:]))
	return c
}

func wideCipher(key [32]byte) *eme.EMECipher {
	wide := must(hkdf.Expand(sha256.New, key[:], "deaddrop wide body", 32))
	defer clear(wide)
	return eme.New(must(aes.NewCipher(wide)))
}

// Open reports false unless the partner sealed this body for this round.
func (d *Drop) Open(b Body) (p Payload, ok bool) { return d.Incoming().Open(b) }

// A BodyKey opens what the partner sent in one round. A client stores it in
// place of the drop, since it tells neither the mailbox nor the pair's secret.
type BodyKey [32]byte

// Format keeps the key out of logs.
func (BodyKey) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Incoming is the key that Open uses.
func (d *Drop) Incoming() BodyKey { return d.recv }

// Open reports false unless the body was sealed under this key, by Seal or SealWide. It always tries both.
func (k BodyKey) Open(b Body) (p Payload, ok bool) {
	p, _, ok = k.OpenEither(b)
	return p, ok
}

// OpenEither is like Open, and also says whether the body is from SealWide.
func (k BodyKey) OpenEither(b Body) (p Payload, isWide, ok bool) {
	_, err := newAEAD(k[:]).Open(p[:0], zeroNonce(), b[:], nil)

	plain := wideCipher(k).Decrypt(make([]byte, aes.BlockSize), b[:])
	defer clear(plain)
	wide := subtle.ConstantTimeCompare(plain[PayloadSize:], make([]byte, len(b)-PayloadSize))
	subtle.ConstantTimeCopy(wide, p[:], plain[:PayloadSize])
	return p, wide == 1, err == nil || wide == 1
}

package onion

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// This is the key schedule of RFC 9180 in base mode, for X25519, HKDF-SHA256
// and ChaCha20-Poly1305. crypto/hpke draws its own ephemeral keys, so it cannot
// rebuild noise; the tests hold this file to it in both directions.

const (
	kemSuite  = "KEM\x00\x20"
	hpkeSuite = "HPKE\x00\x20\x00\x01\x00\x03"

	replyExport = "deaddrop reply"
)

// layer is the part of the schedule that all onions of a round share.
type layer struct {
	recipient PublicKey
	schedule  []byte // key_schedule_context
}

func newLayer(info []byte, recipient PublicKey) layer {
	return layer{recipient, slices.Concat(
		[]byte{0}, // mode_base
		extract(hpkeSuite, nil, "psk_id_hash", nil),
		extract(hpkeSuite, nil, "info_hash", info),
	)}
}

type hpkeContext struct {
	aead  cipher.AEAD
	nonce []byte
	reply ReplyKey
}

func (l *layer) context(dh, enc []byte) hpkeContext {
	prk := extract(kemSuite, nil, "eae_prk", dh)
	shared := expand(kemSuite, prk, "shared_secret", slices.Concat(enc, l.recipient[:]), sha256.Size)
	secret := extract(hpkeSuite, shared, "secret", nil)
	exporter := expand(hpkeSuite, secret, "exp", l.schedule, sha256.Size)
	return hpkeContext{
		aead:  newAEAD(expand(hpkeSuite, secret, "key", l.schedule, chacha20poly1305.KeySize)),
		nonce: expand(hpkeSuite, secret, "base_nonce", l.schedule, chacha20poly1305.NonceSize),
		reply: ReplyKey(expand(hpkeSuite, exporter, "sec", []byte(replyExport), len(ReplyKey{}))),
	}
}

func extract(suite string, salt []byte, label string, ikm []byte) []byte {
	return must(hkdf.Extract(sha256.New, append([]byte("HPKE-v1"+suite+label), ikm...), salt))
}

func expand(suite string, prk []byte, label string, info []byte, n int) []byte {
	length := string([]byte{0, byte(n)})
	return must(hkdf.Expand(sha256.New, prk, length+"HPKE-v1"+suite+label+string(info), n))
}

func newAEAD(key []byte) cipher.AEAD { return must(chacha20poly1305.New(key)) }

package onion

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/harborline/deaddrop/internal/crypto/aead16"
	"github.com/harborline/deaddrop/internal/crypto/hmac16"
)

// This is the key schedule of RFC 9180 in base mode, for X25519, HKDF-SHA256
// and ChaCha20-Poly1305. crypto/hpke draws its own ephemeral keys, so it cannot
// rebuild noise; the tests check this file against it in both directions.
//
// No output is longer than a hash, so each Extract and Expand is one HMAC.

const (
	kemLabel  = "HPKE-v1KEM\x00\x20"
	hpkeLabel = "HPKE-v1HPKE\x00\x20\x00\x01\x00\x03"

	replyExport = "deaddrop reply"

	// An Expand's message is the output's length, a label, the info, and a 1.
	prkPrefix     = kemLabel + "eae_prk"
	sharedPrefix  = "\x00\x20" + kemLabel + "shared_secret"
	secretMessage = hpkeLabel + "secret"
	replyMessage  = "\x00\x20" + hpkeLabel + "sec" + replyExport + "\x01"

	lanes = min(hmac16.Lanes, aead16.Lanes)
)

// layer is the part of the schedule that all onions of a round share.
type layer struct {
	recipient            PublicKey
	key, nonce, exporter []byte // the messages that expand to these
}

func newLayer(info []byte, recipient PublicKey) layer {
	extract := func(label string, ikm []byte) []byte {
		return must(hkdf.Extract(sha256.New, append([]byte(hpkeLabel+label), ikm...), nil))
	}
	context := slices.Concat([]byte{0}, extract("psk_id_hash", nil), extract("info_hash", info)) // 0 is mode_base
	expand := func(label string, n byte) []byte {
		return slices.Concat([]byte{0, n}, []byte(hpkeLabel+label), context, []byte{1})
	}
	return layer{
		recipient, expand("key", chacha20poly1305.KeySize),
		expand("base_nonce", chacha20poly1305.NonceSize), expand("exp", sha256.Size),
	}
}

// A schedule is scratch space for deriving the keys of one onion in each SIMD lane.
type schedule struct {
	mac      hmac16.MAC
	sums     [lanes][32]byte
	texts    [lanes][len(sharedPrefix) + 2*KeySize + 1]byte
	messages [lanes]aead16.Message
}

// derive returns a message with its Key and Nonce set, and a reply key, for each
// X25519 result and ephemeral public key. They last until the next call. There is one layer
// for all, or one for each, with the same recipient.
func (s *schedule) derive(dh, enc [][32]byte, layers ...*layer) (messages []aead16.Message, replyKeys [][32]byte) {
	var texts, keys, nonces, exporters [lanes][]byte
	for i, l := range layers {
		keys[i] = l.key
		nonces[i] = l.nonce
		exporters[i] = l.exporter
	}

	mac := &s.mac
	sums := s.sums[:len(dh)]
	messages = s.messages[:len(dh)]
	for i := range dh {
		texts[i] = append(append(s.texts[i][:0], prkPrefix...), dh[i][:]...)
	}
	mac.Key([32]byte{})
	mac.Sum(sums, texts[:len(dh)]...)
	for i := range enc {
		text := append(append(s.texts[i][:0], sharedPrefix...), enc[i][:]...)
		texts[i] = append(append(text, layers[0].recipient[:]...), 1)
	}
	mac.Key(sums...)
	mac.Sum(sums, texts[:len(dh)]...)
	mac.Key(sums...)
	mac.Sum(sums, []byte(secretMessage))

	mac.Key(sums...)
	mac.Sum(sums, keys[:len(layers)]...)
	for i := range sums {
		messages[i].Key = sums[i]
	}
	mac.Sum(sums, nonces[:len(layers)]...)
	for i := range sums {
		copy(messages[i].Nonce[:], sums[i][:])
	}
	mac.Sum(sums, exporters[:len(layers)]...)
	mac.Key(sums...)
	mac.Sum(sums, []byte(replyMessage))
	return messages, sums
}

func (s *schedule) erase() { *s = schedule{} }

func newAEAD(key []byte) cipher.AEAD { return must(chacha20poly1305.New(key)) }

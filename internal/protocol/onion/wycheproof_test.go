package onion

import (
	"crypto/ecdh"
	"crypto/hpke"
	"math/rand/v2"
	"testing"

	"github.com/harborline/deaddrop/internal/crypto/wycheprooftest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// The key schedule is our own HKDF, but its labels are fixed, so Wycheproof's HKDF
// vectors cannot enter it; hmac16 runs those. Here each X25519 vector's shared secret
// goes through it in each lane, and crypto/hpke must derive the same three values.
func TestKeyScheduleOnWycheproofSecrets(t *testing.T) {
	effort.SkipUnlessFull(t)
	info := []byte("info")
	random := rand.NewChaCha8([32]byte{})
	for _, v := range wycheprooftest.Load(t, "x25519") {
		if [32]byte(v.Shared) == [32]byte{} {
			continue // HPKE refuses these before any key is derived
		}
		private := must(hpke.NewDHKEMPrivateKey(must(ecdh.X25519().NewPrivateKey(v.Private))))
		l := newLayer(info, PublicKey(private.PublicKey().Bytes()))

		for lane := range lanes {
			var secrets, encs [lanes][32]byte
			for i := range lanes {
				random.Read(secrets[i][:])
				random.Read(encs[i][:])
			}
			secrets[lane] = [32]byte(v.Shared)
			encs[lane] = [32]byte(v.Public)
			messages, replyKeys := new(schedule).derive(secrets[:], encs[:], &l)

			// Opening a message checks the key and the nonce.
			recipient := must(hpke.NewRecipient(v.Public, private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info))
			wantReplyKey := [32]byte(must(recipient.Export(replyExport, 32)))
			m := messages[lane]
			_, err := recipient.Open(nil, newAEAD(m.Key[:]).Seal(nil, m.Nonce[:], nil, nil))
			if err != nil || replyKeys[lane] != wantReplyKey {
				t.Fatalf("vector %d, lane %d: the keys differ from those of crypto/hpke (%v)", v.ID, lane, err)
			}
		}
	}
}

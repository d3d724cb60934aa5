package ticket

import (
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"fmt"
	"io"
	"net/netip"

	"github.com/harborline/deaddrop/internal/crypto/hmac16"
)

// A Secret is the one key of an epoch. Whoever has it can read and forge the datagrams of every
// client whose ticket or handshake belongs to that epoch.
type Secret [32]byte

// Format keeps the key out of logs.
func (Secret) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// An Epoch holds the keys that derive from one Secret. It is safe for concurrent use.
type Epoch struct {
	Number uint64
	// Handshake opens the handshakes that come by datagram.
	Handshake hpke.PrivateKey

	state, client, cookie [32]byte
}

// Format keeps the keys out of logs.
func (e Epoch) Format(f fmt.State, _ rune) { fmt.Fprintf(f, "epoch %d", e.Number) }

// NewEpoch derives an epoch's keys.
func NewEpoch(number uint64, secret *Secret) *Epoch {
	// Secrets are stored, and their handshake keys are signed. So this label does not follow the protocol's version.
	derive := func(use string) [32]byte {
		return [32]byte(must(hkdf.Expand(sha256.New, secret[:], "deaddrop/6 epoch "+use, 32)))
	}
	seed := derive("handshake")
	defer clear(seed[:])
	return &Epoch{
		Number:    number,
		Handshake: must(hpke.MLKEM768X25519().DeriveKeyPair(seed[:])),
		state:     derive("state"),
		client:    derive("client"),
		cookie:    derive("cookie"),
	}
}

// A Cookie proves that its sender can receive datagrams at its address, as in DTLS. It is the
// low 32 bits of the round in which it was made, and a MAC.
type Cookie [16]byte

// Round is when the cookie says that it was made. To check it, make that round's cookie again.
func (c Cookie) Round() uint64 { return uint64(be.Uint32(c[:])) }

// Cookie returns the cookie that one gateway gives an address in a round.
func (e *Epoch) Cookie(address netip.Addr, gateway uint16, round uint64) (c Cookie) {
	be.PutUint32(c[:], uint32(round))
	ip := address.As16()
	message := append(append(make([]byte, 0, 32), ip[:]...), c[:4]...)

	var mac hmac16.MAC
	defer mac.Erase()
	var sum [1][32]byte
	mac.Key(e.cookie)
	mac.Sum(sum[:], be.AppendUint16(message, gateway))
	copy(c[4:], sum[0][:])
	return c
}

// must is for errors that only a bug of ours can cause, such as a key length.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Package vault has the formats that a reader (package reader) and a source's vault (messenger.Vault) share:
// the State that every reader stores, and the calls that pass between the two.
//
// Without the passphrase, one State that is in use cannot be told from one that is not, even with the
// whole table of answers. Two copies from different times show whether the vault was open in between,
// and a desk's keys show whether a State points to one of that desk's conversations. In time, so does the
// locator of another conversation with that desk (journal/bugs/bug-891-another-source-can-test-a-locator.md).
package vault

import (
	"bytes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// The parts of a State, by where each begins.
const (
	drawAt    = 0
	locatorAt = drawAt + 32
	publicAt  = locatorAt + len(table.Locator{})
	saltAt    = publicAt + 32
	versionAt = saltAt + 32
	sealedAt  = versionAt + len(Version{})

	// Size is that of every State, and Capacity what one holds.
	Size     = 128 << 10
	Capacity = Size - sealedAt - chacha20poly1305.Overhead
)

// A State is a vault, and the row that its reader reads for it:
//
//	draw | locator | X25519 public key | salt | nonce | the contents, sealed under the passphrase
//
// The draw selects a desk, and the locator a row of its block. What is read there is sealed to the public key.
// All but that key look random, and in an unused State they are.
type State [Size]byte

// A Version is a State's nonce. It is new whenever the vault is sealed.
type Version [chacha20poly1305.NonceSizeX]byte

// Unused returns a State that no passphrase opens.
func Unused() *State {
	s := new(State)
	rand.Read(s[:])
	private := [32]byte(s[publicAt:])
	*s.public() = publicKey(private)
	return s
}

func publicKey(private [32]byte) [32]byte {
	key, _ := ecdh.X25519().NewPrivateKey(private[:]) // any 32 bytes are valid
	return [32]byte(key.PublicKey().Bytes())
}

func (s *State) public() *[32]byte { return (*[32]byte)(s[publicAt:]) }

// Salt is for deriving the Key from a passphrase.
func (s *State) Salt() []byte { return bytes.Clone(s[saltAt:versionAt]) }

// NewSalt returns one for a new Key.
func NewSalt() []byte {
	salt := make([]byte, versionAt-saltAt)
	rand.Read(salt)
	return salt
}

// Version tells the State from every other.
func (s *State) Version() Version { return Version(s[versionAt:]) }

// Choices returns the desks that a State can point to in a round. They are the listed ones whose fingerprints are
// offered, or all if none is. If readers pointed to a desk that no source can write to, their storage would clear them.
func Choices(n *netconf.Network, round uint64, offered string) []netconf.Desk {
	listed := slices.Clone(n.At(table.TimetableOf(n).IssueOf(round)).Desks)
	return slices.DeleteFunc(listed, func(d netconf.Desk) bool { return !Offers(offered, convo.Fingerprint(d.Key)) })
}

// Offers reports whether reader.Config.Desks allows a desk.
func Offers(offered, fingerprint string) bool {
	return offered == "" || slices.Contains(strings.Split(offered, ","), fingerprint)
}

// Row returns the desk and the locator to read, given the Choices. The desk is zero if there are none.
func (s *State) Row(listed []netconf.Desk) (table.Desk, table.Locator) {
	return selected([32]byte(s[drawAt:]), listed), s.Pointer().Locator()
}

// selected is rendezvous hashing. Every draw selects some listed desk, so none shows that a source chose it,
// and a change to the list moves few.
func selected(draw [32]byte, listed []netconf.Desk) (desk table.Desk) {
	var best []byte
	for _, d := range listed {
		if score := sha256.Sum256(slices.Concat(draw[:], d.Key)); bytes.Compare(score[:], best) > 0 {
			best = score[:]
			desk = table.Desk(d.Key)
		}
	}
	return desk
}

// A Key opens and seals the States that have one salt.
type Key struct {
	salt   []byte
	secret []byte
	aead   cipher.AEAD
}

// NewKey takes what a passphrase gives with a State's salt.
func NewKey(salt, secret []byte) *Key {
	k := &Key{salt: salt, secret: secret}
	key := k.derive("contents")
	k.aead, _ = chacha20poly1305.NewX(key[:]) // the size is right
	return k
}

func (k *Key) derive(label string) [32]byte {
	key, _ := hkdf.Expand(sha256.New, k.secret, "deaddrop reader vault 1 "+label, 32) // the length is valid
	return [32]byte(key)
}

// Open returns the contents with their padding of zeros. It fails alike for a wrong key and for an unused State.
func (k *Key) Open(s *State) (contents []byte, ok bool) {
	contents, err := k.aead.Open(nil, s[versionAt:sealedAt], s[sealedAt:], s[:versionAt])
	return contents, err == nil
}

// A Pointer is the part of a State that tells a reader what to read, and for whom: the draw, the locator and the public key.
type Pointer [saltAt]byte

// Pointer returns the one that the State was sealed with.
func (s *State) Pointer() Pointer { return Pointer(s[:]) }

// Locator is that of the row to read.
func (p Pointer) Locator() table.Locator { return table.Locator(p[locatorAt:]) }

func newPointer(draw [32]byte, row table.Locator, reads ReadKey) Pointer {
	public := publicKey(reads)
	return Pointer(slices.Concat(draw[:], row[:], public[:]))
}

// PointNowhere returns a Pointer to no conversation's row.
func (k *Key) PointNowhere(reads ReadKey) Pointer {
	return newPointer(k.derive("draw"), k.derive("locator"), reads)
}

// PointTo returns a Pointer to a row of listed[desk]. The same arguments give the same one.
func (k *Key) PointTo(listed []netconf.Desk, desk int, row table.Locator, reads ReadKey) Pointer {
	for try := 0; ; try++ {
		if draw := k.derive(fmt.Sprint("draw ", try)); selected(draw, listed) == table.Desk(listed[desk].Key) {
			return newPointer(draw, row, reads)
		}
	}
}

// Seal returns a State with a new Version. The contents must fit the Capacity.
func (k *Key) Seal(contents []byte, p Pointer) *State {
	if len(contents) > Capacity {
		panic("vault: the contents do not fit")
	}
	s := new(State)
	copy(s[:], p[:])
	copy(s[saltAt:], k.salt)
	rand.Read(s[versionAt:sealedAt])

	padded := s[sealedAt:][:Capacity]
	copy(padded, contents)
	k.aead.Seal(padded[:0], s[versionAt:sealedAt], padded, s[:versionAt])
	return s
}

package netconf

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const (
	// MaxRevocations is the most that one position can have in force, which is one for each node of the
	// largest position. Its operator and its replicas refuse more; see RevokeIfRoom. Only a thief or a corrupt
	// position gets past them, and then the list overflows; see overflow.go.
	MaxRevocations = 1024
	// MaxHeld is the most that a node holds for one position. The last one shows the overflow.
	MaxHeld = MaxRevocations + 1

	// maxSigners limits their issuers in the same way, because each may cost 30 kB to parse.
	maxSigners    = 256
	maxIssuerSize = 600 // ours are under 400 bytes
)

// ErrRevoked is wrapped in the error of a handshake with a revoked node.
var ErrRevoked = errors.New("revoked")

// ErrNoRoom means that a position has as many revocations in force as it can.
var ErrNoRoom = fmt.Errorf("a position can have at most %d revocations in force", MaxRevocations)

// A Revocation is a position's signed statement that one of its keys is no longer valid.
// The root can revoke any key, permanently. An issuer can revoke only a node's key, and only
// until that issuer expires or is revoked. So revoking a stolen issuer undoes its revocations.
type Revocation struct {
	Position  int   `toml:"position"`
	Key       Bytes `toml:"key"`              // see KeyHash
	Unix      int64 `toml:"unix"`             // when it was made
	Issuer    Bytes `toml:"issuer,omitempty"` // the signer's certificate; empty for the root
	Signature Bytes `toml:"signature"`

	// OldIssuers reverses the meaning of Key: every issuer up to a generation is revoked, except the one
	// with that key. Unix holds that generation. Only the root can sign this. See oldissuers.go.
	OldIssuers bool `toml:"old_issuers,omitempty"`
}

// KeyHash names a certificate's key, which renewal does not change.
func KeyHash(cert *x509.Certificate) Bytes {
	hash := sha256.Sum256(cert.RawSubjectPublicKeyInfo)
	return hash[:]
}

func (r Revocation) message() []byte {
	label := "deaddrop revocation"
	if r.OldIssuers {
		label = "deaddrop old issuers"
	}
	b := append([]byte(label), byte(r.Position))
	return slices.Concat(binary.BigEndian.AppendUint64(b, uint64(r.Unix)), r.Key, r.Issuer)
}

// Revoke revokes the key in a node's certificate.
func (i *Issuer) Revoke(cert *x509.Certificate, now time.Time) Revocation {
	r := Revocation{Position: i.Position, Key: KeyHash(cert), Unix: now.Unix()}
	if !i.isRoot() {
		r.Issuer = i.Cert.Raw
	}
	r.Signature = ed25519.Sign(i.Key, r.message())
	return r
}

// Revoke revokes one node, or an issuer together with every node that it certified.
func (a *Authority) Revoke(cert *x509.Certificate, now time.Time) Revocation {
	return a.AsIssuer().Revoke(cert, now)
}

// A verifiedRevocation has a valid signature, and holds its signer's certificate.
type verifiedRevocation struct {
	Revocation
	signer *x509.Certificate
}

func (v verifiedRevocation) byRoot() bool { return len(v.Issuer) == 0 }

func (v verifiedRevocation) same(r Revocation) bool {
	return bytes.Equal(v.Signature, r.Signature) && bytes.Equal(v.message(), r.message())
}

// trust holds a Network's revocations, and the open connections that they may affect.
type trust struct {
	mu       sync.Mutex
	revoked  [onion.Positions][]verifiedRevocation // replaced, never changed
	digest   [sha256.Size]byte                     // of revoked
	watched  map[*watch]bool
	enforced [onion.Positions]RevokedKeys // see Network.Enforced

	enforcing sync.Mutex // held from a change of revoked until enforced follows it
}

type watch struct {
	id    ID
	chain []*x509.Certificate
	conn  io.Closer
}

func (t *trust) list(position int) []verifiedRevocation {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.revoked[position-1]
}

func (t *trust) isRevoked(position int, chain []*x509.Certificate) bool {
	return revokes(t.list(position), chain)
}

func revokes(list []verifiedRevocation, chain []*x509.Certificate) bool {
	if len(list) == 0 { // a server asks every second, for each of its connections
		return false
	}
	if len(chain) > 0 && revokesKey(list, chain[0]) {
		return true
	}
	return len(chain) > 1 && (rootRevokes(list, chain[1]) || overflowEnds(list, chain[1]))
}

func revokesKey(list []verifiedRevocation, node *x509.Certificate) bool {
	key := KeyHash(node)
	return slices.ContainsFunc(list, func(v verifiedRevocation) bool { return !v.OldIssuers && bytes.Equal(v.Key, key) })
}

// rootRevokes reports whether the root has revoked a certificate's key, by name or as an old issuer.
func rootRevokes(list []verifiedRevocation, cert *x509.Certificate) bool {
	key := KeyHash(cert)
	return slices.ContainsFunc(list, func(v verifiedRevocation) bool {
		if v.OldIssuers {
			return cert.IsCA && Generation(cert) <= v.Unix && !bytes.Equal(v.Key, key)
		}
		return v.byRoot() && bytes.Equal(v.Key, key)
	})
}

// RevokedByRoot reports whether a key's revocation is permanent. An issuer's can be undone.
func (n *Network) RevokedByRoot(position int, cert *x509.Certificate) bool {
	return rootRevokes(n.trust.list(position), cert)
}

// verify takes the signers of the position that are already verified, by their certificates, and adds r's.
func (n *Network) verify(r Revocation, signers map[string]*x509.Certificate) (v verifiedRevocation, err error) {
	v = verifiedRevocation{r, signers[string(r.Issuer)]}
	if v.signer == nil {
		if len(signers) > maxSigners {
			return v, errors.New("revocations from too many issuers of one position at once")
		}
		if v.signer, err = x509.ParseCertificate(r.Issuer); err != nil || !v.signer.IsCA || v.signer.CheckSignatureFrom(n.roots[r.Position-1]) != nil {
			return v, fmt.Errorf("a revocation is not from an issuer of position %d; is it another network's?", r.Position)
		}
		signers[string(r.Issuer)] = v.signer
	}
	if key, ok := v.signer.PublicKey.(ed25519.PublicKey); !ok || !ed25519.Verify(key, r.message(), r.Signature) {
		return v, fmt.Errorf("position %d did not sign a revocation; is it another network's?", r.Position)
	}
	return v, nil
}

// Revoke applies revocations, all or none, and closes the watched connections of the
// revoked nodes. The result does not depend on the order of arrival.
func (n *Network) Revoke(list ...Revocation) error {
	fresh, err := n.verifyNew(list)
	if err != nil {
		return err
	}

	n.trust.enforcing.Lock()
	defer n.trust.enforcing.Unlock()
	n.enforce(fresh)
	return nil
}

// RevokeIfRoom is like Revoke, but if a list would overflow, it applies only the root's and returns
// ErrNoRoom. Those always apply, because they are what ends a thief's flood. After an overflow, there is always room.
func (n *Network) RevokeIfRoom(list ...Revocation) error {
	fresh, err := n.verifyNew(list)
	if err != nil {
		return err
	}

	n.trust.enforcing.Lock()
	defer n.trust.enforcing.Unlock()
	for i := range fresh {
		all := inForce(slices.Concat(n.trust.list(i+1), fresh[i]))
		if full := len(all) > MaxRevocations || len(withinLimits(all)) < len(all); full && !n.Overflowed(i+1) {
			fresh[i] = slices.DeleteFunc(fresh[i], func(v verifiedRevocation) bool { return !v.byRoot() })
			err = ErrNoRoom
		}
	}
	n.enforce(fresh)
	return err
}

// verifyNew returns the revocations that are not yet held, by position.
func (n *Network) verifyNew(list []Revocation) (fresh [onion.Positions][]verifiedRevocation, err error) {
	var counts [onion.Positions]int
	var signers [onion.Positions]map[string]*x509.Certificate
	for i, root := range n.roots {
		signers[i] = map[string]*x509.Certificate{"": root}
	}

	for _, r := range list {
		if r.Position < 1 || r.Position > onion.Positions || len(r.Key) != sha256.Size || len(r.Issuer) > maxIssuerSize {
			return fresh, errors.New("a revocation is malformed")
		}
		if r.OldIssuers && len(r.Issuer) > 0 {
			return fresh, errors.New("only a root can revoke issuers")
		}

		// An honest node never holds more than this.
		counts[r.Position-1]++
		if counts[r.Position-1] > MaxHeld {
			return fresh, errors.New("too many revocations of one position at once")
		}

		if slices.ContainsFunc(n.trust.list(r.Position), func(v verifiedRevocation) bool { return v.same(r) }) {
			continue
		}
		v, err := n.verify(r, signers[r.Position-1])
		if err != nil {
			return fresh, err
		}
		fresh[r.Position-1] = append(fresh[r.Position-1], v)
	}
	return fresh, nil
}

// enforce adds verified revocations, and then applies all that are in force. The caller holds trust.enforcing.
func (n *Network) enforce(fresh [onion.Positions][]verifiedRevocation) {
	var revoked [onion.Positions][]verifiedRevocation
	for i := range revoked {
		revoked[i] = withinLimits(inForce(slices.Concat(n.trust.list(i+1), fresh[i])))
	}
	digest := digestOf(slices.Concat(revoked[:]...))

	n.trust.mu.Lock()
	n.trust.revoked = revoked
	n.trust.digest = digest
	all := slices.Collect(maps.Keys(n.trust.watched))
	n.trust.mu.Unlock()
	for _, w := range all {
		n.recheck(w)
	}

	// This comes last. A ticket key that follows these revocations must not reach a revoked
	// node over a connection that is about to be closed.
	n.trust.mu.Lock()
	defer n.trust.mu.Unlock()
	for i, list := range n.trust.revoked {
		n.trust.enforced[i] = revokedKeysOf(list[:min(len(list), MaxRevocations)])
	}
}

// inForce puts one position's revocations in order, and drops those that no longer count.
func inForce(list []verifiedRevocation) []verifiedRevocation {
	byRoot := slices.DeleteFunc(slices.Clone(list), func(v verifiedRevocation) bool { return !v.byRoot() })
	list = slices.DeleteFunc(list, func(v verifiedRevocation) bool {
		return !v.byRoot() && (rootRevokes(byRoot, v.signer) || time.Now().After(v.signer.NotAfter))
	})
	now := time.Now()
	slices.SortFunc(list, func(a, b verifiedRevocation) int {
		return cmp.Or(
			cmp.Compare(min(len(a.Issuer), 1), min(len(b.Issuer), 1)),
			compareIssuers(b.signer, a.signer, now),
			cmp.Compare(b.Unix, a.Unix),
			bytes.Compare(a.Signature, b.Signature),
		)
	})
	return slices.CompactFunc(list, func(a, b verifiedRevocation) bool { return a.same(b.Revocation) })
}

// withinLimits returns the longest beginning of a list that a node keeps.
func withinLimits(list []verifiedRevocation) []verifiedRevocation {
	signers := map[string]bool{}
	for i, v := range list {
		if !signers[string(v.Issuer)] {
			signers[string(v.Issuer)] = true
		}
		if i == MaxHeld || len(signers) > maxSigners {
			return slices.Clone(list[:i]) // so that the rest can be collected
		}
	}
	return list
}

// digestOf is zero for no revocations, as it is in a new Network.
func digestOf(list []verifiedRevocation) (digest [sha256.Size]byte) {
	if len(list) == 0 {
		return digest
	}
	hash := sha256.New()
	for _, v := range list {
		hash.Write(v.Signature)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// RevocationDigest is the same on two nodes exactly if their Revocations are.
func (n *Network) RevocationDigest() [sha256.Size]byte {
	n.trust.mu.Lock()
	defer n.trust.mu.Unlock()
	return n.trust.digest
}

// Revocations lists those in force, in an order that every node shares.
func (n *Network) Revocations() (list []Revocation) {
	for position := 1; position <= onion.Positions; position++ {
		for _, v := range n.trust.list(position) {
			list = append(list, v.Revocation)
		}
	}
	return list
}

// Watch closes a connection when the peer's verified chain is revoked, expires or is no
// longer listed. A check at the handshake alone would let a thief keep using an open
// connection. Call release when conn has ended.
func (n *Network) Watch(id ID, chain []*x509.Certificate, conn io.Closer) (release func()) {
	t := &n.trust
	w := &watch{id, chain, conn}
	t.mu.Lock()
	if t.watched == nil {
		t.watched = map[*watch]bool{}
	}
	t.watched[w] = true
	t.mu.Unlock()
	n.recheck(w) // it may have been revoked since the handshake
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.watched, w)
	}
}

// Recheck drops expired revocations, and checks every watched connection. Call it
// periodically, and when the edition changes.
func (n *Network) Recheck() { n.Revoke() }

func (n *Network) recheck(w *watch) {
	if n.CheckStillValid(w.id, w.chain) != nil {
		w.conn.Close()
	}
}

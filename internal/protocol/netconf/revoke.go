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
	// MaxRevocations is the most that are kept for one position: the root's, and
	// then the newest. The certificates that older ones name have long expired.
	MaxRevocations = 256

	maxIssuerSize = 600 // ours are under 400 bytes
)

// ErrRevoked is in the error of a handshake with a node that is shut out.
var ErrRevoked = errors.New("revoked")

// A Revocation is a position's word that one of its own keys is shut out. The
// root's holds for any key, and for good. An issuer's holds for a node's key, and
// only until that issuer expires or is revoked, which undoes a thief's work.
type Revocation struct {
	Position  int   `toml:"position"`
	Key       Bytes `toml:"key"`              // see KeyHash
	Unix      int64 `toml:"unix"`             // when it was made
	Issuer    Bytes `toml:"issuer,omitempty"` // the signer's certificate; empty for the root
	Signature Bytes `toml:"signature"`
}

// KeyHash names a certificate's key, which renewal does not change.
func KeyHash(cert *x509.Certificate) Bytes {
	hash := sha256.Sum256(cert.RawSubjectPublicKeyInfo)
	return hash[:]
}

func (r Revocation) message() []byte {
	b := append([]byte("deaddrop revocation"), byte(r.Position))
	return slices.Concat(binary.BigEndian.AppendUint64(b, uint64(r.Unix)), r.Key, r.Issuer)
}

// Revoke shuts out the key in a node's certificate.
func (i *Issuer) Revoke(cert *x509.Certificate, now time.Time) Revocation {
	r := Revocation{Position: i.Position, Key: KeyHash(cert), Unix: now.Unix()}
	if !i.isRoot() {
		r.Issuer = i.Cert.Raw
	}
	r.Signature = ed25519.Sign(i.Key, r.message())
	return r
}

// Revoke shuts out an issuer, with every node that it certified; or one node.
func (a *Authority) Revoke(cert *x509.Certificate, now time.Time) Revocation {
	return (*Issuer)(a).Revoke(cert, now)
}

// A vouched revocation is verified, and has its signer's certificate at hand.
type vouched struct {
	Revocation
	signer *x509.Certificate
}

func (v vouched) byRoot() bool { return len(v.Issuer) == 0 }

func (v vouched) same(r Revocation) bool {
	return bytes.Equal(v.Signature, r.Signature) && bytes.Equal(v.message(), r.message())
}

// trust is what a Network has learnt about keys, and the connections that rest on it.
type trust struct {
	mu      sync.Mutex
	revoked [onion.Positions][]vouched // replaced, never changed
	watched map[*watch]bool
}

type watch struct {
	id    ID
	chain []*x509.Certificate
	conn  io.Closer
}

func (t *trust) list(position int) []vouched {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.revoked[position-1]
}

func (t *trust) shutOut(position int, chain []*x509.Certificate) bool {
	list := t.list(position)
	for i, cert := range chain {
		key := KeyHash(cert)
		if slices.ContainsFunc(list, func(v vouched) bool { return bytes.Equal(v.Key, key) && (i == 0 || v.byRoot()) }) {
			return true
		}
	}
	return false
}

func (n *Network) verify(r Revocation) (v vouched, err error) {
	v = vouched{r, n.roots[r.Position-1]}
	if !v.byRoot() {
		if v.signer, err = x509.ParseCertificate(r.Issuer); err != nil || !v.signer.IsCA || v.signer.CheckSignatureFrom(n.roots[r.Position-1]) != nil {
			return v, fmt.Errorf("a revocation is not from an issuer of position %d; is it another network's?", r.Position)
		}
	}
	if key, ok := v.signer.PublicKey.(ed25519.PublicKey); !ok || !ed25519.Verify(key, r.message(), r.Signature) {
		return v, fmt.Errorf("position %d did not sign a revocation; is it another network's?", r.Position)
	}
	return v, nil
}

// Revoke takes in revocations, all or none, and ends the watched connections of
// those whom they name. The result does not depend on the order of arrival.
func (n *Network) Revoke(list ...Revocation) error {
	var counts [onion.Positions]int
	var fresh [onion.Positions][]vouched
	for _, r := range list {
		if r.Position < 1 || r.Position > onion.Positions || len(r.Key) != sha256.Size || len(r.Issuer) > maxIssuerSize {
			return errors.New("a revocation is malformed")
		}

		// Each may cost 30 kB to verify, and no node holds more than this to pass on.
		counts[r.Position-1]++
		if counts[r.Position-1] > MaxRevocations {
			return errors.New("too many revocations of one position at once")
		}

		if slices.ContainsFunc(n.trust.list(r.Position), func(v vouched) bool { return v.same(r) }) {
			continue
		}
		v, err := n.verify(r)
		if err != nil {
			return err
		}
		fresh[r.Position-1] = append(fresh[r.Position-1], v)
	}
	n.enforce(fresh)
	return nil
}

// enforce adds verified revocations, and then applies all that are in force.
func (n *Network) enforce(fresh [onion.Positions][]vouched) {
	n.trust.mu.Lock()
	for i, held := range n.trust.revoked {
		n.trust.revoked[i] = inForce(slices.Concat(held, fresh[i]))
	}
	all := slices.Collect(maps.Keys(n.trust.watched))
	n.trust.mu.Unlock()
	for _, w := range all {
		n.recheck(w)
	}
}

// inForce puts one position's revocations in order, and drops those that no longer count.
func inForce(list []vouched) []vouched {
	byRoot := map[string]bool{}
	for _, v := range list {
		if v.byRoot() {
			byRoot[string(v.Key)] = true
		}
	}
	list = slices.DeleteFunc(list, func(v vouched) bool {
		return !v.byRoot() && (byRoot[string(KeyHash(v.signer))] || time.Now().After(v.signer.NotAfter))
	})
	slices.SortFunc(list, func(a, b vouched) int {
		return cmp.Or(cmp.Compare(min(len(a.Issuer), 1), min(len(b.Issuer), 1)), cmp.Compare(b.Unix, a.Unix), bytes.Compare(a.Signature, b.Signature))
	})
	list = slices.CompactFunc(list, func(a, b vouched) bool { return a.same(b.Revocation) })
	return list[:min(len(list), MaxRevocations)]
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

// Watch closes a connection once the chain that its other end showed, and that
// the handshake verified, is revoked, expired or no longer listed. A handshake
// alone would let a thief keep what was open. Call release when conn has ended.
func (n *Network) Watch(id ID, chain []*x509.Certificate, conn io.Closer) (release func()) {
	t, w := &n.trust, &watch{id, chain, conn}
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

// Recheck drops the revocations that have lapsed, and looks at every watched
// connection. Call it as time passes and editions change.
func (n *Network) Recheck() { n.enforce([onion.Positions][]vouched{}) }

func (n *Network) recheck(w *watch) {
	if n.standing(w.id, w.chain) != nil {
		w.conn.Close()
	}
}

// LastRevocation is the time of a position's latest revocation, or zero if it has none.
func (n *Network) LastRevocation(position int) (unix int64) {
	for _, r := range n.trust.list(position) {
		unix = max(unix, r.Unix)
	}
	return unix
}

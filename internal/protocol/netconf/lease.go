package netconf

// A lease is an issuer's statement that its position still uses a signing key, until a date a few days away. Only
// an edition replaces a key, and the other two positions can refuse to sign one, or keep it from a client. But
// nobody can make an operator renew a lease, so its silence is a withdrawal that cannot be withheld.
//
// A lease is an extension of a replica's certificate, so the daily renewal of certificates renews and delivers it.
// Only clients enforce leases. See journal/stolen-keys.md.

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// leaseOID names the extension. Its value is a list of key ‖ u64(the Unix time at which its lease ends).
var leaseOID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 3}

const (
	leaseSize = ed25519.PublicKeySize + 8
	// leasesPerCertificate keeps a certificate within the length that a handshake allows.
	leasesPerCertificate = 3

	// maxLeaseChains is the most chains in one file, and maxLeaseChain the length of the longest.
	maxLeaseChains = onion.Positions*leasesPerCertificate + 1
	maxLeaseChain  = 2 * 768
	// MaxLeaseFile is the length of the longest file of leases.
	MaxLeaseFile = maxLeaseChains * (2 + maxLeaseChain)

	// leaseLead is how long before they are needed leases are first passed on and fetched.
	leaseLead = 24 * time.Hour
)

// A lease is one entry of a verified certificate.
type lease struct {
	position    int
	key         []byte
	from, until time.Time
	generation  int64  // of its issuer
	chain       []byte // DER
}

// leasesIn reads a certificate's entries, and verifies nothing.
func leasesIn(cert *x509.Certificate) (list []lease) {
	at := slices.IndexFunc(cert.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(leaseOID) })
	if at < 0 || len(cert.Extensions[at].Value)%leaseSize != 0 {
		return nil
	}

	for entry := range slices.Chunk(cert.Extensions[at].Value, leaseSize) {
		until := min(binary.BigEndian.Uint64(entry[ed25519.PublicKeySize:]), uint64(max(cert.NotAfter.Unix(), 0)))
		list = append(list, lease{key: entry[:ed25519.PublicKeySize], from: cert.NotBefore, until: time.Unix(int64(until), 0)})
	}
	return list[:min(len(list), leasesPerCertificate)]
}

// leaseExtension leases a key until a date. It repeats what is left of the old certificate's other leases, and
// does not extend them. A thief has kept those anyway, and clients need them until the next edition begins.
func leaseExtension(key []byte, until time.Time, old *x509.Certificate, now time.Time) pkix.Extension {
	others := slices.DeleteFunc(leasesIn(old), func(l lease) bool { return bytes.Equal(l.key, key) || !l.covers(now) })
	others = others[:min(len(others), leasesPerCertificate-1)]

	e := pkix.Extension{Id: leaseOID}
	for _, l := range append(others, lease{key: key, until: until}) {
		e.Value = binary.BigEndian.AppendUint64(append(e.Value, l.key...), uint64(l.until.Unix()))
	}
	return e
}

// LeaseEnd is when a certificate says that a key's lease ends, or zero if it has none. It does not verify the certificate.
func LeaseEnd(cert *x509.Certificate, key []byte) time.Time {
	for _, l := range leasesIn(cert) {
		if bytes.Equal(l.key, key) {
			return l.until
		}
	}
	return time.Time{}
}

// LeasedUntil is when clients would stop sending messages, if a replica's certificate held its position's only leases.
func (n *Network) LeasedUntil(position int, cert *x509.Certificate, now time.Time) (ends time.Time) {
	editions := n.Since(n.RoundAt(now))
	for i, e := range editions {
		lease := LeaseEnd(cert, e.Positions[position-1].SigningKey)
		ends = slices.MaxFunc([]time.Time{lease, n.leasesBegin(), n.Opens(e.From)}, time.Time.Compare)
		if i+1 < len(editions) && ends.Before(n.Opens(editions[i+1].From)) {
			break
		}
	}
	return ends
}

func (l lease) covers(t time.Time) bool { return !t.Before(l.from) && !t.After(l.until) }

// Leases is a list of verified leases. It is never changed in place.
type Leases []lease

// AppendLeaseChain adds a replica's certificate and its issuer's to a file of leases, after their length in two bytes.
func AppendLeaseChain(file []byte, chain ...[]byte) []byte {
	der := bytes.Join(chain, nil)
	return append(binary.BigEndian.AppendUint16(file, uint16(len(der))), der...)
}

// ParseLeases returns the leases in a file that their own positions have signed, and ignores the rest. The
// result depends on no clock and no edition, so a client may let its next fetch depend on it.
func (n *Network) ParseLeases(file []byte) (list Leases) {
	for range maxLeaseChains {
		if len(file) < 2 {
			break
		}
		size := int(binary.BigEndian.Uint16(file))
		if size > min(len(file)-2, maxLeaseChain) {
			break
		}
		found, _ := n.verifyLeases(bytes.Clone(file[2 : 2+size]))
		list = append(list, found...)
		file = file[2+size:]
	}
	return list
}

// verifyLeases ignores whether the replica has been revoked since, because the statement is its issuer's.
func (n *Network) verifyLeases(der []byte) ([]lease, error) {
	chain, err := x509.ParseCertificates(der)
	if err != nil || len(chain) == 0 || len(chain) > 2 {
		return nil, errors.New("a lease needs a certificate and its issuer's")
	}
	id, err := Named(chain[0])
	if err != nil {
		return nil, err
	}

	signers := append(chain[1:len(chain):len(chain)], n.roots[id.Position-1])
	for i, signer := range signers {
		if signer.PublicKeyAlgorithm != x509.Ed25519 || chain[i].CheckSignatureFrom(signer) != nil {
			return nil, errors.New("its position did not sign a lease")
		}
	}

	list := leasesIn(chain[0])
	for i := range list {
		l := &list[i]
		l.position = id.Position
		l.chain = der
		l.generation = Generation(signers[0])
		if len(chain) == 1 {
			l.generation = maxGeneration // no edition ends the trust in a root
		}
		if signers[0].NotAfter.Before(l.until) {
			l.until = signers[0].NotAfter
		}
	}
	return list, nil
}

const maxGeneration = 1<<63 - 1

// Lacking returns the first position whose signing key has no lease for a round, or zero if there is none.
// The keys are those of the given network's editions. With a nil network, any key of a position counts.
func (list Leases) Lacking(schedule Schedule, n *Network, round uint64) (position int) {
	deadline := schedule.Deadline(round)
	if !deadline.After(schedule.leasesBegin()) {
		return 0
	}

	for position := 1; position <= onion.Positions; position++ {
		counts := func(l lease) bool {
			if l.position != position || !l.covers(deadline) {
				return false
			}
			return n == nil || (bytes.Equal(l.key, n.At(round).Positions[position-1].SigningKey) && n.trustsIssuerOf(l))
		}
		if !slices.ContainsFunc(list, counts) {
			return position
		}
	}
	return 0
}

func (n *Network) trustsIssuerOf(l lease) bool {
	return l.generation >= int64(n.Newest().Positions[l.position-1].IssuersFrom)
}

// leasesBegin is the end of the network's first week. Until then the first edition is as recent as a lease.
func (s Schedule) leasesBegin() time.Time { return s.Deadline(0).Add(NodeLife) }

// NeedsLeases reports whether a round needs leases, or is within a day of the first that does.
func (s Schedule) NeedsLeases(round uint64) bool {
	return s.Deadline(round).After(s.leasesBegin().Add(-leaseLead))
}

// heldLeases has the best lease of each signing key that a known edition names. It is not stored.
type heldLeases struct {
	mu     sync.Mutex
	list   Leases
	sought bool
}

// TakeLeases keeps those that are for the keys of the known editions. Of two for one key it prefers one that holds now, then
// that of the later issuer, which a thief of an earlier one cannot displace, and then the longer. Call it for a failed fetch too.
func (n *Network) TakeLeases(fresh Leases) {
	h := &n.leases
	h.mu.Lock()
	defer h.mu.Unlock()

	all := slices.Concat(h.list, fresh)
	now := time.Now()
	rank := func(l lease) int64 {
		if !l.covers(now) {
			return -1
		}
		return l.generation
	}
	slices.SortStableFunc(all, func(a, b lease) int { return cmp.Or(cmp.Compare(rank(b), rank(a)), b.until.Compare(a.until)) })

	h.list = nil
	h.sought = true
	for i := range onion.Positions {
		var keys [][]byte
		for _, e := range slices.Backward(n.Since(0)) {
			keys = append(keys, e.Positions[i].SigningKey)
		}
		keys = slices.CompactFunc(keys, bytes.Equal)

		for _, key := range keys[:min(len(keys), leasesPerCertificate)] {
			if at := slices.IndexFunc(all, func(l lease) bool { return l.position == i+1 && bytes.Equal(l.key, key) }); at >= 0 {
				h.list = append(h.list, all[at])
			}
		}
	}
}

func (n *Network) heldLeases() (list Leases, sought bool) {
	n.leases.mu.Lock()
	defer n.leases.mu.Unlock()
	return n.leases.list, n.leases.sought
}

// LeaseFile is what a server passes on. It has room for one more chain.
func (n *Network) LeaseFile() (file []byte) {
	list, _ := n.heldLeases()
	for _, l := range list {
		if !bytes.Contains(file, l.chain) {
			file = AppendLeaseChain(file, l.chain)
		}
	}
	return file
}

// Trusted reports whether a client may rely on the signing keys of a round: its edition
// has not expired, and each key has a lease. Otherwise the client must put no message and no knock in it.
func (n *Network) Trusted(round uint64) bool {
	list, _ := n.heldLeases()
	return !n.Expired(round) && list.Lacking(n.Schedule, n, round) == 0
}

// Unleased returns a position whose key has no lease for a round, although leases have been asked for, or else zero.
func (n *Network) Unleased(round uint64) (position int) {
	if list, sought := n.heldLeases(); sought {
		return list.Lacking(n.Schedule, n, round)
	}
	return 0
}

package netconf

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"filippo.io/edwards25519"

	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const (
	// MaxEncoded limits the canonical encodings of a configuration's editions together,
	// in bytes. Marshal writes a node in at most 2.3 times its canonical size, and the
	// rest of 17 editions in under 100 KiB, so the text fits in MaxFile.
	MaxEncoded = 384 << 10
	// MaxEditionSize is the most of that for one edition that operators sign. The next configuration must carry it too, and fit.
	MaxEditionSize = MaxEncoded / 3

	maxName = 255
	maxHost = 253
	// maxRootSize bounds the X.509 parser, which can allocate 100 times the size of a
	// certificate. Our roots are under 400 bytes.
	maxRootSize = 1024
)

var errTooLarge = fmt.Errorf("its editions are too large; their encodings may take %d bytes together", MaxEncoded)

// Check validates everything in a configuration except its signatures.
func (d Configuration) Check() error {
	if len(d.Earlier) > MaxEarlier {
		return fmt.Errorf("it has more than %d earlier editions; wait until the oldest is a day old", MaxEarlier)
	}
	if d.encodedSize() > MaxEncoded {
		return errTooLarge
	}

	roots, err := d.checkIdentity()
	if err != nil {
		return err
	}
	if err := d.checkEdition(roots); err != nil {
		return err
	}

	all := d.editions()
	for i, earlier := range d.Earlier {
		next := all[i+1]
		switch {
		case !earlier.sameIdentity(d):
			err = errors.New("it belongs to another network")
		case !earlier.sameReplicaCounts(d):
			err = errReplicaCount
		case len(earlier.Earlier)+len(earlier.Signatures) > 0:
			err = errors.New("it has signatures or earlier editions of its own")
		case earlier.Edition >= next.Edition || earlier.From >= next.From:
			err = errors.New("its number and first round must be below those of the next edition")
		default:
			err = earlier.checkEdition(roots)
		}
		if err != nil {
			return fmt.Errorf("earlier edition %d: %w", earlier.Edition, err)
		}
	}
	return nil
}

// sameIdentity compares the fields that no edition may change. Comparing IDs would
// not do, because an unchecked genesis can wrap around to the same 64 bits.
func (d Configuration) sameIdentity(other Configuration) bool {
	sameRoot := func(a, b Position) bool { return bytes.Equal(a.CA, b.CA) }
	return d.Name == other.Name && d.Genesis.Equal(other.Genesis) && d.Period == other.Period &&
		slices.EqualFunc(d.Positions, other.Positions, sameRoot)
}

// checkIdentity checks the fields that no edition may change, and returns the root keys.
func (d Configuration) checkIdentity() (roots []string, err error) {
	switch {
	case len(d.Name) > maxName || !utf8.ValidString(d.Name) || strings.ContainsFunc(d.Name, isControl):
		return nil, fmt.Errorf("the name must be at most %d bytes of UTF-8, with no control character", maxName)
	case d.Period < time.Second || d.Period > time.Hour:
		return nil, fmt.Errorf("period %v is not between 1s and 1h", d.Period)
	case d.Genesis.UTC().Year() < 2000 || d.Genesis.UTC().Year() > 2200:
		return nil, errors.New("genesis is missing, or not between the years 2000 and 2200")
	case len(d.Positions) != onion.Positions:
		return nil, fmt.Errorf("it has %d positions, and needs %d", len(d.Positions), onion.Positions)
	}

	for i, p := range d.Positions {
		key, err := rootKey(p.CA)
		if err == nil && slices.Contains(roots, string(key)) {
			err = errSharedKey
		}
		if err != nil {
			return nil, fmt.Errorf("position %d: ca: %w", i+1, err)
		}
		roots = append(roots, string(key))
	}
	return roots, nil
}

// Two positions with one key would be one organisation that counts twice.
var errSharedKey = errors.New("it is the key of another position, or has another use; each operator must make its own")

func (d Configuration) checkEdition(roots []string) error {
	_, err := noise.ForMean(d.Noise)
	switch {
	case err != nil:
		return err
	case d.Edition < 0 || d.Edition > MaxEdition || d.From > math.MaxInt64:
		return errors.New("edition or from is out of range")
	case d.Capacity < 1 || d.Capacity > MaxCapacity:
		return fmt.Errorf("capacity %d is not between 1 and %d", d.Capacity, MaxCapacity)
	case d.Retention != 0 && (d.Retention < d.Period || d.Retention > DefaultRetention):
		return fmt.Errorf("retention %v is not between the period, %v, and %v", d.Retention, d.Period, DefaultRetention)
	case d.Expires.IsZero():
		return errors.New("it has no expiry date, so it is of format 1, which is no longer accepted; its operators must sign a new one with this release")
	case d.Expires.UTC().Year() < 2000 || d.Expires.UTC().Year() > 2200:
		return errors.New("expires is not between the years 2000 and 2200")
	}

	keys := slices.Clone(roots)
	for i, p := range d.Positions {
		if slices.Contains(keys, string(p.SigningKey)) {
			return fmt.Errorf("position %d: signing_key: %w", i+1, errSharedKey)
		}
		keys = append(keys, string(p.SigningKey))

		if err := p.Check(i + 1); err != nil {
			return fmt.Errorf("position %d: %w", i+1, err)
		}
	}
	return cmp.Or(d.checkTable(), d.checkWebSockets())
}

// Check validates one position's part by itself, except for its root certificate.
func (p Position) Check(position int) error {
	switch {
	case !validKey(p.SigningKey):
		return errors.New("signing_key is not an Ed25519 public key")
	case p.IssuersFrom > math.MaxInt64:
		return errors.New("issuers_from is out of range")
	case p.Shards < 1 || p.Shards > onion.MaxShards:
		return fmt.Errorf("shards must be between 1 and %d", onion.MaxShards)
	case (len(p.Replicas) != MinReplicas && len(p.Replicas) != MaxReplicas) || len(serving(p.Replicas)) != len(p.Replicas):
		return fmt.Errorf("it needs exactly %d replicas or exactly %d", MinReplicas, MaxReplicas)
	case len(serving(p.Workers)) < 2:
		return errors.New("it needs at least 2 workers that are not drained")
	case max(len(p.Workers), len(p.Gateways), len(p.Tables)) > MaxNodes:
		return fmt.Errorf("it has more than %d workers, gateways or table servers", MaxNodes)
	case position == 1 && len(serving(p.Gateways)) == 0, position > 1 && len(p.Gateways) > 0:
		return errors.New("position 1, and no other, must have gateways")
	}

	for _, replica := range p.Replicas {
		if err := errors.Join(CheckAddress(replica.Address), CheckAddress(replica.Ledger), CheckZone(replica.Zone)); err != nil {
			return err
		}
	}
	for _, nodes := range [][]Node{p.Workers, p.Gateways, p.Tables} {
		for _, node := range nodes {
			if node == (Node{}) {
				continue // a vacant place
			}
			if node.Ledger != "" {
				return errors.New("only replicas have a ledger address")
			}
			if err := errors.Join(CheckAddress(node.Address), CheckZone(node.Zone)); err != nil {
				return err
			}
		}
	}
	return cmp.Or(p.checkTableServers(), p.checkWebSockets())
}

func rootKey(der []byte) (ed25519.PublicKey, error) {
	if len(der) > maxRootSize {
		return nil, fmt.Errorf("the certificate has more than %d bytes", maxRootSize)
	}
	root, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	key, _ := root.PublicKey.(ed25519.PublicKey)
	if !validKey(key) {
		return nil, errors.New("its key is not an Ed25519 public key")
	}
	return key, nil
}

// validKey reports whether an Ed25519 public key is the canonical encoding of a point
// of prime order, as every generated key is. Anyone can sign for a key of small order,
// and libraries disagree about signatures under the other keys.
func validKey(key []byte) bool {
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil || !bytes.Equal(point.Bytes(), key) {
		return false
	}
	return onion.PublicKey(point.BytesMontgomery()).Validate() == nil
}

// CheckAddress accepts host:port, where the host is a plain name, an IPv4 address or
// an IPv6 address in brackets, and the port is from 1 to 65535.
func CheckAddress(address string) error {
	colon := strings.LastIndexByte(address, ':')
	if colon < 0 || !validHost(address[:colon]) || !validPort(address[colon+1:]) {
		return fmt.Errorf("address %+.80q is not host:port, with a plain name or an IP address", address)
	}
	return nil
}

func validHost(host string) bool {
	if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		ip, err := netip.ParseAddr(host[1 : len(host)-1])
		return err == nil && ip.Is6() && ip.Zone() == ""
	}
	return host != "" && len(host) <= maxHost && plainName(host)
}

// plainName accepts ASCII letters and digits, and after the first character also '.', '-' and '_'.
func plainName(name string) bool {
	for i, c := range []byte(name) {
		switch {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9':
		case i > 0 && (c == '.' || c == '-' || c == '_'):
		default:
			return false
		}
	}
	return true
}

func validPort(port string) bool {
	_, err := strconv.ParseUint(port, 10, 16)
	return err == nil && port[0] != '0'
}

package network

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/noise"
	"github.com/harborline/deaddrop/internal/onion"
)

// Replicas is the number of replicas in every position.
const Replicas = 3

// MaxCapacity keeps every count of onions within 32 bits.
const MaxCapacity = 200_000_000

// MaxEdition keeps an edition's number within 32 bits.
const MaxEdition = math.MaxInt32

// MaxEarlier is the most earlier editions in one description.
const MaxEarlier = 16

// A Description is the public file that the three operators sign. Its name,
// genesis, period and root certificates are the charter, which never changes.
// The rest is one edition.
type Description struct {
	Name     string        `toml:"name"`
	Genesis  time.Time     `toml:"genesis"`  // the deadline of round 0
	Period   time.Duration `toml:"period"`   // between two deadlines
	Edition  int           `toml:"edition"`  // of two descriptions, the higher holds
	From     uint64        `toml:"from"`     // this edition's first round
	Noise    int           `toml:"noise"`    // mean noise onions a position
	Capacity int           `toml:"capacity"` // most uploads a round, resends included
	// Signatures holds one signature by each position's root key, in order.
	Signatures []Bytes    `toml:"signatures,omitempty"`
	Positions  []Position `toml:"position"`
	// Earlier is the editions for the rounds before From, oldest first, as far
	// back as boards are kept. They have no signatures or earlier ones of their own.
	Earlier []Description `toml:"earlier,omitempty"`
}

// A Position is one organisation's part of the description.
type Position struct {
	CA         Bytes  `toml:"ca"`          // the root certificate, DER
	SigningKey Bytes  `toml:"signing_key"` // Ed25519; signs each round's key set
	Shards     int    `toml:"shards"`      // about one a worker
	Replicas   []Node `toml:"replica"`
	// Workers must each be on a machine of their own: any two of position 1
	// may hold the only copies of an upload or a reply.
	Workers []Node `toml:"worker"`
	// Gateways on one machine should share a host name, and no others: a client
	// that leaves a gateway avoids the rest on that host.
	Gateways []Node `toml:"gateway,omitempty"` // position 1 only
}

// A Node is where one process is reached. Records name it by its place in the
// list, so one that leaves keeps its place, with no address.
type Node struct {
	Address string `toml:"address"`          // host:port
	Ledger  string `toml:"ledger,omitempty"` // replicas only: host:port for etcd's peers
	// A Drained node gets no new rounds or clients, and still serves what it keeps.
	Drained bool `toml:"drained,omitempty"`
}

// Serves reports whether the node takes part in its edition's rounds.
func (n Node) Serves() bool { return n.Address != "" && !n.Drained }

// Bytes is binary data that a text file holds in base64.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode([]byte{}, b), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = base64.StdEncoding.AppendDecode(nil, text)
	return err
}

// An encoding is the form that docs/protocol.md specifies: each number in 8
// bytes, and each string or list after its length.
type encoding []byte

func (e *encoding) number(n int64) { *e = binary.BigEndian.AppendUint64(*e, uint64(n)) }

func (e *encoding) text(s string) {
	e.number(int64(len(s)))
	*e = append(*e, s...)
}

// ID is the hash of the charter. It names the network for life.
func (d Description) ID() [32]byte {
	e := encoding("deaddrop network")
	e.text(d.Name)
	e.number(d.Genesis.UnixNano()) // Check refuses a year that would not fit
	e.number(int64(d.Period))
	e.number(int64(len(d.Positions)))
	for _, p := range d.Positions {
		e.text(string(p.CA))
	}
	return sha256.Sum256(e)
}

// Fingerprint is an ID for people to compare: 150 bits, as a thief of the name
// must match them all, and an operator who wants two charters alike half of them.
func Fingerprint(id [32]byte) string {
	letters := strings.ToLower(base32.StdEncoding.EncodeToString(id[:]))
	var groups []string
	for i := 0; i < 30; i += 5 {
		groups = append(groups, letters[i:i+5])
	}
	return strings.Join(groups, "-")
}

// Digest names one edition, whichever file carries it.
func (d Description) Digest() [32]byte { return sha256.Sum256(d.Canonical()) }

// Canonical encodes the edition, however its file is laid out.
func (d Description) Canonical() []byte {
	id := d.ID()
	e := append(encoding("deaddrop edition"), id[:]...)
	e.number(int64(d.Edition))
	e.number(int64(d.From))
	e.number(int64(d.Noise))
	e.number(int64(d.Capacity))
	for _, p := range d.Positions {
		e.text(string(p.SigningKey))
		e.number(int64(p.Shards))
		for _, nodes := range [][]Node{p.Replicas, p.Workers, p.Gateways} {
			e.number(int64(len(nodes)))
			for _, node := range nodes {
				e.text(node.Address)
				e.text(node.Ledger)
				if node.Drained {
					e.number(1)
				} else {
					e.number(0)
				}
			}
		}
	}
	return e
}

// Hash is what is signed: the digests of all its editions, oldest first.
func (d Description) Hash() [32]byte {
	var digests []byte
	for _, e := range d.editions() {
		digest := e.Digest()
		digests = append(digests, digest[:]...)
	}
	return sha256.Sum256(digests)
}

// editions lists the earlier ones, and then this one as it will be listed among them.
func (d Description) editions() []Description {
	earlier := d.Earlier
	d.Earlier, d.Signatures = nil, nil
	return append(slices.Clip(earlier), d)
}

// Marshal returns the description as a TOML file.
func (d Description) Marshal() ([]byte, error) {
	d.Signatures = slices.Clone(d.Signatures)
	for i, s := range d.Signatures {
		d.Signatures[i] = append(Bytes{}, s...) // TOML has no nil for one that is missing
	}
	return toml.Marshal(d)
}

// SignedBy reports whether a position's root key has signed the description.
func (d Description) SignedBy(position int) bool {
	if position > min(len(d.Positions), len(d.Signatures)) {
		return false
	}
	root, err := x509.ParseCertificate(d.Positions[position-1].CA)
	if err != nil {
		return false
	}
	key, ok := root.PublicKey.(ed25519.PublicKey)
	return ok && ed25519.Verify(key, descriptionMessage(d.Hash()), d.Signatures[position-1])
}

// Check finds all that can be wrong with a description, but for its signatures.
func (d Description) Check() error {
	if len(d.Earlier) > MaxEarlier {
		return fmt.Errorf("it has more than %d earlier editions; wait until the oldest is a day behind", MaxEarlier)
	}
	all := d.editions()
	for i, e := range all {
		err := e.checkEdition()
		switch {
		case err != nil:
		case e.ID() != d.ID():
			err = errors.New("it belongs to another network")
		case len(e.Earlier)+len(e.Signatures) > 0:
			err = errors.New("it has signatures or earlier editions of its own")
		case i > 0 && (e.Edition <= all[i-1].Edition || e.From <= all[i-1].From):
			err = errors.New("its number and first round must be above those of the edition before")
		}
		if err != nil && i < len(d.Earlier) {
			return fmt.Errorf("earlier edition %d: %w", e.Edition, err)
		} else if err != nil {
			return err
		}
	}
	d.Signatures = nil // it must still fit a file once it has them
	if text, err := d.Marshal(); err != nil || len(text) > maxFile-1024 {
		return cmp.Or(err, fmt.Errorf("it is too long; the limit is %d bytes", maxFile))
	}
	return nil
}

func (d Description) checkEdition() error {
	_, err := noise.ForMean(d.Noise)
	switch {
	case err != nil:
		return err
	case d.Period < time.Second || d.Period > time.Hour:
		return fmt.Errorf("period %v is not between 1s and 1h", d.Period)
	case d.Genesis.UTC().Year() < 2000 || d.Genesis.UTC().Year() > 2200:
		return errors.New("genesis is missing, or not between the years 2000 and 2200")
	case d.Edition < 0 || d.Edition > MaxEdition || d.From > math.MaxInt64:
		return errors.New("edition or from is out of range")
	case d.Capacity < 1 || d.Capacity > MaxCapacity:
		return fmt.Errorf("capacity %d is not between 1 and %d", d.Capacity, MaxCapacity)
	case len(d.Positions) != onion.Positions:
		return fmt.Errorf("it has %d positions, and needs %d", len(d.Positions), onion.Positions)
	}
	for i, p := range d.Positions {
		if err := p.validate(i + 1); err != nil {
			return fmt.Errorf("position %d: %w", i+1, err)
		}
	}
	return nil
}

func descriptionMessage(hash [32]byte) []byte {
	return append([]byte("deaddrop description"), hash[:]...)
}

func (p Position) validate(position int) error {
	if _, err := x509.ParseCertificate(p.CA); err != nil {
		return fmt.Errorf("ca: %w", err)
	}
	switch {
	case len(p.SigningKey) != ed25519.PublicKeySize:
		return errors.New("signing_key is not an Ed25519 public key")
	case p.Shards < 1 || p.Shards > onion.MaxShards:
		return fmt.Errorf("shards must be between 1 and %d", onion.MaxShards)
	case len(p.Replicas) != Replicas || len(serving(p.Replicas)) != Replicas:
		return fmt.Errorf("it needs exactly %d replicas", Replicas)
	case len(serving(p.Workers)) < 2:
		return errors.New("it needs at least 2 workers that are not drained")
	case max(len(p.Workers), len(p.Gateways)) > maxNodes:
		return fmt.Errorf("it has more than %d workers or gateways", maxNodes)
	case position == 1 && len(serving(p.Gateways)) == 0, position > 1 && len(p.Gateways) > 0:
		return errors.New("position 1, and no other, must have gateways")
	}
	if slices.ContainsFunc(slices.Concat(p.Workers, p.Gateways), func(n Node) bool { return n.Ledger != "" }) {
		return errors.New("only replicas have a ledger address")
	}
	var addresses []string
	for _, r := range p.Replicas {
		addresses = append(addresses, r.Ledger)
	}
	for _, node := range slices.Concat(p.Replicas, p.Workers, p.Gateways) {
		if node != (Node{}) {
			addresses = append(addresses, node.Address)
		}
	}
	for _, a := range addresses {
		if _, _, err := net.SplitHostPort(a); err != nil {
			return fmt.Errorf("address %q is not host:port", a)
		}
	}
	return nil
}

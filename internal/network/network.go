// Package network is what everyone must agree on before the first round: the
// signed description of the three positions, the schedule, the names and
// certificates of the nodes, and the announcement of a round's keys.
//
// A Network exists only if all three positions signed its description.
package network

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/harborline/deaddrop/internal/noise"
	"github.com/harborline/deaddrop/internal/onion"
)

// Replicas is the number of replicas in every position.
const Replicas = 3

// MaxCapacity keeps every count of onions within 32 bits.
const MaxCapacity = 200_000_000

// A Description is the public file that the three operators sign.
type Description struct {
	Name     string        `toml:"name"`
	Genesis  time.Time     `toml:"genesis"`  // the deadline of round 0
	Period   time.Duration `toml:"period"`   // between two deadlines
	Noise    int           `toml:"noise"`    // mean noise onions a position
	Capacity int           `toml:"capacity"` // most uploads a round, resends included
	// Signatures holds one signature by each position's root key, in order.
	Signatures []Bytes    `toml:"signatures"`
	Positions  []Position `toml:"position"`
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

// A Node is where one process is reached.
type Node struct {
	Address string `toml:"address"`          // host:port
	Ledger  string `toml:"ledger,omitempty"` // replicas only: host:port for etcd's peers
}

// Bytes is binary data that a text file holds in base64.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return base64.StdEncoding.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = base64.StdEncoding.AppendDecode(nil, text)
	return err
}

// Hash covers everything but the signatures, however the file is laid out.
func (d Description) Hash() [32]byte { return sha256.Sum256(d.Canonical()) }

// Canonical is the encoding that docs/protocol.md specifies: every field in
// order, each number in 8 bytes, and each string or list after its length.
func (d Description) Canonical() []byte {
	b := []byte("deaddrop network")
	number := func(n int64) { b = binary.BigEndian.AppendUint64(b, uint64(n)) }
	text := func(s string) {
		number(int64(len(s)))
		b = append(b, s...)
	}
	text(d.Name)
	number(d.Genesis.UnixNano()) // Verify refuses a year that would not fit
	number(int64(d.Period))
	number(int64(d.Noise))
	number(int64(d.Capacity))
	number(int64(len(d.Positions)))
	for _, p := range d.Positions {
		text(string(p.CA))
		text(string(p.SigningKey))
		number(int64(p.Shards))
		for _, nodes := range [][]Node{p.Replicas, p.Workers, p.Gateways} {
			number(int64(len(nodes)))
			for _, node := range nodes {
				text(node.Address)
				text(node.Ledger)
			}
		}
	}
	return b
}

// Marshal returns the description as a TOML file.
func (d Description) Marshal() ([]byte, error) { return toml.Marshal(d) }

// A Network is a description that has been verified. It must not be changed.
type Network struct {
	Description
	Schedule
	ID  [32]byte // the description's hash
	Law noise.Law

	roots [onion.Positions]*x509.Certificate
}

// Load reads and verifies a description file.
func Load(path string) (*Network, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read network description: %w", err)
	}
	n, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("network description %s: %w", path, err)
	}
	return n, nil
}

// Parse verifies the text of a description file.
func Parse(text []byte) (*Network, error) {
	var d Description
	if err := DecodeTOML(text, &d); err != nil {
		return nil, err
	}
	return d.Verify()
}

// Verify checks the description and all three signatures.
func (d Description) Verify() (*Network, error) {
	law, err := noise.ForMean(d.Noise)
	switch {
	case err != nil:
		return nil, err
	case d.Period < time.Second || d.Period > time.Hour:
		return nil, fmt.Errorf("period %v is not between 1s and 1h", d.Period)
	case d.Genesis.UTC().Year() < 2000 || d.Genesis.UTC().Year() > 2200:
		return nil, errors.New("genesis is missing, or not between the years 2000 and 2200")
	case d.Capacity < 1 || d.Capacity > MaxCapacity:
		return nil, fmt.Errorf("capacity %d is not between 1 and %d", d.Capacity, MaxCapacity)
	case len(d.Positions) != onion.Positions:
		return nil, fmt.Errorf("it has %d positions, and needs %d", len(d.Positions), onion.Positions)
	case len(d.Signatures) != onion.Positions:
		return nil, fmt.Errorf("it has %d signatures; all %d operators must sign it", len(d.Signatures), onion.Positions)
	}
	n := &Network{Description: d, Schedule: Schedule{d.Genesis, d.Period}, ID: d.Hash(), Law: law}
	for i, p := range d.Positions {
		if err := p.validate(i + 1); err != nil {
			return nil, fmt.Errorf("position %d: %w", i+1, err)
		}
		if n.roots[i], err = x509.ParseCertificate(p.CA); err != nil {
			return nil, fmt.Errorf("position %d: ca: %w", i+1, err)
		}
		key, ok := n.roots[i].PublicKey.(ed25519.PublicKey)
		if !ok || !ed25519.Verify(key, descriptionMessage(n.ID), d.Signatures[i]) {
			return nil, fmt.Errorf("position %d did not sign this description; it was changed, or belongs to another network", i+1)
		}
	}
	return n, nil
}

func descriptionMessage(hash [32]byte) []byte {
	return append([]byte("deaddrop description"), hash[:]...)
}

func (p Position) validate(position int) error {
	switch {
	case len(p.SigningKey) != ed25519.PublicKeySize:
		return errors.New("signing_key is not an Ed25519 public key")
	case p.Shards < 1 || p.Shards > onion.MaxShards:
		return fmt.Errorf("shards must be between 1 and %d", onion.MaxShards)
	case len(p.Replicas) != Replicas:
		return fmt.Errorf("it needs exactly %d replicas", Replicas)
	case len(p.Workers) < 2:
		return errors.New("it needs at least 2 workers")
	case (position == 1) != (len(p.Gateways) > 0):
		return errors.New("position 1, and no other, must have gateways")
	}
	if slices.ContainsFunc(slices.Concat(p.Workers, p.Gateways), func(n Node) bool { return n.Ledger != "" }) {
		return errors.New("only replicas have a ledger address")
	}
	var addresses []string
	for _, r := range p.Replicas {
		addresses = append(addresses, r.Ledger)
	}
	for _, nodes := range [][]Node{p.Replicas, p.Workers, p.Gateways} {
		for _, node := range nodes {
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

// ShardLimit is the most onions in one input shard of a position. Intake has
// room to lean on a few shards while the holders of the others are down. Later
// positions have room for all that intake can take, or a flood would abort the round.
func (n *Network) ShardLimit(position int) int {
	shards := n.Positions[position-1].Shards
	if position == 1 {
		return min(n.Capacity, 4*n.Capacity/shards+1024)
	}
	total := n.Positions[0].Shards*n.ShardLimit(1) + (position-1)*n.Law.Max()
	return min(total, 2*total/shards+1024)
}

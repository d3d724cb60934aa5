package netconf

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"errors"
	"math"
	"slices"
	"strings"
	"time"
)

// A position has either of these numbers of replicas, and keeps it for life.
const (
	MinReplicas = 3
	MaxReplicas = 5
)

// Majority is the smallest number that is more than half of the replicas.
func Majority(replicas int) int { return replicas/2 + 1 }

// MaxCapacity keeps every count of onions within 32 bits.
const MaxCapacity = 200_000_000

// DefaultRetention is the Retention of an edition that gives none. It is also the longest, because
// the ledger and the lists of past rounds are sized for it.
const DefaultRetention = 24 * time.Hour

// MaxEdition keeps an edition's number within 32 bits.
const MaxEdition = math.MaxInt32

// MaxEarlier is the most earlier editions in one configuration.
const MaxEarlier = 16

// A Configuration is the network configuration: the public file that the three operators
// sign. Its name, genesis, period and root certificates are the network's identity, which
// never changes. The other fields belong to one edition.
type Configuration struct {
	Name     string
	Genesis  time.Time     // the deadline of round 0
	Period   time.Duration // between two deadlines
	Edition  int           // of two configurations, the higher one applies
	From     uint64        // this edition's first round
	Noise    int           // mean noise onions a position
	Capacity int           // most uploads a round, resends included
	// Retention is how long replies are kept. Zero means DefaultRetention.
	Retention time.Duration
	// TableRounds is how many rounds an issue of the table lasts. Zero means the default; see IssueRounds.
	TableRounds int
	// Desks may publish in the table.
	Desks []Desk
	// Expires ends clients' trust in the signing keys. Only the newest edition's counts.
	Expires time.Time
	// Signatures holds one signature by each position's root key, in order.
	Signatures []Bytes
	Positions  []Position
	// Earlier is the editions for the rounds before From, oldest first, as far
	// back as boards are kept. They have no signatures or earlier ones of their own.
	Earlier []Configuration
}

// A Position is one organisation's part of the configuration.
type Position struct {
	CA         Bytes // the root certificate, DER
	SigningKey Bytes // Ed25519; signs each round's key set
	Shards     int   // about one a worker
	// IssuersFrom ends all trust in issuers of an earlier Generation. It is how
	// clients, who hear of no revocation, learn that an issuer was stolen. Only the newest edition's counts.
	IssuersFrom uint64
	Replicas    []Node
	// Workers must each be on a machine of their own: any two of position 1
	// may hold the only copies of an upload or a reply.
	Workers []Node
	// Gateways on one machine should share a host name, and no others: a client
	// that leaves a gateway avoids the rest on that host.
	Gateways []Node // position 1 only
	// Tables are the table servers. Clients connect to those of all three positions.
	Tables []Node
}

// lists returns the nodes that take part in rounds, by role, in the order in which they are encoded.
func (p Position) lists() [][]Node { return [][]Node{p.Replicas, p.Workers, p.Gateways} }

// A Node is the address of one process. Records refer to a node by its index in the
// list, so a node that is removed keeps its index, with an empty address.
type Node struct {
	Address string // host:port
	Ledger  string // replicas only: host:port for etcd's peers
	// WebSocket is the wss:// address at which browsers reach a gateway or a table server. It may be empty.
	WebSocket string
	// Zone names the machines of a position that may fail together. It may be empty; see Edition.Zone.
	Zone string
	// A Drained node gets no new rounds or clients, and still serves what it keeps.
	Drained bool
}

// Serves reports whether the node takes part in its edition's rounds.
func (n Node) Serves() bool { return n.Address != "" && !n.Drained }

// Bytes is binary data that a text file holds in base64.
type Bytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode([]byte{}, b), nil
}

// UnmarshalText implements encoding.TextUnmarshaler. It accepts only what
// MarshalText writes.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	if bytes.ContainsAny(text, "\r\n") { // even the strict decoder skips these
		return errors.New("illegal line break in base64 data")
	}
	*b, err = base64.StdEncoding.Strict().AppendDecode(nil, text)
	return err
}

// ID is the hash of the network's identity. It never changes.
func (d Configuration) ID() [32]byte {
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

// Fingerprint is an ID for people to compare. Its 150 bits give 150 bits of security against
// an impostor (second preimage), and 75 against an operator who makes two networks (collision).
func Fingerprint(id [32]byte) string {
	letters := strings.ToLower(base32.StdEncoding.EncodeToString(id[:]))
	var groups []string
	for i := 0; i < 30; i += 5 {
		groups = append(groups, letters[i:i+5])
	}
	return strings.Join(groups, "-")
}

// Digest names one edition, whichever file carries it.
func (d Configuration) Digest() [32]byte { return sha256.Sum256(d.Canonical()) }

// Hash is what is signed: the digests of all its editions, oldest first.
func (d Configuration) Hash() [32]byte {
	var digests []byte
	for _, e := range d.editions() {
		digest := e.Digest()
		digests = append(digests, digest[:]...)
	}
	return sha256.Sum256(digests)
}

// editions lists the earlier ones, and then this one as it will be listed among them.
func (d Configuration) editions() []Configuration {
	earlier := d.Earlier
	d.Earlier, d.Signatures = nil, nil
	return append(slices.Clip(earlier), d)
}

// SignedBy reports whether a position's root key has signed the configuration.
func (d Configuration) SignedBy(position int) bool { return d.signedBy(position, d.Hash()) }

func (d Configuration) signedBy(position int, hash [32]byte) bool {
	if position > min(len(d.Positions), len(d.Signatures)) {
		return false
	}
	key, err := rootKey(d.Positions[position-1].CA)
	return err == nil && ed25519.Verify(key, configurationMessage(hash), d.Signatures[position-1])
}

func configurationMessage(hash [32]byte) []byte {
	return append([]byte("deaddrop description"), hash[:]...)
}

// Package netconf holds what all servers and clients must agree on:
//
//   - the signed network configuration and its editions (configuration.go, network.go)
//   - the schedule of rounds (schedule.go)
//   - the table's servers and desks (table.go)
//   - the nodes' names, certificates and revocations (id.go, cert.go, revoke.go, told.go)
//   - the signed announcement of each round's keys, and the leases of the keys that sign it (announce.go, lease.go)
//
// A Configuration is a parsed configuration file, which may be unsigned. A Network holds
// only what all three positions signed, and never goes back to an earlier edition.
package netconf

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A Network is a network's permanent identity, with the newest known configuration and
// revocations. It is safe for concurrent use.
type Network struct {
	ID      [32]byte
	Name    string
	Genesis time.Time
	Period  time.Duration
	Schedule

	// Told is empty on a server, which has the signed revocations instead; see Revoke.
	Told ToldRevocations
	// Lagging counts a client's lines that have been told of a later edition than Newest, and are about to fetch it.
	Lagging atomic.Int32

	roots  [onion.Positions]*x509.Certificate
	trust  trust
	leases heldLeases
	known  atomic.Pointer[verified]

	gateways atomic.Pointer[gatewayRing]

	unlisted  atomic.Uint32 // the lowest noise that NoteNoise has remembered, or zero
	announced atomic.Uint32 // see AnnouncedNoise
}

// verified is one configuration, with its signatures checked.
type verified struct {
	text       []byte
	editions   []*Edition // oldest first; the last is the whole configuration
	superseded chan struct{}
}

// Load reads and verifies a configuration file.
func Load(path string) (*Network, error) {
	text, err := ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read network configuration: %w", err)
	}
	n, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("network configuration %s: %w", path, err)
	}
	return n, nil
}

// Parse verifies the text of a configuration file.
func Parse(text []byte) (*Network, error) {
	d, err := Decode(text)
	if err != nil {
		return nil, err
	}
	return d.Verify()
}

// Verify checks the configuration and all three signatures.
func (d Configuration) Verify() (*Network, error) {
	if err := d.Check(); err != nil {
		return nil, err
	}
	if len(d.Signatures) != onion.Positions {
		return nil, fmt.Errorf("it has %d signatures; all %d operators must sign it", len(d.Signatures), onion.Positions)
	}
	n := &Network{ID: d.ID(), Name: d.Name, Genesis: d.Genesis, Period: d.Period, Schedule: Schedule{d.Genesis, d.Period}}
	hash := d.Hash()
	for i, p := range d.Positions {
		if len(d.Signatures[i]) == 0 {
			return nil, fmt.Errorf("position %d has not signed it yet; all %d operators must sign it", i+1, onion.Positions)
		}
		if !d.signedBy(i+1, hash) {
			return nil, fmt.Errorf("position %d did not sign this configuration; it was changed, or belongs to another network", i+1)
		}
		n.roots[i], _ = x509.ParseCertificate(p.CA) // Check has already parsed it
	}
	// The text is encoded again, so that a peer that passes it on cannot add anything to it.
	text, err := d.Marshal()
	v := &verified{text: text, superseded: make(chan struct{})}
	for _, e := range append(slices.Clip(d.Earlier), d) {
		distribution, _ := noise.ForMean(e.Noise)
		v.editions = append(v.editions, &Edition{e, e.Digest(), distribution})
	}
	n.known.Store(v)
	return n, err
}

// Adopt verifies a configuration of this network, and switches to it if it is newer.
func (n *Network) Adopt(text []byte) (newer bool, err error) {
	other, err := Parse(text)
	if err != nil {
		return false, err
	}
	return n.AdoptParsed(other)
}

// AdoptParsed is Adopt for the result of Parse.
func (n *Network) AdoptParsed(other *Network) (newer bool, err error) {
	if other.ID != n.ID {
		return false, errors.New("the configuration is of another network")
	}
	if !other.Newest().sameReplicaCounts(n.Newest().Configuration) {
		return false, errReplicaCount
	}
	for {
		old := n.known.Load()
		if other.Newest().Edition <= old.newest().Edition {
			return false, nil
		}
		if n.known.CompareAndSwap(old, other.known.Load()) {
			close(old.superseded)
			return true, nil
		}
	}
}

// Text is the newest configuration, as a file. It must not be changed.
func (n *Network) Text() []byte { return n.known.Load().text }

// Changed is closed when a newer configuration is adopted.
func (n *Network) Changed() <-chan struct{} { return n.known.Load().superseded }

func (v *verified) newest() *Edition { return v.editions[len(v.editions)-1] }

// Newest returns the newest edition, with its history. Its first round may be in the future.
func (n *Network) Newest() *Edition { return n.known.Load().newest() }

// At returns the edition that applies to a round. For a round so old that its board has
// expired, it returns the oldest known edition.
func (n *Network) At(round uint64) *Edition { return n.Since(round)[0] }

// Forgot reports whether a round is older than every known edition, so that At returns a later one than its own.
func (n *Network) Forgot(round uint64) bool { return round < n.At(round).From }

// Current is the edition of the round that is open by this machine's clock.
func (n *Network) Current() *Edition { return n.At(n.RoundAt(time.Now())) }

// Since lists the edition of a round, and all later ones. It must not be changed.
func (n *Network) Since(round uint64) []*Edition {
	editions := n.known.Load().editions
	for len(editions) > 1 && editions[1].From <= round {
		editions = editions[1:]
	}
	return editions
}

package client

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A Network is a network's configuration, signed by all three operators. Lines and Boards
// update it with the newer editions that gateways send, and it never goes back to an older
// one. It is safe for concurrent use.
type Network struct{ n *netconf.Network }

// LoadNetwork reads and verifies a network's configuration file.
func LoadNetwork(path string) (*Network, error) { return wrap(netconf.Load(path)) }

// ParseNetwork verifies the text of a network's configuration file.
func ParseNetwork(text []byte) (*Network, error) { return wrap(netconf.Parse(text)) }

func wrap(n *netconf.Network, err error) (*Network, error) {
	if err != nil {
		return nil, err
	}
	return &Network{n}, nil
}

// ID names the network, through all its editions.
func (n *Network) ID() [32]byte { return n.n.ID }

// Fingerprint is the ID in short, for people to compare.
func (n *Network) Fingerprint() string { return netconf.Fingerprint(n.n.ID) }

// Require fails unless the network has this fingerprint. Anyone can sign a configuration, so
// only a fingerprint from someone you trust says whose network it is.
func (n *Network) Require(fingerprint string) error {
	bare := strings.NewReplacer("-", "", " ", "")
	if strings.EqualFold(bare.Replace(fingerprint), bare.Replace(n.Fingerprint())) {
		return nil
	}
	return fmt.Errorf("this is another network: its fingerprint is %s, not %q; check for a slip, and do not use it", n.Fingerprint(), fingerprint)
}

// Edition is the number of the newest edition that is known.
func (n *Network) Edition() int { return n.n.Newest().Edition }

// Expires is when the configuration expires. After that, lines send only idle onions until
// a newer edition begins.
func (n *Network) Expires() time.Time {
	expires, _ := n.n.Expires(time.Now())
	return expires
}

// Resumes is when the newer edition begins that ends the expiry, or zero if none is known.
func (n *Network) Resumes() time.Time {
	_, resumes := n.n.Expires(time.Now())
	return resumes
}

// CheckExpiry returns ErrConfigurationExpired or ErrKeyUnconfirmed if the round that is open at t can carry no
// message, ErrConfigurationExpiring in the 30 days before the expiry, and otherwise nil.
func (n *Network) CheckExpiry(t time.Time) error {
	switch expires, _ := n.n.Expires(t); {
	case n.n.Expired(n.RoundAt(t)):
		return ErrConfigurationExpired
	case n.n.Unleased(n.RoundAt(t)) != 0:
		return ErrKeyUnconfirmed
	case expires.Sub(t) < netconf.UserWarning:
		return ErrConfigurationExpiring
	}
	return nil
}

// Text returns the newest configuration, as the contents of a file.
func (n *Network) Text() []byte { return append([]byte(nil), n.n.Text()...) }

// Adopt switches to the given configuration of this network, if it is newer.
func (n *Network) Adopt(text []byte) error {
	other, err := ParseNetwork(text)
	if err != nil {
		return err
	}
	if other.ID() != n.ID() {
		return fmt.Errorf("the configuration is of another network, %s; ours is %s", other.Fingerprint(), n.Fingerprint())
	}
	_, err = n.n.Adopt(text)
	return err
}

// Restore adopts the configuration that Keep has saved, if any. Call it before any line runs.
func (n *Network) Restore(store Store) error {
	text, err := store.Load()
	if err == nil && len(text) > 0 {
		err = n.Adopt(text)
	}
	if err != nil {
		return fmt.Errorf("restore the network's configuration: %w", err)
	}
	return nil
}

// Keep saves each new edition until ctx ends or the store fails. Do not use a line's store for
// this. Without Keep, a program starts from its original file each time, and cannot connect
// once all the gateways in that file have gone.
func (n *Network) Keep(ctx context.Context, store Store) error {
	for {
		changed := n.n.Changed()
		if err := store.Save(n.Text()); err != nil {
			return fmt.Errorf("save the network's configuration: %w", err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			if changed == n.n.Changed() {
				return ctx.Err()
			}
		}
	}
}

// Period is the time between two rounds.
func (n *Network) Period() time.Duration { return n.n.Period }

// Noise is the mean number of noise onions that each position adds to a round. An edition can
// change it, so this is the lowest value among the open round and all known later rounds. A
// user's privacy depends on the lowest noise under which they have sent. So if a client on this
// Network has been announced a round with less noise than its edition says, that value counts too.
func (n *Network) Noise() int { return n.n.LeastNoise(n.RoundAt(time.Now())) }

// AnnouncedNoise is the lowest noise of any round in which a client on this Network may have sent, as all three
// positions signed it, or zero. Unlike Noise, it is right even while the client still lacks a later edition.
func (n *Network) AnnouncedNoise() int { return n.n.AnnouncedNoise() }

// Deadline is when a round stops taking onions. Its results follow in seconds.
func (n *Network) Deadline(round uint64) time.Time { return n.n.Deadline(round) }

// RoundAt is the round that is taking onions at t.
func (n *Network) RoundAt(t time.Time) uint64 { return n.n.RoundAt(t) }

// Configuration is for this module's other packages. Its type is internal, and may change in any release.
func (n *Network) Configuration() *netconf.Network { return n.n }

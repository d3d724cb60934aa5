package netconf

import (
	"fmt"
	"time"
)

// A configuration expires, so that a client which is kept from new editions does not trust a
// stolen signing key for ever. Only clients enforce that. Servers run on, since they are how
// the next edition reaches the clients.

const (
	// ConfigurationLife is how long a new edition lasts by default.
	ConfigurationLife = 365 * 24 * time.Hour
	// OperatorWarning is how long before the expiry operators are warned. An edition takes
	// three organisations and their root keys.
	OperatorWarning = 90 * 24 * time.Hour
	// UserWarning is how long before the expiry users are warned. It is shorter, so that
	// they see no warning while the operators are on time.
	UserWarning = 30 * 24 * time.Hour
)

// Expires is when the newest known configuration expires.
func (n *Network) Expires() time.Time { return n.Newest().Expires }

// Expired reports whether a round closes after the configuration has expired. A client
// must put no message and no knock in such a round.
func (n *Network) Expired(round uint64) bool { return n.Deadline(round).After(n.Expires()) }

// CheckExpiry tells an operator what to do if the configuration expires within
// OperatorWarning, or has expired. Otherwise it returns nil.
func (n *Network) CheckExpiry(now time.Time) error {
	const remedy = "draft, sign and publish a new edition with the other two operators"
	switch expires := n.Expires(); {
	case now.After(expires):
		return fmt.Errorf("the network configuration expired on %s, so clients send no messages; %s", day(expires), remedy)
	case expires.Sub(now) < OperatorWarning:
		return fmt.Errorf("the network configuration expires on %s, and clients will then send no messages; %s", day(expires), remedy)
	}
	return nil
}

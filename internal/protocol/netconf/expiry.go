package netconf

import (
	"fmt"
	"time"
)

// A configuration expires, so that a client which is kept from new editions does not trust a stolen
// issuer, and the leases that it signs, for ever. Only clients enforce that. Servers run on, since they are how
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

// Expired reports whether a round closes after its own edition, or the newest, has expired.
// A client must put no message and no knock in such a round. A newer edition can bring the
// expiry forward at once, but cannot extend it for the rounds of an earlier edition, whose
// signing key it may be replacing.
func (n *Network) Expired(round uint64) bool {
	editions := n.Since(round)
	deadline := n.Deadline(round)
	return deadline.After(editions[0].Expires) || deadline.After(editions[len(editions)-1].Expires)
}

// Expires returns the first expiry that stops messages, in the round that is open now or a later
// one. If a known edition begins after that and ends the stop, resumes is when. Otherwise it is zero.
func (n *Network) Expires(now time.Time) (expires, resumes time.Time) {
	editions := n.Since(n.RoundAt(now))
	last := editions[len(editions)-1].Expires
	for i, next := range editions[1:] {
		begins := n.Deadline(next.From - 1)
		if expires := editions[i].Expires; begins.After(expires) && last.After(expires) {
			if !last.After(begins) {
				return expires, time.Time{}
			}
			return expires, begins
		}
	}
	return last, time.Time{}
}

// CheckExpiry tells an operator what to do if the configuration expires within
// OperatorWarning, or has expired. Otherwise it returns nil.
func (n *Network) CheckExpiry(now time.Time) error {
	expires, resumes := n.Expires(now)
	remedy := "draft, sign and publish a new edition with the other two operators"
	if !resumes.IsZero() {
		remedy = fmt.Sprintf("the next edition begins only on %s, so %s, which begins sooner", day(resumes), remedy)
	}

	switch {
	case now.After(expires):
		return fmt.Errorf("the network configuration expired on %s, so clients send no messages; %s", day(expires), remedy)
	case expires.Sub(now) < OperatorWarning:
		return fmt.Errorf("the network configuration expires on %s, and clients will then send no messages; %s", day(expires), remedy)
	}
	return nil
}

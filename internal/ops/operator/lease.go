package operator

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// LeaseNewKey follows NewSigningKey. It renews every node, so that the new key has a lease before its edition begins.
func (o *Operator) LeaseNewKey(ctx context.Context, now time.Time) error {
	if _, err := o.renewNoShorter(now); err != nil {
		return err
	}
	return o.PublishRenewals(ctx, now)
}

// CheckLeases says when clients will stop sending messages, if the lease of a replaced signing key ends before any
// known edition takes that key out of use. Call it after a renewal.
func (o *Operator) CheckLeases(now time.Time) error {
	n, err := o.Network()
	if err != nil {
		return err
	}
	issuer, err := o.certifier()
	if err != nil {
		return err
	}

	editions := n.Since(n.RoundAt(now))
	for i, e := range editions {
		key := e.Positions[o.Position-1].SigningKey
		if string(key) == string(issuer.SigningKey) {
			continue
		}
		ends := o.leaseEnd(n, key, now)
		if i+1 == len(editions) || ends.Before(n.Deadline(editions[i+1].From-1)) {
			return fmt.Errorf("clients trust the signing key that you have replaced only until %s, and then send no messages until an edition with the new key begins", formatTime(ends))
		}
	}
	return nil
}

// leaseEnd is the latest that any replica's certificate gives, or now.
func (o *Operator) leaseEnd(n *netconf.Network, key []byte, now time.Time) time.Time {
	ends := now
	for _, id := range n.All(o.Position, netconf.Replica) {
		if cert, err := o.readCert(o.Cert(id)); err == nil && netconf.LeaseEnd(cert, key).After(ends) {
			ends = netconf.LeaseEnd(cert, key)
		}
	}
	return ends
}

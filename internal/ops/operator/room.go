package operator

// Nodes keep a limited number of revocations for each position, so that a thief cannot fill their
// memory. This file keeps the operator's own within that limit, where each stays in force.

import (
	"errors"
	"fmt"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const makeRoom = "run deaddrop-server operator issuer, and then revoke --old-issuers. That needs the root key, and ends all earlier certificates at once"

// CheckRevocationRoom returns an error once three quarters of the room for revocations is used, so that
// the operator can make room before an emergency.
func (o *Operator) CheckRevocationRoom() error {
	n, err := o.ownRevocations()
	if err != nil {
		return err
	}
	if used := len(n.Revocations()); used > netconf.MaxRevocations*3/4 {
		return fmt.Errorf("you have %d revocations in force, of at most %d. To make room, %s", used, netconf.MaxRevocations, makeRoom)
	}
	return nil
}

// checkRoomFor refuses new revocations that would displace any of the folder's.
func (o *Operator) checkRoomFor(list []netconf.Revocation) error {
	n, err := o.ownRevocations()
	if err == nil && errors.Is(n.RevokeIfRoom(list...), netconf.ErrNoRoom) {
		err = fmt.Errorf("nothing is revoked, because %w, and you have %d. First %s. Then run this again", netconf.ErrNoRoom, len(n.Revocations()), makeRoom)
	}
	return err
}

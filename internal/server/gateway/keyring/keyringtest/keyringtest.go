// Package keyringtest makes ticket keys for tests that play a replica.
package keyringtest

import (
	"crypto/sha256"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
)

// Key returns an epoch's key as a replica lists it while it enforces n's present revocations. Its secret follows from its number.
func Key(n *netconf.Network, founders *netconftest.Founders, number, firstRound uint64) api.TicketKey {
	key := api.TicketKey{Secret: ticket.Secret{byte(number), byte(number >> 8)}}
	public := ticket.NewEpoch(number, &key.Secret).Handshake.PublicKey()
	key.Statement = wire.Statement{Epoch: number, FirstRound: firstRound, KeyHash: sha256.Sum256(public.Bytes()), RevokedHash: n.Enforced(1).Hash()}
	key.Statement.Sign(founders.Signing(1)(n.At(firstRound).Positions[0].SigningKey), n)
	return key
}

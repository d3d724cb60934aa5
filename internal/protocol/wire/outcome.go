package wire

import (
	"time"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// An Outcome is the response to an upload or a claim when its round has ended. It may arrive more than once.
type Outcome struct {
	Round  uint64 // that of the request; it is not sent
	Status Status
	Reply  onion.Reply // with Replied
	Shed   uint8       // Everybody less the share, as an Answer would give that now
	// Proof is position 1's signature, or zeros if the gateway has none. With Aborted it is that of the
	// round's empty board summary. With Expired it is that of the Expiry or the Loss that ends at Before.
	// With NotIncluded it is that of the Exclusion of Shard and ID, which are not sent, and which the client fills in.
	Proof   netconf.Signature
	Before  uint64
	Shard   uint16
	ID      onion.ID
	Open    uint64        // the round that is open by the client's clock; it is not sent
	RenewIn time.Duration // with Renew, as in an Answer
}

// Proved reports whether position 1 has signed what the Outcome denies. One gateway's word is then enough.
func (o *Outcome) Proved(n *netconf.Network) bool {
	switch o.Status {
	case Aborted:
		return board.Summary{Round: o.Round, Signature: o.Proof}.Verify(n) == nil
	case NotIncluded:
		return o.Proof != netconf.Signature{} && Exclusion{o.Round, o.Shard, o.ID}.Verify(n, o.Proof)
	case Expired:
		return o.provesExpiry(n) || o.provesLoss(n, AllShards) || o.provesLoss(n, o.Shard)
	}
	return false
}

// provesExpiry is false for a round of the last day. An Expiry covers aborted rounds too, and those must be called so.
func (o *Outcome) provesExpiry(n *netconf.Network) bool {
	lastDay := o.Round < o.Open && o.Round >= n.OldestBoard(n.Opens(o.Open))
	return !lastDay && o.Round < o.Before && Expiry{o.Before, o.Proof}.Verify(n)
}

func (o *Outcome) provesLoss(n *netconf.Network, shard uint16) bool {
	return o.Open < o.Before && Loss{o.Round, shard, o.Before}.Verify(n, o.Proof)
}

// An Outcome without a reply has the length of one with a reply, so zeros follow its fields.
const denialFields = outcomeBody - nonceSize - tagSize

func (o *Outcome) putDenial(b []byte) {
	clear(b[:denialFields])
	b = append(append(b[:0], byte(o.Status)), o.Proof[:]...)
	be.AppendUint32(be.AppendUint64(b, o.Before), uint32(o.RenewIn.Milliseconds()))
}

func parseDenial(round uint64, b []byte) (Outcome, error) {
	o := Outcome{Round: round, Status: Status(b[0]), Proof: netconf.Signature(b[1:])}
	b = b[1+len(o.Proof):]
	o.Before = be.Uint64(b)
	o.RenewIn = time.Duration(be.Uint32(b[8:])) * time.Millisecond

	switch o.Status {
	case Aborted, NotIncluded, Expired, Pending, Stalled, Elsewhere, Renew:
		return o, nil
	}
	return Outcome{}, ErrInvalid
}

package record

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// An Epoch is the time for which the gateways issue tickets under one key.
type Epoch struct {
	// Number is greater than that of every earlier epoch. It is at least FirstRound, so it
	// also rises across a lost ledger. Tickets carry its low byte, which no other listed epoch has.
	Number     uint64
	FirstRound uint64
	Secret     mix.Digest // the key's hash
	// ReplacedIn is zero unless a revoked node may have the key. It is then the first round of the epoch that shut that node out.
	ReplacedIn uint64 `json:",omitempty"`
}

// MaxEpochs is the most epochs in a list. There are two, or more after revocations.
const MaxEpochs = 16

// Epochs is the one value in position 1's ledger that belongs to no round. Each new epoch replaces it.
type Epochs struct {
	List []Epoch // oldest first
	// Revoked is what the replica that drew the newest key had enforced before it did so.
	Revoked netconf.RevokedKeys `json:",omitempty"`
}

// TicketEpochs encodes and decodes that value.
const TicketEpochs Kind[Epochs] = "epochs"

// Newest is zero for an empty list.
func (e Epochs) Newest() Epoch {
	if len(e.List) == 0 {
		return Epoch{}
	}
	return e.List[len(e.List)-1]
}

// Next returns the list with one more epoch, which begins in the open round, and without those that have expired.
// With replace, the earlier keys count as stolen.
func (e Epochs) Next(s netconf.Schedule, open uint64, secret mix.Digest, revoked netconf.RevokedKeys, replace bool) Epochs {
	list := slices.DeleteFunc(slices.Clone(e.List), func(old Epoch) bool { return s.TicketKeyExpired(old.FirstRound, open) })
	for i := range list {
		if replace && list[i].ReplacedIn == 0 {
			list[i].ReplacedIn = open
		}
	}

	// The epoch that was the newest for the shortest time has the fewest tickets.
	for len(list) >= MaxEpochs {
		shortest := 0
		length := func(i int) uint64 { return list[i+1].FirstRound - list[i].FirstRound }
		for i := range len(list) - 1 {
			if length(i) <= length(shortest) {
				shortest = i
			}
		}
		list = slices.Delete(list, shortest, shortest+1)
	}

	next := Epoch{Number: max(e.Newest().Number+1, open), FirstRound: open, Secret: secret}
	for slices.ContainsFunc(list, func(old Epoch) bool { return uint8(old.Number) == uint8(next.Number) }) {
		next.Number++
	}
	return Epochs{append(list, next), revoked}
}

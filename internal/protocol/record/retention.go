package record

import (
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Lapsed reports whether a round's replies and board may be deleted, which is once the ledger has no commit record
// for it. Workers delete those by no other rule. Gateways keep a board until it is a week old as well.
//
// A record normally outlasts the round's retention. One that was lost with a ledger does not, and gateways may still
// have that round's board, so the retention must also have passed.
func (c Commits) Lapsed(n *netconf.Network, round uint64, now time.Time) bool {
	if round == 0 { // rounds count from 1
		return true
	}
	return c.Covers(round) && !c.Has(round) && now.Sub(n.Deadline(round)) >= n.At(round).KeptFor()
}

// FirstKept returns a round before which all have lapsed.
func (c Commits) FirstKept(n *netconf.Network, now time.Time) uint64 {
	first := min(n.OldestBoard(now), c.Next())
	if len(c.Rounds) > 0 {
		first = min(first, c.Rounds[0])
	}
	return first
}

// IsCold reports whether only a few clients can still lack their replies of a round. That is not so for a recent
// round, nor for one of the latest with onions, which everybody may claim after a stall or an outage. Anybody can
// invent claims for a day of cold rounds, so servers give those a small limit of their own.
func (c Commits) IsCold(n *netconf.Network, round uint64, now time.Time) bool {
	return round < n.Oldest(now) && !c.AmongLatest(round, netconf.RecentRounds)
}

// Lull returns the part of an open round's period in which position 1's links are idle, so that servers may copy old data.
// The last round's replies have normally left when it begins, and clients' uploads begin when it ends.
func Lull(n *netconf.Network, open uint64) (begins, ends time.Time) {
	return n.Opens(open).Add(n.Period * 2 / 5), n.Opens(open).Add(n.Period / 2)
}

// HasStalled reports whether none of the last few rounds has committed. Until then a round that runs into the Lull
// keeps it for itself. Afterwards it may never end, and there is only a finite amount to copy.
func (c Commits) HasStalled(open uint64) bool { return len(c.Since(max(open, 4)-4)) == 0 }

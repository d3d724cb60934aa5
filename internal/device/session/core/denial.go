package core

// A denial is an Outcome without a reply: aborted, not included or expired. A stolen gateway could send one for
// a reply that the other gateways have. So a denial ends the wait only if position 1 has signed it, or if two
// gateways have sent the same one. A datagram client normally has both at once, because of its hedged claim.
// On a connection, "not included" normally has a signature too, since a second gateway would cost a handshake.
// So does one from an overloaded gateway, and the answer to a claim that comes over half a period after the deadline.
// So a client that has only one gateway left asks that one again.
// No refusal of an upload ends the wait, but it counts as that gateway's "not included" if no other gateway
// was sent the onion.

import (
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A witness is one more than a gateway's index, or zero for none.
type witness uint16

// several stands for more than one gateway.
const several = ^witness(0)

// denials is what gateways have said about one onion.
type denials struct {
	by       [wire.Expired - wire.Replied]witness // for each status
	last     witness
	sentTo   witness
	askNext  witness // another gateway that is known to be alive
	refused  bool
	accepted bool
	entered  bool // a gateway has kept the onion for a draw

	askedAgain bool
	askAgainAt instant // set by the first denial
}

// lastDenier returns the gateway that sent the latest denial, or -1.
func (d *denials) lastDenier() int { return int(d.last) - 1 }

func (d *denials) noteUpload(gateway uint16) {
	if d.sentTo != 0 && d.sentTo != witness(gateway+1) {
		d.sentTo = several
		return
	}
	d.sentTo = witness(gateway + 1)
}

// mayAskAgain reports whether a denial has waited so long for a second gateway that the first is worth asking again.
func (m *Machine) mayAskAgain(o *owed) bool { return o.last != 0 && m.now >= o.askAgainAt }

// nextWitness returns where a round's next claim goes by datagram.
func (m *Machine) nextWitness(o *owed) uint16 {
	if o.askNext == 0 && m.mayAskAgain(o) && !o.askedAgain {
		o.askedAgain = true
		o.askNext = o.last
	}
	if asked := o.askNext; asked != 0 {
		o.askNext = 0
		return uint16(asked - 1)
	}

	gateway := o.gateway
	if o.claims == 1 && o.accepted && o.last == 0 && m.backup.is != 0 {
		if m.backup.is != witness(gateway+1) { // it sent no hedged claim, so the backups may be those of an earlier gateway
			return m.outsideZoneOf(gateway, m.secondBackup())
		}
		return m.secondBackup()
	}
	if o.claims > 1 || o.lastDenier() == int(gateway) || (o.refused && o.sentTo == witness(gateway+1)) {
		gateway = m.next(gateway)
	}
	if len(m.order) > 2 && o.lastDenier() == int(gateway) && !m.mayAskAgain(o) {
		gateway = m.next(gateway)
	}
	return gateway
}

// believes takes a denial, and reports whether it ends the wait.
func (m *Machine) believes(o *owed, a *attempt, denial *wire.Outcome) bool {
	gateway := a.exchange.Gateway
	switch denial.Status {
	case wire.NotIncluded:
		denial.Shard = o.shard
		denial.ID = o.id
	case wire.Expired:
		denial.Shard = o.shard
		denial.Open = max(m.round, o.round+1)
	}

	from := witness(gateway + 1)
	another := func(w witness) bool { return w != 0 && w != several && w != from }
	by := &o.by[denial.Status-wire.Aborted]
	refused := denial.Status == wire.NotIncluded && o.refused && !o.accepted && another(o.sentTo)
	if len(m.order) == 1 || another(*by) || refused || m.verifier.Proved(denial) {
		return true
	}

	// The zero ID has no proof. Its denial says only that the replies are kept, and the caller then names its onion.
	// That loses no reply, but links two runs, so the other gateways have their turn first.
	if denial.Status == wire.NotIncluded && o.id == (onion.ID{}) && m.mayAskAgain(o) {
		return true
	}

	if *by == 0 {
		// An old round need not wait for its turn to ask a second gateway.
		if o.claims == 0 {
			o.due = m.now + minGap // the hedged claim's Outcome may be on its way
		} else if !m.probablyLeftOut(o) || m.overloaded() {
			o.due = min(o.due, m.now+minGap)
		}
		if m.gateway != gateway && m.misses == 0 {
			o.askNext = witness(m.gateway + 1)
		} else if m.backup.is != from && m.backup.unanswered == 0 {
			o.askNext = m.backup.is
		}
		o.doubtAt = min(o.doubtAt, m.now+m.handshakeWait())
	}
	if o.last == 0 {
		o.askAgainAt = max(m.deadline(o.round)+m.net.Period, max(o.doubtAt, m.now)+m.net.Period/2) // the clocks may differ
	}
	*by = from
	o.last = from
	return false
}

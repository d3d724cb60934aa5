package core

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A denial is an Outcome without a reply: aborted, not included or expired. It carries no proof, and a
// stolen gateway could send one for a reply that the other gateways have. So a denial ends a request only
// when two gateways have sent the same one. A datagram client normally has both at once, because of its
// hedged Claim. A TLS client needs a handshake with a second gateway.
//
// The exception is an abort over TLS. Every client hears of an abort at once, and their handshakes could
// make the next round abort too. docs/known-issues.md lists this.

// believedAfter is how many denials in a row end a request in a network of two gateways. Two cannot
// allow for both a theft and a failure, so there the client gives up on a gateway that it has asked in
// vain between each two denials.
const believedAfter = 3

// denials is what gateways have denied about one request.
type denials struct {
	by        [wire.Expired - wire.Replied]uint16 // for each status, one more than the gateway that sent it, or zero
	refusedBy uint16                              // likewise; see noteRefusal
	inRow     uint8                               // since another gateway last said that it had no outcome yet
}

func (d *denials) include(gateway uint16) bool { return slices.Contains(d.by[:], gateway+1) }

// heardWaiting notes that a gateway is alive, and may still give an outcome.
func (d *denials) heardWaiting(gateway uint16) {
	if !d.include(gateway) {
		d.inRow = 0
	}
}

// noteRefusal counts the refusal of an upload as that gateway's "not included", if no other has been sent the onion.
// So a client that loses a flooded round's draw needs only its hedged Claim.
func (m *Machine) noteRefusal(r *request, gateway uint16) {
	elsewhere := func(a attempt) bool { return a.belongsTo(r) && a.asks == upload && a.gateway != gateway }
	if !slices.ContainsFunc(m.sent, elsewhere) {
		r.denials.refusedBy = gateway + 1
	}
}

// believes takes a denial, and reports whether it ends the request. If not, another gateway will be asked.
func (m *Machine) believes(r *request, from *Source, status wire.Status) bool {
	gateway := from.attempt.gateway
	by := &r.denials.by[status-wire.Aborted]
	if from.Stream && status == wire.Aborted {
		return true
	}
	another := func(witness uint16) bool { return witness != 0 && witness != gateway+1 }
	refused := status == wire.NotIncluded && !r.accepted && another(r.denials.refusedBy)
	if len(m.order) == 1 || another(*by) || refused {
		return true
	}

	// A replay, or a denial that was not asked for, must not postpone the request.
	asked := r.awaiting && r.isFresh(from)
	repeated := r.denials.include(gateway)
	*by = gateway + 1
	if repeated && !asked {
		return false
	}

	increment(&r.denials.inRow)
	if len(m.order) == 2 && r.denials.inRow >= believedAfter {
		return true
	}
	m.askAnother(r, gateway)
	return false
}

// askAnother turns a request away from a gateway that has denied it. That gateway may be the only one that
// works, so later uploads still go there.
func (m *Machine) askAnother(r *request, gateway uint16) {
	if r.asks == upload {
		m.demote(gateway) // no honest gateway knows the outcome yet
	}
	if r.gateway != gateway && r.awaiting {
		return // another is being asked already
	}

	r.awaiting = false
	r.misses = 0
	switch {
	case !r.onStream || m.datagramsWork:
		r.onStream = false
		r.gateway = m.gatewayAfter(gateway)
		r.due = m.now + minTimeout // the answer to the hedged Claim may be on its way
	case m.handingOver():
		r.due = m.now + m.net.Period
	default:
		r.due = m.handshakeAt(r)
	}
}

// handshakeAt is when a TLS client leaves a gateway that has denied a request. Overload and congestion keep many
// clients out of a round, and their handshakes would prolong both. So a client that has seen signs of either waits
// for the quiet part of a later round. So does one that has already failed to get a second gateway's answer.
func (m *Machine) handshakeAt(r *request) instant {
	period := m.net.Period
	waits := m.sparing() || r.uploadTimedOut || r.denials.inRow > 1
	if r.asks == upload || !waits {
		return m.now + m.draw(m.now, period/30, saltDelay)
	}

	wait := doubled(period, 4*period, r.denials.inRow/believedAfter)
	return m.quietMoment(m.now + wait + m.draw(m.now, wait, saltDelay))
}

// leavesDenier is called when a request is due. It reports whether the request is on a connection whose gateway
// has denied it, and if so begins a handover. The request is sent again when the next gateway greets the client.
// Until then it is repeated on the old connection and by datagram, like any other in a handover.
func (m *Machine) leavesDenier(r *request) bool {
	if !r.onStream || r.awaiting || !r.denials.include(r.gateway) || m.handingOver() {
		return false
	}
	m.demote(r.gateway)
	m.conn.resetBackoff() // as for a renewal, since the connection works
	m.leave(nil)
	if r.onStream {
		r.due = m.now + m.net.Period
	}
	m.wake = m.now
	return true
}

// returnToDenier takes a TLS client back to the gateway that denied a request, when the one that was to confirm
// that says "stalled". It reports whether it has.
func (m *Machine) returnToDenier(r *request) bool {
	if r == nil || r.denials.inRow == 0 || r.denials.include(m.conn.gateway) {
		return false
	}
	m.demote(m.conn.gateway)
	m.moveToEnd(func(g uint16) bool { return !r.denials.include(g) })
	m.leave(nil)
	return true
}

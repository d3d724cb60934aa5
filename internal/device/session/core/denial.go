package core

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A denial is an Outcome without a reply: aborted, not included or expired. It carries no proof, and a
// stolen gateway could send one for a reply that the other gateways have. So a denial ends a request only
// when two gateways have sent the same one. A datagram client normally has both at once, because of its
// hedged Claim. A TLS client needs a handshake with a second gateway.

// believedAfter is how many denials in a row end a request in a network of two gateways. Two cannot
// allow for both a theft and a failure, so there the client gives up on a gateway that it has asked in
// vain between each two denials.
const believedAfter = 3

// denials is what gateways have denied about one request.
type denials struct {
	by    [wire.Expired - wire.Replied]uint16 // for each status, one more than the gateway that sent it, or zero
	inRow uint8                               // since another gateway last said that it had no outcome yet
}

func (d *denials) include(gateway uint16) bool { return slices.Contains(d.by[:], gateway+1) }

// heardWaiting notes that a gateway is alive, and may still give an outcome.
func (d *denials) heardWaiting(gateway uint16) {
	if !d.include(gateway) {
		d.inRow = 0
	}
}

// believes takes a denial, and reports whether it ends the request. If not, another gateway will be asked.
func (m *Machine) believes(r *request, from *Source, status wire.Status) bool {
	gateway := from.attempt.gateway
	by := &r.denials.by[status-wire.Aborted]
	if len(m.order) == 1 || (*by != 0 && *by != gateway+1) {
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
	m.askAnother(r, gateway, status)
	return false
}

// askAnother turns a request away from a gateway that has denied it.
func (m *Machine) askAnother(r *request, gateway uint16, status wire.Status) {
	m.demote(gateway)
	if r.gateway != gateway && r.awaiting {
		return // another is being asked already
	}

	r.awaiting = false
	r.misses = 0
	if r.onStream && !m.datagramsWork {
		r.due = m.now + m.handshakeDelay(r, status)
		return
	}
	r.onStream = false
	r.gateway = m.order[0]
	r.due = m.now + minTimeout // the answer to the hedged Claim may be on its way
}

// handshakeDelay is how long a TLS client waits before it leaves a gateway that has denied a request. Every
// client hears of an abort at the cutoff, so those handshakes are spread out, and begin after the next round's mixing.
func (m *Machine) handshakeDelay(r *request, status wire.Status) time.Duration {
	period := m.net.Period
	least := period / 30
	switch {
	case r.asks == upload: // no honest gateway knows an outcome yet, and there is still time to upload elsewhere
	case m.sparing():
		least = period
	case status == wire.Aborted && r.denials.inRow == 1:
		least = period / 3
	}
	least = doubled(least, 4*period, r.denials.inRow-1)
	return least + m.draw(m.now, least, saltDelay)
}

// leavesDenier is called when a request is due. It reports whether the request is on a connection whose gateway
// has denied it, and if so begins a handover. The request is sent again when the next gateway greets the client.
func (m *Machine) leavesDenier(r *request) bool {
	if !r.onStream || r.awaiting || !r.denials.include(r.gateway) {
		return false
	}
	if m.conn.state == open && !m.handingOver() {
		m.demote(r.gateway)
		m.leave(nil)
	}
	if r.onStream {
		r.due = m.now + m.net.Period
		m.copyClaim(r)
	}
	m.wake = m.now
	return true
}

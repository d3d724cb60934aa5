package core

import "github.com/harborline/deaddrop/internal/protocol/wire"

// Ticket returns the ticket that the next datagram would carry, if there is one. The load
// generator uses it to check repeated outcomes, and to send what no real client would.
func (m *Machine) Ticket() (wire.Ticket, bool) { return m.ticket, m.hasTicket }

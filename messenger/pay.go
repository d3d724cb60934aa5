package messenger

import (
	"runtime"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/price"
)

// payingTime is roughly by how long the work delays a knock, in whole periods. See journal/price.md.
func (m *Messenger) payingTime() time.Duration {
	perTry := 2 * time.Minute / time.Duration(price.Full)
	if runtime.GOARCH == "wasm" {
		perTry *= 7 // 4 to 6 µs in Chromium on a server, where a native try took 0.7
	}
	return (perTry * time.Duration(m.net.KnockPrice(m.clock.Round()))).Round(m.net.Period())
}

// payLoop pays for the knocks of the contacts that have lines, until the run ends.
func (m *Messenger) payLoop(r *run) {
	for r.slots.Next(r.ctx) {
		changed := m.Changed()
		m.mu.Lock()
		lines := m.lines
		m.mu.Unlock()

		knocking := false
		for _, l := range lines {
			knocking = l.pay(r) || knocking
		}
		if !knocking {
			select {
			case <-changed:
			case <-r.ctx.Done():
			}
		}
	}
}

// pay makes one payment for the line's contact if it owes any, and reports whether it still wants to knock.
func (l *line) pay(r *run) (knocking bool) {
	for c := l.contact(); c != nil && r.ctx.Err() == nil; c = l.contact() {
		b, owed, knocking := c.NextBill()
		if !owed {
			return knocking
		}

		r.slots.Await(r.ctx)
		if key, found := l.m.try(b); found {
			c.Paid(b, key)
			return true // let the other lines have their turn
		}
	}
	return false
}

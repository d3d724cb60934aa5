package messenger

// A source pays for each knock with a proof of work, which is good for one round (package price).
// So the messenger works on the round that the contact's line will compose next, and the line stays
// idle until a round is paid for. The work starts only while the gate holds all traffic back, and
// it writes nothing. The pieces of a tip are free, since a desk takes them only after a knock.

import (
	"maps"
	"sync"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/price"
)

// A bill is all that a payment is bound to.
type bill struct {
	price.Bill
	to [32]byte
}

func (b bill) try() (ephemeral [32]byte, found bool) { return b.Try(b.to) }

// billFor returns what a conversation must pay to knock in a round, if it wants to.
func (m *Messenger) billFor(t *convo.Conversation, round uint64) (bill, bool) {
	k := t.WantedKnock(round)
	if k == nil {
		return bill{}, false
	}
	return bill{price.Bill{Price: price.Price(m.net.KnockPrice(round)), Round: round, Note: k.Note}, k.To}, true
}

// payingTime is roughly by how long the work delays a knock, in whole periods. See journal/price.md.
func (m *Messenger) payingTime() time.Duration {
	const perTry = 2 * time.Minute / time.Duration(price.Full)
	return (perTry * time.Duration(m.net.KnockPrice(m.round()))).Round(m.net.Period())
}

// A purse holds the payments that one contact has made and not used. It is never stored.
type purse struct {
	mu       sync.Mutex
	composed uint64 // the last round that the contact was asked to compose
	keys     map[bill]*[32]byte
}

// take returns the ephemeral key that pays a bill, or nil. It erases the others up to that round.
func (p *purse) take(b bill, round uint64) *[32]byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	key := p.keys[b]
	delete(p.keys, b)
	p.composed = round
	p.eraseBefore(round + 1)
	return key
}

// eraseBefore needs p.mu held.
func (p *purse) eraseBefore(round uint64) {
	maps.DeleteFunc(p.keys, func(b bill, key *[32]byte) bool {
		if b.Round < round {
			clear(key[:])
		}
		return b.Round < round
	})
}

func (p *purse) put(b bill, key [32]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.keys == nil {
		p.keys = map[bill]*[32]byte{}
	}
	p.keys[b] = &key
}

// compose is the conversation's Compose, except that it sends no knock that is unpaid.
func (c *contact) compose(t *convo.Conversation, round uint64) *client.Message {
	b, owed := c.m.billFor(t, round)
	key := c.purse.take(b, round)
	if owed && key == nil {
		return nil
	}

	m := t.Compose(round)
	if m != nil && m.Knock != nil {
		m.Knock.Ephemeral = key
	}
	return m
}

// nextBill returns the first of the contact's next two rounds that it has yet to pay for. The second
// serves if the line misses the first, or that knock fails.
func (c *contact) nextBill() (b bill, owed, knocking bool) {
	s, p := c.now.Load(), &c.purse
	p.mu.Lock()
	defer p.mu.Unlock()
	next := max(c.m.net.RoundAt(time.Now()), p.composed+1)
	p.eraseBefore(next)

	for round := next; round <= next+1 && s.Talk != nil; round++ {
		b, wanted := c.m.billFor(s.Talk, round)
		if wanted && p.keys[b] == nil {
			return b, true, true
		}
		knocking = knocking || wanted
	}
	return bill{}, false, knocking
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
		b, owed, knocking := c.nextBill()
		if !owed {
			return knocking
		}

		r.slots.Await(r.ctx)
		if key, found := l.m.try(b); found {
			c.purse.put(b, key)
			return true // let the other lines have their turn
		}
	}
	return false
}

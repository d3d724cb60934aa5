package knocklog

// A source that began without a proof of work can pay with a later knock. That gets an entry of its own, because
// changing the first knock's would take a write that the size of the board does not explain.

import (
	"maps"
	"slices"
)

// AddPayment notes that a source has paid, unless the log says so already.
func (l *Log) AddPayment(id string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.append(id, &logEntry{kind: payment})
}

// Payments lists the sources that have an entry from AddPayment.
func (l *Log) Payments() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.payments))
}

// ErasePayment removes a source's entry from AddPayment.
func (l *Log) ErasePayment(id string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e := l.payments[id]; e != nil {
		l.erase([]*logEntry{e})
		delete(l.payments, id)
	}
}

// Promote makes a knock a paid one, and moves it to their queue if it is waiting. It causes no write.
func (l *Log) Promote(id string) {
	l.change(id, func(s *source) {
		if s.head.paid {
			return
		}
		s.head.paid = true
		if i := slices.Index(l.queues[1], id); i >= 0 {
			l.queues[1] = slices.Delete(l.queues[1], i, i+1)
			l.queues[0] = append(l.queues[0], id)
		}
	})
}

package convo

// A partner that acknowledges a cancel piece lacks the record now. It may still have shown it, if
// its store has since gone back to before the record, and a folder that was copied back by hand leaves
// no trace of that. So a cancelled record is certain not to have arrived only if its last piece
// never left this device. Otherwise the record is exposed. No outcome shows that a piece reached nobody,
// because a corrupt position can deliver it and report an absence, an abort or a refusal.

import "github.com/harborline/deaddrop/internal/protocol/exchange"

// completes returns the number of the record that the piece with this number completes, or 0.
func (o *outbox) completes(number uint64) uint64 {
	s := o.Window[number-o.Acked.Count]
	if s.current().Control&flagLast == 0 {
		return 0
	}
	return s.Number
}

// noteExposure takes a result, and accounts for the rounds before it that will never have one.
func (c *Conversation) noteExposure(r exchange.Result) {
	if r.Round-c.s.Round > uint64(len(c.history.steps)) {
		c.ExposeAll() // the history may have lost some of those rounds
	}

	for i := range c.s.Out.Queue {
		record := &c.s.Out.Queue[i]
		if record.Cut < record.pieces() {
			continue
		}
		outstanding := false
		for _, round := range c.history.completing(record.Number, c.s.Round) {
			if round > r.Round {
				outstanding = true
			} else if round < r.Round || r.Talked {
				record.Exposed = true
			}
		}
		record.Stopped = record.Cancelled && !outstanding
	}
}

// ExposeAll assumes that the partner has got every last piece that may be on its way. Call it before
// passing HandleResult an absence in place of a reply. It changes c.
func (c *Conversation) ExposeAll() {
	for i := range c.s.Out.Queue {
		if r := &c.s.Out.Queue[i]; c.s.Met && r.Cut == r.pieces() && !r.Stopped {
			r.Exposed = true
		}
	}
}

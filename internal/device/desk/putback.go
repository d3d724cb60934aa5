package desk

// A folder that is put back by hand looks like one that was switched off. But a desk saves each issue before its block
// leaves, and the table serves that block for weeks. So a desk that reads a block of its own that its store has never built
// has been put back, and acts as after a restore. Only public values decide that.

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/table"
)

// NoteRead takes the heads of every read of the table, or none if the read has failed.
func (d *Desk) NoteRead(heads []table.Head) {
	key := [32]byte(d.Key())
	if i := slices.IndexFunc(heads, func(h table.Head) bool { return h.Desk == key }); i >= 0 {
		d.served.Store(heads[i].Issue)
	}
	select {
	case d.looked <- struct{}{}:
	default:
	}
}

// awaitFirstRead keeps a desk that has missed a build from making its next before it has looked, for up to a round.
func (d *Desk) awaitFirstRead(ctx context.Context) {
	if d.published.Load().Built >= d.latestIssue() {
		return
	}
	select {
	case <-d.looked:
	case <-time.After(d.Network.Period()):
	case <-ctx.Done():
	}
}

func (d *Desk) wasPutBack() bool {
	p, issue := d.published.Load(), d.served.Load()
	skipped := p.Skipped.First <= issue && issue <= p.Skipped.Last
	return issue != 0 && !p.Restored && (issue > p.Built || skipped)
}

// noticePutBack marks the conversations first, so that it is repeated after a failure or a crash. Only Publish calls it.
func (d *Desk) noticePutBack(pace func()) {
	if d.wasPutBack() && d.Restored(pace) == nil && d.savePublished(d.published.Load().restored()) == nil {
		d.AssignRows()
	}
}

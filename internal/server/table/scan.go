package table

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/protocol/table"
)

// Reading the table from memory costs as much as the arithmetic for twenty shares, or for a hundred with
// GFNI. So a share waits up to a thirtieth of a period for others, unless a batch is full sooner.
const (
	maxBatch       = 256
	scansPerPeriod = 30
)

type waitingShare struct {
	issue  *issue
	share  table.Share
	answer chan<- *table.Row // has room, and always gets one
}

// scan collects batches and answers them, until ctx ends. Shares wait in their connections' goroutines,
// so the limit on connections bounds the queue, and makes it fair.
func (s *Server) scan(ctx context.Context) {
	var scans errgroup.Group
	scans.SetLimit(s.Processors)
	defer scans.Wait()

	for ctx.Err() == nil {
		for issue, batch := range s.collect(ctx) {
			scans.Go(func() error {
				shares := make([]table.Share, len(batch))
				for i, w := range batch {
					shares[i] = w.share
				}
				rows := table.Scan(issue.blocks, shares)
				for i, w := range batch {
					clear(w.share)
					w.answer <- new(rows[i]) // a copy, or one slow reader would keep the whole batch in memory
				}
				return nil
			})
		}
	}
}

func (s *Server) collect(ctx context.Context) map[*issue][]waitingShare {
	batches := map[*issue][]waitingShare{}
	var due <-chan time.Time
	for range maxBatch {
		select {
		case w := <-s.shares:
			batches[w.issue] = append(batches[w.issue], w)
			if due == nil {
				due = time.After(s.Net.Period / scansPerPeriod)
			}
		case <-due:
			return batches
		case <-ctx.Done():
			return batches
		}
	}
	return batches
}

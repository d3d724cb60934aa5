package lookup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// ErrLate means that the time for uploading a block had passed before Upload was called.
var ErrLate = errors.New("the block was not ready in time for its issue")

// minStall is the least time for which an upload may make no progress.
const minStall = 15 * time.Second

// Upload sends a block to a server of a random position, and after each failure to one of the next position.
// It returns nil once one has the block on its disk, and gives up at the timetable's UploadEnds. It starts at once,
// so call it at the timetable's Upload, and not when the block happens to be ready.
func (c *Client) Upload(ctx context.Context, identity ed25519.PrivateKey, b *table.Block) error {
	if c.cfg.Net.Expired(c.round()) {
		return errExpired
	}
	times := table.TimetableOf(c.cfg.Net)
	ctx, cancel := context.WithTimeout(ctx, times.UploadEnds(b.Issue).Sub(c.cfg.Now()))
	defer cancel()

	var used servers
	err := ErrLate
	for p := c.uploads.IntN(table.Servers); ctx.Err() == nil; p = (p + 1) % table.Servers {
		var failure error
		used[p], failure = c.uploadTo(ctx, c.order(c.uploads, p+1, used[p]), identity, b, max(times.Step(), minStall))
		if failure == nil {
			return nil
		}
		if ctx.Err() == nil || err == ErrLate { // running out of time says less than the failure before it
			err = fmt.Errorf("upload to a table server of position %d: %w", p+1, failure)
		}
		sleep.For(ctx, times.Step()/8)
	}
	return err
}

// uploadTo makes one attempt, and returns the server that agreed to it.
func (c *Client) uploadTo(ctx context.Context, order []server, identity ed25519.PrivateKey, b *table.Block, stall time.Duration) (netconf.ID, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	stalled := time.AfterFunc(stall, hangUp)
	defer stalled.Stop()

	l, err := c.first(ctx, order, func(l *link) error {
		request, err := table.SignUpload(identity, b.Head, c.cfg.Net.ID, l.ConnectionState())
		if err == nil {
			_, err = l.call(table.KindUpload, request, 0)
		}
		return err
	})
	if err != nil {
		return netconf.ID{}, err
	}

	l.progress = func() { stalled.Reset(stall) }
	if err := b.Encode(l); err != nil {
		return l.id, err
	}
	_, err = table.ReadAnswer(l, table.KindUpload, 0)
	return l.id, err
}

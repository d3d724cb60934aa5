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

var errNoPermit = errors.New("the server has no permit, and may be revoked")

// minStall is the least time for which an upload may make no progress.
const minStall = 15 * time.Second

// Upload sends a block to a server of each position in turn, from a random one. It returns nil once servers of two
// positions have the block on their disks, since one may fail, be cut off or have just been revoked. If the other
// two positions fail, one server that shows its permit is enough. Upload gives up at the timetable's UploadEnds. It starts at once,
// so call it at the timetable's Upload, and not when the block happens to be ready.
func (c *Client) Upload(ctx context.Context, identity ed25519.PrivateKey, b *table.Block) error {
	if c.cfg.Net.Expired(c.round()) {
		return errExpired
	}
	times := table.TimetableOf(c.cfg.Net)
	ctx, cancel := context.WithTimeout(ctx, times.UploadEnds(b.Issue).Sub(c.cfg.Now()))
	defer cancel()

	var used servers
	confirmed := map[int]bool{} // by position
	permitted := false
	err := ErrLate
	first := c.uploads.IntN(table.Servers)
	for tries := 0; ctx.Err() == nil && (!permitted || tries < table.Servers); tries++ {
		p := (first + tries) % table.Servers
		var failure error
		used[p], failure = c.uploadTo(ctx, c.order(c.uploads, p+1, used[p]), identity, b, max(times.Step(), minStall))
		permitted = permitted || failure == nil
		if failure == nil || failure == errNoPermit {
			confirmed[p] = true
		}
		if len(confirmed) == 2 {
			return nil
		}
		if permitted {
			continue
		}

		if ctx.Err() == nil || err == ErrLate { // running out of time says less than the failure before it
			err = fmt.Errorf("upload to a table server of position %d: %w", p+1, failure)
		}
		sleep.For(ctx, times.Step()/8)
	}
	if permitted {
		return nil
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
	if _, err := table.ReadAnswer(l, table.KindUpload, 0); err != nil {
		return l.id, err
	}

	// Only a connection for a read brings the permit.
	stalled.Reset(stall)
	present := table.TimetableOf(c.cfg.Net).IssueAt(c.cfg.Now())
	again, err := c.open(ctx, server{id: l.id}, func(l *link) error { return l.takeManifest(c.cfg.Net, present) })
	if err != nil || again.key() != l.key() {
		return l.id, errNoPermit
	}
	return l.id, nil
}

package lookup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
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
// two positions fail, one server that shows its permit is enough. Each position may lose a zone, so
// it also tries a second zone of one of those positions. Upload gives up at the timetable's UploadEnds. It starts at once,
// so call it at the timetable's Upload, and not when the block happens to be ready.
func (c *Client) Upload(ctx context.Context, identity ed25519.PrivateKey, b *table.Block) error {
	if c.cfg.Net.Expired(c.round()) {
		return errExpired
	}
	times := table.TimetableOf(c.cfg.Net)
	ctx, cancel := context.WithTimeout(ctx, times.UploadEnds(b.Issue).Sub(c.cfg.Now()))
	defer cancel()

	stall := max(times.Step(), minStall)
	var used servers
	confirmed := map[int]netconf.ID{} // by position
	permitted := false
	err := ErrLate
	first := c.uploads.IntN(table.Servers)
	for tries := 0; ctx.Err() == nil && (!permitted || tries < table.Servers); tries++ {
		p := (first + tries) % table.Servers
		var failure error
		used[p], failure = c.uploadTo(ctx, c.order(c.uploads, p+1, used[p]), identity, b, stall)
		permitted = permitted || failure == nil
		if failure == nil || failure == errNoPermit {
			confirmed[p] = used[p]
		}
		if len(confirmed) == 2 {
			break
		}
		if permitted {
			continue
		}

		if ctx.Err() == nil || err == ErrLate { // running out of time says less than the failure before it
			err = fmt.Errorf("upload to a table server of position %d: %w", p+1, failure)
		}
		sleep.For(ctx, times.Step()/8)
	}
	if !permitted && len(confirmed) < 2 {
		return err
	}

	for _, p := range slices.Sorted(maps.Keys(confirmed)) {
		if others := c.otherZones(confirmed[p]); len(others) > 0 {
			if _, err := c.uploadTo(ctx, others, identity, b, stall); err == nil {
				break
			}
		}
	}
	return nil
}

// otherZones returns some servers of a server's position that would not be lost with it.
func (c *Client) otherZones(holder netconf.ID) []server {
	e := c.cfg.Net.Located(c.round())
	return slices.DeleteFunc(c.order(c.uploads, holder.Position, holder), func(s server) bool { return e.Zone(s.id) == e.Zone(holder) })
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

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

var (
	errNoPermit    = errors.New("the server has no permit, and may be revoked")
	errUnconfirmed = errors.New("it did not confirm the block in time; the connection may be too slow")
)

// minStall is the least time for which an attempt may make no progress before another starts.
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

	u := upload{Client: c, identity: identity, block: b, stall: max(times.Step(), minStall), outcomes: make(chan outcome), holders: map[int]netconf.ID{}, err: ErrLate}
	var used servers
	first := c.uploads.IntN(table.Servers)
	for tries := 0; ctx.Err() == nil && !u.hasTwoPositions() && (!u.permitted || tries < table.Servers); tries++ {
		p := (first + tries) % table.Servers
		used[p] = u.try(ctx, p+1, c.order(c.uploads, p+1, used[p]), u.hasTwoPositions)
		if !u.permitted && !u.hasTwoPositions() {
			sleep.For(ctx, times.Step()/8)
		}
	}

	hasOtherZone := false
	for _, position := range slices.Sorted(maps.Keys(u.holders)) {
		if others := c.otherZones(u.holders[position]); len(others) > 0 && !u.twoZones && ctx.Err() == nil {
			hasOtherZone = true
			u.try(ctx, position, others, func() bool { return u.twoZones })
		}
	}

	for u.pending > 0 {
		if u.hasTwoPositions() && (u.twoZones || !hasOtherZone) {
			cancel()
		}
		u.record(ctx, <-u.outcomes)
	}
	if u.permitted || u.hasTwoPositions() {
		return nil
	}
	return u.err
}

// An upload is the state of one call of Upload. Each attempt that a server has agreed to runs in a goroutine, and sends one outcome.
type upload struct {
	*Client
	identity ed25519.PrivateKey
	block    *table.Block
	stall    time.Duration
	outcomes chan outcome
	pending  int

	holders   map[int]netconf.ID // by position, the first server that confirmed the block
	permitted bool               // one that confirmed it has shown its permit
	twoZones  bool               // and one of those is not in the zone of its position's holder
	err       error
}

type outcome struct {
	position int
	link     *link // nil if no server agreed
	err      error
}

func (u *upload) hasTwoPositions() bool { return len(u.holders) >= 2 }

func (u *upload) record(ctx context.Context, o outcome) {
	u.pending--
	if o.err == nil || o.err == errNoPermit {
		zone := u.cfg.Net.Located(u.round()).Zone
		if holder, ok := u.holders[o.position]; !ok {
			u.holders[o.position] = o.link.id
		} else if o.err == nil && zone(holder) != zone(o.link.id) {
			u.twoZones = true
		}
	}

	switch {
	case o.err == nil:
		u.permitted = true
	case ctx.Err() == nil:
		u.err = fmt.Errorf("upload to a table server of position %d: %w", o.position, o.err)
	case u.err == ErrLate: // running out of time says less than the failure before it
		u.err = fmt.Errorf("upload to a table server of position %d: %w", o.position, errUnconfirmed)
	}
}

// otherZones returns some servers of a server's position that would not be lost with it.
func (c *Client) otherZones(holder netconf.ID) []server {
	e := c.cfg.Net.Located(c.round())
	return slices.DeleteFunc(c.order(c.uploads, holder.Position, holder), func(s server) bool { return e.Zone(s.id) == e.Zone(holder) })
}

// try starts an attempt, and returns the server that agreed to it, once the attempt has ended or stalled, or is no longer needed.
//
// A stalled attempt goes on beside the next (a hedged request). A proxy or a socket's buffer can take the whole block
// at once, and the server says nothing until it has all of it, so a slow upload looks the same as a dead one.
func (u *upload) try(ctx context.Context, position int, order []server, isNeedless func() bool) netconf.ID {
	attempt, hangUp := context.WithCancel(ctx)
	u.pending++
	l, err := u.agree(attempt, order, hangUp)
	if err != nil {
		hangUp()
		u.record(ctx, outcome{position, nil, err})
		return netconf.ID{}
	}

	stalled := time.NewTimer(u.stall)
	l.progress = func() { stalled.Reset(u.stall) }
	go func() {
		err := u.send(attempt, l)
		hangUp()
		u.outcomes <- outcome{position, l, err}
	}()
	for !isNeedless() {
		select {
		case <-stalled.C:
			return l.id
		case o := <-u.outcomes:
			u.record(ctx, o)
			if o.link == l {
				return l.id
			}
		}
	}
	return l.id
}

// agree finds a server that will take the block, and hangs up if that takes too long.
func (u *upload) agree(ctx context.Context, order []server, hangUp func()) (*link, error) {
	defer time.AfterFunc(u.stall, hangUp).Stop()
	return u.first(ctx, order, func(l *link) error {
		request, err := table.SignUpload(u.identity, u.block.Head, u.cfg.Net.ID, l.ConnectionState())
		if err == nil {
			_, err = l.call(table.KindUpload, request, 0)
		}
		return err
	})
}

// send returns nil or errNoPermit if the server has confirmed the block.
func (u *upload) send(ctx context.Context, l *link) error {
	if err := u.block.Encode(l); err != nil {
		return err
	}
	if _, err := table.ReadAnswer(l, table.KindUpload, 0); err != nil {
		return err
	}

	// Only a connection for a read brings the permit.
	l.progress()
	ctx, cancel := context.WithTimeout(ctx, u.stall)
	defer cancel()
	present := table.TimetableOf(u.cfg.Net).IssueAt(u.cfg.Now())
	again, err := u.open(ctx, server{id: l.id}, func(l *link) error { return l.takeManifest(u.cfg.Net, present) })
	if err != nil || again.key() != l.key() {
		return errNoPermit
	}
	return nil
}

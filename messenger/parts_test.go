package messenger

// Short names for what the tests use of the messenger's parts.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk"
	"github.com/harborline/deaddrop/internal/device/history"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/device/spool"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

type (
	entry       = history.Entry
	progress    = desk.Progress
	fetched     = desk.Fetched
	openedBoard = desk.OpenedBoard
)

const (
	deskRecord       = desk.KeysRecord
	boardsRecord     = desk.ProgressRecord
	partSize         = history.PartSize
	paddedRecordSize = contact.PaddedSize
	parkedLag        = contact.ParkedLag
	presentFor       = contact.PresentFor
	maxUnread        = contact.MaxUnread
	longSilence      = contact.LongSilence
)

var (
	encode        = records.Encode
	contactRecord = contact.RecordName
	cardRecord    = contact.CardRecordName

	errRequest    = contact.ErrRequest
	errEnded      = contact.ErrEnded
	errNoMessage  = history.ErrNoMessage
	errUnfinished = history.ErrUnfinished
)

// A host is a user's machine, whose clock a test can make wrong.
type host struct {
	clockError atomic.Int64 // nanoseconds
	uptime     func() clock.Uptime
}

func newHost() *host {
	return &host{uptime: func() clock.Uptime { return clock.Uptime{} }} // as if it were off between two runs
}

func (h *host) Now() time.Time       { return time.Now().Add(time.Duration(h.clockError.Load())) }
func (h *host) Uptime() clock.Uptime { return h.uptime() }

func (u *user) round() uint64                      { return u.clock.Round() }
func (u *user) put(name string, data []byte) error { return u.writer.Put(name, data) }

func showMinute(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 UTC") }

// A filer is the last stage of a desk that is not running.
type filer struct {
	*desk.Filer
	spool *spool.Spool
}

func (u *user) newFiler() filer {
	waiting := must(u.desk.OpenSpool())
	u.fixture.Cleanup(func() { waiting.Close() })
	return filer{u.desk.NewFiler(waiting, func() {}), waiting}
}

// fileBoard spools and files a board that has some knocks for the desk, and some other boxes.
func (f filer) fileBoard(round uint64, knocks []client.OpenedKnock, others []client.BoxContent) {
	b := openedBoard{Knocks: knocks, Contents: append(make([]client.BoxContent, len(knocks)), others...)}
	check(f.spool.Add(round, true, b.Encode()))
	f.Report(desk.Reach{Through: round})
	f.TakeNews()
	check(f.File(context.Background()))
}

func tipCost(packed []byte, noise int, period time.Duration) (TipCost, error) {
	usual, most, err := convo.TipKnocks(packed)
	check(err)
	return costOfKnocks(usual, most, noise, period)
}

package messenger

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

const (
	setAside = "set aside on the disk"
	stopped  = "has stopped reading"
	dropped  = "were dropped"
	gone     = "boards were gone"
)

// withRoom lowers the number of sources that a desk's log takes.
func (u *user) withRoom(unpaid, paid int) *user {
	u.desk.Limits.Unpaid = unpaid
	u.desk.Limits.Paid = paid
	return u
}

func (u *user) spooled() []string { return must(filepath.Glob(filepath.Join(u.dir, "spool.*"))) }

// declineUntilEmpty returns how many requests a running desk showed, and their texts.
func (u *user) declineUntilEmpty() (requests int, texts []string) {
	for u.fixture.rounds(3); len(u.requests()) > 0; u.fixture.rounds(3) {
		for _, id := range u.requests() {
			requests++
			texts = append(texts, u.texts(id, false)...)
		}
		check(u.DeclineAll())
	}
	return requests, texts
}

// withholdBoard makes one board fail until the result is set.
func (b fixture) withholdBoard(round uint64) (released *atomic.Bool) {
	released = new(atomic.Bool)
	b.ScriptBoards = func(d *gw.Download) bool {
		if d.Round != round || released.Load() {
			return false
		}
		d.Close()
		return true
	}
	return released
}

// The log is full before a tip comes, and stays full until the boards and the day's key are long gone.
// The desk is restarted in the middle of a board. Every request must be shown once, and the tip whole.
func TestPaidRequestsBeyondTheLogWaitInTheSpool(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).withRoom(2, 3).start()
		b.knockAndPay(desk, randomNotes(10)...)
		b.postLongTip(desk)
		if b.rounds(1); len(desk.requests()) != 3 || !desk.warned(setAside) || desk.warned(dropped) {
			b.Fatalf("%d requests, and the warnings %q", len(desk.requests()), desk.Status().Warnings)
		}
		check(desk.DeclineAll())
		b.rounds(1)
		check(desk.Close())

		time.Sleep(20 * 24 * time.Hour)
		desk.reopen().withRoom(2, 3).start()
		b.rounds(10)
		if _, kept := desk.desk.Keys().Key(1); kept {
			b.Error("the spool made the desk keep an old daily key")
		}
		if requests, texts := desk.declineUntilEmpty(); requests != 8 || !slices.Equal(texts, []string{tipOf(1000)}) {
			b.Errorf("%d of 8 requests were shown, with %d texts", requests, len(texts))
		}
		if len(desk.spooled()) > 1 || desk.warned(setAside) {
			b.Errorf("%d boards are still spooled; %q", len(desk.spooled()), desk.Status().Warnings)
		}
	})
}

// The same with the real limits. One board has more paid knocks than the log takes.
func TestNoPaidKnockIsDropped(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		if effort.Racing { // which would take minutes
			desk.withRoom(2*MaxRequests, 3*MaxRequests)
		}
		var knocks []client.OpenedKnock
		for _, note := range randomNotes(desk.desk.Limits.Paid + 2500) {
			knocks = append(knocks, client.OpenedKnock{Note: note, Paid: true})
		}
		filer := desk.newFiler()
		filer.fileBoard(1, knocks, nil)

		for range 3 {
			desk.desk.ShowRequests(func() {})
			check(desk.DeclineAll())
		}
		desk.reopen().newFiler().fileBoard(2, nil, nil)
		if left := desk.desk.Knocks.Count(); left != len(knocks)-3*MaxRequests {
			b.Errorf("of %d knocks, %d were declined and %d are left", len(knocks), 3*MaxRequests, left)
		}
	})
}

func TestATipInAFullLogStillGetsItsPieces(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).withRoom(1, 1).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.rounds(3)
		b.knockAndPay(desk, randomNotes(1)...)
		b.until("it is posted", func() bool { return source.tipState(toDesk) == TipPosted })
		if !desk.hasWholeTip() || !desk.warned(setAside) {
			b.Errorf("the desk has %+v; %q", desk.Contacts(), desk.Status().Warnings)
		}
	})
}

// An unpaid flood has filled the inbox and all the room that it can get. A source's tip must be kept, and shown at once.
func TestAnUnpaidFloodKeepsNoSourceOut(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		const room = 2*MaxRequests + 10
		desk := b.create(Options{Desk: "Desk"}).withRoom(room, room+1)
		addTipKnocks(desk, room)
		desk.start()
		b.knock(desk, randomNotes(1)...)
		b.postLongTip(desk)
		if !desk.warned(dropped) {
			b.Errorf("the warnings are %q", desk.Status().Warnings)
		}

		isTip := func(id ID) bool { return desk.tipState(id) == TipWhole }
		if !slices.ContainsFunc(desk.requests(), isTip) {
			b.Error("the tip is not shown beside the flood")
		}
		check(desk.DeclineMany(slices.DeleteFunc(desk.requests(), isTip)...))
		if !slices.ContainsFunc(desk.reopen().requests(), isTip) {
			b.Error("the tip is not among the next requests")
		}
	})
}

// The desk's store is from a version that asked no price, and so are the knocks that wait on the boards.
func TestKnocksFromBeforeAnUpgradeCountAsPaid(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		check(desk.put(boardsRecord, []byte(`{"Next":1}`)))
		b.knock(desk, randomNotes(5)...)
		b.rounds(2)

		desk.reopen().withRoom(1, 2).start()
		if requests, _ := desk.declineUntilEmpty(); requests != 5 {
			b.Errorf("%d of 5 requests were shown", requests)
		}
	})
}

// The spool has room for one board, behind a full log or a withheld board.
func TestADeskWithoutRoomStopsAndDropsNothing(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, withheld := range []bool{false, true} {
		withFixtureOver(t, false, func(b fixture) {
			released := b.withholdBoard(1)
			released.Store(!withheld)
			desk := b.create(Options{Desk: "Desk"})
			if !withheld {
				desk.withRoom(1, 1)
			}
			desk.desk.Limits.Spool = 150 // less than a board of one box
			desk.start()
			for range 6 {
				b.knockAndPay(desk, randomNotes(1)...)
				b.rounds(1)
			}
			if s := desk.Status(); !desk.warned(stopped) || s.BoardsBehind == 0 {
				b.Errorf("withheld %v: %d boards behind, with the warnings %q", withheld, s.BoardsBehind, s.Warnings)
			}

			released.Store(true)
			if requests, _ := desk.declineUntilEmpty(); requests != 6 || len(desk.Status().Warnings) > 0 {
				b.Errorf("withheld %v: %d of 6 requests were shown; %q", withheld, requests, desk.Status().Warnings)
			}
		})
	}
}

// A folder has the name of the first file, so that cannot be written.
func TestABoardThatCannotBeSpooledIsNotRead(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		obstacle := filepath.Join(desk.dir, "spool.0.1.true")
		check(os.MkdirAll(filepath.Join(obstacle, "inner"), 0o700))
		b.postLongTip(desk)
		if next := desk.desk.Progress().Next; next != 1 || !desk.warned(stopped) {
			b.Errorf("the desk is at round %d, with the warnings %q", next, desk.Status().Warnings)
		}

		check(os.RemoveAll(obstacle))
		if b.rounds(2); !desk.hasWholeTip() || desk.warned(stopped) {
			b.Errorf("the desk has %+v; %q", desk.Contacts(), desk.Status().Warnings)
		}
	})
}

func TestALostSpoolIsFetchedAgainOrReported(t *testing.T) {
	effort.SkipUnlessFull(t)
	losses := []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 40) }}
	for _, lose := range losses {
		for _, absence := range []time.Duration{0, 2 * client.BoardsKept} {
			withFixtureOver(t, false, func(b fixture) {
				b.keepBoardsForOnlyADay()
				desk := b.create(Options{Desk: "Desk"}).withRoom(1, 1).start()
				b.knockAndPay(desk, randomNotes(3)...)
				b.rounds(20)
				check(desk.Close())
				for _, path := range desk.spooled() {
					check(lose(path))
				}

				time.Sleep(absence)
				desk.reopen().start()
				b.rounds(4)
				if complete := len(desk.requests()) == 3; complete != (absence == 0) || complete == desk.warned(gone) {
					b.Errorf("after %v there are %d requests; %q", absence, len(desk.requests()), desk.Status().Warnings)
				}
			})
		}
	}
}

// Promises P50 and P65. A withheld board keeps the later ones in the spools of two desks.
func TestTheSpoolShowsNoKnockAndIsWiped(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		b.withholdBoard(1)
		desk, other := b.create(Options{Desk: "Desk"}).start(), b.create(Options{Desk: "Other"}).start()
		notes := randomNotes(5)
		b.rounds(1)
		b.knockAndPay(desk, notes...)
		b.rounds(3)

		sizes := func(u *user) (list []int) {
			for _, path := range u.spooled() {
				data := must(os.ReadFile(path))
				if bytes.Contains(data, notes[0][:8]) {
					b.Error("a note is in plain text")
				}
				list = append(list, len(data))
			}
			return list
		}
		if got, want := sizes(desk), sizes(other); len(desk.requests()) != len(notes) || !slices.Equal(got[:2], want[:2]) {
			b.Errorf("%d requests; the files have %v bytes, and at another desk %v", len(desk.requests()), got, want)
		}

		check(desk.Wipe())
		check(other.Close())
		check(Wipe(other.dir))
		if left := append(desk.spooled(), other.spooled()...); len(left) > 0 {
			b.Errorf("wiping left %v", left)
		}
	})
}

// Over 4,000,000 boxes come before the desk has searched any, and a tip is behind them.
func TestABoardThatComesWhileTheDeskIsFarBehindIsSearchedForPieces(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		b.rounds(1)
		b.postLongTip(desk)

		boxes := 350_000
		if effort.Racing {
			boxes = 1000
		}
		section := openedBoard{Contents: make([]client.BoxContent, boxes)}.Encode()
		waiting := must(desk.desk.OpenSpool())
		for i := range 12 {
			check(waiting.Add(1, i == 11, section))
		}
		check(waiting.Close())

		desk.start()
		if b.rounds(2); !desk.hasWholeTip() {
			b.Errorf("the desk has %+v", desk.Contacts())
		}
	})
}

func TestADeskSaysWhichTimeItMissed(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		b.keepBoardsForOnlyADay()
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(10)
		from := b.Net.Deadline(desk.round() - 1)
		check(desk.Close())

		time.Sleep(client.BoardsKept + 3*time.Hour)
		desk.reopen().start()
		b.rounds(2)
		if want := showMinute(from) + " and " + showMinute(from.Add(3*time.Hour+time.Minute-1)); !desk.reopen().warned(want) {
			b.Errorf("the warnings %q lack %q", desk.Status().Warnings, want)
		}
	})
}

// A desk comes back after two hours with its clock 23 hours ahead, so it skips boards. It reads them once the clock is set.
func TestAClockThatWasAheadMakesADeskReportNoLoss(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, restart := range []bool{false, true} {
		withFixtureOver(t, false, func(b fixture) {
			desk := b.create(Options{Desk: "Desk"})
			b.knock(desk, randomNotes(1)...)
			time.Sleep(2 * time.Hour)
			desk.clockError.Store(int64(23 * time.Hour))
			desk.start()
			b.rounds(10)

			desk.clockError.Store(0)
			if restart {
				desk.reopen().start()
			}
			if b.rounds(10); len(desk.requests()) != 1 || desk.warned(gone) {
				b.Errorf("restart %v: %d requests; %q", restart, len(desk.requests()), desk.Status().Warnings)
			}
		})
	}
}

func TestARequestSaysWhetherItHasPaid(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		b.knock(desk, randomNotes(1)...)
		b.rounds(3)
		b.knockAndPay(desk, randomNotes(1)...)
		b.rounds(3)
		if list := desk.reopen().Contacts(); len(list) != 2 || list[0].Unpaid || !list[1].Unpaid {
			b.Errorf("the requests are %+v", list)
		}
	})
}

func TestANewPassphraseChangesTheSpoolsKey(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		check(desk.Close())
		stolen := b.open(b.copyStore(desk.dir))

		waiting := must(desk.reopen().desk.OpenSpool())
		check(waiting.Add(1, true, []byte("before")))
		check(desk.changeSecret(secret, secret))
		check(waiting.Add(2, true, []byte("after")))
		check(waiting.Close())

		if got := stolen.opensSpoolOf(desk); got != nil {
			b.Errorf("an earlier copy of the store opens %q", got)
		}
		if got := desk.reopen().opensSpoolOf(desk); !slices.Equal(got, []string{"before", "after"}) {
			b.Errorf("the desk opens %q", got)
		}
	})
}

// opensSpoolOf lists the boards in a desk's spool for which u has the key.
func (u *user) opensSpoolOf(desk *user) (boards []string) {
	u.desk.Folder = desk.dir
	waiting := must(u.desk.OpenSpool())
	defer waiting.Close()
	for _, e := range waiting.Entries() {
		if data, err := waiting.Read(e, func() {}); err == nil {
			boards = append(boards, string(data))
		}
	}
	return boards
}

func TestTheSpoolsKeyChangesAlthoughTheDeskStopsJustAfterItsPassphrase(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		check(desk.Close())
		stolen := b.open(b.copyStore(desk.dir))

		b.want(desk.reopen().desk.ChangeSpoolKey(func() error {
			check(desk.store.ChangeSecret(secret, secret, func() {}))
			return ErrClosed
		}, func() {}), ErrClosed)
		desk.reopen().start()
		b.rounds(1)

		waiting := must(desk.reopen().desk.OpenSpool())
		check(waiting.Add(1, true, []byte("after")))
		check(waiting.Close())
		if thief, own := stolen.opensSpoolOf(desk), desk.opensSpoolOf(desk); thief != nil || !slices.Contains(own, "after") {
			b.Errorf("an earlier copy of the store opens %q, and the desk %q", thief, own)
		}
	})
}

func TestADeskKeepsTryingToChangeItsSpoolsKey(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		check(desk.Close())
		stolen := b.open(b.copyStore(desk.dir))

		b.want(desk.reopen().desk.ChangeSpoolKey(func() error { return ErrClosed }, func() {}), ErrClosed)
		desk.reopen().disk.set(func(int64) error { return errDisk })
		desk.start()
		if b.rounds(2); !desk.warned("old key") {
			b.Errorf("the warnings are %q", desk.Status().Warnings)
		}
		desk.disk.set(nil)
		if b.rounds(4); desk.warned("old key") {
			b.Error("the warning stays")
		}

		waiting := must(desk.reopen().desk.OpenSpool())
		check(waiting.Add(1, true, []byte("after")))
		check(waiting.Close())
		if thief, own := stolen.opensSpoolOf(desk), desk.opensSpoolOf(desk); thief != nil || !slices.Contains(own, "after") {
			b.Errorf("an earlier copy of the store opens %q, and the desk %q", thief, own)
		}
	})
}

func TestAPaidKnockIsShownInAnInboxThatIsFullOfUnpaidOnes(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		b.knock(desk, randomNotes(MaxRequests+10)...)
		b.until("the inbox is full", func() bool { return len(desk.requests()) == MaxRequests })
		b.knockAndPay(desk, randomNotes(1)...)
		b.rounds(3)
		if all, paid := (inbox{desk.Messenger}).Requests(); all != MaxRequests+1 || paid != 1 {
			b.Errorf("%d requests are shown, and %d of them are paid", all, paid)
		}
	})
}

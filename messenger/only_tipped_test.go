package messenger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// meets gives the source a line at the desk, and reports whether the source comes to the mailbox.
func (b *tableFixture) meets() bool {
	check(b.desk.Resume(b.toSource))
	b.rounds(10)
	return b.desk.sees(b.toSource).Present
}

func TestASourceThatOnlyReadsVisitsNoMailbox(t *testing.T) {
	effort.SkipUnlessFull(t)
	returns := map[string]func(b *tableFixture){
		"it writes":             func(b *tableFixture) { must(b.source.Send(b.toDesk, "more")) },
		"it resumes":            func(b *tableFixture) { check(b.source.Resume(b.toDesk)) },
		"it chooses a lifetime": func(b *tableFixture) { check(b.source.SetExpiry(b.toDesk, time.Hour)) },
		"it writes after another contact has used its line": func(b *tableFixture) {
			check(b.source.Remove(must(b.source.Invite("Another"))))
			must(b.source.Send(b.toDesk, "more"))
		},
	}
	for name, act := range returns {
		t.Run("until "+name, func(t *testing.T) {
			withTable(t, "a tip", func(b *tableFixture) {
				b.listAndAccept()
				must(b.desk.Send(b.toSource, "an answer"))
				b.comeBack()
				b.wantTexts(b.source, b.toDesk, "an answer")
				if b.meets() {
					b.Fatal("the desk has met a source that only reads")
				}
				if act(b); !b.meets() {
					b.Errorf("the source stays away: %+v", b.source.sees(b.toDesk))
				}
			})
		})
	}
}

func TestATipToAListedDeskIsPostedWithoutVisitingAMailbox(t *testing.T) {
	withEmptyTable(t, func(f fixture) {
		b := &tableFixture{fixture: f, desk: f.create(Options{Desk: "Desk"}).start(), source: f.create(Options{}).start()}
		tabletest.List(b.World, table.RowStep, must(b.desk.Listing()).Key)
		b.rounds(5)
		b.toDesk = must(b.source.KnockWithTip("", must(b.desk.Card()), "a tip"))
		b.until("the knock arrives", func() bool { return len(b.desk.requests()) == 1 })
		b.toSource = b.desk.requests()[0]
		check(b.desk.Accept(b.toSource, ""))
		b.wantStates(b.source, b.toDesk, Sending)
		if c := b.source.sees(b.toDesk); !c.Parked || !c.BorrowsLine {
			b.Errorf("the source sees %+v", c)
		}

		b.until("the tip is whole", func() bool { return b.desk.tipState(b.toSource) == TipWhole })
		if b.rounds(10); b.meets() {
			b.Error("the desk has met the source")
		}

		check(b.source.Park(b.toDesk))
		must(b.source.Send(b.toDesk, "more"))
		if b.meets() {
			b.Error("writing has resumed a conversation that the user had parked")
		}
	})
}

func TestAReconnectionStaysParkedAsItsUserChose(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, c := range map[string]struct{ listed, byHand bool }{
		"parked by hand": {true, true}, "parked by hand, at a desk that is not listed": {false, true}, "only tipped": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			withTable(t, "a tip", func(b *tableFixture) {
				if c.listed {
					b.listAndAccept()
					b.comeBack()
				} else {
					check(b.desk.AcceptParked(b.toSource, ""))
				}
				if c.byHand {
					check(b.source.Park(b.toDesk))
				}
				b.toDesk = must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
				b.until("the tip is posted", func() bool { return b.source.tipState(b.toDesk) == TipPosted })
				b.toSource = b.desk.requests()[0]
				check(b.desk.AcceptParked(b.toSource, ""))

				must(b.source.Send(b.toDesk, "more"))
				if met := b.meets(); met == c.byHand {
					b.Errorf("the source came to its mailbox: %v", met)
				}
				if check(b.source.Resume(b.toDesk)); !b.meets() {
					b.Error("the source stays away")
				}
			})
		})
	}
}

func TestASourceIsToldThatItsDeskIsNoLongerListed(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		b.Publish(b.desk.round()+4, func(d *netconf.Configuration) { d.Desks = nil })
		b.until("the source is told", func() bool { return b.source.told(b.toDesk, "is not listed") })
		if b.meets() {
			b.Error("the end of the listing has brought the source to its mailbox")
		}
	})
}

func TestASourceWhoseDeskLeavesTheListBeforeAnsweringIsTold(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		tabletest.List(b.World, table.RowStep, must(b.desk.Listing()).Key)
		b.until("the source is parked", func() bool { return b.source.sees(b.toDesk).Parked })
		b.rounds(issueRounds)
		b.Publish(b.desk.round()+4, func(d *netconf.Configuration) { d.Desks = nil })
		b.until("the source is told", func() bool { return b.source.told(b.toDesk, "is not listed") })
	})
}

func TestAListingThatBeginsMuchLaterParksNobody(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		listing := netconf.Desk{Key: netconf.Bytes(b.desk.desk.Key()), Rows: table.RowStep}
		b.Publish(b.desk.round()+100*issueRounds, func(d *netconf.Configuration) { d.Desks = []netconf.Desk{listing} })
		edition := b.source.Status().Edition
		b.until("both have the edition", func() bool { return min(b.source.Status().Edition, b.desk.Status().Edition) > edition })
		check(b.desk.AcceptParked(b.toSource, ""))
		if b.rounds(2); b.source.sees(b.toDesk).Offline.Answered || b.desk.sees(b.toSource).Offline.Answered {
			b.Error("answers are said to wait in the table")
		}
		if !b.meets() {
			b.Error("the source stays away")
		}
	})
}

func TestASourceIsToldWhileItsDeskLacksItsLifetime(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		check(b.source.SetExpiry(b.toDesk, time.Hour))
		if b.comeBack(); !b.source.told(b.toDesk, "has not confirmed your choice") {
			b.Errorf("the source sees %+v", b.source.sees(b.toDesk))
		}
		b.post("")
		if b.comeBack(); b.source.sees(b.toDesk).Problem != "" || b.desk.sees(b.toSource).Expiry != time.Hour {
			b.Errorf("the source sees %+v, and the desk %+v", b.source.sees(b.toDesk), b.desk.sees(b.toSource))
		}
	})
}

func TestARestoredSourceThatIsParkedIsToldToResume(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		dir := b.TempDir()
		check(restore(dir, secret, must(b.source.backup(secret))))
		if restored := b.open(dir); !restored.told(b.toDesk, "resume it") {
			b.Errorf("the source sees %+v", restored.sees(b.toDesk))
		}
	})
}

func TestADeskDoesNotMissASourceThatOnlyReads(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		check(b.desk.Resume(b.toSource))
		check(b.desk.edit(b.toSource, func(s *contact.Snapshot) error {
			s.AssignedAt -= int64(2 * contact.LongSilence)
			return nil
		}))
		if problem := b.desk.sees(b.toSource).Problem; problem != "" {
			b.Errorf("the desk is told %q", problem)
		}
	})
}

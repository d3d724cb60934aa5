package messenger

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

func TestARevokedJournalistsInvitationEnds(t *testing.T) {
	revocations := map[string]func(b fixture, desk *user) *user{
		"by the owner": func(_ fixture, desk *user) *user {
			check(desk.RevokeJournalist("Ana"))
			return desk.reopen()
		},
		"by a restore": func(b fixture, desk *user) *user {
			dir := b.TempDir()
			check(restore(dir, secret, must(desk.backup(secret))))
			return b.open(dir)
		},
	}
	for name, revoke := range revocations {
		t.Run(name, func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				desk := b.create(Options{Desk: "Desk"})
				must(desk.AddJournalist("Ana"))
				toSource := must(desk.As("Ana").Invite("A source"))
				must(desk.Send(toSource, "for the source alone"))
				b.want(desk.RevokeJournalist("Nobody"), ErrNoJournalist)
				invitation := desk.sees(toSource).Invitation

				desk = revoke(b, desk).start()
				ana := b.create(Options{}).start()
				toDesk := must(ana.Join("Desk", invitation))
				if b.rounds(10); ana.sees(toDesk).State == Active || !desk.told(toSource, "access was revoked") {
					b.Errorf("the journalist sees %+v, and the desk %+v", ana.sees(toDesk), desk.sees(toSource))
				}
				b.wantStates(desk, toSource, Failed)
			})
		})
	}
}

func TestARestrictionFollowsASourceThatReconnects(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		must(b.desk.AddJournalist("Ana"))
		must(b.desk.AddJournalist("Bo"))
		b.listAndAccept()
		check(b.desk.SetReaders(b.toSource, []string{"Ana"}))
		must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
		b.until("the request is whole", b.desk.hasWholeTip)

		for range 2 {
			if ana, bo := b.desk.As("Ana").Contacts(), b.desk.As("Bo").Contacts(); len(ana) != 2 || len(bo) != 0 {
				b.Errorf("the reader sees %d conversations, and the other %d", len(ana), len(bo))
			}
			b.desk.reopen()
		}

		check(b.desk.Remove(b.toSource))
		if len(b.desk.reopen().As("Bo").Contacts()) != 0 {
			b.Error("the restriction went with the old conversation")
		}
	})
}

// The rest of the tip may never come. Until it does, the desk cannot tell the two requests apart.
func TestARestrictionFollowsFromTheKnockOn(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		must(b.desk.AddJournalist("Ana"))
		must(b.desk.AddJournalist("Bo"))
		b.listAndAccept()
		check(b.desk.SetReaders(b.toSource, []string{"Ana"}))
		must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
		must(b.create(Options{}).start().KnockWithTip("", must(b.desk.Card()), "another source"))
		b.until("the knocks arrive", func() bool { return len(b.desk.requests()) == 2 })
		check(b.source.Close())

		for range 2 {
			if ana, bo := b.desk.As("Ana").Contacts(), b.desk.As("Bo").Contacts(); len(ana) != 3 || len(bo) != 0 {
				b.Errorf("the reader sees %d conversations, and the other %d", len(ana), len(bo))
			}
			b.desk.reopen()
		}

		b.desk.start()
		b.until("the other journalist has the other tip", func() bool { return len(b.desk.As("Bo").Search("another source", 0)) == 1 })
		if bo := b.desk.As("Bo").Contacts(); len(bo) != 1 {
			b.Errorf("the other journalist sees %+v", bo)
		}
	})
}

func TestBugAnAbandonedReconnectionStaysHidden(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "the other journalist sees 1") {
		return
	}
	withFixtureOver(t, false, func(f fixture) {
		b := &tableFixture{fixture: f, desk: f.create(Options{Desk: "Desk"}).start(), source: f.create(Options{}).start()}
		b.toDesk = must(b.source.Knock("", must(b.desk.Card())))
		b.until("the knock arrives", func() bool { return len(b.desk.requests()) == 1 })
		b.toSource = b.desk.requests()[0]
		check(b.desk.AcceptParked(b.toSource, ""))
		_, request := b.reconnectRestricted()
		check(b.source.Close())

		// The boards of two days are skipped, because reading them takes the test too long.
		check(b.desk.Close())
		time.Sleep(3 * 24 * time.Hour)
		skipped := b.desk.reopen().desk.Progress()
		skipped.Next = b.desk.round()
		check(b.desk.put(boardsRecord, encode(skipped)))
		b.desk.reopen().start()
		b.until("the desk gives up the tip", func() bool { return b.desk.tipState(request) == TipIncomplete })
		if bo := b.desk.As("Bo").Contacts(); len(bo) != 0 {
			b.Errorf("the other journalist sees %d", len(bo))
		}
	})
}

func TestAReconnectionWhoseTipFailsSendsNothingElse(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		var aborting atomic.Bool
		b.Takes = func(uint64) (time.Duration, bool) { return gw.Latency, aborting.Load() }
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		old := must(source.Knock("", must(desk.Card())))
		b.until("the knock arrives", func() bool { return len(desk.requests()) == 1 })
		check(desk.AcceptParked(desk.requests()[0], ""))

		toDesk := must(source.Reconnect(old, must(desk.Card())))
		must(source.Send(toDesk, "for one journalist"))
		b.until("the second knock arrives", func() bool { return len(desk.requests()) == 1 })
		aborting.Store(true)
		b.until("the tip fails", func() bool { return source.tipState(toDesk) == TipFailed })
		aborting.Store(false)
		toSource := desk.requests()[0]
		check(desk.Accept(toSource, ""))

		b.rounds(100)
		b.wantTexts(desk, toSource)
		if _, err := source.Send(toDesk, "more"); err == nil || !source.told(toDesk, "reconnect again") {
			b.Errorf("sending gave %v, and the source sees %+v", err, source.sees(toDesk))
		}
	})
}

func TestAColleagueCannotTakeARestrictedSourceThatReconnects(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		must(b.desk.AddJournalist("Ana"))
		must(b.desk.AddJournalist("Bo"))
		b.listAndAccept()
		check(b.desk.SetReaders(b.toSource, []string{"Ana"}))
		must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
		b.until("the knock arrives", func() bool { return len(b.desk.requests()) == 1 })
		b.want(b.desk.As("Bo").SetReaders(b.desk.requests()[0], []string{"Bo"}), ErrNoContact)
		check(b.desk.SetReaders(b.desk.requests()[0], []string{"Bo"}))

		b.until("the request is whole", b.desk.hasWholeTip)
		if ana, bo := b.desk.As("Ana").Contacts(), b.desk.As("Bo").Contacts(); len(ana) != 2 || len(bo) != 0 {
			b.Errorf("the reader sees %d conversations, and the other %d", len(ana), len(bo))
		}
	})
}

func TestOnlyAReaderIsResponsibleForAConversation(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		must(desk.AddJournalist("Ana"))
		must(desk.AddJournalist("Bo"))
		id := must(desk.Invite("A source"))
		check(desk.Assign(id, "Bo"))
		check(desk.SetReaders(id, []string{"Ana"}))
		if err := desk.Assign(id, "Bo"); err == nil || desk.sees(id).Assignee != "" {
			b.Errorf("it is assigned to %q: %v", desk.sees(id).Assignee, err)
		}
	})
}

func TestMessagesStillDisappearAfterReconnecting(t *testing.T) {
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		check(b.source.SetExpiry(b.toDesk, time.Hour))
		check(b.desk.SetExpiry(b.toSource, time.Hour))
		toDesk := must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
		b.until("the request is whole", b.desk.hasWholeTip)
		toSource := b.desk.requests()[0]
		check(b.desk.AcceptParked(toSource, ""))

		if source, desk := b.source.sees(toDesk).Expiry, b.desk.sees(toSource).Expiry; source != time.Hour || desk != time.Hour {
			b.Errorf("the source's messages disappear after %v, and the desk's after %v", source, desk)
		}
		if !b.source.told(toDesk, "has not confirmed your choice") { // it cannot know whether the desk still had the setting
			b.Errorf("the source sees %+v", b.source.sees(toDesk))
		}
	})
}

func TestReconnectingBringsBackNoLifetimeThatWasTurnedOff(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		check(b.desk.SetExpiry(b.toSource, time.Hour))
		b.rounds(2)
		check(b.source.SetExpiry(b.toDesk, 0))
		b.toDesk = must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
		b.until("the request is whole", b.desk.hasWholeTip)
		b.toSource = b.desk.requests()[0]
		check(b.desk.Accept(b.toSource, ""))

		b.until("both agree", func() bool { return b.source.sees(b.toDesk).Expiry == b.desk.sees(b.toSource).Expiry })
		if d := b.source.sees(b.toDesk).Expiry; d != 0 {
			b.Errorf("messages disappear after %v", d)
		}
	})
}

func TestAReconnectionThatItsUserCutsShortSendsNothingElse(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		toDesk := must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
		b.until("the knock arrives", func() bool { return len(b.desk.requests()) == 1 })
		refused := func(err error) bool { return err != nil && strings.Contains(err.Error(), "reconnect again") }

		check(b.source.Park(toDesk))
		if _, err := b.source.PostCostOf(toDesk, "more"); err == nil || !strings.Contains(err.Error(), "resume it") {
			b.Errorf("after parking, a post gives %v", err)
		}
		check(b.source.Cancel(toDesk, 1))
		if _, err := b.source.Send(toDesk, "more"); !refused(err) {
			b.Errorf("after cancelling, sending gives %v", err)
		}
	})
}

func TestAWholeReconnectionKeepsANarrowerRestriction(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		must(b.desk.AddJournalist("Ana"))
		must(b.desk.AddJournalist("Bo"))
		b.listAndAccept()
		check(b.desk.SetReaders(b.toSource, []string{"Ana", "Bo"}))
		must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
		b.until("the knock arrives", func() bool { return len(b.desk.requests()) == 1 })
		check(b.desk.SetReaders(b.desk.requests()[0], []string{"Ana"}))

		b.until("the request is whole", b.desk.hasWholeTip)
		if bo := b.desk.As("Bo").Contacts(); len(bo) != 1 {
			b.Errorf("the journalist who was left out sees %d conversations", len(bo))
		}
	})
}

// reconnectRestricted restricts the source to Ana, and returns once the desk has its reconnection's knock.
func (b *tableFixture) reconnectRestricted() (toDesk, request ID) {
	must(b.desk.AddJournalist("Ana"))
	must(b.desk.AddJournalist("Bo"))
	check(b.desk.SetReaders(b.toSource, []string{"Ana"}))
	toDesk = must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
	b.until("the knock arrives", func() bool { return len(b.desk.requests()) == 1 })
	return toDesk, b.desk.requests()[0]
}

func (b *tableFixture) restoreSource(backup []byte) {
	check(b.source.Close())
	dir := b.TempDir()
	check(restore(dir, secret, backup))
	b.source = b.open(dir)
}

func TestARestoredReconnectionGoesOnOnceItsDeskConfirmsTheTip(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, answered := range map[string]bool{"the backup has no row": false, "the backup has a row": true} {
		t.Run(name, func(t *testing.T) {
			withTable(t, "", func(b *tableFixture) {
				b.listAndAccept()
				toDesk, toSource := b.reconnectRestricted()
				check(b.source.Remove(b.toDesk))
				check(b.desk.AcceptParked(toSource, ""))
				if answered {
					b.comeBack()
				}
				backup := must(b.source.backup(secret))
				b.until("the tip is whole", func() bool { return b.desk.tipState(toSource) == TipWhole })

				b.restoreSource(backup)
				b.comeBack()
				must(b.desk.Send(toSource, "an answer"))
				b.comeBack()
				b.wantTexts(b.source, toDesk, "an answer")
				b.toDesk = toDesk
				b.post("a reply")
				b.wantTexts(b.desk, toSource, reconnectText, "a reply")
			})
		})
	}
}

func TestARestoredReconnectionSendsNothingBeforeItsTip(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, answered := range map[string]bool{"the backup has no row": false, "the backup has a row": true} {
		t.Run(name, func(t *testing.T) {
			withTable(t, "", func(b *tableFixture) {
				if answered {
					b.listAndAccept()
				} else {
					check(b.desk.AcceptParked(b.toSource, ""))
				}
				toDesk, toSource := b.reconnectRestricted()
				check(b.source.Remove(b.toDesk))
				check(b.desk.Accept(toSource, ""))
				if answered {
					b.comeBack()
				}
				must(b.source.Send(toDesk, "for Ana"))

				b.restoreSource(must(b.source.backup(secret)))
				b.source.start()
				b.rounds(10)
				check(b.source.Confirm(toDesk, 0))
				b.rounds(100)
				if len(b.desk.As("Bo").Messages(toSource)) > 0 {
					b.Error("the other journalist reads the source")
				}
				if !answered {
					b.wantTexts(b.desk, toSource, reconnectText, "for Ana")
				} else if !b.source.told(toDesk, "reconnect again") {
					b.Errorf("the source sees %+v", b.source.sees(toDesk))
				}
			})
		})
	}
}

func TestAReconnectionWhoseRepeatedKnockWasParkedCanPost(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		old := b.toDesk
		b.toDesk, b.toSource = b.reconnectRestricted()
		check(b.source.Remove(old))
		b.until("the tip is posted", func() bool { return b.source.tipState(b.toDesk) == TipPosted })
		check(b.source.KnockAgain(b.toDesk))
		check(b.source.Park(b.toDesk))
		check(b.desk.AcceptParked(b.toSource, ""))
		b.comeBack()
		b.post("a reply")
		b.wantTexts(b.desk, b.toSource, reconnectText, "a reply")
	})
}

func TestADeclinedReconnectionIsRestrictedWhenItKnocksAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		toDesk, request := b.reconnectRestricted()
		b.until("the tip is posted", func() bool { return b.source.tipState(toDesk) == TipPosted })
		for range 2 {
			check(b.desk.Decline(request))
			b.desk.reopen().start()
			b.rounds(3)
			check(b.source.KnockAgain(toDesk))
			b.until("the knock arrives", func() bool { return len(b.desk.requests()) == 1 })
			request = b.desk.requests()[0]
			if c := b.desk.sees(request); c.Continues != b.toSource || len(b.desk.As("Bo").Contacts()) > 0 {
				b.Fatalf("the request is %+v", c)
			}
		}
	})
}

func TestARequestFollowsTheReadersOfTheConversationThatItContinues(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		_, request := b.reconnectRestricted()
		b.until("the request is whole", b.desk.hasWholeTip)
		wantReaders := func(want ...string) {
			b.Helper()
			if got, later := b.desk.sees(request).Readers, b.desk.reopen().sees(request).Readers; !slices.Equal(got, want) || !slices.Equal(later, want) {
				b.Errorf("the readers are %q, and %q after a restart; want %q", got, later, want)
			}
		}
		for _, readers := range [][]string{nil, {"Bo"}, {"Ana", "Bo"}} {
			check(b.desk.SetReaders(b.toSource, readers))
			wantReaders(readers...)
		}

		check(b.desk.SetReaders(request, []string{"Ana"}))
		for _, readers := range [][]string{{"Bo"}, nil} {
			check(b.desk.As("Bo").SetReaders(b.toSource, readers))
			wantReaders("Ana")
		}
	})
}

func TestNoReceiptIsAdvisedWhileALineCanFindARestoredDesk(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		check(b.desk.Resume(b.toSource))
		b.until("they meet", func() bool { return b.desk.sees(b.toSource).State == Active })
		backup := must(b.desk.backup(secret))
		b.until("the keys are renewed", func() bool { return b.desk.sees(b.toSource).Renewals == 1 })
		b.rounds(4)
		check(b.source.Park(b.toDesk))
		b.comeBack()

		check(b.desk.Close())
		dir := b.TempDir()
		check(restore(dir, secret, backup))
		b.desk = b.open(dir).start()
		b.comeBack()
		if c := b.source.sees(b.toDesk); c.Offline.ConfirmDue || !strings.Contains(c.Problem, "post nothing") {
			b.Errorf("the source sees %+v, and is told %q", c.Offline, c.Problem)
		}

		check(b.source.Resume(b.toDesk))
		must(b.source.Send(b.toDesk, "are you there?"))
		b.until("the text arrives", func() bool { return len(b.desk.texts(b.toSource, false)) == 1 })
		if b.source.told(b.toDesk, "post nothing") {
			b.Error("the advice stays")
		}
	})
}

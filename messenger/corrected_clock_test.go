package messenger

import (
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

const issueTime = issueRounds * gw.Period

func TestADeskThatStartedWithAnOldDateReadsAndTends(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		check(b.desk.AcceptParked(b.toSource, ""))
		b.desk.reopen().clockError.Store(int64(-27 * 365 * day))
		b.desk.start()
		b.rounds(2)
		b.desk.clockError.Store(0)
		set := b.desk.round()

		b.postBriefTip(must(b.desk.Card()), "a tip")
		b.rounds(3)
		tended := b.desk.desk.Inbox.Sources()[0].Now().Tended
		if len(b.desk.requestTexts()) != 1 || tended < set {
			b.Errorf("the desk has the tips %q, and last erased keys in round %d, before %d", b.desk.requestTexts(), tended, set)
		}
	})
}

// wantAnswerSoon checks that a new answer reaches the source, without any post of the source's.
func (b *tableFixture) wantAnswerSoon(desk *user, when string) {
	b.Helper()
	must(desk.Send(b.toSource, "an answer"))
	b.rounds(issueRounds)
	b.comeBack()
	if got := b.source.texts(b.toDesk, false); len(got) != 1 || must(desk.Listing()).Err != "" {
		b.Fatalf("%s, the source has %q, and the listing is %+v", when, got, must(desk.Listing()))
	}
	b.wantStates(desk, b.toSource, Published)
}

// The clock is set right at different times before a build is due by the wrong clock.
func TestADeskPublishesOnceItsClockIsSet(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, off := range []time.Duration{40*issueTime + 3*gw.Period, -2 * issueTime} {
		for _, before := range []time.Duration{gw.Period / 4, 7 * gw.Period / 4, 6 * gw.Period} {
			withTable(t, "a tip", func(b *tableFixture) {
				b.listAndAccept()
				b.comeBack()
				check(b.source.Close())
				b.desk.clockError.Store(int64(off))
				times := table.TimetableOf(b.Net)
				build := times.Build(times.IssueAt(time.Now().Add(off)) + 3*issueRounds)
				time.Sleep(time.Until(build.Add(-off - before)))
				b.desk.clockError.Store(0)
				b.wantAnswerSoon(b.desk, "off by "+off.String()+" until "+before.String()+" before a build")
			})
		}
	}
}

// The answer is written before the first build, while the clock is wrong or just after it has been set.
func TestADeskThatIsRestoredUnderAWrongClockSealsForTheNextIssue(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, off := range []time.Duration{40 * issueTime, issueTime, -3 * issueTime} {
		for _, setFirst := range []bool{false, true} {
			withTable(t, "a tip", func(b *tableFixture) {
				b.listAndAccept()
				backup := must(b.desk.backup(secret))
				b.rounds(6 * issueRounds)
				b.comeBack()
				check(b.source.Close())
				times := table.TimetableOf(b.Net)
				issue := times.IssueAt(time.Now()) + 2*issueRounds
				time.Sleep(time.Until(times.Begins(issue)))
				check(b.desk.Close())

				b.desk.dir = b.TempDir()
				check(restore(b.desk.dir, secret, backup))
				b.desk.reopenOffBy(off).start()
				b.rounds(1)
				if setFirst {
					b.desk.clockError.Store(0)
					b.rounds(2)
				}
				must(b.desk.Send(b.toSource, "an answer"))
				b.desk.clockError.Store(0)

				time.Sleep(time.Until(times.Begins(issue + issueRounds).Add(gw.Period)))
				b.source.reopen().start()
				b.rounds(1)
				if got := b.source.texts(b.toDesk, false); len(got) != 1 {
					b.Errorf("off by %v, set first: %v; the source has %q, and the listing is %+v", off, setFirst, got, must(b.desk.Listing()))
				}
			})
		}
	}
}

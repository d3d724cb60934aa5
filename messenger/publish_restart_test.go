package messenger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// The desk stops and starts at so many steps of the timetable after the time of its build.
func TestARestartSkipsNoIssueInSilence(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, c := range []struct {
		stop, start int
		published   bool
	}{{-1, 1, true}, {1, 1, true}, {1, 4, true}, {-1, 4, true}, {3, 4, true}, {1, 7, false}, {-1, 7, false}} {
		withTable(t, "a tip", func(b *tableFixture) {
			b.listAndAccept()
			b.comeBack()
			check(b.source.Close())
			times := table.TimetableOf(b.Net)
			issue := times.IssueAt(time.Now()) + 2*issueRounds
			at := func(steps int) { time.Sleep(time.Until(times.Build(issue).Add(time.Duration(steps) * times.Step()))) }
			at(-2)
			must(b.desk.Send(b.toSource, "an answer"))

			at(c.stop)
			check(b.desk.Close())
			at(c.start)
			b.desk.reopen().start()
			at(13)
			b.source.reopen().start()
			b.rounds(1)

			read := len(b.source.texts(b.toDesk, false)) == 1
			if err := must(b.desk.Listing()).Err; read != c.published || (err == "") != c.published {
				b.Errorf("%+v: the answer was read: %v, and the desk's error is %q", c, read, err)
			}
			b.rounds(issueRounds)
			b.comeBack()
			b.wantTexts(b.source, b.toDesk, "an answer")
			b.wantStates(b.desk, b.toSource, Published)
			if h := b.desk.Health(); !h.Working {
				b.Errorf("%+v: an issue later the desk says %+v", c, h)
			}
		})
	}
}

func TestADeskWorksAgainBeforeItsNextRead(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.servers.Close()
		b.until("the desk's read has failed", func() bool { return b.desk.warned("cannot be read") && !b.desk.Health().Working })

		b.servers.Resume()
		b.until("the desk publishes", func() bool { return must(b.desk.Listing()).Err == "" })
		b.desk.warn("table", "as if no read had been due yet")
		if h := b.desk.Health(); !h.Working {
			b.Errorf("the desk says %+v", h)
		}
	})
}

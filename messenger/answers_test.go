package messenger

// Sources and desks that reach each other without a line.

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

const issueRounds = 8

// A tableFixture has table servers, a desk, and a source that has knocked there. Both are running.
type tableFixture struct {
	fixture
	servers          *tabletest.Servers
	desk, source     *user
	toSource, toDesk ID
}

func withTable(t *testing.T, tip string, f func(*tableFixture)) {
	bubble.Test(t, func(t *testing.T) {
		w, servers := tabletest.NewWorld(t, issueRounds)
		b := &tableFixture{fixture: fixture{World: w, T: t, compress: true}, servers: servers}
		b.desk = b.create(Options{Desk: "Desk"}).start()
		b.source = b.create(Options{}).start()
		b.toDesk = must(b.source.KnockOnce("", must(b.desk.Card()), tip))
		b.until("the knock and the tip are posted", func() bool {
			return len(b.desk.requests()) == 1 && b.source.tipState(b.toDesk) != TipSending
		})
		b.toSource = b.desk.requests()[0]
		f(b)
	})
}

// listAndAccept gives the source a row, and no line.
func (b *tableFixture) listAndAccept() {
	check(b.desk.AcceptParked(b.toSource, ""))
	tabletest.List(b.World, table.RowStep, must(b.desk.Listing()).Key)
	b.rounds(5)
}

// comeBack keeps the source away until the table has the desk's present state, and then runs it for a round.
func (b *tableFixture) comeBack() {
	check(b.source.Close())
	b.rounds(issueRounds + 4)
	b.source.reopen().start()
	b.rounds(1)
}

// post queues a text, unless that is empty, and returns once it is on the boards.
func (b *tableFixture) post(text string) (cost PostCost) {
	b.Helper()
	var number uint64
	if text != "" {
		number = must(b.source.Send(b.toDesk, text))
	}
	cost = must(b.source.PostCost(b.toDesk, number))
	check(b.source.Post(b.toDesk, number, cost))
	b.until("the post ends", func() bool { return b.source.sees(b.toDesk).Offline.Posting == nil })
	b.rounds(2)
	return cost
}

func (b fixture) wantTexts(u *user, id ID, want ...string) {
	b.Helper()
	if got := u.texts(id, false); !slices.Equal(got, want) {
		b.Fatalf("got %.40q, want %.40q; %+v", got, want, u.Status().Warnings)
	}
}

func (b fixture) wantStates(u *user, id ID, want ...MessageState) {
	b.Helper()
	var got []MessageState
	for _, m := range u.Messages(id) {
		if m.Mine {
			got = append(got, m.State)
		}
	}
	if !slices.Equal(got, want) {
		b.Fatalf("the states are %v, want %v; %+v", got, want, u.Status().Warnings)
	}
}

func TestAnAnswerWaitsAndAPostIsHeard(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		check(b.desk.AcceptParked(b.toSource, ""))
		must(b.desk.Send(b.toSource, "written before the listing"))
		check(b.source.Close())
		tabletest.List(b.World, table.RowStep, must(b.desk.Listing()).Key)
		b.rounds(5)
		b.comeBack()
		b.wantTexts(b.source, b.toDesk, "written before the listing")
		b.wantStates(b.desk, b.toSource, Published)
		b.wantStates(b.source, b.toDesk, Delivered)

		before := b.knocksSent()
		cost := b.post("a reply")
		if sent := b.knocksSent() - before; sent != cost.Knocks || cost.Renews || b.source.Status().KnocksUsed != b.knocksSent() {
			b.Errorf("%d boxes for %+v; %d of %d are counted", sent, cost, b.source.Status().KnocksUsed, b.knocksSent())
		}
		b.wantStates(b.source, b.toDesk, Delivered, Posted)
		for range 2 { // the second time, the post is only in the desk's log
			b.wantTexts(b.desk, b.toSource, "a tip", "a reply")
			b.wantStates(b.desk, b.toSource, Delivered)
			b.desk.reopen().start()
		}

		b.comeBack()
		b.wantStates(b.source, b.toDesk, Delivered, Delivered)
		if l := must(b.desk.Listing()); l.State != Served || l.Used != 1 || l.Err != "" || b.desk.Status().FreeLines != 1 {
			b.Errorf("the listing is %+v, with %d free lines", l, b.desk.Status().FreeLines)
		}
		if problems := b.desk.sees(b.toSource).Problem + b.source.sees(b.toDesk).Problem; problems != "" || len(b.desk.desk.Knocks.Posts()) > 0 {
			b.Errorf("%d posts are left in the log; %s", len(b.desk.desk.Knocks.Posts()), problems)
		}
	})
}

func TestASourceAddsToItsTip(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.source.reopen().start()
		b.want(errorOf(b.source.PostCost(b.toDesk, 0)), ErrNotAnswered)
		number := must(b.source.Send(b.toDesk, "a correction"))
		cost := must(b.source.PostCost(b.toDesk, number))
		b.want(b.source.Post(b.toDesk, number, PostCost{}), ErrCostChanged)
		check(b.source.Post(b.toDesk, number, cost))
		b.want(b.source.Post(b.toDesk, number, cost), ErrPosting)
		b.until("the addition is posted", func() bool {
			if got := len(b.desk.Contacts()); got != 1 || !cost.Addition {
				b.Fatalf("the desk shows %d requests for %+v", got, cost)
			}
			return b.source.Messages(b.toDesk)[1].State == Posted
		})
		b.wantTexts(b.desk.reopen().start(), b.toSource, "a tip", "a correction")

		b.listAndAccept()
		b.post("before the answer was read")
		b.comeBack()
		b.wantStates(b.source, b.toDesk, Delivered, Delivered, Delivered)

		check(b.desk.Resume(b.toSource))
		must(b.source.Send(b.toDesk, "on the line"))
		b.rounds(12)
		b.wantTexts(b.desk, b.toSource, "a tip", "a correction", "before the answer was read", "on the line")
		if left := b.desk.desk.Knocks.Count(); left != 0 {
			b.Errorf("%d knocks are left in the log", left)
		}
	})
}

func TestARepeatedKnockShowsAndTakesNoLine(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		check(b.desk.AcceptParked(b.toSource, ""))
		b.rounds(2)
		if c := b.desk.reopen().start().sees(b.toSource); !c.KnockedAgain.IsZero() || c.Offline.Answered {
			b.Fatalf("after one knock, at a desk that is not listed: %+v", c)
		}
		check(b.source.KnockAgain(b.toDesk))
		b.rounds(4)
		if c := b.desk.reopen().sees(b.toSource); c.KnockedAgain.IsZero() || !c.Parked || !strings.Contains(c.Problem, "knocked again") {
			b.Fatalf("after two knocks: %+v", c)
		}
		check(b.desk.Dismiss(b.toSource))
		if c := b.desk.reopen().sees(b.toSource); c.Problem != "" {
			b.Error(c.Problem)
		}
	})
}

// Promise: nothing that arrives makes a source send, even if the desk asks for a confirmation.
func TestMoreAnswersWaitUntilTheUserConfirms(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		answers := strings.Fields("a b c d e f g h i j")
		for _, text := range answers {
			must(b.desk.Send(b.toSource, text))
		}
		must(b.desk.SendFile(b.toSource, Attachment{Name: "a.txt", Data: []byte("a file")}))
		must(b.source.Send(b.toDesk, "only queued"))
		before := b.knocksSent()
		b.rounds(6 * issueRounds) // so a scheduled read brings them
		b.wantTexts(b.source, b.toDesk, answers[:8]...)
		if o := b.source.sees(b.toDesk).Offline; o.MoreAnswers != 2 || o.NeedLine != 1 || !o.ConfirmDue || b.knocksSent() != before {
			b.Fatalf("%+v, after %d boxes", o, b.knocksSent()-before)
		}

		b.post("")
		b.comeBack()
		b.wantTexts(b.source, b.toDesk, answers...)
		b.wantTexts(b.desk, b.toSource)

		check(b.desk.Resume(b.toSource))
		b.until("the file arrives", func() bool { return b.desk.Messages(b.toSource)[10].State == Delivered })
		b.wantTexts(b.source, b.toDesk, append(answers, "")...)
		b.wantTexts(b.desk, b.toSource, "only queued")
	})
}

// A seized desk knows the conversation's mailbox, so a source that has parked it must not go there.
func TestAParkedSourceReadsAndPostsAndVisitsNoMailbox(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		check(b.source.Park(b.toDesk))
		b.listAndAccept()
		check(b.desk.Resume(b.toSource))
		if cost := b.post("an addition"); !cost.Addition {
			b.Fatal("the source has already read a row")
		}
		must(b.desk.Send(b.toSource, "an answer"))
		b.comeBack()

		other := must(b.source.Invite("takes the line"))
		b.want(b.source.Post(b.toDesk, 0, must(b.source.PostCost(b.toDesk, 0))), ErrNoLine)
		check(b.source.Park(other))
		if cost := b.post("a reply"); !cost.Renews {
			b.Error("the keys of a knock without a tip were not renewed")
		}
		b.rounds(8)
		b.wantTexts(b.source, b.toDesk, "an answer")
		b.wantTexts(b.desk, b.toSource, "an addition", "a reply")
		if heard := must(b.desk.find(b.toSource)).Now().Talk.LastHeard(); heard != 0 || !b.source.sees(b.toDesk).Parked {
			b.Errorf("the desk's line heard the source in round %d", heard)
		}

		check(b.source.reopen().Resume(other))
		b.want(b.source.reopen().Resume(b.toDesk), ErrNoLine)
		b.checkOnions(2)
	})
}

func TestDisappearingAnswersAndPostsLeaveNoCopy(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		check(b.desk.SetExpiry(b.toSource, time.Minute))
		must(b.desk.Send(b.toSource, longAnswer(0)))
		b.comeBack()
		b.post(tipOf(2500))
		b.wantTexts(b.source, b.toDesk, longAnswer(0))
		b.wantTexts(b.desk, b.toSource, "a tip", tipOf(2500))

		check(b.source.MarkRead(b.toDesk))
		check(b.desk.MarkRead(b.toSource))
		b.rounds(8)
		b.comeBack()
		b.wantTexts(b.source, b.toDesk)
		if len(b.desk.desk.Knocks.Posts()) > 0 || b.source.holds(`"Packed"`) || b.desk.holds(`"Packed"`, longAnswer(0)[:40]) {
			b.Error("a store still has a message that has disappeared")
		}
	})
}

func TestASourceReconnectsAfterARestoreFromBeforeARenewal(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		backup := must(b.source.backup(secret))
		check(b.source.Renew(b.toDesk, must(b.source.RenewCost(b.toDesk))))
		b.rounds(30)
		b.comeBack()
		b.post("under the new keys")
		must(b.desk.Send(b.toSource, "the restored store cannot open this"))

		check(b.source.Close())
		dir := b.TempDir()
		check(restore(dir, secret, backup))
		b.source = b.open(dir)
		b.comeBack()
		if o := b.source.sees(b.toDesk).Offline; !o.ConfirmDue || o.ReconnectDue {
			b.Fatalf("%+v", o)
		}
		b.post("")
		b.until("the source is told to reconnect", func() bool { return b.source.sees(b.toDesk).Offline.ReconnectDue })
		b.wantStates(b.desk, b.toSource, Published)

		again := must(b.source.Reconnect(b.toDesk, must(b.desk.Card())))
		b.until("the tip is posted", func() bool { return b.source.tipState(again) == TipPosted })
		request := b.desk.sees(b.desk.requests()[0])
		if request.Continues != b.toSource {
			b.Fatalf("the request continues %q", request.Continues)
		}
		check(b.desk.AcceptParked(request.ID, ""))
		must(b.desk.Send(request.ID, "welcome back"))
		b.comeBack()
		b.comeBack() // the two conversations take turns
		b.wantTexts(b.source, again, "welcome back")
		if got := b.source.readers(); len(got) != 1 || got[0].ID() != again {
			b.Errorf("%d conversations still take turns", len(got))
		}
	})
}

func TestAConversationGoesOnWhenItLosesItsLine(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		check(b.desk.Accept(b.toSource, ""))
		b.until("the keys are renewed", func() bool { return b.desk.sees(b.toSource).Renewals+b.source.sees(b.toDesk).Renewals == 2 })
		must(b.desk.Send(b.toSource, longAnswer(0)))
		number := must(b.source.Send(b.toDesk, tipOf(2000)))
		tabletest.List(b.World, table.RowStep, must(b.desk.Listing()).Key)
		b.rounds(5)
		b.wantStates(b.desk, b.toSource, Sending)
		b.wantStates(b.source, b.toDesk, Sending)

		check(b.desk.Park(b.toSource))
		b.comeBack()
		check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
		b.until("the post ends", func() bool { return b.source.sees(b.toDesk).Offline.Posting == nil })
		b.wantStates(b.desk, b.toSource, Delivered)

		check(b.desk.Resume(b.toSource)) // the line still has half of each
		b.until("the line confirms the post", func() bool { return b.source.Messages(b.toDesk)[0].State == Delivered })
		b.wantTexts(b.source, b.toDesk, longAnswer(0))
		b.wantTexts(b.desk, b.toSource, tipOf(2000))
	})
}

func TestATipThatTheDeskLacksCanBePosted(t *testing.T) {
	withEmptyTable(t, func(f fixture) {
		f.ScriptBoards = func(d *gw.Download) bool {
			withheld := d.Round >= 10 && d.Round <= 12
			if withheld {
				d.SendAbort()
			}
			return withheld
		}
		b := &tableFixture{fixture: f, desk: f.create(Options{Desk: "Desk"}).start()}
		b.source, b.toDesk = b.sendTip(b.desk, shortTip)
		b.until("it is posted", func() bool { return b.source.tipState(b.toDesk) == TipPosted })
		b.toSource = b.desk.requests()[0]
		b.listAndAccept()
		b.comeBack()
		wantWarning := func() {
			if problem := b.source.sees(b.toDesk).Problem; !strings.Contains(problem, "without confirming") {
				b.Errorf("the source is told %q", problem)
			}
		}
		wantWarning()

		// The source stores only the hour of its tip, so only a row from after that hour proves the loss.
		b.until("the hour is over", func() bool { return b.source.round() > uint64(time.Hour/b.Net.Period) })
		b.comeBack()
		wantWarning()
		b.wantStates(b.source, b.toDesk, Queued)
		b.want(errorOf(b.source.PostCost(b.toDesk, 1)), ErrRenewFirst)

		b.post("did you get it?")
		b.comeBack()
		check(b.source.Post(b.toDesk, 1, must(b.source.PostCost(b.toDesk, 1))))
		b.until("the post ends", func() bool { return b.source.sees(b.toDesk).Offline.Posting == nil })
		b.comeBack()
		b.wantTexts(b.desk, b.toSource, "did you get it?", shortTip)
		b.wantStates(b.source, b.toDesk, Delivered, Delivered)
	})
}

func TestBothSidesAreToldWhileTheTableIsDown(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.servers.Close()
		b.listAndAccept()
		must(b.desk.Send(b.toSource, "an answer"))
		b.comeBack()
		b.rounds(10)
		b.wantStates(b.desk, b.toSource, Queued)
		if !b.desk.warned("not published") || !b.source.warned("cannot be read") {
			b.Errorf("the warnings are %q and %q", b.desk.Status().Warnings, b.source.Status().Warnings)
		}

		b.servers.Resume()
		b.comeBack()
		b.wantTexts(b.source, b.toDesk, "an answer")
		if b.desk.warned("not published") {
			b.Error("the desk's warning stays")
		}
	})
}

// longAnswer is 8,000 characters of English words. They are shuffled, so it packs worse than prose does.
func longAnswer(seed uint64) string {
	words := strings.Fields(strings.Repeat(prose(), 3))
	rand.New(rand.NewPCG(seed, 1)).Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
	return string([]rune(strings.Join(words, " "))[:7999]) + "."
}

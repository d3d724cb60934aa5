package messenger

// What Next says is true: whatever goes arrives without the user, and whatever names an action arrives after it.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

var nextHistories = flag.Int("next.histories", 3, "how many histories TestWhatIsShownAsNextMovesEachMessage tries")

// An outage makes rounds abort. It must be made before any messenger runs.
type outage struct{ aborted sync.Map }

func newOutage(b fixture) *outage {
	o := new(outage)
	b.Takes = func(round uint64) (time.Duration, bool) {
		_, aborts := o.aborted.Load(round)
		return gw.Latency, aborts
	}
	return o
}

// lasts aborts the n rounds after the open one, and returns when their results are in.
func (o *outage) lasts(b fixture, n int) {
	for i := range uint64(n) {
		o.aborted.Store(b.Net.RoundAt(time.Now())+1+i, true)
	}
	b.rounds(n + 1)
}

// A tipster is a source with several conversations at a listed desk, and at one that is not.
type tipster struct {
	fixture
	*outage
	source *user
	desks  [2]*user
	ids    []ID
}

func withTipster(t *testing.T, f func(*tipster)) {
	withEmptyTable(t, func(b fixture) {
		s := &tipster{fixture: b, outage: newOutage(b)}
		s.desks = [2]*user{b.create(Options{Desk: "Listed"}).start(), b.create(Options{Desk: "Unlisted"}).start()}
		s.source = b.create(Options{}).start()
		tabletest.List(b.World, table.RowStep, must(s.desks[0].Listing()).Key)
		b.rounds(5)
		f(s)
	})
}

func (s *tipster) tip(desk int, text string) ID {
	id := must(s.source.KnockWithBriefTip("", must(s.desks[desk].Card()), text))
	s.ids = append(s.ids, id)
	return id
}

// holder returns the desk and the conversation that show a text. It fails if that is shown twice.
func (s *tipster) holder(text string) (desk *user, id ID) {
	for _, d := range s.desks {
		for _, c := range d.Contacts() {
			for _, shown := range d.texts(c.ID, false) {
				if shown == text && desk != nil {
					s.Fatalf("%q is shown twice", text)
				} else if shown == text {
					desk, id = d, c.ID
				}
			}
		}
	}
	return desk, id
}

func (s *tipster) arrived(text string) bool {
	desk, _ := s.holder(text)
	return desk != nil
}

func (s *tipster) wantNext(id ID, want Step) {
	s.Helper()
	if c := s.source.sees(id); c.Next != want {
		s.Fatalf("the next step is %q, want %q; %+v", c.Next, want, c)
	}
}

func (s *tipster) acceptAll() {
	for _, d := range s.desks {
		for _, id := range d.requests() {
			check(d.AcceptParked(id, ""))
		}
	}
}

func (s *tipster) act(rng *rand.Rand, step int) {
	u, text := s.source, fmt.Sprint("text ", step)
	action := rng.IntN(12)
	if len(s.ids) == 0 {
		action = 0
	}
	id := append(s.ids, "")[rng.IntN(max(len(s.ids), 1))]
	s.Log("step", step, "action", action, slices.Index(s.ids, id))

	switch action { // several of these may be refused
	case 0, 1:
		if len(s.ids) < 3 {
			s.tip(rng.IntN(3)/2, text)
		}
	case 2:
		must(u.Send(id, text))
	case 3:
		check(u.Park(id))
	case 4:
		u.Resume(id)
	case 5:
		u.SetLines(1 + rng.IntN(2))
	case 6:
		s.lasts(s.fixture, []int{2, 5, 24}[rng.IntN(3)])
	case 7:
		check(u.Close())
		s.rounds(rng.IntN(issueRounds))
		u.reopen().start()
	case 8:
		s.acceptAll()
	case 9:
		u.KnockAgainWithTip(id)
	default:
		s.follow(id, u.sees(id).Next, 0)
	}
	time.Sleep(time.Duration(rng.Int64N(int64(2 * s.Net.Period))))
}

func (s *tipster) freeALine(except ID) {
	for _, id := range s.ids {
		if s.source.Status().FreeLines == 0 && id != except && !s.source.sees(id).Parked {
			check(s.source.Park(id))
		}
	}
}

// follow takes the action that a step names, which must not be refused.
func (s *tipster) follow(id ID, step Step, number uint64) {
	u := s.source
	if i := slices.IndexFunc(u.Messages(id), func(m Message) bool { return m.Next == step }); number == 0 && i >= 0 {
		number = u.Messages(id)[i].Number
	}

	switch step {
	case NeedsFreeLine:
		s.freeALine(id)
	case NeedsResume:
		s.freeALine(id)
		s.until("a line is free", func() bool { return u.Resume(id) == nil })
	case NeedsKnock:
		check(u.KnockAgainWithTip(id))
	case NeedsPost:
		check(u.Post(id, number, must(u.PostCost(id, number))))
	case NeedsReceipt:
		check(u.Post(id, 0, must(u.PostCost(id, 0))))
	case NeedsRenewal:
		check(u.Renew(id, must(u.RenewCost(id))))
	case NeedsConfirm, NeedsReconnect, NeedsNewStart:
		s.Fatalf("nothing has happened that needs %q", step)
	}
}

// wantWhatGoesToArrive lets the user do nothing.
func (s *tipster) wantWhatGoesToArrive() {
	var going []string
	for _, id := range s.ids {
		c := s.source.sees(id)
		for _, m := range s.source.Messages(id) {
			shownAsSending := m.State == Sending || (m.Number == 1 && c.Tip != nil && c.Tip.State == TipSending)
			if m.Next == Goes || shownAsSending {
				going = append(going, m.Text)
			}
		}
	}
	for _, text := range going {
		s.until(text+" arrives by itself", func() bool { return s.arrived(text) })
	}
}

// serve is the desks' part: they accept everybody, and the unlisted one gives each source a line.
func (s *tipster) serve() {
	s.acceptAll()
	check(s.desks[1].SetLines(max(1, len(s.desks[1].Contacts()))))
	for _, c := range s.desks[1].Contacts() {
		check(s.desks[1].Resume(c.ID))
	}
}

func (s *tipster) wantActionsToDeliver(id ID, number uint64) {
	actions := 0
	for range 400 {
		m := s.source.Messages(id)[number-1]
		if s.arrived(m.Text) {
			return
		}
		if m.Next.NeedsUser() {
			s.Log("following", m.Next, "for", m.Text)
			if actions++; actions > 5 {
				break
			}
			s.follow(id, m.Next, number)
			s.wantWhatGoesToArrive()
		}
		s.serve()
		s.rounds(1)
	}
	s.Fatalf("after %d actions, this has not arrived: %+v; %+v", actions, s.source.Messages(id)[number-1], s.source.sees(id))
}

func TestWhatIsShownAsNextMovesEachMessage(t *testing.T) {
	effort.SkipUnlessFull(t)
	for i := range *nextHistories {
		seed := uint64(*firstHistory + i)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withTipster(t, func(s *tipster) {
				rng := rand.New(rand.NewPCG(seed, 2))
				for step := range 10 + rng.IntN(20) {
					s.act(rng, step)
				}

				s.rounds(1) // the last results
				s.wantWhatGoesToArrive()
				for _, id := range s.ids {
					for _, m := range s.source.Messages(id) {
						s.wantActionsToDeliver(id, m.Number)
					}
				}
				s.checkOnions(6)
			})
		})
	}
}

func TestATipTakesTheFirstFreeLineAndVisitsNoMailbox(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTipster(t, func(s *tipster) {
		s.tip(0, "first")
		second := s.tip(1, "second")
		s.wantNext(second, Goes)
		s.source.reopen().start()
		s.until("both arrive", func() bool { return s.arrived("first") && s.arrived("second") })

		s.serve()
		if s.rounds(10); !s.source.sees(second).Parked || s.desks[1].Contacts()[0].Present {
			s.Errorf("the tip has unparked its conversation: %+v", s.source.sees(second))
		}
	})
}

func TestATipThatNeedsTheUserSaysSo(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTipster(t, func(s *tipster) {
		holder := must(s.source.Invite("Holder"))
		id := s.tip(0, "a tip")
		waits := func(step Step, words string) {
			s.Helper()
			s.rounds(3)
			s.wantNext(id, step)
			if c := s.source.sees(id); c.Tip.State != TipWaiting || !s.source.told(id, words) || s.knocksSent() > 0 {
				s.Fatalf("after %d knocks, the source sees %+v, and %+v", s.knocksSent(), c, c.Tip)
			}
		}
		waits(NeedsFreeLine, "Every line is taken")

		check(s.source.Park(id))
		check(s.source.Park(holder))
		waits(NeedsKnock, "was parked")

		check(s.source.Resume(holder))
		check(s.source.KnockAgainWithTip(id))
		waits(NeedsFreeLine, "Every line is taken")

		check(s.source.SetLines(2))
		s.until("it arrives", func() bool { return s.arrived("a tip") })
	})
}

func TestATipThatIsCancelledWhileItWaitsSendsNothing(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTipster(t, func(s *tipster) {
		holder := must(s.source.Invite("Holder"))
		check(s.source.Cancel(s.tip(0, "a tip"), 1))
		check(s.source.Park(holder))
		if s.rounds(5); s.knocksSent() > 0 {
			s.Errorf("%d knocks have left", s.knocksSent())
		}
	})
}

func TestAReconnectionAndAConfirmedTipWaitForALine(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTipster(t, func(s *tipster) {
		check(s.source.Close())
		id := must(s.source.reopen().KnockWithBriefTip("", must(s.desks[0].Card()), "held"))
		dir := s.TempDir()
		check(restore(dir, secret, must(s.source.backup(secret))))
		s.source = s.open(dir).start()
		s.wantNext(id, NeedsConfirm)

		holder := must(s.source.Invite("Holder"))
		check(s.source.Confirm(id, 0))
		s.wantNext(id, NeedsFreeLine)
		check(s.source.Park(holder))
		s.until("the tip is posted", func() bool { return s.source.tipState(id) == TipPosted && s.arrived("held") })

		check(s.source.Resume(holder))
		s.wantNext(must(s.source.Reconnect(id, must(s.desks[0].Card()))), NeedsFreeLine)
		check(s.source.Remove(holder))
		s.until("the reconnection arrives", func() bool { return s.arrived(reconnectText) })
	})
}

func TestKnockingAgainPostsTheTipWhichIsShownOnce(t *testing.T) {
	effort.SkipUnlessFull(t)
	posted := func(s *tipster, id ID) {
		s.until("it is posted", func() bool { return s.source.tipState(id) == TipPosted })
		s.rounds(2)
	}
	failed := func(s *tipster, id ID) {
		s.until("the knock is out", func() bool { return s.source.sees(id).State == Waiting })
		s.lasts(s.fixture, 24)
		s.until("it has failed", func() bool { return s.source.tipState(id) == TipFailed })
		s.wantNext(id, NeedsKnock)
	}
	for name, before := range map[string]func(*tipster, ID){
		"the desk has it":                          posted,
		"the desk has accepted it":                 func(s *tipster, id ID) { posted(s, id); s.acceptAll() },
		"the desk has declined it":                 func(s *tipster, id ID) { posted(s, id); check(s.desks[0].DeclineAll()) },
		"it has failed":                            failed,
		"it has failed, and the desk has accepted": func(s *tipster, id ID) { failed(s, id); s.acceptAll() },
	} {
		for kind, knock := range map[string]func(*Messenger, string, string, string) (ID, error){"brief": (*Messenger).KnockWithBriefTip, "ordinary": (*Messenger).KnockWithTip} {
			t.Run(name+", "+kind, func(t *testing.T) {
				withTipster(t, func(s *tipster) {
					text := briefText()[:150]
					id := must(knock(s.source.Messenger, "", must(s.desks[0].Card()), text))
					before(s, id)

					cost, sent := must(s.source.KnockAgainCost(id)), s.source.Status().KnocksUsed
					check(s.source.KnockAgainWithTip(id))
					s.until("the repeat ends", func() bool { return s.source.sees(id).Offline.Posting == nil })
					s.rounds(2)
					if sent = s.source.Status().KnocksUsed - sent; !cost.Tip || sent != cost.Knocks {
						s.Errorf("%d knocks were sent for %+v", sent, cost)
					}

					desk, toSource := s.holder(text)
					if desk == nil || len(desk.Contacts()) != 1 || desk.reopen().start().tipState(toSource) != TipWhole || !s.arrived(text) {
						s.Fatalf("the desk has %+v", s.desks[0].Contacts())
					}
					s.acceptAll()
					s.until("it is delivered", func() bool { return s.source.Messages(id)[0].State == Delivered })

					check(desk.Resume(toSource))
					must(s.source.Send(id, "on the line"))
					s.until("the line works", func() bool { return s.arrived("on the line") })
					s.wantTexts(desk, toSource, text, "on the line")
				})
			})
		}
	}
}

func TestADeskStopsMissingATipThatComesByPost(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTipster(t, func(s *tipster) {
		text := briefText()
		id := s.tip(0, text)
		s.until("the knock is out", func() bool { return s.source.sees(id).State == Waiting })
		s.lasts(s.fixture, 24)
		s.acceptAll()
		s.until("a row comes", func() bool { return s.source.sees(id).State == Active })

		s.wantNext(id, NeedsRenewal)
		s.follow(id, NeedsRenewal, 0)
		if m := s.source.Messages(id)[0]; m.Next != AwaitPost {
			s.Errorf("during the renewal, the tip's step is %q", m.Next)
		}
		if s.source.told(id, "you added") {
			s.Errorf("the source has added nothing, and is told %q", s.source.sees(id).Problem)
		}
		s.wantActionsToDeliver(id, 1)
		if c := s.desks[0].Contacts()[0]; c.Problem != "" || c.Tip != nil {
			s.Errorf("the desk shows the text, with the tip %+v and the problem %q", c.Tip, c.Problem)
		}
	})
}

func TestARepeatThatIsParkedWhileItWaitsSendsNothing(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTipster(t, func(s *tipster) {
		id := s.tip(0, "a tip")
		s.until("it is posted", func() bool { return s.source.tipState(id) == TipPosted && s.arrived("a tip") })
		check(s.desks[0].DeclineAll())
		holder, sent := must(s.source.Invite("Holder")), s.knocksSent()

		check(s.source.KnockAgainWithTip(id))
		s.wantNext(id, NeedsFreeLine)
		check(s.source.Park(id))
		check(s.source.Park(holder))
		if s.rounds(5); s.knocksSent() != sent || s.source.tipState(id) != TipPosted {
			s.Fatalf("%d knocks have left, and the tip is %s", s.knocksSent()-sent, s.source.tipState(id))
		}

		s.wantNext(id, NeedsKnock)
		s.follow(id, NeedsKnock, 0)
		s.until("it arrives again", func() bool { return s.arrived("a tip") })
	})
}

func TestAKnockOnABorrowedLineSaysThatItsAnswerNeedsALine(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, knock := range map[string]func(*tipster) ID{
		"a tip":        func(s *tipster) ID { return s.tip(1, "a tip") },
		"a bare knock": func(s *tipster) ID { return must(s.source.Knock("", must(s.desks[1].Card()))) },
	} {
		t.Run(name, func(t *testing.T) {
			withTipster(t, func(s *tipster) {
				holder := must(s.source.Invite("Holder"))
				id := knock(s)
				check(s.source.Park(holder))
				s.until("it has gone", func() bool { return len(s.desks[1].requests()) > 0 && s.source.sees(id).Next != Goes })
				s.serve()
				must(s.desks[1].Send(s.desks[1].Contacts()[0].ID, "an answer"))

				s.wantNext(id, NeedsResume)
				s.follow(id, NeedsResume, 0)
				s.until("the answer comes", func() bool { return slices.Contains(s.source.texts(id, false), "an answer") })
			})
		})
	}
}

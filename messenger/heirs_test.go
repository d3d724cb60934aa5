package messenger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

func TestARestrictionOutlastsItsConversation(t *testing.T) {
	effort.SkipUnlessFull(t)
	returns := map[string]func(*tableFixture){
		"by knocking again": func(b *tableFixture) { check(b.source.KnockAgainWithTip(b.toDesk)) },
		"by reconnecting":   func(b *tableFixture) { must(b.source.Reconnect(b.toDesk, must(b.desk.Card()))) },
	}
	for name, comeBack := range returns {
		for _, accepted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", accepted ", accepted), func(t *testing.T) {
				withTable(t, "for Ana alone", func(b *tableFixture) {
					must(b.desk.AddJournalist("Ana"))
					must(b.desk.AddJournalist("Bo"))
					ana := b.desk.As("Ana")
					check(ana.SetReaders(b.toSource, []string{"Ana"}))
					if accepted {
						check(ana.AcceptParked(b.toSource, ""))
					}
					check(ana.Remove(b.toSource))
					check(b.desk.forgetRemoved(b.desk.clock.Now().Add(2 * removedFor)))
					b.desk.reopen().start()
					b.rounds(3)

					comeBack(b)
					b.until("the text has come", func() bool {
						if bo := b.desk.As("Bo").Contacts(); len(bo) > 0 {
							b.Fatalf("the other journalist sees %+v", bo)
						}
						return b.desk.hasWholeTip()
					})
					if b.desk.reopen(); len(b.desk.As("Ana").Contacts()) != 1 || len(b.desk.As("Bo").Contacts()) != 0 {
						b.Errorf("after a restart the desk has %+v", b.desk.Contacts())
					}
				})
			})
		}
	}
}

func TestARevokedReaderCanStayOnTheList(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, ids := b.newsroomWithRequests(2)
		check(desk.SetReaders(ids[0], []string{"Ana"}))
		check(desk.RevokeJournalist("Ana"))
		check(desk.SetReaders(ids[0], []string{"ana", "Ben"}))
		b.want(desk.SetReaders(ids[1], []string{"Ana"}), ErrNoJournalist)
		if readers := desk.sees(ids[0]).Readers; !slices.Equal(readers, []string{"Ana", "Ben"}) {
			b.Errorf("the readers are %q", readers)
		}
	})
}

func TestNoJournalistIsNamedLikeTheOwner(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		for _, name := range []string{"You", " you ", "the  owner", "USTED"} {
			b.want(errorOf(desk.AddJournalist(name)), errOwnersName)
		}
	})
}

// A modelled is what the manual says of one conversation at a desk.
type modelled struct {
	atSource, atDesk ID // the first is empty for an invitation, and the second after a removal
	earlier          *modelled
	first            ID // at the source, of the conversation that it descends from, if any
	request          bool
	readers          []string
	chosen           bool // its readers are not just those of the earlier one
	assignee         string
}

func (c *modelled) seenBy(name string) bool {
	return c.atDesk != "" && (name == "" || c.readers == nil || slices.Contains(c.readers, name))
}

// carer is the journalist who may remove it, or empty if all its readers may.
func (c *modelled) carer() string {
	for at := c; at != nil && at.atDesk != ""; at = at.earlier {
		if at.assignee != "" && at.seenBy(at.assignee) && c.seenBy(at.assignee) {
			return at.assignee
		}
		if !at.request {
			break
		}
	}
	return ""
}

func (c *modelled) mayChange(name string) bool {
	return c.seenBy(name) && (name == "" || c.carer() == "" || c.carer() == name)
}

// A newsroomHistory does random things to a desk and to its model.
type newsroomHistory struct {
	fixture
	random       *rand.Rand
	desk, source *user
	model        []*modelled
	steps        []string
}

var modelledPeople = []string{"", "Ana", "Ben", "Cy"}

func TestJournalistsSeeAndRemoveWhatAModelAllows(t *testing.T) {
	effort.SkipUnlessFull(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				h := &newsroomHistory{fixture: b, random: rand.New(rand.NewPCG(seed, 0))}
				h.desk = b.create(Options{Desk: "Desk"}).start()
				h.source = b.create(Options{}).start()
				for _, name := range modelledPeople[1:] {
					must(h.desk.AddJournalist(name))
				}

				h.arrive(&modelled{atSource: must(h.source.Knock("", must(h.desk.Card())))}, nil)
				for range 80 {
					h.step()
					h.compare()
				}
			})
		})
	}
}

func (h *newsroomHistory) step() {
	at := h.random.IntN(len(h.model))
	c := h.model[at]
	who := modelledPeople[h.random.IntN(len(modelledPeople))]
	other := modelledPeople[h.random.IntN(len(modelledPeople))]
	view := h.desk.As(who)
	did := func(what string, allowed bool, err error) bool {
		h.steps = append(h.steps, fmt.Sprintf("%q %s %d: %v", who, what, at, err))
		if allowed != (err == nil) {
			h.Fatalf("the model disagrees with the last of:\n%s", strings.Join(h.steps, "\n"))
		}
		return allowed
	}

	switch roll := h.random.IntN(20); {
	case roll < 6:
		readers := slices.DeleteFunc(slices.Clone(modelledPeople[1:]), func(string) bool { return h.random.IntN(2) == 0 })
		if len(readers) == 0 {
			readers = nil
		}
		allowed := c.mayChange(who) && (who == "" || readers == nil || slices.Contains(readers, who))
		if did(fmt.Sprint("restricts to ", readers), allowed, view.SetReaders(c.atDesk, readers)) {
			h.restrict(c, who, readers)
			c.chosen = readers != nil
		}
	case roll < 9:
		if did("assigns to "+other, c.mayChange(who) && c.seenBy(other), view.Assign(c.atDesk, other)) {
			c.assignee = other
		}
	case roll < 10:
		if did("accepts", c.mayChange(who) && c.request, view.AcceptParked(c.atDesk, "")) {
			if carer := c.carer(); carer != "" {
				c.assignee = carer
			} else if who != "" {
				c.assignee = who
			}
			c.request = false
		}
	case roll < 13:
		if did("removes", c.mayChange(who), view.Remove(c.atDesk)) {
			h.remove(c)
		}
	case roll < 15:
		did("restarts the desk, and picks", true, nil)
		h.desk.reopen().start()
	case c.atSource != "" && c.atDesk == "" && c.earlier == nil && roll < 18:
		h.rounds(3)
		did("is knocked at again by", true, h.source.KnockAgain(c.atSource))
		h.model[at] = &modelled{} // its heirs do not follow the new request
		h.arrive(&modelled{atSource: c.atSource, readers: c.readers, chosen: c.readers != nil}, nil)
	case c.atSource != "" && len(h.model) < 7:
		next, err := h.source.Reconnect(c.atSource, must(h.desk.Card()))
		did("gets a reconnection from", true, err)
		h.arrive(h.heirOf(c, next), c)
	case roll == 19 && len(h.model) < 9:
		id, err := view.Invite("")
		did("invites, and picks", true, err)
		h.model = append(h.model, &modelled{atDesk: id, assignee: who})
	}
}

// heirOf returns a new reconnection. It is hidden from whoever is kept out of the conversation that it continues,
// or out of any other of that source that this one does not descend from.
func (h *newsroomHistory) heirOf(c *modelled, atSource ID) *modelled {
	heir := &modelled{atSource: atSource, readers: c.readers, first: cmp.Or(c.first, c.atSource)}
	descends := map[*modelled]bool{}
	for at := c; at != nil && (at.atDesk != "" || at.readers != nil); at = at.earlier {
		descends[at] = true
	}

	for _, other := range h.model {
		if cmp.Or(other.first, other.atSource) != heir.first || descends[other] || other.readers == nil || (other.request && !other.chosen) {
			continue
		}
		readers := slices.DeleteFunc(slices.Clone(other.readers), func(name string) bool {
			return heir.readers != nil && !slices.Contains(heir.readers, name)
		})
		heir.chosen = heir.chosen || heir.readers == nil || len(readers) < len(heir.readers)
		heir.readers = readers
	}
	return heir
}

// restrict gives new readers to a conversation and the requests that follow it.
func (h *newsroomHistory) restrict(c *modelled, who string, readers []string) {
	for _, heir := range h.model {
		if heir.earlier == c && heir.request && !heir.chosen && slices.Equal(heir.readers, c.readers) && heir.mayChange(who) {
			h.restrict(heir, who, readers)
		}
	}
	c.readers = readers
}

func (h *newsroomHistory) remove(c *modelled) {
	for _, heir := range h.model {
		if heir.earlier == c && heir.carer() != "" {
			heir.assignee = heir.carer()
		}
	}
	c.atDesk = ""
}

// arrive waits for a request, which nobody who is kept out may see at any round.
func (h *newsroomHistory) arrive(c, earlier *modelled) {
	before := h.desk.requests()
	c.earlier = earlier
	c.request = true
	h.until("the request is whole", func() bool {
		for _, id := range h.desk.requests() {
			if !slices.Contains(before, id) {
				c.atDesk = id
			}
		}
		for _, name := range modelledPeople {
			if _, err := h.desk.As(name).Contact(c.atDesk); err == nil && !c.seenBy(name) {
				h.Fatalf("%s sees the request that arrives after:\n%s", name, strings.Join(h.steps, "\n"))
			}
		}
		return c.atDesk != "" && h.desk.tipState(c.atDesk) != TipArriving && h.source.tipState(c.atSource) != TipSending
	})
	h.rounds(2)
	check(h.source.Park(c.atSource))
	h.model = append(h.model, c)
}

func (h *newsroomHistory) compare() {
	for i, c := range h.model {
		for _, name := range modelledPeople {
			got, err := h.desk.As(name).Contact(c.atDesk)
			if (err == nil) != c.seenBy(name) || (err == nil && got.Colleagues == c.mayChange(name)) {
				h.Fatalf("%q sees %d as %+v, %v, and the model has %+v, after:\n%s", name, i, got, err, c, strings.Join(h.steps, "\n"))
			}
		}
	}
}

// withRestrictedSource gives a test an accepted conversation that only Ana may read.
func withRestrictedSource(t *testing.T, test func(h *newsroomHistory, first *modelled)) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		h := &newsroomHistory{fixture: b, desk: b.create(Options{Desk: "Desk"}).start(), source: b.create(Options{}).start()}
		must(h.desk.AddJournalist("Ana"))
		must(h.desk.AddJournalist("Ben"))
		first := &modelled{atSource: must(h.source.Knock("", must(h.desk.Card())))}
		h.arrive(first, nil)
		check(h.desk.AcceptParked(first.atDesk, ""))
		check(h.desk.SetReaders(first.atDesk, []string{"Ana"}))
		test(h, first)
	})
}

// reconnect waits for a reconnection that only Ana may see.
func (h *newsroomHistory) reconnect(from *modelled) *modelled {
	next := &modelled{atSource: must(h.source.Reconnect(from.atSource, must(h.desk.Card()))), readers: []string{"Ana"}}
	h.arrive(next, from)
	return next
}

func TestAnUnpostedReconnectionCannotBeContinued(t *testing.T) {
	withRestrictedSource(t, func(h *newsroomHistory, first *modelled) {
		card := must(h.desk.Card())
		second := &modelled{atSource: must(h.source.Reconnect(first.atSource, card)), readers: []string{"Ana"}}
		if _, err := h.source.Reconnect(second.atSource, card); err == nil {
			h.Fatal("the source claims to continue a conversation that the desk cannot know")
		}

		h.arrive(second, first)
		h.reconnect(second)
	})
}

func TestADeclinedReconnectionStillFollowsItsConversation(t *testing.T) {
	for _, meanwhile := range [][]string{nil, {"Ana"}, {"Ana", "Ben"}} {
		t.Run(fmt.Sprint(meanwhile), func(t *testing.T) {
			withRestrictedSource(t, func(h *newsroomHistory, first *modelled) {
				second := h.reconnect(first)
				check(h.desk.Decline(second.atDesk))
				check(h.desk.SetReaders(first.atDesk, meanwhile))
				h.rounds(3)

				check(h.source.KnockAgain(second.atSource))
				again := &modelled{atSource: second.atSource, readers: meanwhile}
				h.arrive(again, first)
				check(h.desk.SetReaders(first.atDesk, []string{"Ben"}))
				if readers := h.desk.sees(again.atDesk).Readers; !slices.Equal(readers, []string{"Ben"}) {
					h.Errorf("its readers are %q", readers)
				}
			})
		})
	}
}

func TestARestrictedReconnectionCoversTheNextOne(t *testing.T) {
	withRestrictedSource(t, func(h *newsroomHistory, first *modelled) {
		second := h.reconnect(first)
		check(h.desk.SetReaders(second.atDesk, []string{"Ana"}))
		check(h.desk.SetReaders(first.atDesk, nil))
		h.reconnect(first)
	})
}

func TestARestrictionOutlastsAReconnectionThatTheDeskHasLost(t *testing.T) {
	withRestrictedSource(t, func(h *newsroomHistory, first *modelled) {
		card := must(h.desk.Card())
		check(h.desk.Close())
		second := &modelled{atSource: must(h.source.Reconnect(first.atSource, card))}
		h.until("the tip is posted", func() bool { return h.source.tipState(second.atSource) == TipPosted })
		h.rounds(3)

		// This stands for boards that have expired.
		skipped := h.desk.reopen().desk.Progress()
		skipped.Next = h.desk.round()
		check(h.desk.put(boardsRecord, encode(skipped)))
		h.desk.reopen().start()
		h.reconnect(second)
	})
}

func TestBugARestrictionOutlastsTheRestoreOfAnEarlierBackup(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "Ben sees the conversation") {
		return
	}
	withRestrictedSource(t, func(h *newsroomHistory, first *modelled) {
		check(h.desk.SetReaders(first.atDesk, nil))
		backup := must(h.desk.backup(secret))
		check(h.desk.SetReaders(first.atDesk, []string{"Ana"}))
		check(h.desk.Close())

		dir := h.TempDir()
		check(restore(dir, secret, backup))
		restored := h.open(dir)
		must(restored.AddJournalist("Ben"))
		if len(restored.As("Ben").Contacts()) > 0 {
			h.Error("Ben sees the conversation")
		}
	})
}

func TestARestrictionCoversItsFamilyAfterARemovalAndARestart(t *testing.T) {
	withRestrictedSource(t, func(h *newsroomHistory, first *modelled) {
		third := h.reconnect(h.reconnect(first))
		check(h.desk.SetReaders(third.atDesk, []string{"Ana"}))
		check(h.desk.SetReaders(first.atDesk, nil))
		check(h.desk.Remove(third.atDesk))
		h.desk.reopen().start()

		fourth := h.reconnect(first)
		if _, err := h.desk.reopen().As("Ben").Contact(fourth.atDesk); err == nil {
			h.Error("Ben sees the request after a restart")
		}
	})
}

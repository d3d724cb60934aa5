package messenger

// What the size and timing of a messenger's writes could reveal about answers and posts.
// Package test/observer watches the link.

import (
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// sameOffsets gives every line the same upload offset and timing seed, which it draws together.
type sameOffsets struct{}

func (sameOffsets) Read(b []byte) (int, error) {
	const timing = 10 // the size of that draw
	if len(b) == timing {
		return copy(b, "0123456789"), nil
	}
	return rand.Read(b)
}

// startTogether runs messengers on one schedule.
func (b fixture) startTogether(users ...*user) {
	for _, u := range users {
		u.env.Random = tabletest.SameSchedule{Reader: sameOffsets{}}
		go u.Run(b.Context(), Transport{Dial: b.Dial, Listen: b.Listen})
	}
}

// A diskEvent is the write of one page, or a sync.
type diskEvent struct {
	at   time.Time
	sync bool
}

// watchDisk returns a function that counts the events so far.
func (u *user) watchDisk() func() map[diskEvent]int {
	var mu sync.Mutex
	seen := map[diskEvent]int{}
	u.disk.set(func(at int64) error {
		mu.Lock()
		defer mu.Unlock()
		seen[diskEvent{time.Now(), at < 0}]++
		return nil
	})
	return func() map[diskEvent]int {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(seen)
	}
}

func (b fixture) wantSameWrites(who string, got, want map[diskEvent]int) {
	b.Helper()
	events := slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(want))
	slices.SortFunc(events, func(a, b diskEvent) int { return a.at.Compare(b.at) })
	if i := slices.IndexFunc(events, func(e diskEvent) bool { return got[e] != want[e] }); i >= 0 {
		e := events[i]
		b.Errorf("%s: at %v there were %d and not %d (syncs: %v)", who, e.at.Sub(b.Net.Genesis), got[e], want[e], e.sync)
	}
	if len(want) < 100 {
		b.Errorf("%s: only %d moments were compared", who, len(want))
	}
}

func withEmptyTable(t *testing.T, f func(fixture)) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		w, _ := tabletest.NewWorld(t, issueRounds)
		f(fixture{World: w, T: t, compress: true})
	})
}

// atDesk returns a desk's ID for a source's only conversation.
func (u *user) atDesk(desk *user) ID { return desk.localID(u.all()[0].Now().Talk.ID()) }

// Promise: a read causes the same writes whether or not it brings an answer.
func TestAReadCausesTheSameWritesWhateverItBrings(t *testing.T) {
	withEmptyTable(t, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		users := map[string]*user{"idle": b.create(Options{})}
		answers := map[string][]string{
			"unanswered": nil, "short": {"yes"}, "long": {longAnswer(1)}, "expanding": slices.Repeat([]string{strings.Repeat("<", MaxMessage)}, 8),
			"parked": nil, "parked and answered": {longAnswer(2)}, "disappearing": slices.Repeat([]string{strings.Repeat("<", MaxMessage)}, 7),
		}
		for name := range answers {
			users[name] = b.create(Options{})
			must(users[name].KnockWithTip("", must(desk.Card()), tipOf(500)))
		}
		all := slices.Collect(maps.Values(users))
		b.startTogether(all...)
		b.rounds(40)

		for name, u := range users {
			if strings.HasPrefix(name, "parked") {
				check(u.Park(u.all()[0].ID()))
			}
			if answers[name] != nil {
				check(desk.AcceptParked(u.atDesk(desk), ""))
			}
			if name == "disappearing" { // each entry then has room for its timers
				check(desk.SetExpiry(u.atDesk(desk), 24*time.Hour))
			}
			for _, text := range answers[name] {
				must(desk.Send(u.atDesk(desk), text))
			}
			check(u.Close())
		}
		tabletest.List(b.World, table.RowStep, must(desk.Listing()).Key)
		b.rounds(3 * issueRounds)

		writes := map[string]func() map[diskEvent]int{}
		for name, u := range users {
			check(u.reopen().Adopt(b.Net.Text()))
			writes[name] = u.watchDisk()
		}
		b.startTogether(all...)
		b.rounds(5 * issueRounds)

		for name, u := range users {
			like := "idle"
			if strings.HasPrefix(name, "parked") { // a parked contact has always had writes of its own
				like = "parked"
			}
			b.wantSameWrites(name, writes[name](), writes[like]())
			if name != "idle" {
				b.wantTexts(u, u.all()[0].ID(), answers[name]...)
			}
		}
	})
}

// Promise: a desk's writes show how many sources it has, and its users' actions, but not who has an answer
// waiting, nor who knocks again, adds to a tip or posts.
func TestADeskWritesTheSameWhetherOrNotItsSourcesPost(t *testing.T) {
	withEmptyTable(t, func(b fixture) {
		busy, quiet := b.create(Options{Desk: "Desk"}), b.create(Options{Desk: "Other"})
		b.startTogether(busy, quiet)
		var sources []*user
		for _, desk := range []*user{busy, busy, quiet, quiet} { // the first of each gets the desk's line
			u := b.create(Options{}).start()
			id := must(u.Knock("", must(desk.Card())))
			b.until("a request", func() bool { return len(desk.requests()) == 1 })
			check(u.Park(id))
			check(desk.Accept(u.atDesk(desk), ""))
			if desk == busy {
				must(desk.Send(u.atDesk(desk), longAnswer(1)))
				must(desk.Send(u.atDesk(desk), longAnswer(2)))
				sources = append(sources, u)
			} else {
				check(u.Close())
			}
		}
		const others = 14 // so that a post waits some rounds for its contact's turn
		for _, desk := range []*user{busy, quiet} {
			b.knock(desk, randomNotes(others)...)
			b.rounds(2)
			for _, id := range desk.requests() {
				check(desk.AcceptParked(id, ""))
			}
		}
		b.rounds(2)
		got, want := busy.watchDisk(), quiet.watchDisk()

		texts := []string{"an addition", tipOf(3000), longAnswer(3)[:4000]}
		for i, text := range texts {
			for _, u := range sources {
				id := u.all()[0].ID()
				number := must(u.Send(id, text))
				check(u.Post(id, number, must(u.PostCost(id, number))))
			}
			b.until("the posts end", func() bool { return !sources[0].all()[0].Now().Posting() && !sources[1].all()[0].Now().Posting() })
			if i == 0 {
				tabletest.List(b.World, table.RowStep, must(busy.Listing()).Key, must(quiet.Listing()).Key)
			}
			b.rounds(7 * issueRounds) // each source reads the next answer, which its next post delivers
		}

		b.wantSameWrites("the busy desk", got(), want())
		for _, u := range sources {
			b.wantTexts(busy, u.atDesk(busy), texts...)
			if must(busy.find(u.atDesk(busy))).Now().Archived() == 0 {
				b.Error("the posts were too short to be archived")
			}
		}
	})
}

package messenger

// Random histories of a real desk and a real source, with real table servers.

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

type end struct {
	*user
	to ID
}

func (b *tableFixture) ends() [2]end { return [2]end{{b.source, b.toDesk}, {b.desk, b.toSource}} }

// checkTexts fails if a text is doubled, falsely delivered, or shown although it is called withdrawn. It returns those on their way.
func (b *tableFixture) checkTexts() (waiting []Message) {
	b.Helper()
	for i, from := range b.ends() {
		to := b.ends()[1-i]
		shown := map[string]int{}
		for _, text := range to.texts(to.to, false) {
			shown[text]++
		}
		for _, m := range from.Messages(from.to) {
			switch n := shown[m.Text]; {
			case !m.Mine:
			case n > 1, m.State == Delivered && n == 0, m.State == Cancelled && n == 1 && !m.MayHaveArrived, m.State == Failed, m.MayBeMissing:
				b.Fatalf("%.20q is %s, and shown %d times", m.Text, m.Label, n)
			case m.State != Delivered && m.State != Cancelled:
				waiting = append(waiting, m)
			}
		}
		if from.told(from.to, "seems to have been restored") {
			b.Fatal("a false alarm: ", from.sees(from.to).Problem)
		}
	}
	return waiting
}

// postWhatIsOffered posts the oldest text that can be posted, or else a confirmation. Either may be refused.
func (b *tableFixture) postWhatIsOffered() {
	var number uint64
	for _, m := range b.source.Messages(b.toDesk) {
		if m.CanPost && number == 0 {
			number = m.Number
		}
	}
	if cost, err := b.source.PostCost(b.toDesk, number); err == nil {
		check(b.source.Post(b.toDesk, number, cost))
	}
}

func TestRandomUseWithoutALineLosesAndDoublesNothing(t *testing.T) {
	effort.SkipUnlessFull(t)
	for i := range 2 {
		seed := uint64(*firstHistory + i)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withTable(t, []string{"a tip", ""}[seed%2], func(b *tableFixture) { b.useAtRandom(rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func (b *tableFixture) useAtRandom(rng *rand.Rand) {
	tails := []string{"", " שלום, مرحبا", " " + strings.TrimSpace(longAnswer(1)[:900])}
	acceptAt := rng.IntN(15)
	for step := range 70 {
		if step == acceptAt {
			b.listAndAccept()
		}
		side := rng.IntN(2)
		if step < acceptAt {
			side = 0
		}
		e, action := b.ends()[side], rng.IntN(12)
		b.Log("step", step, "side", side, "action", action)
		switch action { // several of these may be refused
		case 0, 1, 2:
			must(e.Send(e.to, fmt.Sprint("text ", step, tails[action])))
		case 3, 4:
			b.postWhatIsOffered()
		case 5:
			check(e.Park(e.to))
		case 6:
			check(e.Resume(e.to))
		case 7:
			e.Cancel(e.to, uint64(len(e.Messages(e.to))-rng.IntN(2)))
		case 8:
			b.source.KnockAgain(b.toDesk)
			if cost, err := b.source.RenewCost(b.toDesk); err == nil {
				check(b.source.Renew(b.toDesk, cost))
			}
		case 9, 10:
			check(e.Close())
			b.rounds((action - 9) * rng.IntN(2*issueRounds))
			e.reopen().start()
		default:
			b.rounds(issueRounds)
		}
		time.Sleep(time.Duration(rng.Int64N(int64(3 * b.Net.Period))))
		b.checkTexts()
	}

	check(b.desk.Park(b.toSource))
	for range 60 {
		if b.checkTexts() == nil {
			return
		}
		b.postWhatIsOffered()
		b.until("the post ends", func() bool { return b.source.sees(b.toDesk).Offline.Posting == nil })
		b.comeBack()
	}
	m := b.checkTexts()[0]
	b.Fatalf("%.20q stays %s; %+v", m.Text, m.Label, b.source.sees(b.toDesk).Offline)
}

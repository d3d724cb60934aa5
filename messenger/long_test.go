package messenger

// Long messages: compression, overtaking and cancelling.

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
)

// prose is 3,000 characters of English.
func prose() string {
	return string(must(os.ReadFile("../internal/protocol/convo/testdata/tip.txt")))[:3000]
}

func TestThreeThousandCharactersTakeAtMostEighteenRounds(t *testing.T) {
	withFixture(t, func(b fixture) {
		b.compress = true
		alice, bob, toBob, toAlice := b.pair()
		want := must(alice.Rounds(toBob, prose()))
		must(alice.Send(toBob, prose()))

		for round := 1; round < want; round++ {
			b.rounds(1)
			in := Incoming{Received: round, Total: want, Left: time.Duration(want-round) * gw.Period}
			if c := bob.sees(toAlice); c.Last != nil || c.Incoming == nil || *c.Incoming != in {
				b.Fatalf("after %d rounds of %d the receiver sees %+v", round, want, c.Incoming)
			}
		}
		b.rounds(1)
		if c := bob.sees(toAlice); want > 18 || c.Incoming != nil || c.Last == nil || c.Last.Text != prose() {
			b.Fatalf("after %d rounds the receiver sees %+v", want, c)
		}
		b.Logf("it arrived in %d rounds", want)
	})
}

func TestALongMessageIsOvertakenAndCancelled(t *testing.T) {
	withFixture(t, func(b fixture) {
		b.compress = true
		alice, bob, toBob, toAlice := b.pair()
		long := must(alice.Send(toBob, prose()))
		b.rounds(2)
		short := must(alice.Send(toBob, "wait, that is the wrong file"))
		b.rounds(6)
		if len(bob.Messages(toAlice)) != 1 || bob.sees(toAlice).Incoming == nil {
			b.Fatalf("the short message has not overtaken the long one: %+v", bob.sees(toAlice))
		}

		b.want(alice.Cancel(toBob, short), ErrNotPending)
		check(alice.Cancel(toBob, long))
		longest := strings.Repeat("😀語", MaxMessage/2)
		must(alice.reopen().start().Send(toBob, longest))
		b.rounds(20)
		if m := alice.Messages(toBob)[0]; m.State != Cancelled || m.MayHaveArrived || alice.sees(toBob).Problem != "" {
			b.Errorf("the long message is %s, and the sender is told %q", m.State, alice.sees(toBob).Problem)
		}
		if got := bob.texts(toAlice, false); !slices.Equal(got[1:], []string{longest}) || bob.sees(toAlice).Incoming != nil {
			b.Errorf("the receiver has %.20q", got)
		}
	})
}

func TestCancellingSaysWhetherItIsCertain(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		arrived := must(alice.Send(toBob, "too late"))
		b.rounds(1)
		bob.reopen()
		waiting := must(alice.Send(toBob, "just in time"))
		b.rounds(5)
		check(alice.Cancel(toBob, arrived))
		check(alice.Cancel(toBob, waiting))
		check(alice.Cancel(toBob, must(alice.Send(toBob, "never sent"))))
		for _, m := range alice.Messages(toBob) {
			if m.State != Cancelled || !m.MayHaveArrived {
				b.Errorf("while the partner is away: %+v", m)
			}
		}

		bob.start()
		b.rounds(6)
		for i, m := range alice.Messages(toBob) {
			// Only the servers say that the second reached nobody.
			if m.State != []MessageState{Delivered, Cancelled, Cancelled}[i] || m.MayHaveArrived != (i == 1) {
				b.Errorf("once the partner is back: %+v", m)
			}
		}
		if got := bob.texts(toAlice, false); !slices.Equal(got, []string{"too late"}) {
			b.Errorf("the partner has %q", got)
		}
	})
}

func TestADecompressionBombIsExplainedAndLosesNothing(t *testing.T) {
	withFixture(t, func(b fixture) {
		b.compress = true
		alice, mallory, toMallory, toAlice := b.pair()
		check(mallory.edit(toAlice, func(s *contact.Snapshot) error {
			return errorOf(s.Talk.SayPacked(mallory.pack(strings.Repeat("a", 1<<18))))
		}))
		must(mallory.Send(toAlice, "afterwards"))
		b.rounds(5)
		if got := alice.texts(toMallory, false); !slices.Equal(got, []string{"afterwards"}) || !alice.told(toMallory, "expands to more") {
			b.Errorf("%.20q was shown, with the problem %q", got, alice.sees(toMallory).Problem)
		}
	})
}

package messenger

import (
	"slices"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// One round's replies never come. The messenger must not wait for them for as long as the servers may keep
// them, since it can send the message again.
func TestAReplyThatNeverComesHoldsUpAConversationOnlyBriefly(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		const withheld = 30
		b.Takes = func(round uint64) (time.Duration, bool) {
			if round == withheld {
				return 1000 * gw.Period, false
			}
			return gw.Latency, false
		}
		alice, bob, toBob, toAlice := b.pair()
		b.rounds(withheld - int(b.Net.RoundAt(time.Now())))
		must(alice.Send(toBob, "hello"))

		b.rounds(netconf.RecentRounds)
		if got := bob.texts(toAlice, false); len(got) > 0 {
			b.Fatalf("%q was not held up, so this tests nothing", got)
		}
		b.rounds(10)
		if got := bob.texts(toAlice, false); !slices.Equal(got, []string{"hello"}) {
			b.Errorf("Bob has %q", got)
		}
	})
}

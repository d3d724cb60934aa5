package node

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func TestOnlyACutLinkMakesANodeUnready(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		type step struct {
			name               string
			missing, up, asked bool
			lasts              time.Duration
			want               string
		}
		const moment, named = 2 * linkInterval, "its link to worker1.p1"
		steps := []step{
			{"no replica answers yet", true, false, false, time.Minute, "a check"},
			{"cut from the start", true, true, true, moment, named},
			{"mended", false, true, true, moment, ""},
			{"the peer is dead", true, false, true, time.Hour, ""},
			{"it is back, and not yet dialled", true, true, true, cutAfter - moment, ""},
			{"it stays out of reach", true, true, true, 2 * moment, named},
			{"it dies again", true, false, true, moment, ""},
		}

		var now atomic.Pointer[step]
		now.Store(&steps[0])
		peerIf := func(is bool) []netconf.ID {
			if !is {
				return nil
			}
			return []netconf.ID{{Position: 1, Role: netconf.Worker, Index: 1}}
		}
		w := linkWatch{
			missing: func() []netconf.ID { return peerIf(now.Load().missing) },
			probe: func(context.Context, []netconf.ID) ([]netconf.ID, bool) {
				return peerIf(now.Load().up), now.Load().asked
			},
		}
		go w.run(t.Context())

		time.Sleep(linkInterval / 2)
		for _, s := range steps {
			now.Store(&s)
			time.Sleep(s.lasts)
			if got := w.waiting(); !strings.HasPrefix(got, s.want) || (got == "") != (s.want == "") {
				t.Errorf("%s: it waits for %q, want %q", s.name, got, s.want)
			}
		}
	})
}

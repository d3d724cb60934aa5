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
			if got, _ := w.waiting(); !strings.HasPrefix(got, s.want) || (got == "") != (s.want == "") {
				t.Errorf("%s: it waits for %q, want %q", s.name, got, s.want)
			}
		}
	})
}

func TestANodeIsUnreadyWhileNoReplicaReachesIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var reachable atomic.Bool
		var calls atomic.Int64
		w := linkWatch{
			self:     []netconf.ID{{Position: 1, Role: netconf.Worker}},
			missing:  func() []netconf.ID { return nil },
			uncalled: func(context.Context) []netconf.ID { return nil },
			probe: func(_ context.Context, peers []netconf.ID) ([]netconf.ID, bool) {
				calls.Add(int64(len(peers)))
				if !reachable.Load() {
					return nil, true
				}
				return peers, true
			},
		}
		go w.run(t.Context())

		time.Sleep(linkInterval / 2)
		for _, s := range []struct {
			name             string
			reachable, ready bool
			lasts            time.Duration
			mostCalls        int64
		}{
			{"it starts behind a firewall", false, false, linkInterval, 2},
			{"that is opened", true, true, linkInterval, 1},
			{"all is well", true, true, 4 * askAgainAfter, 4},
			{"the replicas have just restarted", false, true, askAgainAfter + cutAfter - linkInterval, 15},
			{"they stay away", false, false, 2 * linkInterval, 2},
		} {
			reachable.Store(s.reachable)
			time.Sleep(s.lasts)
			got, _ := w.waiting()
			if calls := calls.Swap(0); (got == "") != s.ready || calls > s.mostCalls {
				t.Errorf("%s: after %d calls it waits for %q", s.name, calls, got)
			}
		}
	})
}

func TestANodeIsUnreadyWhileAnotherPositionCannotReachIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var cut atomic.Bool
		w := linkWatch{
			self:    []netconf.ID{{Position: 1, Role: netconf.Worker}},
			missing: func() []netconf.ID { return nil },
			probe:   func(_ context.Context, peers []netconf.ID) ([]netconf.ID, bool) { return peers, true },
			uncalled: func(context.Context) []netconf.ID {
				if cut.Load() {
					return []netconf.ID{{Position: 2}}
				}
				return nil
			},
		}
		cut.Store(true)
		go w.run(t.Context())

		time.Sleep(linkInterval / 2)
		for _, s := range []struct {
			name       string
			cut, ready bool
			lasts      time.Duration
		}{
			{"it starts behind a firewall", true, false, linkInterval},
			{"that is opened", false, true, linkInterval},
			{"the other position has just restarted", true, true, askAgainAfter + cutAfter - linkInterval},
			{"it stays away", true, false, 2 * linkInterval},
		} {
			cut.Store(s.cut)
			time.Sleep(s.lasts)
			if got, ends := w.waiting(); strings.Contains(got, "from position 2") == s.ready || (len(ends) == 0) != s.ready {
				t.Errorf("%s: it waits for %q, and names %v", s.name, got, ends)
			}
		}
	})
}

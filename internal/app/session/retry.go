package session

import (
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// patience is how long a healthy gateway may take to answer. The floor is for
// short periods on a busy machine.
func patience(period time.Duration) time.Duration { return max(period/10, time.Second) }

// silence is how long a gateway that owes an overdue outcome may say nothing:
// the gap between two Waiting frames, and some patience.
func silence(period time.Duration) time.Duration { return period/10 + patience(period) }

// firstPause is the longest wait before the first attempt to connect again.
func firstPause(period time.Duration) time.Duration { return period / 30 }

// idleLimit is longer than a gateway keeps a connection that carries nothing.
func idleLimit(period time.Duration) time.Duration { return 5*period + patience(period) }

// A retry decides where and when to connect next. The first try is quick, so
// that one failed gateway's clients have their replies in time, and so are a few
// more: the next gateway may be full, or have failed with the first. Later ones
// spread out, since by then the trouble is likely to be everyone's.
type retry struct {
	period   time.Duration
	edition  *netconf.Edition
	gateways []netconf.Node // the edition's

	strikes  int   // connections and attempts since one was of use
	spent    int   // spare tries since then
	timeouts int   // attempts that timed out since then
	forgave  bool  // a timeout that is not in that count
	waited   bool  // the last attempt timed out
	failed   []int // the gateways to avoid, the latest last
	fresh    int   // how many of those failed since a connection was of use
	failedAt time.Time

	home         int // the gateway to go back to
	homeFailures int
	homeAt       time.Time // and not before this
	timedOutAt   time.Time
}

const (
	spares     = 8          // quick tries after the first
	avoided    = spares + 1 // how many failed gateways are remembered
	avoidedFor = 4          // and for how many periods
	// After more failures than this, all clients are likely to have moved, and are
	// spread evenly where they are.
	maxStrayed = 3
)

// failBack says when to go back to the first gateway. If nobody did, a machine
// that had failed would stay empty, and the next to fail would hold ever more.
// After a timeout it waits, so as not to give up a seat while a storm lasts.
func (r *retry) failBack(gateway int, now time.Time) bool {
	if gateway == r.home {
		r.homeFailures = 0
		return false
	}
	return now.After(r.homeAt) && now.Sub(r.timedOutAt) > avoidedFor*r.period && rand.N(2) == 0
}

func doubled(d time.Duration, times int, limit time.Duration) time.Duration {
	return min(d<<min(times, 10), limit)
}

// dialTimeout bounds TCP and TLS together, since a paused gateway completes
// the first. It grows: in a storm a handshake waits in a long queue, and
// whoever gives up goes to the back of another.
func (r *retry) dialTimeout() time.Duration {
	return doubled(max(r.period/10, 2*time.Second), r.timeouts, max(2*r.period, time.Minute))
}

// timedOut follows an attempt that used up dialTimeout. That was a wait already,
// and in a queue that costs the gateway nothing, so the next pause does not grow.
func (r *retry) timedOut(now time.Time) { r.timeouts, r.waited, r.timedOutAt = r.timeouts+1, true, now }

// greeting is how long a new connection may bring nothing at all. That is a
// gateway cut off from its position, or a network that announces no rounds.
func (r *retry) greeting() time.Duration {
	return doubled(r.period+patience(r.period), r.strikes, idleLimit(r.period))
}

// pause is the wait before the next attempt.
func (r *retry) pause() time.Duration {
	most := doubled(firstPause(r.period), r.strikes, r.period/2)
	if r.strikes == 1 && r.spent < min(spares, len(r.gateways)-1) && (r.timeouts == 0 || r.timeouts == 1 && !r.forgave) {
		// One timeout is a paused neighbour. A second is a storm.
		most, r.spent = r.period/150, r.spent+1
		r.forgave, r.timeouts = r.forgave || r.timeouts > 0, 0
	} else if !r.waited || r.strikes == 0 {
		r.strikes++
	}
	r.waited = false
	return most/4 + rand.N(most*3/4)
}

func (r *retry) blame(gateway int, now time.Time) {
	if gateway == r.home {
		r.homeAt = now.Add(doubled(r.period/2, r.homeFailures, 64*r.period))
		r.homeFailures++
	}
	if now.Sub(r.failedAt) > avoidedFor*r.period {
		r.failed = r.failed[:0]
	}
	r.failed = slices.DeleteFunc(r.failed, func(g int) bool { return g == gateway })
	if len(r.failed) == avoided {
		r.failed = slices.Delete(r.failed, 0, 1)
	}
	r.failed, r.failedAt = append(r.failed, gateway), now
	r.fresh = min(r.fresh+1, len(r.failed))
}

// pick draws evenly among the gateways that are least suspect.
func (r *retry) pick() (gateway int) {
	least, ties := 0, 0
	for g := range r.gateways {
		if r.barred(g) {
			continue
		}
		s := r.suspicion(g)
		if ties == 0 || s < least {
			least, ties = s, 0
		}
		if s == least {
			if ties++; rand.N(ties) == 0 {
				gateway = g
			}
		}
	}
	return gateway
}

// suspicion is highest for the latest failure. A machine's gateways fail together,
// so one that shares a host with a fresh failure is worse than any that failed in an
// earlier round, which is probably back.
func (r *retry) suspicion(gateway int) int {
	old := len(r.failed) - r.fresh
	near := func(g int) bool { return r.host(g) == r.host(gateway) }
	rank := 0
	if i := slices.Index(r.failed, gateway); i >= 0 {
		rank = 2 + i
	} else if slices.ContainsFunc(r.failed[:old], near) {
		rank = 1
	}
	if slices.ContainsFunc(r.failed[old:], near) {
		rank += 2 + avoided
	}
	return rank
}

func (r *retry) host(gateway int) string {
	host, _, _ := net.SplitHostPort(r.gateways[gateway].Address)
	return host
}

package sim

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	mrand "math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/sleep"
)

var (
	schedules = flag.Int("schedules", 12, "how many schedules to run")
	firstSeed = flag.Uint64("seed", 0, "the first seed; a new one if zero")
	same      = flag.Bool("same", false, "run the one seed every time")
)

// Clients 0 to 5 talk in pairs, 6 to 8 crowd one mailbox, 9 is idle, and 10 knocks.
var mailboxes = []int{0, 0, 1, 1, 2, 2, 3, 3, 3, 4, 5}

const knocker = 10

func TestSchedules(t *testing.T) { testSchedules(t, *schedules, newSchedule) }

func testSchedules(t *testing.T, count int, newSchedule func(seed uint64) schedule) {
	seed := *firstSeed
	if seed == 0 {
		seed = mrand.Uint64N(1 << 40)
	}
	var rounds, committed, replies atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d schedules from seed %d: %d of %d rounds committed, %d replies checked", count, seed, committed.Load(), rounds.Load(), replies.Load())
	})
	for i := range uint64(count) {
		s := newSchedule(seed + i)
		if *same {
			s = newSchedule(seed)
		}
		t.Run(fmt.Sprint(s.seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := run(t.Context(), s)
				if len(w.violations) > 0 {
					t.Errorf("%s\n%v\n\n%s", w.violations[0], s, strings.Join(w.trace, "\n"))
				}
				for round := uint64(1); round <= lastRound; round++ {
					if rounds.Add(1); first(w.committed(round)) {
						committed.Add(1)
					}
				}
				for _, u := range w.uploads {
					if u.outcome != nil && u.outcome.Status == wire.Replied {
						replies.Add(1)
					}
				}
			})
		})
	}
}

func first(a, _ bool) bool { return a }

// run plays a schedule. synctest then fails the test if any goroutine is left.
func run(ctx context.Context, s schedule) *world {
	ctx, cancel := context.WithCancel(ctx)
	w := newWorld(ctx, s)
	if s.change != nil {
		w.changeEdition(s.change)
	}
	for _, f := range s.faults {
		w.running.Go(func() { w.inject(f) })
	}
	for client := range len(mailboxes) + s.flood {
		w.running.Go(func() { w.play(client, mrand.New(mrand.NewPCG(s.seed, uint64(2+client)))) })
	}
	for round := uint64(1); round <= lastRound; round++ {
		w.running.Go(func() { w.desk(round) })
	}
	w.sleepUntil(repaired + period/3)
	inMemory := w.secretsInMemory()
	w.do(func() { w.caughtUp(inMemory) })
	w.sleepUntil(lastRound*period + period/3)
	w.do(func() { w.finalChecks(s) })
	cancel()
	w.running.Wait()
	time.Sleep(time.Second) // wait for abandoned hedged requests to end
	return w
}

// play runs one client. Two in three use datagrams. Some of its uploads are at the last moment, or just late.
func (w *world) play(client int, r *mrand.Rand) {
	c := w.newSession(session.Config{
		Gateway: client % len(w.net.Newest().Positions[0].Gateways),
		Dial:    w.dialer(client),
		Observe: func(sent bool, gateway int, f wire.Frame) {
			w.do(func() {
				w.noteFrame(client, sent, gateway, f)
				w.heard(client, f)
			})
		},
	}, client%3 != 1)
	w.running.Go(func() { c.Run(w.ctx) })

	// A client of the flood has a mailbox to itself.
	mailbox := client
	firstRound := 2
	if client < len(mailboxes) {
		mailbox = mailboxes[client]
		firstRound = 1
	}
	for round := firstRound; round <= lastRound; round++ {
		route, err := c.Route(w.ctx, uint64(round))
		if err != nil {
			if round == lastRound {
				w.do(func() { w.violate("client %d has no keys two periods after the repair", client) })
			}
			continue
		}
		early, close := between(r, -period/2, -period/7), between(r, -400*time.Millisecond, 100*time.Millisecond)
		w.sleepUntil(time.Duration(round)*period + pick(r, []time.Duration{early, early, close}))
		core := onion.Core{byte(round), byte(mailbox)}
		if client == knocker {
			copy(core[:], new(route.Board())[:])
		}
		rand.Read(core[onion.MailboxSize:])
		u := &upload{body: onion.Body(core[onion.MailboxSize:]), mailbox: mailbox, sent: time.Now()}
		u.onion, u.keys, _ = route.Wrap(&core, rand.Reader)
		w.do(func() { w.uploads[[2]int{round, client}] = u })
		w.running.Go(func() { w.deliver(c, route.Round(), u) })
	}
}

// deliver uploads an onion and claims its outcome. It claims even a refused onion, to
// check that it is in no round. At the end it claims everything again, to check that
// no reply was lost or changed.
func (w *world) deliver(c *session.Session, round uint64, u *upload) {
	outcome, err := c.Deliver(w.ctx, round, &u.onion)
	if _, refused := errors.AsType[*session.RefusedError](err); refused || errors.Is(err, session.ErrMissed) {
		w.do(func() { u.refused = true })
	} else if err == nil {
		w.do(func() { w.delivered(round, u, outcome) })
	}

	w.sleepUntil(lastRound * period)
	sleep.For(w.ctx, time.Second)
	ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
	defer cancel()
	if _, err := c.Claim(ctx, round, u.onion.ID()); err != nil && w.ctx.Err() == nil {
		w.do(func() { w.violate("round %d: a claim long after the repair got no answer: %v", round, err) })
	}
}

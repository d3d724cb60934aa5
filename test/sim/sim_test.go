package sim

import (
	"context"
	"errors"
	"fmt"
	mrand "math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Clients 0 to 5 talk in pairs, 6 to 8 crowd one mailbox, 9 is idle, and 10 knocks.
var mailboxes = []int{0, 0, 1, 1, 2, 2, 3, 3, 3, 4, 5}

const knocker = 10

func TestSchedules(t *testing.T) { testSchedules(t, *schedules, newSchedule) }

func TestFiveReplicaSchedules(t *testing.T) {
	effort.SkipUnlessFull(t)
	testSchedules(t, *schedules, newFiveReplicaSchedule)
}

// testSchedules runs the test's committed seeds or, with -schedules, count others.
func testSchedules(t *testing.T, count int, newSchedule func(seed uint64) schedule) {
	if *schedules == 0 {
		// With one processor, goroutines run in much the same order each time.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}

	var all totals
	for _, seed := range chooseSeeds(t, count) {
		testSchedule(t, newSchedule(seed), &all)
	}
	t.Log(all)
}

// testSchedule runs a schedule as a subtest, adds what it checked to all, and reports whether it passed.
func testSchedule(t *testing.T, s schedule, all *totals) bool {
	return t.Run(fmt.Sprint(s.seed), func(t *testing.T) {
		// This seeds the gateways and the workers, which take no source of randomness.
		// It is why schedules cannot run in parallel.
		cryptotest.SetGlobalRandom(t, s.seed)
		var w *world
		bubble.Test(t, func(t *testing.T) { w = run(t.Context(), s) })
		if len(w.violations) > 0 {
			reportFailure(t, s, w)
		}
		all.add(w.totals())
	})
}

// totals says how much some schedules checked. A reply counts as streamed if its client sent
// the upload on a stream, whether or not it also sent it in a datagram.
type totals struct{ Rounds, Committed, DatagramReplies, StreamReplies int }

func (t *totals) add(more totals) {
	t.Rounds += more.Rounds
	t.Committed += more.Committed
	t.DatagramReplies += more.DatagramReplies
	t.StreamReplies += more.StreamReplies
}

func (t totals) String() string {
	return fmt.Sprintf("rounds=%d committed=%d datagram_replies=%d stream_replies=%d", t.Rounds, t.Committed, t.DatagramReplies, t.StreamReplies)
}

func (w *world) totals() totals {
	t := totals{Rounds: lastRound}
	for round := uint64(1); round <= lastRound; round++ {
		if first(w.committed(round)) {
			t.Committed++
		}
	}
	for at, u := range w.uploads {
		switch {
		case u.outcome == nil || u.outcome.Status != wire.Replied:
		case w.streamed[at]:
			t.StreamReplies++
		default:
			t.DatagramReplies++
		}
	}
	return t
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
	c := w.newSession(w.observed(session.Config{
		Seed:    mrand.NewPCG(w.seed, 1<<34+uint64(client)).Uint64(),
		Gateway: client % len(w.net.Newest().Positions[0].Gateways),
		Dial:    w.dialer(client),
		Listen:  w.listener(client),
	}, client), client%3 != 1)
	w.running.Go(func() { c.Run(w.ctx) })

	random := newLockedReader(w.seed, "client", client)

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
		random.Read(core[onion.MailboxSize:])
		u := &upload{body: onion.Body(core[onion.MailboxSize:]), mailbox: mailbox, sent: time.Now()}
		u.parcel = w.wrap(c, route, &core, random)
		w.do(func() { w.uploads[[2]int{round, client}] = u })
		w.running.Go(func() { w.deliver(c, client, route.Round(), u) })
	}
}

// deliver uploads an onion and claims its outcome. It claims even one that was never sent, to
// check that it is in no round. At the end it claims everything again, to check that
// no reply was lost or changed.
func (w *world) deliver(c *session.Session, client int, round uint64, u *upload) {
	outcome, err := u.deliver(w.ctx, c, round)
	if errors.Is(err, session.ErrMissed) {
		w.do(func() { u.missed = true })
	} else if err == nil {
		w.do(func() { w.delivered(round, u, outcome) })
	}

	w.sleepUntil(lastRound * period)
	sleep.For(w.ctx, time.Second)
	ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
	defer cancel()
	if _, err := u.claim(ctx, c, round); err != nil && w.ctx.Err() == nil {
		w.do(func() {
			w.violate("round %d: a claim long after the repair got no answer: %v\n%s", round, err, strings.Join(w.frames[client], "\n"))
		})
	}
}

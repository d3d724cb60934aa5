package sim

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	mrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/oracle"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

var showTrace = flag.Bool("log-trace", false, "log the servers' warnings and records after each run of a crowd")

// A crowd is clients that keep a line's timetable in every round, on a network that has a budget.
type crowd struct {
	schedule
	clients  int
	tlsOneIn int // every so many-th client uses only a connection; none if zero
	rounds   int
	// linger is for how many periods after the last deadline the clients wait for their outcomes.
	linger int
	// visit, if it is set, returns a client's first and last round. It arrives during the round before its first.
	visit func(client int) (first, last int)
	// earlyArrivals makes every client arrive in the first round instead, so that it has a ticket when its visit begins.
	earlyArrivals bool
	// offset, if it is set, returns how long after a round opens a client uploads.
	offset func(client int) time.Duration
	// during, if it is set, runs beside the clients.
	during func(*world)
}

// firstCharged is the first round that newCrowd's budget charges. The one before gives the gateways their first timings.
const firstCharged = 2

// newCrowd returns clients that stand for realPerMachine on each reference machine of position 1. One in ten uses TLS.
// The edition has the real capacity, because the gateways compare it with their real cores.
func newCrowd(machines, clients, realPerMachine int) crowd {
	all := [onion.Positions]int{machines, machines, machines}
	b := referenceBudget(realPerMachine * machines / clients)
	b.from = (firstCharged-1)*period + period/3
	return crowd{
		schedule: schedule{seed: 1, machines: all, shards: all, budget: b, capacity: realPerMachine * machines, earlyFrom: clients / 4},
		clients:  clients, tlsOneIn: 10, rounds: 4, linger: 1,
	}
}

// figures describe one round of a crowd.
type figures struct {
	round     int
	committed bool
	commit    time.Duration // from the deadline, as are the other times

	due      int // clients that meant to upload, also those that were shed or had no keys
	sent     int
	accepted int
	in       int // those that got a reply
	untold   int // those that sent an onion, and had no outcome when the run ended
	// unanswered is the accepted clients among the untold.
	unanswered int

	latency time.Duration   // until 99.9% of the replies that came had come
	slowest time.Duration   // until the last outcome of any kind that came
	replies []time.Duration // until each of the replies, sorted
	// slowestAccepted is slowest for the clients that saw Accepted. Any other cannot know that it is owed a reply.
	slowestAccepted time.Duration
}

func (f figures) share() float64 { return float64(f.in) / float64(max(f.due, 1)) }

// late reports whether a round aborted, or an accepted client waited for longer than a limit.
func (f figures) late(limit time.Duration) bool {
	return !f.committed || f.unanswered > 0 || f.latency > limit
}

// keepsClientsWaiting reports whether a round aborted, or missed the limits on time for an overload.
func (f figures) keepsClientsWaiting() bool {
	return !f.committed || f.slowestAccepted > 2*period || f.untold > 0 || f.slowest > 4*period
}

// laterThan counts the accepted clients that had no reply within a limit.
func (f figures) laterThan(limit time.Duration) int {
	inTime, _ := slices.BinarySearch(f.replies, limit+1)
	return len(f.replies) - inTime + f.unanswered
}

func (f figures) String() string {
	end := "did not commit"
	if f.committed {
		end = fmt.Sprintf("commit %4.1f s, latency %5.1f s", f.commit.Seconds(), f.latency.Seconds())
	}
	return fmt.Sprintf("round %2d: %-31s %3.0f%% in; due %d, sent %d, accepted %d, untold %d (%d accepted), slowest outcome %.1f s",
		f.round, end, 100*f.share(), f.due, f.sent, f.accepted, f.untold, f.unanswered, f.slowest.Seconds())
}

// run plays a crowd, checks safety, and logs and returns the figures. They are indexed by round, so the first is empty.
func (c crowd) run(t *testing.T) []figures {
	all := make([]figures, c.rounds+1)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, c.schedule)
		for _, f := range c.faults {
			w.running.Go(func() { w.inject(f) })
		}
		if c.during != nil {
			w.running.Go(func() { c.during(w) })
		}
		onions := &onionStock{w: w, routes: map[netconf.Announcement]*onion.Route{}, wrapped: map[stockKey][]*upload{}}
		for client := range c.clients {
			w.running.Go(func() { c.play(w, onions, client, all) })
		}
		for round := 1; round <= c.rounds; round++ {
			w.running.Go(func() { w.timeCommit(round, &all[round]) })
		}

		w.sleepUntil(time.Duration(c.rounds+c.linger) * w.net.Period)
		w.do(func() {
			for round := 1; round <= c.rounds; round++ {
				w.judge(round, &all[round])
				t.Log(all[round])
			}
			if *showTrace {
				t.Log(strings.Join(w.trace, "\n"))
			}
		})
		w.finish(t, cancel)
	})
	return all
}

func (w *world) timeCommit(round int, f *figures) {
	w.await(w.ctx, func() bool {
		committed, ended := w.committed(uint64(round))
		f.committed = committed
		f.commit = time.Since(w.net.Deadline(uint64(round)))
		return ended
	})
}

// play runs one client, with the timetable of client/line.go.
func (c crowd) play(w *world, onions *onionStock, client int, all []figures) {
	period := w.net.Period
	first, last := 1, c.rounds
	if c.visit != nil {
		first, last = c.visit(client)
	}
	r := mrand.New(mrand.NewPCG(c.seed, uint64(2+client)))
	opens := func(round int) time.Duration { return time.Duration(round-1) * period }
	arrives := first
	if c.earlyArrivals {
		arrives = 1
	}
	w.sleepUntil(max(opens(arrives-1), 0) + between(r, 0, min(opens(arrives)+period/6, period)))

	cfg := session.Config{Seed: r.Uint64(), Gateway: -1, Dial: w.dialer(client), Route: onions.route}
	s := w.newSession(w.observed(cfg, client), c.tlsOneIn == 0 || client%c.tlsOneIn != 0)
	ctx, leave := context.WithCancel(w.ctx)
	defer leave()
	w.running.Go(func() { s.Run(ctx) })

	var waiting sync.WaitGroup
	defer waiting.Wait()
	offset := between(r, period/2, period*85/100)
	if c.offset != nil {
		offset = c.offset(client)
	}
	for round := first; round <= min(last, c.rounds); round++ {
		sendAt := opens(round) + offset
		w.do(func() { all[round].due++ })
		w.sleepUntil(sendAt - period*6/20)
		asking, cancel := context.WithTimeout(ctx, period*3/20)
		s.Route(asking, uint64(round))
		cancel()

		w.sleepUntil(sendAt - period*3/20)
		route := s.KnownRoute(uint64(round))
		if route == nil {
			continue
		}
		u := onions.take(route, s.Shard(route))
		w.sleepUntil(sendAt)
		w.do(func() { w.uploads[[2]int{round, client}] = u })
		waiting.Go(func() {
			outcome, err := u.deliver(ctx, s, uint64(round))
			w.do(func() {
				u.missed = err == session.ErrMissed
				if err == nil {
					w.delivered(uint64(round), u, outcome)
				}
			})
		})
	}
}

// judge completes a round's figures, and checks what must hold under any load.
func (w *world) judge(round int, f *figures) {
	f.round = round
	deadline := w.net.Deadline(uint64(round))
	var uploads []*upload
	for at, u := range w.uploads {
		if at[0] == round {
			uploads = append(uploads, u)
		}
	}
	byMailbox := map[int][]*upload{}
	for _, u := range uploads {
		byMailbox[u.mailbox] = append(byMailbox[u.mailbox], u)
	}

	for _, u := range uploads {
		if u.missed {
			continue
		}
		f.sent++
		if u.accepted {
			f.accepted++
		}
		if u.told.IsZero() {
			f.untold++
			if u.accepted {
				f.unanswered++
			}
			continue
		}

		f.slowest = max(f.slowest, u.told.Sub(deadline))
		if u.accepted {
			f.slowestAccepted = max(f.slowestAccepted, u.told.Sub(deadline))
		}
		if u.accepted && u.outcome.Status == wire.NotIncluded {
			w.violate("round %d: a client was accepted, and left out", round)
		}
		if u.outcome.Status == wire.Replied {
			f.replies = append(f.replies, u.told.Sub(deadline))
			w.checkReply(round, u, byMailbox[u.mailbox])
		}
	}

	slices.Sort(f.replies)
	f.in = len(f.replies)
	if f.in > 0 {
		f.latency = f.replies[f.in-1-f.in/1000]
	}
	for p := 1; p < onion.Positions; p++ {
		w.checkNoise(p, uint64(round))
	}
}

// checkReply checks a reply against the uploads to its mailbox. One whose client was never told may be in the round or not.
func (w *world) checkReply(round int, u *upload, sharing []*upload) {
	var certain, possible []onion.Body
	for _, v := range sharing {
		switch {
		case v.accepted, v.outcome != nil && v.outcome.Status == wire.Replied:
			certain = append(certain, v.body)
		case v.outcome == nil && !v.missed:
			possible = append(possible, v.body)
		}
	}

	without, _ := oracle.Partner(u.body, certain)
	with, _ := oracle.Partner(u.body, append(certain, possible...))
	if got, ok := u.keys.Open(u.outcome.Reply); !ok || (got != without && got != with) {
		w.violate("round %d: a client got the wrong reply", round)
	}
}

// An onionStock does once what all clients would do alike, and wraps their onions in batches. That
// takes a fraction of the real processor time. Two onions in a row share a mailbox.
type onionStock struct {
	w       *world
	mu      sync.Mutex
	routes  map[netconf.Announcement]*onion.Route
	wrapped map[stockKey][]*upload
	made    int
}

type stockKey struct {
	route *onion.Route
	shard uint16
}

func (s *onionStock) route(a netconf.Announcement) (route *onion.Route, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.routes[a] == nil {
		s.routes[a], err = s.w.net.Route(a)
	}
	return s.routes[a], err
}

func (s *onionStock) take(route *onion.Route, shard uint16) *upload {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := stockKey{route, shard}
	if len(s.wrapped[key]) == 0 {
		s.wrapped[key] = s.wrap(route, shard)
	}
	u := s.wrapped[key][0]
	s.wrapped[key] = s.wrapped[key][1:]
	return u
}

func (s *onionStock) wrap(route *onion.Route, shard uint16) []*upload {
	const n = 32
	uploads := make([]*upload, n)
	cores := make([]onion.Core, n)
	for k := range cores {
		mailbox := (s.made + k) / 2
		binary.BigEndian.PutUint64(cores[k][:], uint64(mailbox))
		rand.Read(cores[k][onion.MailboxSize:])
		uploads[k] = &upload{parcel: &parcel{shard: shard}, body: onion.Body(cores[k][onion.MailboxSize:]), mailbox: mailbox}
	}
	s.made += n

	ephemeral := make([]byte, n*onion.Positions*onion.KeySize)
	rand.Read(ephemeral)
	wrapped := make([]byte, n*onion.Size)
	keys := make([]onion.ReplyKeys, n)
	route.WrapEach(wrapped, cores, slices.Repeat([]uint16{shard}, n), ephemeral, keys)
	for k, u := range uploads {
		u.onion = onion.Onion(wrapped[k*onion.Size:])
		u.keys = keys[k]
		s.w.do(func() { s.w.udp.parcels[u.id()] = u.parcel })
	}
	return uploads
}

// A budget must charge a round what its figures imply, and a calm network must carry that.
func TestABudgetChargesACalmRound(t *testing.T) {
	effort.SkipUnlessFull(t)
	const realPerMachine = 200_000
	c := newCrowd(3, 240, realPerMachine)
	c.rounds = firstCharged
	f := c.run(t)[firstCharged]

	// Positions 2 and 3 each fetch their shards, and then scatter two thirds of them.
	bytes := realPerMachine * (onion.SizeAt(2) + onion.SizeAt(3) + (onion.SizeAt(3)+onion.SizeAt(4))*2/3)
	least := seconds(float64(bytes)*8/1e9) + 2*realPerMachine*peelCost/4
	if f.in != f.due || f.commit < least || f.late(period/2) {
		t.Errorf("%v; want everybody in, and a commit after at least %v", f, least)
	}
}

package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A round commits after this many steps of 10 ms. Each needs one packet to cross the link, so
// congestion makes rounds slow.
const roundSteps = 200

// mix takes a round from its deadline to its commit.
func (w *crowd) mix(number uint64, steps int) {
	if steps == 0 {
		w.commit(number)
		return
	}
	if w.packet(nil) {
		steps--
	}
	w.after(10*time.Millisecond, func() { w.mix(number, steps) })
}

// A trouble is what happens to a crowd in round firstRound. All its clients have connected by then.
type trouble struct {
	name     string
	capacity float64       // in packets a second for each client
	slower   time.Duration // is added to that round
	squeeze  time.Duration // for so long from that round's start, the link has a tenth of its capacity

	recovered uint64 // from this round on, 99% of the clients must get their replies
}

const congestedClients, firstRound, lastRound = 2000, 4, 9

func playCongestion(trouble trouble) *crowd {
	w := newCrowd(network(period, 6, 0))
	w.capacity = trouble.capacity * congestedClients
	w.latency = func(uint64) time.Duration { return 0 }
	w.expected = period / 5
	w.add(congestedClients*9/10, core.Config{Gateway: -1}, true, 3*period)
	w.add(congestedClients/10, core.Config{Gateway: -1, TLSOnly: true}, true, 3*period)
	for _, m := range w.members {
		m.keys[firstRound] = true
	}

	w.at(w.net.Deadline(firstRound).Add(trouble.slower), func() { w.mix(firstRound, roundSteps) })
	for round := uint64(firstRound + 1); round <= lastRound; round++ {
		w.at(w.net.Deadline(round), func() { w.mix(round, roundSteps) })
	}
	if trouble.squeeze > 0 {
		w.at(w.net.Opens(firstRound), func() { w.capacity /= 10 })
		w.at(w.net.Opens(firstRound).Add(trouble.squeeze), func() { w.capacity *= 10 })
	}
	w.play(firstRound, lastRound)
	return w
}

// A steady round takes about 0.18 packets a second for each client. With 2,000,000 clients, six
// machines that could pass 0.45 never recovered from one slow round; see journal/congestion.md.
// Each trouble here is over when round 6 opens.
func TestACrowdRecoversFromCongestion(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, trouble := range []trouble{
		{name: "none", capacity: 0.45, recovered: 4},
		{name: "a slow round", capacity: 0.45, slower: 12 * time.Second, recovered: 6},
		{name: "a squeeze", capacity: 0.45, squeeze: 2 * period, recovered: 6},
		{name: "a slow round on a narrow link", capacity: 0.3, slower: 12 * time.Second, recovered: 6},
		{name: "a squeeze on a narrow link", capacity: 0.3, squeeze: 2 * period, recovered: 6},
	} {
		t.Run(trouble.name, func(t *testing.T) {
			t.Parallel()
			w := playCongestion(trouble)
			for round := uint64(firstRound); round <= lastRound; round++ {
				r := w.round(round)
				replied := len(slices.DeleteFunc(r.replies, func(took time.Duration) bool { return took >= period }))
				report := fmt.Sprintf("round %d: %.1f%% replied, last outcome at %.1f s; %.1f long requests, %.1f claims and %.2f dials for each client",
					round, 100*float64(replied)/congestedClients, r.latency.Seconds(), w.each(round, round, longOf), w.each(round, round, claimsOf), w.each(round, round, dialsOf))
				if round >= trouble.recovered && replied < congestedClients*99/100 {
					t.Error(report)
				} else {
					t.Log(report)
				}
			}
		})
	}
}

// storm plays clients against gateways that each work through a queue of handshakes at a
// fixed rate, abandoned ones included, and that lose what their queue cannot hold. It
// returns when each client got through, in order.
func storm(clients, gateways, perSecond, backlog int) (done []time.Duration) {
	const tick = 10 * time.Millisecond
	n := network(period, gateways, 0).Network
	random := rand.New(rand.NewPCG(1, 2))
	busyUntil := make([]time.Duration, gateways)
	cost := time.Second / time.Duration(perSecond)
	due := map[time.Duration][]*core.Machine{}
	for range clients {
		m := core.New(core.Config{Net: n, Gateway: -1, TLSOnly: true, Seed: random.Uint64()}, n.Genesis)
		m.Next(n.Genesis)
		m.Connected(n.Genesis, 0)
		due[0] = append(due[0], &m)
	}

	dialing := map[*core.Machine]bool{}
	for now := time.Duration(0); len(done) < clients && now < time.Hour; now += tick {
		at := n.Genesis.Add(now)
		for _, m := range due[now] {
			if now == 0 || dialing[m] {
				m.Disconnected(at, 0)
			}
			a := m.Next(at)
			if a.Kind == core.HangUp {
				a = m.Next(at)
			}
			wait := a.Until.Sub(at)
			dialing[m] = a.Kind == core.Dial

			if queue := max(0, busyUntil[a.Gateway]-now); dialing[m] && queue < time.Duration(backlog)*cost {
				busyUntil[a.Gateway] = now + queue + cost
				if queue < wait {
					done = append(done, busyUntil[a.Gateway])
					continue
				}
			}
			next := now + wait.Truncate(tick) + tick
			due[next] = append(due[next], m)
		}
		delete(due, now)
	}
	slices.Sort(done)
	return done
}

func TestAStormConverges(t *testing.T) {
	effort.SkipUnlessFull(t)
	const clients, gateways, perSecond = 100_000, 6, 500
	ideal := time.Second * clients / gateways / perSecond
	for _, backlog := range []int{128, 4096, 20_000} {
		done := storm(clients, gateways, perSecond, backlog)
		if len(done) < clients {
			t.Fatalf("backlog %d: only %d clients got through", backlog, len(done))
		}
		t.Logf("backlog %d: half by %v, 99.9%% by %v, all by %v; the ideal is %v", backlog, done[clients/2], done[clients*999/1000], done[clients-1], ideal)
		if done[clients*999/1000] > 5*ideal {
			t.Errorf("backlog %d: too slow", backlog)
		}
	}
}

package core_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// These tests are the model behind journal/timetable.md. They are deterministic. Run them with -v for its numbers.

func crowdSize() int { return effort.Pick(1000, 10_000) }

// atEachPeriod runs a test at the real period, and at those of the other tests. Those run on loopback.
func atEachPeriod(t *testing.T, test func(*testing.T, *crowd)) {
	for _, p := range []time.Duration{period, 4 * time.Second, time.Second} {
		t.Run(p.String(), func(t *testing.T) {
			t.Parallel()
			w := newCrowd(network(p, 6, 3))
			w.delay = min(w.delay, p/1000)
			test(t, w)
		})
	}
}

// worst returns the least share of the clients that got into a round, and the latest 99.9th percentile.
func (w *crowd) worst(first, last uint64) (included float64, latency time.Duration) {
	included = 1
	for round := first; round <= last; round++ {
		r := w.round(round)
		included = min(included, float64(len(r.included))/float64(len(w.members)))
		latency = max(latency, r.percentile(999))
	}
	return included, latency
}

// each returns a count's mean for one client in one period.
func (w *crowd) each(first, last uint64, count func(*crowdRound) int) float64 {
	total := 0
	for round := first; round <= last; round++ {
		total += count(w.round(round))
	}
	return float64(total) / float64(len(w.members)) / float64(last-first+1)
}

func bytesOf(r *crowdRound) int  { return r.bytes }
func dialsOf(r *crowdRound) int  { return r.dials }
func claimsOf(r *crowdRound) int { return r.sent[core.Claim] - r.hedged }
func longOf(r *crowdRound) int   { return r.sent[core.Upload] + r.sent[core.Keys] }

func (w *crowd) report(first, last uint64) string {
	included, latency := w.worst(first, last)
	return fmt.Sprintf("%.2f%% got in, 99.9%% by %v; each sent %.3f long requests, %.3f plain claims and %.4f dials, and used %.0f bytes of datagrams",
		100*included, latency.Round(time.Millisecond), w.each(first, last, longOf), w.each(first, last, claimsOf), w.each(first, last, dialsOf), w.each(first, last, bytesOf))
}

// The mean includes the handshakes of six hours, and the claims of rounds that take longer than expected.
func TestACalmRoundTakesUnder1500Bytes(t *testing.T) {
	const rounds = 720
	w := newCrowd(network(period, 6, 3))
	w.latency = func(uint64) time.Duration { return 1300*time.Millisecond + w.within(200*time.Millisecond) }
	w.add(effort.Pick(20, 200), core.Config{Gateway: -1}, true, 0)
	w.play(2, rounds)

	t.Log(w.report(3, rounds))
	if included, _ := w.worst(2, rounds); included < 1 || w.each(3, rounds, bytesOf) > 1500 || w.each(1, rounds, dialsOf) > 0 {
		t.Fail()
	}
}

func TestACalmRoundIsAnUploadAndAHedgedClaim(t *testing.T) {
	atEachPeriod(t, func(t *testing.T, w *crowd) {
		w.latency = func(uint64) time.Duration { return w.expected * 3 / 4 }
		w.addMixed(500)
		w.play(2, 6)

		t.Log(w.report(3, 6))
		if included, _ := w.worst(2, 6); included < 1 || w.each(3, 6, longOf) > 1 || w.each(3, 6, claimsOf) > 0 || w.each(2, 6, dialsOf) > 0 {
			t.Fail()
		}
	})
}

func TestLossCostsFewRoundsAndLittleTime(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, c := range []struct {
		loss, included float64
		windows        time.Duration // of 0.4 s, or of a fifth of a short period
	}{{0.01, 0.999, 2}, {0.1, 0.995, 9}} {
		t.Run(fmt.Sprint(c.loss), func(t *testing.T) {
			atEachPeriod(t, func(t *testing.T, w *crowd) {
				w.loss = c.loss
				w.add(crowdSize(), core.Config{Gateway: -1}, true, 0)
				w.play(2, 6)

				t.Log(w.report(3, 6))
				limit := w.expected + c.windows*min(400*time.Millisecond, w.net.Period/5)
				if included, latency := w.worst(2, 6); included < c.included || latency > limit {
					t.Fail()
				}
			})
		})
	}
}

// This is moving.toml. One round is slower than the gateways expect.
func TestChangingAddressesAddsLittleTime(t *testing.T) {
	effort.SkipUnlessFull(t)
	play := func(moving float64, expected, spread time.Duration) time.Duration {
		w := newCrowd(network(period, 6, 3))
		w.expected = cmp.Or(expected, w.expected)
		w.spread = spread
		w.delay = 40 * time.Millisecond
		w.loss = 0.005
		w.latency = func(round uint64) time.Duration { return w.expected + time.Duration(round-3)*200*time.Millisecond }
		w.addMixed(20_000)
		for round := uint64(2); round <= 4; round++ {
			for _, m := range w.members {
				if w.random.Float64() < moving {
					w.at(w.net.Deadline(round).Add(period/5-w.within(period)), m.move)
				}
			}
		}
		w.play(2, 4)

		t.Log(moving, w.report(2, 4))
		_, latency := w.worst(2, 4)
		return latency
	}
	// The second case is a million clients on one machine, which hedge before the deadline.
	for expected, spread := range map[time.Duration]time.Duration{0: 0, 3500 * time.Millisecond: 800 * time.Millisecond} {
		if added := play(0.01, expected, spread) - play(0, expected, spread); added > 700*time.Millisecond {
			t.Errorf("with a spread of %v, moving added %v", spread, added)
		}
	}
}

func TestTheClientsOfFullGatewaysSendNothingDuringTheMixing(t *testing.T) {
	w := newCrowd(network(period, 6, 3))
	w.spread = time.Second
	w.latency = func(uint64) time.Duration { return w.expected * 3 / 4 }
	w.add(200, core.Config{Gateway: -1}, true, 0)
	w.fail(w.net.Deadline(2).Add(2*w.delay), silent, inFirstZone)
	w.play(2, 2)

	r := w.round(2)
	if len(r.included) < len(w.members) || r.percentile(1000) > r.latency+2*w.delay {
		t.Errorf("a client of the silent zone needed a timeout: %s", w.report(2, 2))
	}
	for _, m := range w.members {
		for _, a := range m.did(core.Send, 0) {
			if after := a.at.Sub(w.net.Deadline(2)); after > 0 && after < r.latency {
				t.Fatalf("%v after the deadline, a client did %+v", after, a)
			}
		}
	}
}

// A client cannot tell a slow round from two lost copies. So it asks at doubling intervals of up to 2 s, at times of its own.
func TestASlowRoundCostsFewClaims(t *testing.T) {
	for extra, most := range map[time.Duration]float64{0: 0.25, time.Second: 2, 3 * time.Second: 3.5, 12 * time.Second: 8} {
		w := newCrowd(network(period, 6, 3))
		w.latency = func(uint64) time.Duration { return w.expected + extra }
		w.addMixed(1000)
		w.play(2, 2)

		t.Log(extra, w.report(3, 3))
		if w.each(3, 3, claimsOf) > most || w.each(2, 3, dialsOf) > 0 || w.round(2).percentile(1000) > w.expected+extra+period/20 {
			t.Fail()
		}
	}
}

// fail gives the chosen gateways a health from some time on.
func (w *crowd) fail(from time.Time, how health, chosen func(gateway int) bool) {
	w.health = func(_ *member, gateway int, _ bool) health {
		if chosen(gateway) && !w.now.Before(from) {
			return how
		}
		return up
	}
	w.at(from, func() {
		for _, m := range w.members {
			for _, c := range m.conns {
				if c != nil && how == refusing && chosen(c.gateway) {
					m.reset(c)
				}
			}
		}
	})
}

func inFirstZone(gateway int) bool { return gateway%3 == 0 }

// Promise P36: a datagram client needs no timeout, and a TLS client has its reply within 3 s of the others.
func TestAZoneFailsAfterTheUploads(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, how := range []health{refusing, silent} {
		for _, tlsOnly := range []bool{false, true} {
			t.Run(fmt.Sprint(how, tlsOnly), func(t *testing.T) {
				atEachPeriod(t, func(t *testing.T, w *crowd) {
					w.add(300, core.Config{Gateway: -1, TLSOnly: tlsOnly}, true, 0)
					w.fail(w.net.Deadline(2), how, inFirstZone)
					w.play(2, 5)

					r := w.round(2)
					added := r.percentile(1000) - r.latency
					t.Logf("the last reply came %v after the commit; from the next round but one on, %s", added, w.report(4, 5))
					limit := map[bool]time.Duration{false: 2 * w.delay, true: 3 * time.Second}[tlsOnly]
					if included, _ := w.worst(4, 5); added > limit || included < 1 {
						t.Fail()
					}
				})
			})
		}
	}
}

// This is failover.toml, after slow rounds. Nobody else sends a TLS client its outcome.
func TestATLSClientLeavesASilentGatewayBeforeALateOutcomeIsExpected(t *testing.T) {
	w := newCrowd(network(period, 6, 3))
	w.expected = 7 * time.Second
	w.latency = func(uint64) time.Duration { return 4 * time.Second }
	w.add(300, core.Config{Gateway: -1, TLSOnly: true}, true, 0)
	w.fail(w.net.Deadline(2).Add(time.Second/2), silent, inFirstZone)
	w.play(2, 2)

	r := w.round(2)
	added := r.percentile(1000) - r.latency
	t.Logf("the last reply came %v after the commit, for %.2f claims and %.2f dials each", added, w.each(3, 3, claimsOf), w.each(3, 3, dialsOf))
	if added > time.Second/2 || w.each(3, 3, claimsOf) > 1.5 || w.each(3, 3, dialsOf) > 0.4 { // a third of them must dial
		t.Fail()
	}
}

// This is round 9 of faults.toml. Round 2 is so slow that the clients are still congested in round 5.
func TestACongestedTLSClientSoonChecksItsGatewayAgain(t *testing.T) {
	w := newCrowd(network(period, 6, 3))
	w.expected = 7 * time.Second
	w.latency = func(round uint64) time.Duration {
		return map[bool]time.Duration{true: 25 * time.Second, false: 4 * time.Second}[round == 2]
	}
	w.add(100, core.Config{Gateway: -1, TLSOnly: true}, true, 0)
	w.fail(w.net.Deadline(5).Add(time.Second/2), silent, inFirstZone)
	w.play(2, 5)
	if r := w.round(5); r.percentile(1000) > r.latency+time.Second/2 {
		t.Errorf("the last reply came %v after the commit", r.percentile(1000)-r.latency)
	}
}

// Each client of the zone that falls silent uploads as late as a line ever does.
func TestEveryUploadLeavesASilentZoneBeforeTheDeadline(t *testing.T) {
	for _, tlsOnly := range []bool{false, true} {
		w := newCrowd(network(period, 30, 3))
		w.delay = 66 * time.Millisecond
		for _, m := range w.add(500, core.Config{Gateway: 0, TLSOnly: tlsOnly}, true, 0) {
			m.phase = period * 85 / 100
		}
		w.fail(w.net.Opens(2), silent, inFirstZone)
		w.play(2, 2)

		var held [30]int
		for _, m := range w.members {
			held[m.Status(w.now).Gateway]++
			for _, a := range slices.Concat(m.did(core.Dial, 0), m.did(core.Wait, core.Upload)) {
				if a.Gateway != 0 && inFirstZone(a.Gateway) && a.at.Before(w.net.Deadline(2)) {
					t.Fatalf("a client tried another gateway of the silent zone: %+v", a)
				}
			}
		}
		// A gateway has little room for another's shard, so the clients must spread out. The mean is 25.
		if included, _ := w.worst(2, 2); included < 1 || slices.Max(held[:]) > 45 {
			t.Errorf("TLS only %v: %s; the gateways hold %v", tlsOnly, w.report(2, 2), held)
		}
	}
}

// A flood makes a round slow, and a gateway dies in the next. Some clients upload only two seconds before the deadline.
func TestASlowRoundDoesNotSlowTheNextFailover(t *testing.T) {
	w := newCrowd(network(period, 6, 3))
	w.latency = func(uint64) time.Duration { return 4 * w.expected }
	for _, m := range w.add(200, core.Config{}, true, 0) {
		m.phase = period - 2*time.Second - w.within(period/3)
	}
	w.fail(w.net.Opens(3).Add(period/2), silent, inFirstZone)
	w.play(2, 4)
	if included, _ := w.worst(2, 4); included < 1 {
		t.Error(w.report(2, 4))
	}
}

func TestWithHalfTheGatewaysSilentFewMissEvenOneRound(t *testing.T) {
	w := newCrowd(network(period, 6, 0))
	w.add(1000, core.Config{Gateway: -1}, true, 0)
	w.fail(w.net.Opens(2), silent, func(gateway int) bool { return gateway < 3 })
	w.play(2, 8)

	t.Log(w.report(2, 2))
	t.Log(w.report(6, 8))
	if included, latency := w.worst(2, 8); included < 1 || latency > w.expected+7*time.Second {
		t.Fail()
	}
}

// cutHalf is half-gateways-cut.toml. Five of ten gateways fall silent during round 2's uploads, and they name no zones.
func cutHalf(clients int, tlsOnly bool) *crowd {
	w := newCrowd(network(period, 10, 0))
	w.delay = time.Millisecond
	w.add(clients, core.Config{Gateway: -1, TLSOnly: tlsOnly}, true, 0)
	w.fail(w.net.Deadline(2).Add(-9*time.Second), silent, func(gateway int) bool { return gateway < 5 })
	w.play(2, 3)
	return w
}

// Those whose gateway fell silent after the upload needed several claims, so they are congested, and have one repeat fewer.
func TestACongestedClientsUploadGetsPastManySilentGateways(t *testing.T) {
	w := cutHalf(4000, false)
	t.Log(w.report(3, 3))
	if included, _ := w.worst(3, 3); included < 0.998 {
		t.Fail()
	}
}

// Dials that time out look like a storm of handshakes, so each waits twice as long as the last.
func TestATLSClientGetsPastFourSilentGatewaysWithinAPeriod(t *testing.T) {
	w := cutHalf(1000, true)
	if last := w.round(2).percentile(1000); last > period {
		t.Error("a reply took", last)
	}
	t.Log(w.report(2, 2), w.round(2).percentile(1000))
}

// The gateways' spread says how many clients they have. Handshakes must not come faster than a core can make them.
func TestUDPIsBlockedForHalfTheClientsAtOnce(t *testing.T) {
	effort.SkipUnlessFull(t)
	for spread, whole := range map[time.Duration]uint64{0: 3, 200 * time.Millisecond: 5, 2 * time.Second: 5} {
		w := newCrowd(network(period, 6, 3))
		w.spread = spread
		w.add(500, core.Config{Gateway: -1}, true, 0)
		w.health = func(m *member, _ int, datagram bool) health {
			if datagram && m.index%2 == 0 && w.open() >= 3 {
				return silent
			}
			return up
		}
		w.play(2, 8)

		bySecond := make([]int, 300)
		for _, m := range w.members {
			dials := m.did(core.Dial, 0) // each after the first is to confirm that a round went by without the client
			for _, a := range dials {
				bySecond[a.at.Sub(w.net.Genesis)/time.Second]++
			}
			if m.Status(w.now).Datagrams != (m.index%2 == 1) || len(dials) > 1-m.index%2+m.lost(2, 8) || m.results[3] == 0 {
				t.Fatalf("client %d has %+v after %d dials", m.index, m.Status(w.now), len(dials))
			}
		}
		t.Logf("S = %v: %d, %d and %d of 500 got into the first three rounds; at most %d dials in a second",
			spread, len(w.round(3).included), len(w.round(4).included), len(w.round(5).included), slices.Max(bySecond))
		if included, _ := w.worst(whole, 8); included < 1 || (spread > 0 && slices.Max(bySecond) > 40) {
			t.Fail()
		}
	}
}

func TestClientsJoinThroughLoss(t *testing.T) {
	for loss, limit := range map[float64]time.Duration{0: time.Second / 4, 0.1: 2 * period} {
		w := newCrowd(network(period, 6, 3))
		w.loss = loss
		w.add(200, core.Config{Gateway: -1}, false, 0)
		w.runUntil(w.now.Add(limit))

		for _, m := range w.members {
			if m.Status(w.now).State != core.Connected {
				t.Fatalf("with a loss of %v, a client has done %+v", loss, m.log)
			}
		}
		t.Logf("loss %v: %.0f bytes and %.3f dials for each", loss, w.each(1, 1, bytesOf), w.each(1, 1, dialsOf))
		if w.each(1, 1, dialsOf) > loss/5 {
			t.Fail()
		}
	}
}

// Bug 33. The gateways drop most datagrams, are late with the rest, and have no time for a handshake until the share has fallen.
func TestUnderOverloadSilentClientsCostLittleAndEveryUploaderLearnsItsOutcome(t *testing.T) {
	const onset, last = 3, 18
	w := newCrowd(network(period, 6, 3))
	w.spread = 500 * time.Millisecond
	w.addMixed(1000)
	w.at(w.net.Deadline(onset), func() { w.share = wire.Everybody / 5 })
	w.script = func(r *request) bool {
		if w.open() != onset {
			return false
		}
		if r.Kind == core.Write || w.random.Float64() < 0.3 {
			w.after(w.within(period/2), r.serve)
		}
		return true
	}
	w.health = func(m *member, _ int, datagram bool) health {
		if !datagram && w.open() == onset && m.Status(w.now).State == core.Connecting {
			return silent
		}
		return up
	}
	w.play(2, last)

	var slowest time.Duration
	for round := uint64(onset); round <= last; round++ {
		r := w.round(round)
		slowest = max(slowest, slices.Max(slices.Concat(r.replies, r.denied)))
	}
	for _, m := range w.members {
		if m.Status(w.now.Add(period)).State != core.Connected {
			t.Errorf("client %d is still %v", m.index, m.Status(w.now).State)
		}
	}
	included := w.each(8, last, func(r *crowdRound) int { return len(r.included) })
	t.Logf("at the onset: %s", w.report(onset, onset+1))
	t.Logf("later %.1f%% got in on average; %s; the slowest outcome took %v", 100*included, w.report(8, last), slowest)
	if slowest > 3*period || included < 0.18 || w.each(8, last, longOf) > 0.5 || w.each(8, last, dialsOf) > 0.005 {
		t.Fail()
	}
}

// A handshake costs a gateway as much as fifteen rounds of that client, and most of them time out.
func TestTLSClientsThatTheShareLeavesOutSeldomDial(t *testing.T) {
	const last = 50
	w := newCrowd(network(period, 6, 3))
	w.add(200, core.Config{Gateway: -1, TLSOnly: true}, true, 0)
	w.at(w.net.Opens(3), func() { w.share = wire.Everybody / 5 })
	w.health = func(m *member, gateway int, _ bool) health {
		return map[bool]health{true: silent}[w.open() > 1 && gateway != m.Status(w.now).Gateway]
	}
	w.play(2, last)
	if w.each(2, 18, dialsOf) > 0 || w.mostDials() > 2 {
		t.Errorf("%s; a client dialed %d times", w.report(2, last), w.mostDials())
	}
}

// Whatever the network does, a client sends at most this much by datagram in a period.
func TestAClientThatHearsLittleSendsLittle(t *testing.T) {
	const rounds = 12
	for name, script := range map[string]func(*request) bool{
		"nothing":   func(*request) bool { return true },
		"only keys": func(r *request) bool { return r.Message != core.Keys },
	} {
		w := newCrowd(network(period, 6, 3))
		w.add(50, core.Config{Gateway: -1}, true, 0)
		w.script = script
		w.health = func(_ *member, _ int, datagram bool) health { return map[bool]health{false: silent}[datagram] }
		w.play(2, rounds)

		t.Log(name, w.report(3, rounds))
		for _, m := range w.members {
			if sent, dials := len(m.did(core.Send, 0)), len(m.did(core.Dial, 0)); sent > 16*rounds || dials > rounds {
				t.Fatalf("%s: %d datagrams and %d dials in %d rounds", name, sent, dials, rounds)
			}
		}
	}
}

// Promise P86. Datagrams are blocked, and then every dial is refused while an onion waits.
func TestProbesKeepToTheLimitOnLongRequests(t *testing.T) {
	w := newCrowd(network(period, 2, 2))
	w.add(100, core.Config{Gateway: -1}, false, 0)
	w.health = func(_ *member, _ int, datagram bool) (h health) {
		if datagram {
			return silent
		}
		if w.open() >= 4 {
			return refusing
		}
		return h
	}
	w.play(2, 7)

	most := 0
	for _, m := range w.members {
		long := append(m.did(core.Send, core.Keys), m.did(core.Send, core.Upload)...)
		for _, first := range long {
			count := 0
			for _, other := range long {
				if gap := other.at.Sub(first.at); gap >= 0 && gap < period {
					count++
				}
			}
			most = max(most, count)
		}
	}
	if most > 16 {
		t.Errorf("a client sent %d long requests in a period", most)
	}
}

package core_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// onEachTransport runs a test with clients whose home is gateway 0.
func onEachTransport(t *testing.T, gateways, zones, clients int, test func(t *testing.T, w *crowd, tlsOnly bool)) {
	for name, tlsOnly := range map[string]bool{"by datagram": false, "over TLS": true} {
		t.Run(name, func(t *testing.T) {
			w := newCrowd(network(period, gateways, zones))
			w.add(clients, core.Config{TLSOnly: tlsOnly}, true, 0)
			test(t, w, tlsOnly)
		})
	}
}

// lost counts the rounds that went by without a client.
func (m *member) lost(first, last uint64) (rounds int) {
	for round := first; round <= last; round++ {
		if !m.w.round(round).included[m] {
			rounds++
		}
	}
	return rounds
}

// most returns the greatest count of any client.
func (w *crowd) most(count func(*member) int) (most int) {
	for _, m := range w.members {
		most = max(most, count(m))
	}
	return most
}

func (w *crowd) mostLost(first, last uint64) int {
	return w.most(func(m *member) int { return m.lost(first, last) })
}

func (w *crowd) mostDials() int {
	return w.most(func(m *member) int { return len(m.did(core.Dial, 0)) })
}

func gatewaysOf(actions []logged) (gateways []int) {
	for _, a := range actions {
		gateways = append(gateways, a.Gateway)
	}
	return gateways
}

func TestAClientGoesRoundTheGatewaysZoneByZone(t *testing.T) {
	onEachTransport(t, 9, 3, 100, func(t *testing.T, w *crowd, tlsOnly bool) {
		w.fail(w.now, refusing, func(int) bool { return true })
		w.play(2, 2)
		for _, m := range w.members {
			got := gatewaysOf(m.did(core.Dial, 0))
			if len(got) < 9 || len(slices.Compact(slices.Sorted(slices.Values(got[:9])))) < 9 || got[0]%3 == got[1]%3 || got[0]%3 == got[2]%3 || got[1]%3 == got[2]%3 {
				t.Fatalf("it dialed %v", got)
			}
			// After a few failures the room may be all on one machine.
			if took := m.did(core.Dial, 0)[8].at.Sub(w.net.Genesis); tlsOnly && took > 4*time.Second {
				t.Fatalf("it took %v to try them all", took)
			}
			if got := gatewaysOf(m.did(core.Send, core.Upload)); !tlsOnly && (len(got) != 6 || got[0] != 0 || got[1] != 0 || got[2]%3+got[3]%3 != 1+2) {
				t.Fatalf("it uploaded to %v", got)
			}
		}
	})
}

func TestTheHedgedClaimLeavesADeadBackup(t *testing.T) {
	w := newCrowd(network(period, 9, 3))
	w.add(20, core.Config{}, true, 0)
	backup := w.net.BackupGateway(w.net.Newest(), 0, 0)
	w.fail(w.net.Opens(4), silent, func(gateway int) bool { return gateway == backup })
	w.play(2, 8)

	for _, m := range w.members {
		got := gatewaysOf(m.did(core.Send, core.Claim))
		if len(got) != 7 || got[0] != backup || slices.ContainsFunc(got, inFirstZone) || got[3] == backup {
			t.Fatalf("it hedged at %v", got)
		}
	}
}

// Otherwise restarts would gather the clients on a few gateways, and on their shards.
func TestClientsGoBackToAGatewayThatHasRecovered(t *testing.T) {
	for down, back := range map[uint64]uint64{1: 7, 60: 130} {
		onEachTransport(t, 3, 3, 30, func(t *testing.T, w *crowd, tlsOnly bool) {
			w.fail(w.net.Opens(2), refusing, func(gateway int) bool { return gateway == 0 && w.open() < 2+down })
			w.play(2, back)
			for _, m := range w.members {
				if m.Status(w.now).Gateway != 0 || m.Shard(2) != 0 || m.lost(2, back) > 0 || len(m.did(core.Dial, 0)) > 10 {
					t.Fatalf("down for %d rounds: it is at %+v after %d dials, and lost %d rounds", down, m.Status(w.now), len(m.did(core.Dial, 0)), m.lost(2, back))
				}
			}
		})
	}
}

// The next try would come two to four periods later, and the gateway that it is leaving may be drained.
func TestAClientThatIsDroppedOnItsWayHomeDialsHome(t *testing.T) {
	c := newClient(network(period, 3, 0), 1, true)
	c.failDial()
	c.connect()
	home := c.until(core.Dial)
	c.Connected(c.now, home.Link)
	c.Drop(c.now)
	if next := c.until(core.Dial); home.Gateway != 0 || next.Gateway != 0 {
		t.Errorf("it dialed gateway %d, and after the drop gateway %d", home.Gateway, next.Gateway)
	}
}

// A stalled disk holds up every gateway's Answer, so clients try them all. The drained one is asked last, and answers last.
func TestALateAnswerDrawsNoClientBackToADrainedGateway(t *testing.T) {
	const drained, slow = 0, 4 + core.MoveRounds
	w := newCrowd(network(period, 3, 0))
	w.add(50, core.Config{}, true, 0)
	next := w.net.Newest().Next(3, w.now)
	next.Positions[0].Gateways[drained].Drained = true
	nt.Must(w.net.Adopt(nt.Must(nt.Sign(next, w.net.founders).Marshal())))

	atDrained := map[uint64]int{}
	w.script = func(r *request) bool {
		if r.Message != core.Upload {
			return false
		}
		answerAt := w.net.Deadline(slow).Add(-time.Second / 2)
		if r.Gateway == drained {
			atDrained[r.Round]++
			answerAt = answerAt.Add(time.Second / 4)
		}
		if r.Round != slow || w.now.After(answerAt) {
			return false
		}
		w.round(slow).included[r.member] = true
		r.owe()
		w.at(answerAt, func() { r.answer(wire.Accepted) })
		return true
	}
	w.play(2, slow+1)

	if atDrained[slow] == 0 || atDrained[slow+1] > 0 || w.mostLost(2, slow+1) > 0 {
		t.Errorf("the drained gateway's uploads by round are %v, and a client lost %d rounds", atDrained, w.mostLost(2, slow+1))
	}
}

func TestAnEditionThatOnlyNamesZonesMovesNoClient(t *testing.T) {
	onEachTransport(t, 9, 0, 50, func(t *testing.T, w *crowd, _ bool) {
		next := w.net.Newest().Next(3, w.now)
		for g := range next.Positions[0].Gateways {
			next.Positions[0].Gateways[g].Zone = fmt.Sprint("zone", g/3)
		}
		nt.Must(w.net.Adopt(nt.Must(nt.Sign(next, w.net.founders).Marshal())))
		w.play(2, 3+core.MoveRounds)
		if w.mostDials() > 1 || w.most(func(m *member) int { return m.Status(w.now).Gateway }) != 0 {
			t.Errorf("a client moved, with %d dials", w.mostDials())
		}
	})
}

// Promise P77, and the same for a stolen gateway.
func TestAClientLeavesAGatewayThatKeepsPuttingItOff(t *testing.T) {
	amended := func(change func(*wire.Answer)) func(*request) {
		return func(r *request) {
			a := r.newAnswer(wire.Ready)
			change(&a)
			r.sendAnswer(a)
		}
	}
	for name, c := range map[string]struct {
		excuse              func(*request)
		byDatagram, overTLS int // the most rounds lost
	}{
		"stalled":   {func(r *request) { r.putOff(wire.Stalled) }, 0, 4},
		"elsewhere": {func(r *request) { r.putOff(wire.Elsewhere) }, 0, 0},
		"early":     {amended(func(a *wire.Answer) { a.Status, a.Open = wire.OtherRound, a.Open-1 }), 0, 4},
		"full":      {amended(func(a *wire.Answer) { a.Status = wire.Full }), 4, 5},
		"entered":   {amended(func(a *wire.Answer) { a.Status = wire.Entered }), 4, 5},
		"no keys":   {amended(func(a *wire.Answer) { a.HasKeys = false }), 1, 5},
		"no share":  {amended(func(a *wire.Answer) { a.Status, a.Share = wire.Busy, 0 }), 7, 17},
		"drops it":  {amended(func(a *wire.Answer) { a.Status = wire.Accepted }), 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			onEachTransport(t, 8, 0, 20, func(t *testing.T, w *crowd, tlsOnly bool) {
				w.script = func(r *request) bool {
					switch {
					case r.Gateway != 0 || r.Message > core.Claim:
						return false
					case r.Message == core.Claim && name != "stalled" && name != "elsewhere":
						return false
					}
					c.excuse(r)
					return true
				}
				w.play(2, 24)

				limit := map[bool]int{false: c.byDatagram, true: c.overTLS}[tlsOnly]
				dials := map[bool]int{false: 0, true: 10}[tlsOnly] // a TLS client tries its home five times, and leaves each time
				if lost := w.mostLost(2, 24); lost > limit || w.mostDials() > dials {
					t.Errorf("a client lost %d rounds, or dialed %d times", lost, w.mostDials())
				}
			})
		})
	}
}

func TestHandshakesBackOffInARealStall(t *testing.T) {
	const rounds = 200
	onEachTransport(t, 8, 0, effort.Pick(5, 50), func(t *testing.T, w *crowd, tlsOnly bool) {
		w.latency = func(uint64) time.Duration { return forever } // it begins before the first upload
		w.script = func(r *request) bool {
			a := r.newAnswer(wire.Stalled)
			a.HasKeys = false
			if w.open() > 1 && r.Message < core.Claim {
				r.sendAnswer(a)
			} else if w.open() > 1 {
				r.putOff(wire.Stalled)
			}
			return w.open() > 1
		}
		w.play(2, rounds)

		for _, m := range w.members {
			dials := m.did(core.Dial, 0)
			if tlsOnly && (len(dials) < 7 || dials[1].at.Before(w.net.Deadline(3)) || dials[6].at.After(w.net.Expiry(2)) || len(dials) > 7+rounds/8) {
				t.Fatalf("it dialed %d times: %+v", len(dials), dials)
			}
			if sent := len(m.did(core.Send, 0)) + len(m.did(core.Write, 0)); (!tlsOnly && len(dials) > 0) || sent > 12*rounds || m.Status(w.now).State != core.Stalled {
				t.Fatalf("it sent %d requests, dialed %d times and is %v", sent, len(dials), m.Status(w.now).State)
			}
		}
	})
}

// Only one gateway is on the large side of a partition, where rounds commit. The client must find it
// while its reply is kept, also if the whole position had stalled for a long time before.
func TestAClientThatIsOwedAReplyTriesEveryGatewayInTime(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, gateways := range []int{2, 4, 9, 40} {
		for _, stall := range []uint64{0, 5, 60} {
			onEachTransport(t, gateways, 0, 10, func(t *testing.T, w *crowd, _ bool) {
				w.latency = func(uint64) time.Duration { return time.Duration(stall)*period + time.Second }
				w.script = func(r *request) bool {
					good := r.Gateway == 1+r.index%(gateways-1) && w.round(2).committed
					if w.open() > 2 && !good {
						r.putOff(wire.Stalled)
					}
					return w.open() > 2 && !good
				}
				w.at(w.net.Deadline(2), func() { w.round(2).order = nil })
				w.play(2, 2)
				w.runUntil(w.net.Deadline(2 + stall + netconf.RecentRounds))

				limit := 7 + gateways*int(stall+netconf.RecentRounds)/12
				if len(w.round(2).replies) < len(w.members) || w.mostDials() > limit {
					t.Errorf("%d gateways, a stall of %d rounds: %d replies, and up to %d dials", gateways, stall, len(w.round(2).replies), w.mostDials())
				}
			})
		}
	}
}

// When a later position is down, no gateway has keys, and all clients find that out at once.
func TestClientsDoNotAllLeaveAtOnceForLackOfKeys(t *testing.T) {
	w := newCrowd(network(period, 3, 0))
	w.add(300, core.Config{TLSOnly: true}, true, 0)
	w.script = func(r *request) bool {
		a := r.newAnswer(wire.Ready)
		a.HasKeys = false
		if r.Message == core.Keys {
			r.sendAnswer(a)
		}
		return r.Message == core.Keys
	}
	w.play(4, 10)

	bySecond := map[time.Duration]int{}
	for _, m := range w.members {
		bySecond[m.did(core.Dial, 0)[1].at.Sub(w.net.Genesis).Truncate(time.Second)]++
	}
	if most := slices.Max(slices.Collect(maps.Values(bySecond))); most > 50 { // 10 on average
		t.Errorf("%d of 300 clients left within one second", most)
	}
}

// Bug 187. A dial that times out doubles the next one's timeout, so a client that went back to a hung
// gateway before it had tried the others could miss a healthy one for long.
func TestLostDatagramsDoNotKeepAClientFromDialingEachGatewayInTurn(t *testing.T) {
	for gateways := 2; gateways <= 5; gateways++ {
		w := newCrowd(network(period, gateways, 0))
		w.add(50, core.Config{}, false, 0)
		w.health = func(_ *member, _ int, datagram bool) health {
			return map[bool]health{true: silent}[datagram || w.open() > 2]
		}
		w.play(2, 12)
		for _, m := range w.members {
			if got := gatewaysOf(m.did(core.Dial, 0)); len(slices.Compact(slices.Sorted(slices.Values(got[:gateways])))) < gateways {
				t.Fatalf("it dialed %v", got)
			}
		}
	}
}

// The path loses long datagrams, and every gateway hangs but one, which answers datagrams and refuses connections.
func TestCopiesOfAClaimReachTheOneGatewayThatAnswers(t *testing.T) {
	for gateways := 2; gateways <= 5; gateways++ {
		w := newCrowd(network(period, gateways, 0))
		w.add(40, core.Config{}, false, 0)
		w.script = func(r *request) bool { return r.Kind == core.Send && r.Message != core.Claim }
		w.health = func(m *member, gateway int, datagram bool) health {
			switch {
			case w.open() <= 2:
				return up
			case gateway != 1+m.index%(gateways-1):
				return silent
			case datagram:
				return up
			}
			return refusing
		}
		w.play(2, 2)
		if got := len(w.round(2).replies); got < len(w.members) {
			t.Errorf("with %d gateways, only %d clients had their replies within a period", gateways, got)
		}
	}
}

// Bug 187. The clients use TLS, because datagrams are blocked, until the fault's round opens. Then their
// connections end and datagrams work, but four of six gateways hang, and the others refuse connections.
func TestAClientSoonUsesAGatewayThatAnswersItsDatagramsAgain(t *testing.T) {
	const fault, last = 8, 8 + 30 - 1
	w := newCrowd(network(2*time.Second, 6, 0))
	w.delay = time.Millisecond
	w.add(40, core.Config{}, false, 0)
	w.health = func(_ *member, gateway int, datagram bool) health {
		switch {
		case w.open() < fault:
			return map[bool]health{true: silent}[datagram]
		case gateway < 4:
			return silent
		case datagram:
			return up
		}
		return refusing
	}
	w.at(w.net.Opens(fault), func() {
		for _, m := range w.members {
			m.reset(m.conns[0])
			m.reset(m.conns[1])
		}
	})
	w.play(2, last)

	t.Logf("the worst client lost %d of 30 rounds", w.mostLost(fault, last))
	if w.mostLost(fault-1, fault-1) > 0 || w.mostLost(fault, last) > 3 {
		t.Fail()
	}
}

// playOutage cuts each client off for two periods, which end at a moment of its own in round 6.
func playOutage(narrowFrom uint64) *crowd {
	w := newCrowd(network(period, 3, 0))
	w.add(60, core.Config{}, narrowFrom > 1, 0)
	isDown := func(m *member) bool {
		since := w.now.Sub(w.net.Opens(4)) - period*time.Duration(m.index)/60
		return 0 <= since && since < 2*period
	}
	w.health = func(m *member, _ int, _ bool) health { return map[bool]health{true: refusing}[isDown(m)] }
	w.script = func(r *request) bool { return r.Kind == core.Send && r.Message != core.Claim && w.open() >= narrowFrom }
	w.play(2, 12)
	return w
}

// Claims are short enough for this path. Their responses must not keep the client from TLS.
func TestAPathThatLosesLongDatagramsLeadsToTLSAfterAnOutage(t *testing.T) {
	for narrowFrom, whole := range map[uint64]uint64{1: 7, 5: 8} {
		if lost := playOutage(narrowFrom).mostLost(whole, 12); lost > 0 {
			t.Errorf("narrow from round %d: a client lost %d rounds from round %d on", narrowFrom, lost, whole)
		}
	}
}

// After an outage of a good path, a crowd's handshakes would overload the gateways.
func TestAnOutageOfAGoodPathSeldomCostsAHandshake(t *testing.T) {
	w := playOutage(100)
	handshakes := 60 * 9 * w.each(4, 12, func(r *crowdRound) int { return r.sent[core.Greeting] + r.sent[core.Hello] })
	t.Logf("60 outages cost %.0f handshakes", handshakes)
	if handshakes > 60/5 || w.mostLost(7, 12) > 0 {
		t.Errorf("that is too many, or a client lost %d later rounds", w.mostLost(7, 12))
	}
}

// The gateway is so short of processor time that it says nothing for many periods, and no handshake succeeds.
func TestATLSClientKeepsASilentConnectionOnWhichItsOutcomeIsOwed(t *testing.T) {
	for _, firstWord := range []wire.Status{wire.Pending, wire.Stalled, wire.Elsewhere} {
		w := newCrowd(network(period, 3, 0))
		w.add(20, core.Config{TLSOnly: true}, true, 0)
		w.latency = func(uint64) time.Duration { return 30 * period }
		w.health = func(_ *member, gateway int, _ bool) health { return map[bool]health{true: silent}[gateway != 0] }
		w.script = func(r *request) bool {
			if w.open() > 20 && w.open() < 30 {
				r.putOff(firstWord)
			}
			return w.open() > 2 && w.open() < 30
		}
		w.at(w.net.Deadline(2), func() { w.round(2).order = nil })
		w.play(2, 2)
		w.runUntil(w.net.Deadline(33))
		if got := len(w.round(2).replies); got < len(w.members) || w.mostDials() > 33 {
			t.Errorf("after %v, %d clients got their replies, with up to %d dials", firstWord, got, w.mostDials())
		}
	}
}

// Promise P7. The gateways read an eighth of the requests, and finish no handshake.
func TestAnAcceptedOnionIsClaimedWhileAnOverloadLasts(t *testing.T) {
	const rounds = 20
	w := newCrowd(network(period, 6, 0))
	w.add(100, core.Config{Gateway: -1}, true, 0)
	w.health = func(_ *member, _ int, datagram bool) health { return map[bool]health{false: silent}[datagram] }
	claims := map[[2]int]int{}
	w.script = func(r *request) bool {
		key := [2]int{r.index, int(r.Round)}
		if r.Message == core.Claim && !r.Hedged {
			claims[key]++
		}
		return w.random.Float64() > 0.125 && claims[key] < 8 // so that no client is merely unlucky
	}
	for round := uint64(2); round <= rounds; round++ {
		w.at(w.net.Deadline(round).Add(time.Second), func() {
			w.round(round).order = slices.DeleteFunc(w.round(round).order, func(route) bool { return w.random.Float64() > 0.125 })
		})
	}
	w.play(2, rounds)
	w.runUntil(w.net.Expiry(rounds))

	accepted := 0
	for round := uint64(2); round <= rounds; round++ {
		r := w.round(round)
		accepted += len(r.included)
		if len(r.included) > 0 && r.percentile(1000) > netconf.RecentRounds*period {
			t.Errorf("round %d: the last reply came after %v", round, r.percentile(1000))
		}
	}
	if accepted < len(w.members) {
		t.Errorf("only %d onions were accepted", accepted)
	}
}

func TestAProxyGetsTheTimeThatItNeeds(t *testing.T) {
	for proxied, most := range map[bool]int{true: 1, false: 12} {
		w := newCrowd(network(period, 6, 3))
		w.delay = 900 * time.Millisecond
		for _, m := range w.add(100, core.Config{Gateway: -1, TLSOnly: true, Proxied: proxied}, false, 0) {
			m.phase = min(m.phase, period*3/4)
		}
		w.play(2, 20)

		t.Logf("proxied %v: %s; at most %d dials", proxied, w.report(2, 20), w.mostDials())
		if w.mostLost(2, 20) > 0 || w.mostDials() > most {
			t.Fail()
		}
	}
}

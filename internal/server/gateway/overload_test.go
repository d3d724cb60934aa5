package gateway_test

import (
	"cmp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// overloadCapacity is the quota of a lone gateway, or of each of two. A gateway must read 533 requests a
// second to be fast enough for it.
const overloadCapacity = 1000

// A backloggedSocket has a queue that never empties while perSecond is set, and is read at that rate.
// Real requests are not lost in it. The rest of each batch is junk.
type backloggedSocket struct {
	socket
	perSecond atomic.Int64
	age       atomic.Int64 // of its datagrams, if not 1.5 s
	limit     atomic.Int64
	only      atomic.Int64 // the length that it has been told to keep
}

func (b *backloggedSocket) LimitQueue(datagrams int) { b.limit.Store(int64(datagrams)) }
func (b *backloggedSocket) KeepOnly(length int)      { b.only.Store(int64(length)) }

func (b *backloggedSocket) ReadBatch(datagrams []gateway.Datagram) (n int, err error) {
	perSecond := b.perSecond.Load()
	if perSecond > 0 {
		time.Sleep(time.Duration(len(datagrams)) * time.Second / time.Duration(perSecond))
	}
	if len(b.in) > 0 {
		n, err = b.socket.ReadBatch(datagrams)
	}
	for k := 0; perSecond > 0 && k < len(datagrams); k++ {
		if k == n {
			datagrams[k].Data = datagrams[k].Data[:0]
			n++
		}
		datagrams[k].Age = cmp.Or(time.Duration(b.age.Load()), 1500*time.Millisecond)
	}
	return n, err
}

func (f *fixture) startBacklogged(index int) (*server, *backloggedSocket) {
	b := new(backloggedSocket)
	return f.start(index, func(cfg *gateway.Config) {
		b.socket = cfg.Sockets[0].(socket)
		cfg.Sockets = []gateway.Socket{b}
	}), b
}

// letIn polls for the next round with each client, and says who was given its announcement. All
// others must have been told that the gateway is busy.
func (s *server) letIn(clients []*client) (in []bool, count int) {
	s.Helper()
	round := s.net.RoundAt(time.Now()) + 1
	for _, c := range clients {
		c.send(s, wire.Poll{Round: round})
	}
	time.Sleep(3 * time.Second)
	for _, c := range clients {
		got := c.receive(s)
		announced := len(all[wire.Announce](got)) == 1
		if !announced && !isBusy(got) {
			s.Fatalf("a Poll was answered with %v", got)
		}
		if in = append(in, announced); announced {
			count++
		}
	}
	return in, count
}

func isBusy(frames []wire.Frame) bool {
	waiting := all[wire.Waiting](frames)
	return len(waiting) == 1 && waiting[0].State == wire.Busy
}

// The gateway reads at a quarter of the rate that its quota needs.
func TestASlowGatewayShedsClientsAndRecovers(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(200, 0, 200)
		queue.perSecond.Store(133)

		f.sleepUntil(5, time.Second)
		if _, n := s.letIn(clients); n < 20 || n > 85 { // 50, give or take 6
			f.Errorf("%d of 200 clients were let in, want about a quarter", n)
		}
		if limit := queue.limit.Load(); limit == 0 || limit > 500 {
			f.Errorf("the socket's queue is limited to %d datagrams", limit)
		}

		queue.perSecond.Store(0)
		f.sleepUntil(12, time.Second)
		if _, n := s.letIn(clients); n != len(clients) || queue.limit.Load() != 0 {
			f.Errorf("seven rounds later, %d of 200 clients were let in, and the queue's limit is %d", n, queue.limit.Load())
		}
	})
}

// The audit demands every punctual onion from the fifth round after an overload. A client that was turned
// away asks again two rounds later, so the gateway must let everyone in within three.
func TestAGatewayLetsEveryoneInSoonAfterAnOverload(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(200, 0, 200)
		queue.perSecond.Store(50)
		f.sleepUntil(5, 0)
		queue.perSecond.Store(0)

		f.sleepUntil(8, 0)
		if _, n := s.letIn(clients); n != len(clients) {
			f.Errorf("three rounds after the overload, %d of 200 clients were let in", n)
		}
	})
}

// A gateway that lags once in each round may be as short of processor time as before.
func TestAnOverloadEndsWithTheFirstPeriodWithoutLag(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(200, 0, 200)
		queue.perSecond.Store(50)
		f.sleepUntil(5, 0)
		queue.perSecond.Store(0)

		for round := uint64(5); round <= 7; round++ {
			f.sleepUntil(round, period/2)
			queue.perSecond.Store(600)
			time.Sleep(200 * time.Millisecond)
			queue.perSecond.Store(0)
		}
		f.sleepUntil(8, period/4)
		if _, n := s.letIn(clients); n == len(clients) {
			f.Error("a gateway that still lagged let everyone in")
		}
		f.sleepUntil(8, period/2+time.Second)
		if _, n := s.letIn(clients); n != len(clients) {
			f.Errorf("a period after the last lag, %d of 200 clients were let in", n)
		}
	})
}

// The reader gets to a batch so seldom that it cannot measure its rate.
func TestTheShareDoesNotRiseWhileTheReaderIsStarved(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(60, 0, 60)
		queue.perSecond.Store(133)
		f.sleepUntil(3, 0)
		queue.age.Store(int64(5 * time.Second))
		queue.perSecond.Store(40)

		f.sleepUntil(12, 0)
		if _, n := s.letIn(clients); n < 1 || n > 38 { // 15, give or take 3.4
			f.Errorf("%d of 60 clients were let in, want about a quarter", n)
		}
	})
}

// A flood that begins during an overload, and outlasts it, must not keep the share down.
func TestAFloodDoesNotProlongAnOverload(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(200, 0, 200)
		queue.age.Store(int64(10 * time.Second))
		queue.perSecond.Store(50)
		f.sleepUntil(5, 0)
		queue.perSecond.Store(1200)

		f.sleepUntil(6, 0)
		if _, n := s.letIn(clients); n != len(clients) {
			f.Errorf("a period after the gateway was fast again, %d of 200 clients were let in", n)
		}
	})
}

func TestABusyGatewayAnswersOnlyClaimsAfterAPeriodInItsQueue(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		c, u := s.newClient(0), upload(1)
		c.ask(s, u)
		queue.perSecond.Store(133)
		f.sleepUntil(4, 0)
		c.receive(s)
		queue.age.Store(int64(period + time.Second))

		c.send(s, wire.Poll{Round: 5})
		c.send(s, upload(3))
		c.send(s, claimOf(u))
		time.Sleep(3 * time.Second)
		if got := c.receive(s); len(got) != 1 || f.replies(got, u) != 1 {
			f.Errorf("a Poll, an Upload and a Claim were answered with %v", got)
		}
	})
}

// However long a flood keeps its queue standing, a gateway that is fast enough for its quota turns nobody
// away, and still answers hedged Claims. Nor does a pause in the middle of the flood change that.
func TestAFloodDoesNotMakeAGatewayShedClients(t *testing.T) {
	withFixture(t, 2, overloadCapacity, func(f *fixture) {
		first := f.start(0)
		s, queue := f.startBacklogged(1)
		clients := s.newClients(200, 0, 200)
		queue.perSecond.Store(600)

		f.sleepUntil(4, time.Second)
		queue.perSecond.Store(8) // one batch takes 8 s
		time.Sleep(20 * time.Second)
		if queue.limit.Load() != 0 {
			f.Error("a pause was taken for a lack of processor time")
		}
		queue.perSecond.Store(600)

		f.sleepUntil(5, time.Second)
		if _, n := s.letIn(clients); n != len(clients) || queue.limit.Load() != 0 {
			f.Errorf("%d of 200 clients were let in, and the queue's limit is %d", n, queue.limit.Load())
		}
		u := upload(6)
		clients[0].ask(first, u)
		clients[0].hedge(s, u)
		f.sleepUntil(6, period/5)
		if f.replies(clients[0].receive(s), u) != 1 {
			f.Error("a hedged Claim was not answered")
		}
	})
}

// A client that would be turned away may have the announcement from elsewhere, or be owed an outcome.
func TestABusyGatewayShedsNoUploadAndNoClaim(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(100, 0, 100)
		queue.perSecond.Store(133)

		f.sleepUntil(4, time.Second)
		in, _ := s.letIn(clients)
		var uploads []wire.Upload
		for k, c := range clients {
			uploads = append(uploads, upload(5))
			c.send(s, uploads[k])
		}
		time.Sleep(3 * time.Second)
		var announced []bool
		for _, c := range clients {
			got := c.receive(s)
			accepted := all[wire.Accepted](got)
			if len(accepted) != 1 || time.Duration(accepted[0].AskAfterMillis)*time.Millisecond != period/2 {
				f.Fatalf("an upload was answered with %v", got)
			}
			announced = append(announced, len(all[wire.Announce](got)) == 1)
		}

		// The share is still falling a little, so it may pass a client between two of its requests.
		still, _ := s.letIn(clients)
		passed := 0
		for k := range clients {
			if in[k] != still[k] {
				passed++
			} else if announced[k] != in[k] {
				f.Errorf("the Polls before and after brought the next announcement: %v; Accepted did: %v", in[k], announced[k])
			}
		}
		if passed > 5 { // it passes one in about every tenth run
			f.Errorf("%d of %d clients were let in by only one of their two Polls", passed, len(clients))
		}

		f.sleepUntil(5, period/5)
		for k, c := range clients {
			if f.replies(c.receive(s), uploads[k]) != 1 {
				f.Fatal("an accepted onion had no reply")
			}
			c.hedge(s, uploads[k])
			c.send(s, claimOf(uploads[k]))
		}
		time.Sleep(3 * time.Second)
		for k, c := range clients {
			if n := f.replies(c.receive(s), uploads[k]); n != 1 {
				f.Fatalf("a Claim and a hedged Claim had %d replies, want one", n)
			}
		}

		if got := listen(s.connect(claimOf(uploads[0])), time.Second); !isBusy(got) || f.replies(got, uploads[0]) != 1 {
			f.Errorf("a Claim over TLS was answered with %v", got)
		}
	})
}

// Two partners can talk only in a round that both are in.
func TestBusyGatewaysLetEveryPairOfClientsMeet(t *testing.T) {
	withFixture(t, 2, overloadCapacity, func(f *fixture) {
		first, firstQueue := f.startBacklogged(0)
		second, secondQueue := f.startBacklogged(1)
		clients := first.newClients(40, 0, 40)
		firstQueue.perSecond.Store(266)
		secondQueue.perSecond.Store(266)

		met := map[int]bool{}
		for round := uint64(3); round < 400 && len(met) < len(clients)/2; round++ {
			f.sleepUntil(round, time.Second)
			here, letInHere := first.letIn(clients)
			there, letInThere := second.letIn(clients)
			for k := range clients {
				if here[k] != there[k] && here[k] != (letInHere > letInThere) {
					f.Fatal("a client was let in only by the gateway with the smaller share")
				}
				if here[k] && here[k^1] {
					met[k/2] = true
				}
			}
		}
		if len(met) < len(clients)/2 {
			f.Errorf("only %d of 20 pairs were ever in a round together", len(met))
		}
	})
}

func TestABusyGatewayPacesHandshakes(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		queue.perSecond.Store(50)
		f.sleepUntil(4, time.Second)

		began, announced := time.Now(), 0
		for k := range 20 {
			c := s.connectFrom(k)
			announced += len(all[wire.Announce](listen(c, time.Millisecond)))
			c.Close()
		}
		if took := time.Since(began); took < 2*time.Second || took > 4*time.Second {
			f.Errorf("20 handshakes took %v", took)
		}
		if announced >= 36 {
			f.Errorf("the greetings had %d announcements", announced)
		}
	})
}

// silencePosition makes every call to position 1 fail, as they do when a gateway reads their answers too late.
func (f *fixture) silencePosition() {
	f.change(func() { f.override = func(string, uint64) ([]byte, bool) { return nil, true } })
}

// "Cut off" would make a TLS client give up the connection on which it is owed its outcome. The gateway
// must not keep that client waiting for ever either, since it may really be cut off.
func TestABusyGatewayThatLosesItsPositionKeepsItsClientsAndTakesNoMore(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(100, 0, 100)
		queue.perSecond.Store(266)
		f.sleepUntil(3, time.Second)
		u := upload(4)
		c := s.connect(u)
		listen(c, 3*time.Second)
		f.silencePosition()

		f.sleepUntil(4, -period/4)
		if _, n := s.letIn(clients); n != 0 {
			f.Errorf("%d clients were let in", n)
		}
		for round := uint64(4); round <= 9; round++ {
			f.sleepUntil(round, period/2)
			c.request(claimOf(u))
			got := listen(c, time.Second)
			if patient := round < 8; patient != isBusy(got) || (!patient && len(got) > 0) {
				f.Errorf("%d.5 periods after its deadline, a Claim was answered with %v", round-4, got)
			}
		}
	})
}

// A client that had to ask before it heard this would meanwhile take silence as a reason for a handshake.
func TestAcceptedSaysBusyInPlaceOfTheNextAnnouncement(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(50, 0, 50)
		queue.perSecond.Store(133)

		f.sleepUntil(4, period/2)
		for _, c := range clients {
			c.send(s, upload(5))
		}
		time.Sleep(3 * time.Second)
		for _, c := range clients {
			if got := c.receive(s); isBusy(got) == (len(all[wire.Announce](got)) == 1) {
				f.Fatalf("an upload was answered with %v", got)
			}
		}
	})
}

// An observer sees who is let in. If each client's turns began in rounds of its own, that would be a mark
// which lasts as long as its serial.
func TestAllClientsTurnsBeginInTheSameRounds(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(100, 0, 100)
		queue.perSecond.Store(266)

		var before []bool
		for round := uint64(7); round <= 12; round++ {
			f.sleepUntil(round-2, period/2)
			in, _ := s.letIn(clients)
			changed := 0
			for k := range before {
				if in[k] != before[k] {
					changed++
				}
			}
			// A new draw changes 50, give or take 5. The share itself moves by less than a hundredth.
			if before != nil && (changed > 8) != (round%4 == 0) {
				f.Errorf("in round %d, %d of 100 clients were newly let in or turned away", round, changed)
			}
			before = in
		}
	})
}

// One pause that is too short to be recognised makes the gateway seem very slow.
func TestAShortPauseDoesNotCloseAGateway(t *testing.T) {
	withFixture(t, 1, 4*overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		clients := s.newClients(100, 0, 100)
		owed := s.newClient(100)
		f.sleepUntil(4, time.Second)
		synctest.Wait()           // the reader wakes at this instant too, and begins a sample
		queue.perSecond.Store(50) // one batch takes 1.3 s
		time.Sleep(time.Second)
		queue.perSecond.Store(0)
		time.Sleep(time.Second)
		if queue.limit.Load() == 0 {
			f.Fatal("the pause went unnoticed, so this test shows nothing")
		}

		owed.ask(s, claimOf(upload(3)))
		if _, n := s.letIn(clients); n < 70 { // 92, give or take 3
			f.Errorf("%d of 100 clients were let in", n)
		}
	})
}

// It runs only for a moment every two seconds. If it took each stop for a pause, it would say that it is
// cut off, and its TLS clients would give up the connections on which they are owed outcomes.
func TestAGatewayThatIsStoppedAgainAndAgainBecomesBusy(t *testing.T) {
	withFixture(t, 1, overloadCapacity, func(f *fixture) {
		_, queue := f.startBacklogged(0)
		f.sleepUntil(2, time.Second)
		synctest.Wait()
		queue.perSecond.Store(32) // one batch takes 2 s
		time.Sleep(3 * time.Second)
		if queue.limit.Load() != 0 {
			f.Error("one pause made it busy")
		}
		time.Sleep(2 * time.Second)
		if queue.limit.Load() == 0 {
			f.Error("it is not busy after a second stop, though it had not caught up")
		}
	})
}

// A client that had to renew its ticket could claim nothing until it got a handshake.
func TestNoTicketLapsesAtAVerySlowGateway(t *testing.T) {
	withFixture(t, 1, 8*overloadCapacity, func(f *fixture) {
		s, queue := f.startBacklogged(0)
		owed, idle := s.newClient(0), s.newClient(1)
		f.sleepUntil(netconf.RecentRounds-2, 0)
		queue.perSecond.Store(100) // its floor is 0.023

		f.sleepUntil(netconf.RecentRounds+2, period/2)
		owed.send(s, claimOf(upload(netconf.RecentRounds)))
		time.Sleep(3 * time.Second)
		if got := owed.receive(s); len(all[wire.Outcome](got)) != 1 {
			f.Errorf("a Claim was answered with %v", got)
		}

		queue.perSecond.Store(0)
		f.sleepUntil(netconf.RecentRounds+5, 0)
		if got := idle.ask(s, wire.Poll{}); refusal(got) != wire.Renew {
			f.Errorf("after the overload, an old ticket got %v", got)
		}
	})
}

// Most datagrams that reach a starved gateway are Polls, which would crowd the Claims out of its queue.
func TestAStarvedGatewayKeepsItsQueueForClaims(t *testing.T) {
	// The floors are 0.05 and 0.025. Only the second gateway is starved.
	for perSecond, kept := range map[int64]int64{213: 0, 106: wire.ClaimDatagram} {
		withFixture(t, 1, 8*overloadCapacity, func(f *fixture) {
			s, queue := f.startBacklogged(0)
			owed := s.newClient(0)
			want := func(length int64, when string) {
				if got := queue.only.Load(); got != length {
					f.Errorf("at %d requests a second and %s, the socket's filter is %d, want %d", perSecond, when, got, length)
				}
			}
			claim := func(round uint64) {
				f.sleepUntil(round, -period/2)
				owed.send(s, claimOf(upload(4)))
				time.Sleep(3 * time.Second)
			}

			queue.perSecond.Store(perSecond)
			f.sleepUntil(9, 0)
			want(0, "with nothing owed")
			claim(10)
			want(kept, "after a Claim")
			f.sleepUntil(13, 0)
			want(0, "long after the last Claim")

			claim(14)
			want(kept, "after another Claim")
			queue.perSecond.Store(0)
			time.Sleep(time.Second)
			want(0, "with an empty queue")
		})
	}
}

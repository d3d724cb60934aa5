package gateway_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A crowd is some clients, and what they upload in one round.
type crowd map[*client]wire.Request

func uploadAll(s *server, round uint64, clients []*client) crowd {
	uploads := crowd{}
	homes := s.net.At(round).Homes()
	for _, c := range clients {
		uploads[c] = inShard(homes.Pick(s.index, nil, uint64(c.serial)), upload(round))
		c.send(s, uploads[c])
	}
	return uploads
}

// replied counts the clients that were sent their reply. Each must have had one Answer, and only an entrant may be left in doubt by it.
func (uploads crowd) replied(s *server) (n int) {
	s.Helper()
	for c, u := range uploads {
		got := c.receive(s)
		got = slices.DeleteFunc(got, func(r response) bool { return r.Status == wire.NotIncluded && got[0].Status == wire.Entered })
		replies := s.replies(got, u)
		if replies > 1 || len(got) != 1+replies || (got[0].Status != wire.Entered && (got[0].Status == wire.Accepted) != (replies == 1)) {
			s.Fatalf("an upload got %v", got)
		}
		n += replies
	}
	return n
}

// Five times the capacity upload first in every round, from a few prefixes. The honest
// clients are new in each round. One gateway is dead in some rounds, and restarts.
func TestAFloodDisplacesNobody(t *testing.T) {
	const gateways, capacity, honest = 3, 240, 150
	withFixture(t, gateways, capacity, func(f *fixture) {
		servers := []*server{f.start(0), f.start(1), f.start(2)}
		flood := servers[0].newClients(5*capacity, 1000, 9)

		for round := uint64(1); round <= 5; round++ {
			f.sleepUntil(round, -period*3/4)
			switch round {
			case 2:
				servers[2].kill()
				servers = servers[:2]
			case 4:
				servers = append(servers, f.start(2))
			}

			crowds := map[*server]crowd{}
			for _, s := range servers {
				uploadAll(s, round, flood) // one serial may enter at every gateway
				crowds[s] = uploadAll(s, round, s.newClients(honest/len(servers), 0, 25))
			}
			f.sleepUntil(round, commitTime+time.Second)

			for s, uploads := range crowds {
				if in := uploads.replied(s); in != len(uploads) {
					f.Errorf("in round %d gateway %d took %d of %d honest uploads", round, s.index, in, len(uploads))
				}
			}
			if most := 2 * f.net.Newest().GatewayQuota() * len(servers); f.inRound(round) != most {
				f.Errorf("round %d has %d onions, want %d", round, f.inRound(round), most)
			}
		}
	})
}

// A gateway that gets twice its quota, as when most others have failed, refuses nobody,
// although all its clients are in one prefix.
func TestTwoQuotasGetInFromOnePrefix(t *testing.T) {
	const capacity = 100
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		clients := s.newClients(2*capacity, 0, 1)
		uploads := uploadAll(s, 1, clients[2:])
		f.sleepUntil(1, -time.Second)
		betweenDraws := uploadAll(s, 1, clients[:1])
		f.sleepUntil(1, -50*time.Millisecond)
		afterDraws := uploadAll(s, 1, clients[1:2])

		f.sleepUntil(1, commitTime+time.Second)
		if in := uploads.replied(s) + betweenDraws.replied(s) + afterDraws.replied(s); in != len(clients) {
			f.Errorf("%d of %d uploads got in", in, len(clients))
		}
	})
}

// Clients whose gateway died before its draw come here after the first draw.
func TestTheLastDrawHasRoomForLatecomers(t *testing.T) {
	const capacity = 200
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		uploadAll(s, 1, s.newClients(5*capacity, 1000, 20))
		latecomers := s.newClients(capacity/4, 0, capacity/8)
		f.sleepUntil(1, -time.Second)
		uploads := uploadAll(s, 1, latecomers)

		f.sleepUntil(1, commitTime+time.Second)
		if in := uploads.replied(s); in != len(uploads) {
			f.Errorf("%d of %d latecomers got in", in, len(uploads))
		}
	})
}

// In a crowded prefix only some get in. They differ from round to round, the losers learn of it by
// repeating their uploads, and neither coming first nor repeating an upload helps.
func TestTheDrawWithinAPrefixIsFair(t *testing.T) {
	const capacity, rounds = 40, 20
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		fillers := s.newClients(capacity, 1, 1)
		eager := s.newClients(capacity, 0, 1)
		patient := s.newClients(2*capacity, 0, 1)[capacity:]

		wins := map[*client]int{}
		for round := uint64(1); round <= rounds; round++ {
			f.sleepUntil(round, -period/2)
			uploadAll(s, round, fillers)
			uploads := uploadAll(s, round, eager)
			for c, u := range uploads {
				c.send(s, u)
				c.send(s, u)
			}
			maps.Copy(uploads, uploadAll(s, round, patient))
			f.sleepUntil(round, -100*time.Millisecond)
			for c, u := range uploads {
				c.send(s, u)
			}
			f.sleepUntil(round, commitTime+time.Second)

			for _, c := range append(eager, patient...) {
				got := c.receive(s)
				won := got.count(wire.Accepted) > 0
				if won == (got.count(wire.Full) > 0) || won != (got.count(wire.Replied) == 1) {
					f.Fatalf("an entrant got %v", got)
				}
				if won {
					wins[c]++
				}
			}
		}

		total := 0
		for _, c := range patient {
			total += wins[c]
		}
		// Each wins half of the rounds. The total has a mean of 400 and a standard deviation of 10.
		if total < 330 || total > 470 || len(wins) < 2*capacity-1 {
			f.Errorf("those who came last won %d times, and %d clients ever won", total, len(wins))
		}
	})
}

// Tor users share a prefix with the flood, and keep their connections.
func TestAnOpenConnectionNeedsNoDraw(t *testing.T) {
	const capacity = 20
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		var conns []*connection
		for range capacity + 5 {
			conns = append(conns, s.connectFrom(7).welcomed())
		}
		f.sleepUntil(2, -period/2)
		uploadAll(s, 2, s.newClients(10*capacity, 7, 1))
		time.Sleep(time.Second)
		conns = append([]*connection{s.connectFrom(7)}, conns...)

		for k, c := range conns {
			c.request(upload(2))
			admitted := listen(c, period/60+100*time.Millisecond).count(wire.Accepted) == 1
			if want := 1 <= k && k <= capacity; admitted != want && time.Now().Before(f.net.Draw(2)) {
				f.Errorf("connection %d was admitted at once: %v", k, admitted)
			}
		}
	})
}

// The quota shrinks as soon as the edition begins, but TLS clients move only over the next few rounds.
func TestManyNewGatewaysGetNoOpenConnectionRefused(t *testing.T) {
	const capacity, from = 90, 1 + netconf.Notice
	withFixture(t, 2, capacity, func(f *fixture) {
		next := f.net.Newest().Next(from, time.Now())
		for k := range 8 {
			next.Positions[0].Gateways = append(next.Positions[0].Gateways, netconf.Node{Address: fmt.Sprintf("new%d.example.org:443", k)})
		}
		nt.Must(f.net.Adopt(nt.Must(nt.Sign(next, f.founders).Marshal())))

		f.sleepUntil(from-1, -period/2)
		s := f.start(0)
		var conns []*connection
		for k := range capacity / 2 {
			conns = append(conns, s.connectFrom(k).welcomed())
		}
		f.sleepUntil(from, -period/2)
		for _, c := range conns {
			c.request(inShard(c.welcomes[0].Shard, upload(from)))
			f.tasks.Go(func() { listen(c, period) })
		}
		f.sleepUntil(from, commitTime)
		if in := f.inRound(from); in < len(conns) {
			f.Errorf("%d of %d uploads got in", in, len(conns))
		}
	})
}

// One connection shows many tickets. Only its first upload skips the draw.
func TestAnOpenConnectionSkipsTheDrawOnce(t *testing.T) {
	const capacity = 20
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		conn := s.connectFrom(7).welcomed()
		f.sleepUntil(2, -period/2)
		uploadAll(s, 2, s.newClients(capacity, 0, 1))
		time.Sleep(time.Second) // they have taken the first quota
		for _, c := range s.newClients(10, 7, 1) {
			conn.Credential = c.Credential
			conn.request(upload(2))
		}
		if n := listen(conn, time.Second).count(wire.Accepted); n != 1 {
			f.Errorf("%d uploads skipped the draw", n)
		}
	})
}

func TestAnEntrantCannotChangeItsOnion(t *testing.T) {
	withFixture(t, 1, 4, func(f *fixture) {
		s := f.start(0)
		uploadAll(s, 1, s.newClients(4, 0, 1))
		c, u := s.newClient(9), upload(1)
		if got := c.ask(s, u); got.only() != wire.Entered {
			f.Fatalf("an entrant got %v", got)
		}
		if got := c.ask(s, upload(1)); got.only() != wire.Second {
			f.Errorf("another onion got %v", got)
		}

		f.sleepUntil(1, commitTime+time.Second)
		if f.replies(c.receive(s), u) != 1 {
			f.Error("the first onion did not stand")
		}
	})
}

// The gateway restarts, forgets the flood's uploads, and is sent them again.
func TestARestartWithinARoundDisplacesNobody(t *testing.T) {
	const capacity = 64
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		honest, flood := s.newClients(28, 0, 28), s.newClients(5*capacity, 100, 4)
		uploadAll(s, 1, flood)
		time.Sleep(time.Second)
		s.kill()
		time.Sleep(time.Second)

		s = f.start(0)
		uploadAll(s, 1, flood)
		uploads := uploadAll(s, 1, honest)
		f.sleepUntil(1, commitTime+time.Second)
		if in := uploads.replied(s); in != len(honest) {
			f.Errorf("the round has %d of %d honest clients", in, len(honest))
		}
	})
}

// For three rounds intake never opens, and every upload is left unconfirmed.
func TestAStallDoesNotFillTheGateway(t *testing.T) {
	const capacity = 80
	withFixture(t, 1, capacity, func(f *fixture) {
		f.override = func(endpoint string, round uint64) ([]byte, bool) {
			if endpoint == "outcome" && round <= 3 && time.Now().After(f.net.Deadline(round)) {
				return record.Outcome.Encode(record.Ended{}), true
			}
			return nil, round <= 3 && (endpoint == "intake" || endpoint == "outcome")
		}
		s := f.start(0)
		established := s.newClients(capacity/2, 0, 1)
		for round := uint64(1); round <= 3; round++ {
			f.sleepUntil(round, -period/2)
			uploadAll(s, round, established)
		}

		f.sleepUntil(4, -period/2)
		for _, c := range append(established, s.newClients(capacity/2, 1, 1)...) {
			c.send(s, upload(4))
		}
		time.Sleep(time.Second)
		if in := f.inRound(4); in != capacity {
			f.Errorf("after a stall, %d of %d uploads were admitted at once", in, capacity)
		}
	})
}

// A flood names one shard at every gateway, and must leave room in its logs. It has few prefixes, so
// it also displaces none of the clients that come late from that shard's failed gateway.
func TestAFloodThatNamesOneShardFitsItsLogsAndDisplacesNobody(t *testing.T) {
	const gateways, capacity = 4, 600
	withFixture(t, gateways, capacity, func(f *fixture) {
		flood := f.newClients(3*capacity, 1000, 5)
		crowds := map[*server]crowd{}
		allowed := 0
		for k := range gateways {
			s := f.start(k)
			for _, c := range flood {
				c.send(s, upload(1))
			}
			time.Sleep(time.Second)
			crowds[s] = crowd{}
			for _, c := range f.newClients(50, 0, 50) {
				crowds[s][c] = upload(1)
				c.send(s, crowds[s][c])
			}
			allowed += f.net.ShardQuotas(1, k)[0] * 2 / 3 // no connection uploads
		}

		f.sleepUntil(1, commitTime+time.Second)
		for s, uploads := range crowds {
			if in := uploads.replied(s); in != len(uploads) {
				f.Errorf("gateway %d took %d of %d honest uploads", s.index, in, len(uploads))
			}
		}
		if in := f.inRound(1); in > allowed || in >= 2*gateways*f.net.Newest().GatewayQuota() || in > 2*f.net.Newest().LogLimit() {
			f.Errorf("the shard got %d onions, where its quotas allow %d", in, allowed)
		}
	})
}

// A loser that heard nothing definite would need two gateways' denials, and a flood crowds its claims out.
func TestEveryLoserOfADrawIsToldSo(t *testing.T) {
	const capacity = 40
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		uploads := uploadAll(s, 1, f.newClients(5*capacity, 0, 10))
		f.sleepUntil(1, -period/20)
		for c, u := range uploads {
			c.send(s, u)
		}
		uploadAll(s, 1, f.newClients(capacity, 100, capacity)) // they beat those that were kept for the last draw

		f.sleepUntil(1, commitTime+time.Second)
		for c := range uploads {
			if got := c.receive(s); got.count(wire.Replied)+got.count(wire.Full)+got.count(wire.NotIncluded) != 1 {
				f.Fatalf("an upload and its repeat got %v", got)
			}
		}
	})
}

// The entrants are thinned out many times before the draw. That must lose nobody who would have won.
func TestAFloodOfManyQuotasDisplacesNobody(t *testing.T) {
	const capacity = 100
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		uploadAll(s, 1, f.newClients(capacity, 1000, 1))
		uploads := crowd{}
		for wave := range 5 {
			time.Sleep(time.Second)
			maps.Copy(uploads, uploadAll(s, 1, f.newClients(10, 10*wave, 10)))
			uploadAll(s, 1, f.newClients(1500, 1000, 10))
		}
		f.sleepUntil(1, commitTime+time.Second)
		if in := uploads.replied(s); in != len(uploads) || f.inRound(1) != 2*capacity {
			f.Errorf("%d of %d honest uploads are among the round's %d", in, len(uploads), f.inRound(1))
		}
	})
}

// Half of ten gateways fall silent, and their clients go to the others at random, with onions that name the old shards.
func TestTheClientsOfHalfTheGatewaysFitInTheOthers(t *testing.T) {
	const gateways, clients = 10, 2000
	withFixture(t, gateways, clients*5/4, func(f *fixture) {
		live := []*server{f.start(0), f.start(1), f.start(2), f.start(8), f.start(9)}
		homes := f.net.Newest().Homes()
		for k, c := range f.newClients(clients, 0, 1) {
			s := live[k/gateways%len(live)]
			if at := slices.IndexFunc(live, func(s *server) bool { return s.index == k%gateways }); at >= 0 {
				s = live[at]
			}
			c.send(s, inShard(homes.Pick(k%gateways, nil, uint64(c.serial)), upload(1)))
		}
		f.sleepUntil(1, commitTime)
		if in := f.inRound(1); in != clients {
			f.Errorf("%d of %d uploads got in", in, clients)
		}
	})
}

func TestAnUploadForAShardThatDoesNotExistIsRefused(t *testing.T) {
	withFixture(t, 1, 100, func(f *fixture) {
		s := f.start(0)
		for k, shard := range []uint16{2, 511, onion.ShardByID} {
			c, u := f.newClient(k), inShard(shard, upload(uint64(1+k)))
			if got := c.ask(s, u); got.only() != wire.Elsewhere { // its edition may be out of date
				f.Errorf("an upload for shard %d got %v", shard, got)
			}
			c.send(s, claimOf(u))
			f.sleepUntil(u.Round, commitTime+time.Second)
			if got := c.receive(s); got.only() != wire.NotIncluded || f.inRound(u.Round) > 0 {
				f.Errorf("its claim got %v", got)
			}
		}
	})
}

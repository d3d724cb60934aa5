package gateway_test

import (
	"encoding/json"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// Every other client stops reading. The rest still get their outcomes at the set pace.
func TestOutcomesArePaced(t *testing.T) {
	const clients, perSecond = 40, 100
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Writes = perSecond })
		committed := f.net.Deadline(1).Add(commitTime)
		heard := make([]time.Duration, clients/2)
		var readers sync.WaitGroup
		for k := range clients {
			conn := s.connect(upload(1))
			if k%2 == 1 {
				continue
			}
			readers.Go(func() {
				for {
					r, err := conn.next()
					if r.Ends() || err != nil {
						heard[k/2] = time.Since(committed)
						return
					}
				}
			})
		}
		readers.Wait()

		slices.Sort(heard)
		for k, at := range heard {
			if at < time.Duration(k)*time.Second/perSecond || at > clients*time.Second/perSecond {
				f.Errorf("reader %d heard after %v", k, at)
			}
		}
	})
}

// A client that is given the keys of a round long past takes its own clock to be wrong.
// So when no more rounds are announced, a gateway announces nothing.
func TestAStallBringsNoOldKeys(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		stalls := f.net.Opens(2).Add(period / 2)
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			return nil, endpoint == "announcement" && time.Now().After(stalls)
		}
		s := f.start(0)
		for open := uint64(1); open < 9; open++ {
			f.sleepUntil(open, -period*3/4)
			conn := s.connect(keysOf(open - 1))
			conn.write(wire.Greeting(open - 1))
			got := listen(conn, time.Second)
			heard := got[0].keysRound()
			if got.only() != wire.OtherRound || got[0].answer.Open != open || (heard != open && (heard != 0 || open <= 2)) || conn.welcomes[1].HasKeys {
				f.Errorf("in round %d a client whose clock is behind got %v, with the keys of round %d", open, got, heard)
			}
		}
	})
}

func TestAnAnswerNamesTheNewestEdition(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		nt.Must(f.net.Adopt(nt.Must(nt.Sign(f.net.Newest().Next(1+netconf.Notice, time.Now()), f.founders).Marshal())))
		want := uint8(f.net.Newest().Edition)
		if got := s.newClient(0).ask(s, keysOf(1)); got[0].answer.Edition != want || s.connect().welcomed().welcomes[0].Edition != want || want == 0 {
			f.Errorf("a client is not told of edition %d", want)
		}
	})
}

// Serials would otherwise be free, and each may upload.
func TestAConnectionHasOneChain(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		conn := s.connect().welcomed()
		conn.request(upload(1))
		if got := listen(conn, time.Second); got.only() != wire.Accepted || conn.welcomes[0].Statement != f.keys[0].Statement {
			f.Fatalf("a Welcome's ticket got %v", got)
		}

		f.beginEpoch(2)
		time.Sleep(time.Second)
		conn.write(wire.Greeting(1))
		conn.welcomed().request(upload(1))
		if got := listen(conn, time.Second); got.only() != wire.Second || conn.welcomes[1].Serial != conn.welcomes[0].Serial {
			f.Errorf("after a second Greeting, another onion got %v", got)
		}
	})
}

// Silence would make every TLS client dial in a slow round.
func TestAClaimOnAConnectionIsToldToWait(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		u := upload(1)
		s.newClient(0).ask(s, u)
		f.sleepUntil(1, 0)
		conn := s.connect(claimOf(u))
		if got := listen(conn, time.Second); got.only() != wire.Pending {
			f.Errorf("before the commit, the claim got %v", got)
		}
		if got := listen(conn, commitTime); f.replies(got, u) != 1 {
			f.Errorf("after the commit, it got %v", got)
		}
	})
}

// commitsExcept is the list in which every round under below committed, but for those in [from, to).
func commitsExcept(from, to, below uint64) record.Commits {
	list := record.Commits{Below: below}
	for round := uint64(1); round < below; round++ {
		if round < from || round >= to {
			list.Rounds = append(list.Rounds, round)
		}
	}
	return list
}

// Anyone can invent claims for old rounds. Those for rounds without replies cause no call to any server.
// coldclaims_test.go has the limits on the others.
func TestClaimsForOldRoundsAreCheap(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, 1, 1000, func(f *fixture) {
		// Rounds 10 to 19 aborted, the others had no onion, and position 1 has been stalled since round 990.
		list := commitsExcept(10, 20, 990)
		claiming := f.net.Opens(1126)
		f.override = func(endpoint string, round uint64) ([]byte, bool) {
			if endpoint == "commits" && list.Covers(round) {
				return nt.Must(json.Marshal(list.Update(round))), true
			}
			if endpoint == "lookup" || (endpoint == "outcome" && round < 1100 && time.Now().After(claiming)) {
				f.Errorf("a server was asked for %s of round %d", endpoint, round)
			}
			if endpoint == "outcome" && list.Covers(round) { // the mirror asks once
				return record.Outcome.Encode(record.Ended{Committed: !list.Aborted(round)}), true
			}
			return nil, endpoint != "poll"
		}
		time.Sleep(time.Until(f.net.Opens(1000)))
		f.beginEpoch(2)
		s := f.start(0)
		time.Sleep(time.Until(claiming))
		// Each claim comes at a pace that the budget allows.
		claim := func(from, to uint64, pause time.Duration) (got responses) {
			conn := s.connect()
			listen(conn, time.Millisecond)
			for round := from; round < to; round++ {
				conn.request(wire.Request{Kind: wire.Claim, Round: round})
				got = append(got, listen(conn, pause)...)
			}
			return got
		}

		outcomes := claim(1, 61, period/30).outcomes()
		for _, o := range outcomes {
			aborted := 10 <= o.request.Round && o.request.Round < 20
			if (aborted && o.Status != wire.Aborted) || (!aborted && o.Status != wire.NotIncluded) {
				f.Errorf("round %d: told %v", o.request.Round, o.Status)
			}
		}
		if len(outcomes) != 60 {
			f.Errorf("60 claims got %d outcomes", len(outcomes))
		}
		if got := claim(990, 1022, period/60); len(got) != 32 || got.count(wire.Pending) != 32 {
			f.Errorf("32 claims for rounds of the stall got %v", got)
		}
	})
}

// An upload waits for the intake logs. Meanwhile its client connects anew, and only claims.
func TestAReceiptGoesOnlyWhereTheOnionCameFrom(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			if endpoint == "append" {
				time.Sleep(time.Second)
			}
			return nil, false
		}
		s := f.start(0)
		c, u := s.newClient(0), upload(1)
		c.send(s, u)
		time.Sleep(100 * time.Millisecond)

		conn := s.connect()
		conn.client = c
		conn.request(claimOf(u))
		if got := listen(conn, 5*time.Second); got.count(wire.Accepted) > 0 {
			f.Error("a claim was answered with Accepted")
		}
		if c.receive(s).count(wire.Accepted) != 1 {
			f.Error("the upload got no receipt")
		}
	})
}

// A connection can show another ticket in each request. Twenty of them claim under sixty serials
// each, and before the honest client uploads. The pace of TLS is set for one outcome a connection.
func TestConnectionsWithManyTicketsDelayNoOutcome(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Writes = 100 })
		tickets := s.newClients(60, 9, 1)
		invented := claimOf(upload(1))
		for range 20 {
			conn := s.connectFrom(9).keepReading()
			for _, c := range tickets {
				conn.Credential = c.Credential
				conn.request(invented)
			}
		}
		time.Sleep(time.Second)

		var honest []*connection
		var uploads []wire.Request
		for k := range 10 {
			uploads = append(uploads, upload(1))
			honest = append(honest, s.connect(uploads[k]))
			listen(honest[k], time.Second)
		}
		f.sleepUntil(1, commitTime+time.Second)
		for k, conn := range honest {
			if f.replies(listen(conn, time.Millisecond), uploads[k]) != 1 {
				f.Fatal("an outcome has not come a second after the commit")
			}
		}
	})
}

func TestAForgedRequestEndsItsConnection(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		conn := f.start(0).connect().welcomed()
		conn.Key[0]++
		conn.request(upload(1))

		start := time.Now()
		if got := listen(conn, period); len(got) > 0 || time.Since(start) > time.Second || f.inRound(1) > 0 {
			f.Errorf("it got %v, and was closed after %v", got, time.Since(start))
		}
	})
}

// Receipts and outcomes come from a goroutine for each shard.
func TestConcurrentResponsesStayWhole(t *testing.T) {
	const uploads = 60
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		conn := s.connect()
		for _, c := range s.newClients(uploads, 0, 1) {
			conn.Credential = c.Credential
			conn.request(upload(1))
		}
		got := listen(conn, period+commitTime+time.Second)
		if got.count(wire.Accepted) != uploads || len(got.outcomes()) != uploads {
			f.Errorf("%d receipts and %d outcomes came", got.count(wire.Accepted), len(got.outcomes()))
		}
	})
}

// A client that has come from another gateway uploads nothing until the next round.
func TestNewcomersDisplaceNoClientThatWaitsForAnOutcome(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		waiting := s.connect(claimOf(upload(1)))
		listen(waiting, time.Second)
		for range 300 {
			s.connect()
		}

		if listen(waiting, time.Until(f.net.Deadline(2))).count(wire.NotIncluded) != 1 {
			f.Error("it got no outcome")
		}
	})
}

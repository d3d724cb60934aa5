package gateway_test

import (
	"bytes"
	"encoding/json"
	"io"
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

// Every other client never reads. The rest still get their outcomes at the set pace.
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
					frame, err := conn.next()
					if _, ok := frame.(wire.Outcome); ok || err != nil {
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
			for name, requests := range map[string][]wire.Frame{"is silent": nil, "polls": {wire.Poll{Round: open - 1}}} {
				var heard []uint64
				for _, a := range all[wire.Announce](listen(s.connect(requests...), 100*time.Millisecond)) {
					heard = append(heard, a.Keys.Round)
				}
				if (len(heard) > 0 && slices.Min(heard) < open) || (open <= 2 && !slices.Contains(heard, open)) {
					f.Errorf("in round %d a client that %s is given the keys of %v", open, name, heard)
				}
			}
		}
	})
}

// Each connection gets a new edition once, before the keys of its first round. It comes
// with the answer to the client's own upload, so it is spread as the uploads are.
func TestAnEditionComesBeforeItsRounds(t *testing.T) {
	for _, from := range []uint64{1 + netconf.Notice, 4, 3} {
		withFixture(t, 1, 1000, func(f *fixture) {
			s := f.start(0)
			early := s.connect()
			heard := listen(early, period/4)
			nt.Must(f.net.Adopt(nt.Must(nt.Sign(f.net.Newest().Next(from, time.Now()), f.founders).Marshal())))
			for round := uint64(1); round <= from; round++ {
				heard = append(heard, listen(early, time.Until(f.net.Deadline(round).Add(-period/2)))...)
				early.request(upload(round))
			}
			heard = append(heard, listen(early, period*3/4)...)

			for name, frames := range map[string][]wire.Frame{"an old connection": heard, "a new one": listen(s.connect(), time.Second)} {
				var packed []byte
				for _, frame := range frames {
					switch frame := frame.(type) {
					case wire.Edition:
						packed = append(packed, frame.Slice[:]...)
					case wire.Announce:
						if frame.Keys.Round >= from && packed == nil {
							f.Errorf("on %s the keys of round %d came first", name, frame.Keys.Round)
						}
					}
				}
				text, err := wire.Unpack(packed)
				if whole := nt.Must(wire.Pack(2, f.net.Text())); !bytes.Equal(text, f.net.Text()) || len(all[wire.Edition](frames)) != len(whole)/wire.Size(wire.Edition{}) {
					f.Errorf("%s got no edition, a wrong one, or two: %v", name, err)
				}
			}
			if got := s.newClient(0).ticket; int(got.Edition) != f.net.Newest().Edition || got.From != from {
				f.Errorf("a datagram client is told of edition %d, from round %d", got.Edition, got.From)
			}
		})
	}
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
		f.keys[0].Round = 1000
		time.Sleep(time.Until(f.net.Opens(1000)))
		s := f.start(0)
		time.Sleep(time.Until(claiming))
		// Each claim comes at a pace that the budget allows, unless there are too many for that to matter.
		claim := func(from, to uint64, pause time.Duration) (got []wire.Frame) {
			conn := s.connect()
			listen(conn, time.Millisecond)
			for round := from; round < to; round++ {
				conn.request(wire.Claim{Round: round})
				got = append(got, listen(conn, pause)...)
			}
			return got
		}

		outcomes := all[wire.Outcome](claim(1, 61, period/60))
		for _, o := range outcomes {
			aborted := 10 <= o.Round && o.Round < 20
			if (aborted && o.Status != wire.Aborted) || (!aborted && o.Status != wire.NotIncluded) {
				f.Errorf("round %d: told %v", o.Round, o.Status)
			}
		}
		if len(outcomes) != 60 {
			f.Errorf("60 claims got %d outcomes", len(outcomes))
		}
		if got := claim(990, 1022, period/60); len(got) != 32 || len(all[wire.Waiting](got)) != 32 {
			f.Errorf("32 claims for rounds of the stall got %v", got)
		}
		if got := claim(990, 1060, time.Millisecond); len(all[wire.Outcome](got)) > 0 || refusal(got) != wire.Flooding {
			f.Errorf("70 claims for rounds of the stall got %v", got)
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
		conn.ticket = c.ticket
		conn.request(claimOf(u))
		if got := listen(conn, 5*time.Second); len(all[wire.Accepted](got)) > 0 {
			f.Error("a claim was answered with Accepted")
		}
		if len(all[wire.Accepted](c.receive(s))) != 1 {
			f.Error("the upload got no receipt")
		}
	})
}

// A connection can show another ticket in each frame. Twenty of them claim under sixty serials
// each, and before the honest client uploads. The pace of TLS is set for one outcome a connection.
func TestConnectionsWithManyTicketsDelayNoOutcome(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Writes = 100 })
		tickets := s.newClients(60, 9, 1)
		invented := claimOf(upload(1))
		for range 20 {
			conn := s.connectFrom(9)
			f.tasks.Go(func() { io.Copy(io.Discard, conn.in) })
			for _, c := range tickets {
				conn.ticket = c.ticket
				conn.request(invented)
			}
		}
		time.Sleep(time.Second)

		var honest []*connection
		var uploads []wire.Upload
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

func TestARequestMayArriveAByteAtATime(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0)
		conn := s.connect()
		listen(conn, time.Millisecond)
		for _, b := range wire.Append(nil, wire.Sealed(conn.sealPadded(s, upload(1), 0))) {
			conn.Write([]byte{b})
			time.Sleep(10 * time.Millisecond)
		}
		if got := listen(conn, time.Second); len(all[wire.Accepted](got)) != 1 {
			f.Errorf("the upload got %v", got)
		}
	})
}

// The reason comes after the answers to the requests before it.
func TestAForgedRequestEndsItsConnection(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		conn := f.start(0).connect(wire.Poll{})
		time.Sleep(time.Second)
		conn.ticket.Key[0]++
		conn.request(upload(1))

		start := time.Now()
		got := listen(conn, period)
		if len(all[wire.Ticket](got)) != 2 || refusal(got[len(got)-1:]) != wire.Malformed || time.Since(start) > time.Second {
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
			conn.ticket = c.ticket
			conn.request(upload(1))
		}
		got := listen(conn, period+commitTime+time.Second)
		if len(all[wire.Accepted](got)) != uploads || len(all[wire.Outcome](got)) != uploads {
			f.Errorf("%d receipts and %d outcomes came", len(all[wire.Accepted](got)), len(all[wire.Outcome](got)))
		}
	})
}

func TestOnlyAClientThatStopsReadingIsClosed(t *testing.T) {
	const polls = 4
	for pause, want := range map[time.Duration]int{9 * time.Second: polls, 11 * time.Second: 0} {
		withFixture(t, 1, 1000, func(f *fixture) {
			conn := f.start(0).connect(slices.Repeat([]wire.Frame{wire.Poll{}}, polls)...)
			conn.in.Discard(conn.in.Buffered()) // the rest of the greeting
			answers := 0
			for answers < polls {
				time.Sleep(pause)
				if _, err := wire.Read(conn.in); err != nil {
					break
				}
				answers++
			}
			if answers != want {
				f.Errorf("a client that reads every %v got %d answers", pause, answers)
			}
		})
	}
}

package messenger

// What a hostile gateway, or hostile contacts, could learn or prevent.

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/contact"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// slowDisk has one arm, which serves syncs in the order of their coming.
func (u *user) slowDisk(each time.Duration) {
	arm := make(chan struct{}, 1)
	u.disk.set(func(at int64) error {
		if at < 0 {
			arm <- struct{}{}
			time.Sleep(each)
			<-arm
		}
		return nil
	})
}

// The adversary knocks once on each board of a backlog. Board 10 may hold Alice's knock too.
func TestFetchesDoNotShowAKnock(t *testing.T) {
	effort.SkipUnlessFull(t)
	eachTransport(t, testFetchesDoNotShowAKnock)
}

func testFetchesDoNotShowAKnock(t *testing.T, tlsOnly bool) {
	var times [2][]time.Duration
	for alice := range 2 {
		withFixtureOver(t, tlsOnly, func(b fixture) {
			desk := b.create(Options{Desk: "Desk"})
			for round := 1; round <= 60; round++ {
				if b.knock(desk, randomNotes(1)...); round == 10 {
					b.knock(desk, randomNotes(alice)...)
				}
				b.rounds(1)
			}
			desk.slowDisk(5 * time.Millisecond)
			desk.start()
			if b.rounds(1); len(desk.requests()) != 60+alice {
				t.Fatalf("%d requests", len(desk.requests()))
			}
			for _, e := range b.Downloads() {
				times[alice] = append(times[alice], e.At.Sub(b.Net.Genesis))
			}
		})
	}
	if len(times[0]) < 60 || !slices.Equal(times[0], times[1]) {
		t.Errorf("fetches without Alice's knock: %v\nand with it: %v", times[0], times[1])
	}
}

// serveAndDispute serves an upload, and also says that another round is open. A client goes by
// the first Answer to a datagram, and by the last on a connection.
func serveAndDispute(c *gw.Conn, dispute wire.Answer) {
	if c.Datagram {
		c.SendAnswer(dispute)
		c.Serve()
	} else {
		c.Serve()
		c.SendAnswer(dispute)
	}
}

func TestAGatewayCannotStopErasure(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, signed := range []bool{false, true} {
		withFixture(t, func(b fixture) {
			var lying atomic.Bool
			b.Script = func(c *gw.Conn) bool {
				if c.Kind != wire.Upload || !lying.Load() {
					return false
				}
				stray := c.NewAnswer(wire.OtherRound, 1)
				if !signed {
					stray.Keys = wire.PackedKeys{}
				}
				serveAndDispute(c, stray)
				return true
			}
			alice, _, toBob, _ := b.pair()
			check(alice.SetExpiry(toBob, time.Minute))
			lying.Store(true)
			must(alice.Send(toBob, "the secret"))
			if b.rounds(20); !alice.Status().ClockWrong {
				t.Errorf("signed: %v; %+v", signed, alice.Status())
			}
			if bytes.Contains(alice.records()[contactRecord(toBob)], []byte("the secret")) {
				t.Errorf("signed: %v; the message is still in the store", signed)
			}
		})
	}
}

func TestBlockedBoardsKeepNoOldKey(t *testing.T) {
	withFixture(t, func(b fixture) {
		b.ScriptBoards = func(*gw.Download) bool { return true }
		desk := b.create(Options{Desk: "Desk"})
		desk.runIdly(convo.KeyLife + client.BoardsKept - 10*gw.Period)
		desk.start()
		for _, want := range []bool{true, false} {
			b.rounds(7)
			if _, kept := desk.desk.Keys().Key(1); kept != want {
				t.Fatalf("round %d: the first key is kept: %v", desk.round(), kept)
			}
		}
	})
}

func TestLinesAreGivenOutInNoOrder(t *testing.T) {
	withFixture(t, func(b fixture) {
		u, given := b.create(Options{Lines: 4}), map[int]bool{}
		lineOf := func(id ID) int { return must(u.find(id)).Now().Line }
		first := must(u.Invite(""))
		for range 100 {
			id := must(u.Invite(""))
			given[lineOf(id)] = true
			check(u.Remove(id))
		}
		if len(given) != 3 || given[lineOf(first)] {
			t.Errorf("with line %d taken, these were given: %v", lineOf(first), given)
		}
		for range 20 {
			check(u.SetLines(4))
			check(u.Park(first))
			check(u.Resume(first))
			if check(u.SetLines(1)); lineOf(first) != 1 {
				t.Fatalf("the contact is on line %d of 1", lineOf(first))
			}
		}
	})
}

func TestAFreeLineSyncsAsOftenAsATakenOne(t *testing.T) {
	eachTransport(t, testAFreeLineSyncsAsOftenAsATakenOne)
}

func testAFreeLineSyncsAsOftenAsATakenOne(t *testing.T, tlsOnly bool) {
	var syncs [2]atomic.Int32
	for taken := range syncs {
		withFixtureOver(t, tlsOnly, func(b fixture) {
			u := b.create(Options{})
			for range taken {
				must(u.Invite(""))
			}
			u.disk.set(func(at int64) error {
				if at < 0 {
					syncs[taken].Add(1)
				}
				return nil
			})
			u.start()
			b.rounds(10)
		})
	}
	if free, taken := syncs[0].Load(), syncs[1].Load(); free != taken {
		t.Errorf("a free line synced %d times, and a taken one %d", free, taken)
	}
}

// A larger record would take longer to save. It must also have room for a part of the history
// that has yet to move out, and for the IDs of the latest messages.
func TestARenewalFitsInThePaddedRecord(t *testing.T) {
	effort.SkipUnlessFull(t)
	const messageIDs = 1500
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		b.until("the keys are renewed", func() bool {
			for _, c := range []*contact.Contact{must(alice.find(toBob)), must(bob.find(toAlice))} {
				if size := len(encode(c.Now())); size+partSize+messageIDs > paddedRecordSize {
					b.Fatalf("a record has %d bytes", size)
				}
			}
			return bob.sees(toAlice).Renewals == 1
		})
	})
}

// A short message takes far more room than its text, above all if it has a lifetime.
func TestShortMessagesLeaveTheRecordBeforeTheyOutgrowTheirRoom(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, _, toBob, _ := b.pair()
		check(alice.SetExpiry(toBob, 24*time.Hour))
		for range 30 {
			must(alice.Send(toBob, "ok"))
			b.until("it is delivered", func() bool { return alice.sees(toBob).Last.State == Delivered })
			b.rounds(2)
			if size := len(encode(must(alice.find(toBob)).Now().Recent)); size > partSize {
				b.Fatalf("finished messages take %d bytes of the record", size)
			}
		}
	})
}

// The gateway holds round 3's outcome, and lets four rounds' results go as round 7 is built.
func TestABacklogOfResultsMovesNoUpload(t *testing.T) {
	effort.SkipUnlessFull(t)
	const lines = 300
	withFixture(t, func(b fixture) {
		b.Takes = func(round uint64) (time.Duration, bool) {
			if round == 3 {
				return 3*gw.Period + 11*time.Second, false
			}
			return gw.Latency, false
		}
		u := b.create(Options{Lines: lines})
		for range lines {
			must(u.Invite(""))
		}
		check(u.store.Grow(func() {}))
		u.slowDisk(8 * time.Millisecond)
		u.start()
		b.rounds(7)
		u.disk.set(nil)
		at := map[uint64][]time.Duration{}
		for _, e := range b.Uploads() {
			round := e.Round
			at[round] = append(at[round], e.At.Sub(b.Net.Opens(round)))
		}
		moved := slices.DeleteFunc(slices.Clone(at[7]), func(d time.Duration) bool { return slices.Contains(at[3], d) })
		if len(at[7]) != lines || len(moved) > 0 {
			t.Errorf("%d of %d uploads left their moment", len(moved), len(at[7]))
		}
	})
}

func TestAKnockOutlastsAFlood(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		flood := randomNotes(MaxRequests + 150)
		for leaf := range slices.Chunk(flood, 600) { // the scripted gateway serves one leaf a board
			b.knock(desk, leaf...)
			b.rounds(1)
		}
		b.knock(desk, flood[MaxRequests/2:]...) // repeats take no room
		toDesk := must(source.Knock("", must(desk.Card())))
		if b.rounds(4); !desk.warned(" 150 more") || len(desk.requests()) != MaxRequests+1 || source.sees(toDesk).Problem != "" {
			t.Fatalf("%+v\n%+v", desk.Status(), source.sees(toDesk))
		}
		check(desk.Close())
		source.reopen()
		if time.Sleep(client.BoardsKept + 2*time.Hour); !strings.Contains(source.sees(toDesk).Problem, "Knock again") {
			t.Errorf("after a day: %+v", source.sees(toDesk))
		}
		toSource := desk.reopen().localID(must(source.find(toDesk)).Now().Talk.ID())
		junk := slices.DeleteFunc(desk.requests(), func(id ID) bool { return id == toSource })
		for _, id := range junk[:150] {
			check(desk.Decline(id))
		}
		desk.start()
		if b.rounds(1); len(desk.requests()) != MaxRequests || !desk.warned(" 1 more") {
			t.Fatalf("%d requests; %+v", len(desk.requests()), desk.Status())
		}
		// The source has paid, so it has gone ahead of the 150 that had not.
		check(desk.reopen().Accept(toSource, ""))
		check(desk.DeclineAll())
		desk.start()
		if b.rounds(1); len(desk.requests()) != 1 || desk.warned("flooding") {
			t.Fatalf("%d requests; %+v", len(desk.requests()), desk.Status())
		}
		source.start()
		b.until("the source is answered", func() bool { return source.sees(toDesk).State == Active })
	})
}

// A machine that has slept finds old keys in its socket.
func TestOldKeysOnWakingDoNotBlameTheClock(t *testing.T) {
	withFixture(t, func(b fixture) {
		var woke atomic.Bool
		b.Script = func(c *gw.Conn) bool {
			if c.Kind != wire.Upload || !woke.Swap(false) {
				return false
			}
			serveAndDispute(c, c.NewAnswer(wire.OtherRound, 1))
			return true
		}
		alice, bob, _, _ := b.pair()
		b.rounds(4)
		woke.Store(true)
		suspected := false
		for range 50 {
			time.Sleep(b.Net.Period / 10)
			for _, s := range []Status{alice.Status(), bob.Status()} {
				if suspected = suspected || s.heard.Disputed; s.ClockWrong {
					t.Fatal("the user was told that the clock is wrong")
				}
			}
		}
		if !suspected {
			t.Error("the old keys went unnoticed")
		}
	})
}

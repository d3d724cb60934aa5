package messenger

// What the times of a messenger's traffic could reveal about its work on secrets.

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A corrupt position 1 withholds a round's keys from every line of a desk, and releases them
// together with the previous board. If the lines then stored their onions, those would queue at
// the disk and leave as it finished, and saving a knock would be one more write in the queue.
func TestAKnockDoesNotMoveUploads(t *testing.T) {
	effort.SkipUnlessFull(t)
	without := lastUploadAfterLateKeys(t, false)
	with := lastUploadAfterLateKeys(t, true)
	if without != with {
		t.Errorf("the last upload came %v after the keys without a knock, and %v with one", without, with)
	}
}

// lastUploadAfterLateKeys returns how long after the keys' release the desk's last upload came.
// The board has one box, which is for this desk or for another.
func lastUploadAfterLateKeys(t *testing.T, knocked bool) (last time.Duration) {
	const (
		round    = 4
		lines    = 40
		eachSync = 50 * time.Millisecond
	)
	withFixture(t, func(b fixture) {
		release := b.Net.Opens(round).Add(24*time.Second + 300*time.Millisecond) // after every line's moment to build
		b.Announced = func(r uint64) bool { return r != round }

		// The first lines get their keys just fast enough to keep the disk busy while the desk
		// saves the board. The rest get them all at once.
		var polled sync.Map
		var polls atomic.Int64
		b.Script = func(c *gw.Conn) bool {
			if c.Kind == wire.Keys && c.Round == round {
				if _, again := polled.LoadOrStore(c, true); !again {
					delay := min(time.Duration(polls.Add(1)-1)*eachSync*19/10, time.Second+10*eachSync)
					time.AfterFunc(time.Until(release)+delay, func() {
						a := c.NewAnswer(wire.Ready, round)
						a.HasKeys = true
						a.Keys = wire.PackKeys(new(b.Announce(round)))
						c.SendAnswer(a)
					})
				}
			}
			return false
		}
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round == round-1 {
				if time.Until(release) > 20*time.Second {
					return true // the reader gives up after 23 s, and asks again
				}
				time.Sleep(time.Until(release))
			}
			return false
		}

		desk := b.create(Options{Desk: "Desk", Lines: lines})
		addressee := desk
		if !knocked {
			addressee = b.create(Options{Desk: "Other"})
		}
		check(desk.store.Grow(func() {}))
		desk.tlsOnly = true
		desk.slowDisk(eachSync)
		desk.start()
		time.Sleep(time.Until(b.Net.Opens(round - 1).Add(time.Second)))
		b.knock(addressee, randomNotes(1)...)
		time.Sleep(time.Until(b.Net.Opens(round + 1).Add(10 * time.Second)))
		desk.disk.set(nil)

		if got := len(desk.requests()); (got == 1) != knocked || len(b.onions()[round-1]) < lines {
			t.Fatalf("knocked: %v; %d requests, and %d onions in the round before", knocked, got, len(b.onions()[round-1]))
		}
		for _, e := range b.Uploads() {
			if e.Round == round {
				last = max(last, e.At.Sub(release))
			}
		}
	})
	return last
}

// countDiskWork returns a function that gives the pages and syncs since its last call.
func (u *user) countDiskWork() func() [2]int32 {
	var pages, syncs atomic.Int32
	u.disk.set(func(at int64) error {
		if at < 0 {
			syncs.Add(1)
		} else {
			pages.Add(1)
		}
		return nil
	})
	return func() [2]int32 { return [2]int32{pages.Swap(0), syncs.Swap(0)} }
}

// diskWork counts the pages and syncs that a user's disk gets in each of some rounds. The
// function each is called as a round opens.
func (u *user) diskWork(rounds int, each func()) (work [][2]int32) {
	count := u.countDiskWork()
	for range rounds {
		each()
		u.fixture.rounds(1)
		work = append(work, count())
	}
	return work
}

// Each board has 40 boxes, of which none, one or all are for the desk.
func TestEveryBoardCausesTheSameWrites(t *testing.T) {
	effort.SkipUnlessFull(t)
	const boxes = 40
	var want [][2]int32
	for _, ours := range []int{0, 1, boxes} {
		withFixture(t, func(b fixture) {
			desk := b.create(Options{Desk: "Desk"}).start()
			other := b.create(Options{Desk: "Other"})
			b.rounds(3)
			got := desk.diskWork(2, func() {
				b.knock(desk, randomNotes(ours)...)
				b.knock(other, randomNotes(boxes-ours)...)
			})
			if ours == 0 {
				want = got
			}
			if !slices.Equal(got, want) || len(desk.reopen().requests()) != 2*ours {
				t.Errorf("%d requests; pages and syncs were %v, and %v with no knock", len(desk.requests()), got, want)
			}
		})
	}
}

func TestAFreeLineSavesAConversationLikeATalkingOne(t *testing.T) {
	withFixture(t, func(b fixture) {
		idle := b.create(Options{}).start()
		alice, bob, _, toAlice := b.pair()
		for range 8 {
			must(bob.Send(toAlice, "A message that takes two rounds, and then stays in the record of Alice's contact."))
		}
		b.rounds(12)

		free := idle.diskWork(3, func() {})
		talking := alice.diskWork(3, func() {})
		if !slices.Equal(free, talking) {
			t.Errorf("pages and syncs were %v on a free line, and %v on a talking one", free, talking)
		}

		var dummy contact.Snapshot
		if err := json.Unmarshal(idle.records()[coverRecord(1)], &dummy); err != nil || dummy.State() != Active {
			t.Errorf("the free line has saved no conversation: %v", err)
		}
	})
}

// A watchedConn reports each write and close.
type watchedConn struct {
	net.Conn
	traffic func()
}

func (c watchedConn) Write(b []byte) (int, error) {
	c.traffic()
	return c.Conn.Write(b)
}

func (c watchedConn) Close() error {
	c.traffic()
	return c.Conn.Close()
}

// One line gets its outcome, and the other does not. While the first handles its result, the
// gateway ends both connections.
func TestOneLineCannotBeUsedToTimeAnother(t *testing.T) {
	withFixture(t, func(b fixture) {
		const round = 3
		var uploads atomic.Int32
		b.Script = func(c *gw.Conn) bool {
			if c.Kind != wire.Upload || c.Round != round || uploads.Add(1) == 1 {
				return false
			}
			b.Take(c.Request)
			c.Answer(wire.Accepted)
			return true
		}

		var working atomic.Bool
		traffic := func() {
			if working.Load() {
				t.Error("there was traffic while a result was being handled")
			}
		}
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			traffic()
			conn, err := b.Dial(ctx, network, address)
			return watchedConn{conn, traffic}, err
		}
		u := b.create(Options{Lines: 2})
		go u.Run(context.Background(), Transport{Dial: dial})
		time.Sleep(time.Until(b.Net.Deadline(round)))

		var probed atomic.Bool
		u.disk.set(func(int64) error {
			if !probed.Swap(true) {
				working.Store(true)
				b.Set(0, gw.Down)
				b.Set(0, gw.Up)
				time.Sleep(50 * time.Millisecond)
				working.Store(false)
			}
			return nil
		})
		time.Sleep(10 * time.Second)
		if !probed.Load() || len(b.Dials()) != 4 {
			t.Errorf("probed: %v; %d dials", probed.Load(), len(b.Dials()))
		}
	})
}

// Anybody can knock until one more knock makes a desk's store double. That takes up to seconds of
// encrypting and writing, which would show in the delay of any answer that the desk gave meanwhile.
func TestTheStoreGrowsOnlyWhileTheGateIsShut(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		const size = 4 << 20
		const growthSteps = 8 // 1 MiB each, in two mirrors
		u := b.create(Options{})
		check(u.store.Reserve("ballast", size*8/10))
		u.start()

		var steps, exposed atomic.Int32
		u.mu.Lock()
		slots := u.run.slots
		u.mu.Unlock()
		u.disk.set(func(at int64) error {
			if at >= size && steps.Load() < growthSteps { // later writes there are of records
				steps.Add(1)
				if slots.Gate() <= 0 {
					exposed.Add(1)
				}
				time.Sleep(40 * time.Millisecond)
			}
			return nil
		})
		b.rounds(1)
		if steps.Load() < growthSteps || exposed.Load() > 0 {
			b.Errorf("%d of %d steps began while traffic could leave", exposed.Load(), steps.Load())
		}
	})
}

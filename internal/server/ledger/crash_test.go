//go:build unix

package ledger

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/server/health"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestRandomFaults")
	seeds     = flag.Uint64("seeds", 2, "how many seeds TestRandomFaults runs")
)

// Replica 2 runs on, cut off, while 0 and 1 commit a record. Then 0 goes down and 1 loses its disk.
func TestEmptyDiskMeetsLaggingSurvivor(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newProcesses(t, replicas)
	c.start(0, 1, 2)
	c.must(0, "put", 0, "first")
	c.holds(0, "first")
	c.pause(2)
	// Enough that the sockets of the paused replica cannot hold it all, so that it truly lags.
	for round := range uint64(100) {
		c.must(0, "put", 100+round, strings.Repeat("x", 100<<10))
	}
	c.must(0, "put", 1, "first")
	c.kill(0, 1)
	c.restore(1, "")
	c.resume(2)
	c.start(1)
	for _, i := range []int{1, 2} {
		if got, err := c.put(c.within(quiet), i, 1, "a second draw"); err == nil && got != "first" {
			t.Fatalf("replica %d answered %q", i, got)
		}
	}
	c.start(0)
	c.vouch(0)
	c.holds(1, "first")
}

func TestFullDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newProcesses(t, replicas)
	c.start(0, 1, 2)
	c.must(0, "put", 0, "first")
	c.holds(0, "first")
	c.must(2, "fill-disk", 0, "")
	c.must(0, "put", 1, "first")
	c.exits(2, "file too large")
	c.start(2)
	c.holds(1, "first")
}

// history is every answer that a client got. It judges by nothing else.
type history struct {
	t        *testing.T
	lowWater atomic.Uint64 // the highest that was asked for

	mu      sync.Mutex
	answers map[uint64]string
}

func (h *history) saw(replica int, round uint64, answer string) {
	if answer == goneAnswer {
		if round >= h.lowWater.Load() {
			h.t.Errorf("replica %d says that round %d is gone, and nobody forgot it", replica, round)
		}
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if first, ok := h.answers[round]; ok && first != answer {
		h.t.Errorf("round %d was %q, and replica %d now says %q", round, first, replica, answer)
	}
	h.answers[round] = answer
}

// write offers a value that was never offered before, in turn for a new round and for an earlier one,
// so that a record that was lost shows up as one that changed.
func (h *history) write(ctx context.Context, c *processes, replica int, latest *atomic.Uint64) {
	for n := 0; sleep.For(ctx, 10*time.Millisecond); n++ {
		round := latest.Load() + 1
		if n%2 == 1 {
			round -= rand.N(min(round, 1<<rand.N(10)))
		}
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		if answer, err := c.put(attempt, replica, round, fmt.Sprint(replica, "/", n)); err == nil {
			h.saw(replica, round, answer)
			latest.CompareAndSwap(round-1, round)
		}
		cancel()
	}
}

// audit has every replica answer for every round.
func (h *history) audit(c *processes, latest uint64) {
	for i := range c.all {
		for round := max(h.lowWater.Load(), 1); round <= latest; round++ {
			h.saw(i, round, c.must(i, "put", round, "audit"))
		}
	}
}

// TestRandomFaults kills, pauses and restarts replicas under writes, at any moment of a first boot, a
// rejoin or a cold start. In each episode one replica may lose its disk, any number of times; by the
// end of it all three must be answering again. The operator helps only where an emptied disk leaves no safe start.
// A seed fixes the faults, not the timing.
func TestRandomFaults(t *testing.T) {
	testRandomFaults(t, replicas, func(s *schedule) []func() {
		return []func(){s.episode, s.episode, s.episode, s.episode, s.ambush}
	})
}

func testRandomFaults(t *testing.T, size int, episodes func(*schedule) []func(), zones ...string) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newProcesses(t, size, zones...)
			h := &history{t: t, answers: map[uint64]string{}}
			s := &schedule{processes: c, rng: rand.New(rand.NewPCG(seed, 0))}
			var latest atomic.Uint64
			var writers sync.WaitGroup
			ctx, cancel := context.WithCancel(t.Context())
			defer writers.Wait()
			defer cancel()
			for i := range size {
				s.backups = append(s.backups, []string{"", c.backup(i)})
				writers.Go(func() { h.write(ctx, c, i, &latest) })
			}
			c.start(c.all...)
			for episode, faults := range episodes(s) {
				s.emptied = map[int]bool{}
				faults()
				goal := latest.Load() + 50
				c.eventually("writes go on", func() bool {
					s.vouchIfAsked()
					return latest.Load() > goal
				})
				h.audit(c, latest.Load())
				h.lowWater.Store(latest.Load() / 4)
				c.must(episode%size, "forget", h.lowWater.Load(), "")
			}
			t.Logf("%d rounds checked", latest.Load())
		})
	}
}

type schedule struct {
	*processes
	rng     *rand.Rand
	backups [][]string
	emptied map[int]bool // the replicas that were given a disk without a valid ledger in this episode
}

// vouchIfAsked plays the operator, but only if all the disks that the episode may lose were seen to be lost.
func (s *schedule) vouchIfAsked() {
	if len(s.emptied) == len(s.all)/2 && s.must(0, "needs", 0, "") == string(health.Resume) {
		s.t.Logf("the operator vouches for the disks: %v", Resume(s.within(patience), s.cfg[0].Dir))
	}
}

func (s *schedule) episode() {
	forgetful := s.rng.IntN(replicas)
	for range 8 {
		time.Sleep(time.Duration(s.rng.Int64N(int64(20 * time.Millisecond << s.rng.IntN(8)))))
		i := s.rng.IntN(replicas)
		switch s.rng.IntN(8) {
		case 0:
			s.t.Logf("kill %d and copy its disk", i)
			s.kill(i)
			s.backups[i] = append(s.backups[i], s.backup(i))
		case 1:
			s.t.Logf("restart %d", i)
			s.kill(i)
			s.start(i)
		case 2:
			s.t.Logf("restart all but %d", i)
			s.kill((i+1)%replicas, (i+2)%replicas)
			s.start((i+1)%replicas, (i+2)%replicas)
		case 3:
			s.t.Logf("pause %d", i)
			s.pause(i)
		case 4:
			s.t.Log("repair all")
			s.repair()
		case 5: // the worst order: one lags, then all go down, and the one that knows best returns last
			lagging := (forgetful + 1 + i%2) % replicas
			s.t.Logf("kill %d, then all; return it with %d", lagging, forgetful)
			s.kill(lagging)
			time.Sleep(300 * time.Millisecond)
			s.kill(0, 1, 2)
			s.forget(forgetful)
			s.start(lagging)
		default:
			s.forget(forgetful)
		}
	}
	s.repair()
}

// ambush plays the worst order on a healthy ledger, where it has fresh records to lose.
func (s *schedule) ambush() {
	order := s.rng.Perm(replicas)
	lagging, forgetful := order[0], order[1]
	s.t.Logf("%d lags; all go down; it returns with %d on a recent disk", lagging, forgetful)
	s.kill(forgetful)
	recent := s.backup(forgetful)
	s.start(forgetful)
	s.must(forgetful, "put", 0, "")
	s.kill(lagging)
	time.Sleep(quiet)
	s.kill(0, 1, 2)
	s.restore(forgetful, recent)
	s.start(lagging, forgetful)
	time.Sleep(quiet)
	s.repair()
}

func (s *schedule) forget(i int) {
	disk := s.rng.IntN(len(s.backups[i]))
	s.t.Logf("restart %d with its disk %d (0 is empty)", i, disk)
	s.kill(i)
	s.restore(i, s.backups[i][disk])
	if d, err := inspectDisk(s.cfg[i]); err == nil && !d.Valid {
		s.emptied[i] = true
	}
	s.start(i)
}

func (s *schedule) repair() {
	for i := range s.all {
		s.resume(i)
		s.start(i)
	}
}

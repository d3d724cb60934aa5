//go:build unix

package ledger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

const five = netconf.MaxReplicas

// If it named more, they could elect a leader without it, whose log may be the only complete one.
func TestTheFirstOfFiveNamesABareMajority(t *testing.T) {
	var all []status
	for i := range uint64(five) {
		all = append(all, status{Phase: waiting, Disk: disk{Valid: true, Term: 1, Index: 100 - i}})
	}
	if got := next(0, all); !got.equal(move{action: startFirst, seconds: []int{1, 2}, floor: logEnd{1, 100}}) {
		t.Errorf("the newest log's move is %+v", got)
	}
}

func TestRejoinWhileAnotherOfFiveIsDown(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	c.put(0, 1, "first", "first")
	c.stop(3, 4)
	c.restore(3, "")
	c.put(0, 2, "second", "second")
	c.start(3)
	c.put(3, 1, "a second draw", "first")
	c.put(3, 2, "a second draw", "second")
	c.stop(0)
	c.put(3, 3, "with its vote", "with its vote")
}

// One replica neither learns of the new machine nor stops. With the old machine and any third
// replica, it could form a second majority.
func TestANewMachineNeedsAllFourOthers(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootClusterOf(t, five)
	c.put(0, 1, "before", "before")
	leader := c.leader()
	unaware := (leader + 1) % five
	moved := (leader + 2) % five
	text := c.move(moved, leader, (leader+3)%five, (leader+4)%five)
	c.stop(moved)
	c.cfg[moved].Node = c.enrol(moved, text)
	c.restore(moved, "")
	c.start(moved)
	c.stalls(1, moved)

	nt.Must(c.cfg[unaware].Node.Net.Adopt(text))
	c.holds(1, "before")

	// Its address is no longer new.
	c.stop(moved, unaware)
	c.start(moved)
	c.put(moved, 2, "after", "after")
}

// TestRandomFaultsWithFiveReplicas is like TestRandomFaults. In each episode two replicas may lose their disks,
// so the replicas are told that they share zones. The two need not be in the same one.
func TestRandomFaultsWithFiveReplicas(t *testing.T) {
	if effort.Racing {
		t.Skip("with the race detector it takes over five minutes")
	}
	testRandomFaults(t, five, func(s *schedule) []func() {
		return []func(){s.episodeOfFive, s.restartBesideADeadReplica, s.episodeOfFive, s.ambushColdStart, s.ambushSurvivors, s.loseMostDisks, s.strandTwo}
	}, threeZones...)
}

func (s *schedule) episodeOfFive() {
	forgetful := s.rng.Perm(five)[:2]
	for range 10 {
		time.Sleep(time.Duration(s.rng.Int64N(int64(20 * time.Millisecond << s.rng.IntN(8)))))
		order := s.rng.Perm(five)
		i := order[0]
		switch s.rng.IntN(7) {
		case 0:
			s.t.Logf("kill %d and copy its disk", i)
			s.kill(i)
			s.backups[i] = append(s.backups[i], s.backup(i))
		case 1, 2:
			some := order[:1+s.rng.IntN(five)]
			s.t.Logf("restart %v", some)
			s.kill(some...)
			s.start(some...)
		case 3:
			s.t.Logf("pause %d", i)
			s.pause(i)
		case 4:
			s.t.Log("repair all")
			s.repair()
		default:
			s.forget(forgetful[i%2])
		}
	}
	s.repair()
}

// restartBesideADeadReplica has each replica in turn lose its disk and rejoin, while one stays down.
func (s *schedule) restartBesideADeadReplica() {
	order := s.rng.Perm(five)
	s.t.Logf("%d is dead", order[0])
	s.kill(order[0])
	for _, i := range order[1:] {
		s.forget(i)
		s.must(i, "put", 0, "")
	}
	s.repair()
}

// recentDisks restarts some replicas, and returns copies of their disks by index.
func (s *schedule) recentDisks(which ...int) map[int]string {
	disks := map[int]string{}
	for _, i := range which {
		s.kill(i)
		disks[i] = s.backup(i)
		s.start(i)
		s.must(i, "put", 0, "")
	}
	return disks
}

// ambushColdStart leaves fresh records on one disk only. The other four replicas return before it.
func (s *schedule) ambushColdStart() {
	order := s.rng.Perm(five)
	lagging := order[:2]
	forgetful := order[2:4]
	s.t.Logf("%v lag; all go down; they return with %v on recent disks", lagging, forgetful)
	recent := s.recentDisks(forgetful...)
	s.kill(lagging...)
	time.Sleep(quiet)
	s.kill(s.all...)
	for i, disk := range recent {
		s.restore(i, disk)
	}
	s.start(order[:4]...)
	time.Sleep(quiet)
	s.repair()
}

// ambushSurvivors has two replicas that lag run on, with the leader among them, while the only
// replica that can join them has forgotten what the other two know.
func (s *schedule) ambushSurvivors() {
	leader := s.leaderProcess()
	lagging := []int{leader, (leader + 1) % five}
	forgetful := (leader + 2) % five
	informed := []int{(leader + 3) % five, (leader + 4) % five}
	s.t.Logf("%v lag and run on; %v go down; %d returns with an empty disk", lagging, informed, forgetful)
	for _, i := range lagging {
		s.pause(i)
	}
	// What is sent to the paused replicas waits in their sockets, but a new leader
	// sends them no more entries until they answer.
	time.Sleep(2 * quiet)
	s.kill(append(informed, forgetful)...)
	s.restore(forgetful, "")
	s.start(forgetful)
	time.Sleep(time.Second)
	for _, i := range lagging {
		s.resume(i)
	}
	time.Sleep(2 * quiet)
	s.repair()
}

// loseMostDisks leaves only the two disks that lagged, and later puts the others back.
func (s *schedule) loseMostDisks() {
	order := s.rng.Perm(five)
	s.t.Logf("%v lag; all go down; the others return with empty disks, and then with their own", order[:2])
	s.kill(order[:2]...)
	time.Sleep(quiet)
	s.kill(s.all...)
	disks := map[int]string{}
	for _, i := range order[2:] {
		disks[i] = s.backup(i)
		s.restore(i, "")
	}
	s.start(s.all...)
	time.Sleep(quiet)

	s.kill(s.all...)
	for i, disk := range disks {
		s.restore(i, disk)
	}
	s.repair()
}

// strandTwo leaves two replicas running, which must stop before the ledger can start again.
func (s *schedule) strandTwo() {
	restarted := s.rng.Perm(five)[:3]
	s.t.Logf("restart %v", restarted)
	s.kill(restarted...)
	s.repair()
}

func (c *processes) leaderProcess() (leader int) {
	c.eventually("there is a leader", func() bool {
		for leader = range c.all {
			if c.must(leader, "leads", 0, "") == "true" {
				return true
			}
		}
		return false
	})
	return leader
}
